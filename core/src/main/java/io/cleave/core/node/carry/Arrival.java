package io.cleave.core.node.carry;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A producer's batch for a carrier, from its arrival until its answer. */
final class Arrival {
    final String carrier;
    final Append append;
    final int bytes;
    final long atNanos;

    /** Null until the batch has been divided. */
    @Nullable
    KeyedParts parts;

    /** How many members have yet to say whether they would take their parts, or -1 until they are asked. */
    int unanswered = -1;

    /** Why it can't be stored, or OK. */
    Outcome obstacle = Outcome.OK;

    /** The same with the key that causes it, if that is known. */
    @Nullable
    Appended blame;

    /** Whether what the owner did with it is durable. */
    boolean isConfirmed;

    /** See {@link Appended#addedByCopies}. A stored batch is copied whatever its producer is told. */
    int addedByCopies;

    private final Consumer<Appended> answer;
    private boolean isAnswered;

    Arrival(String carrier, Append append, long atNanos, Consumer<Appended> answer) {
        this.carrier = carrier;
        this.append = append;
        bytes = append.batch().remaining();
        this.atNanos = atNanos;
        this.answer = answer;
    }

    /** Whether its members needn't be asked any more. */
    boolean isDecided() {
        return unanswered == 0 || obstacle != Outcome.OK;
    }

    /** Only the first answer counts. */
    void answer(Appended result) {
        if (!isAnswered) {
            isAnswered = true;
            answer.accept(
                    (blame != null && blame.outcome() == result.outcome() ? blame : result).copiedWith(addedByCopies));
        }
    }
}
