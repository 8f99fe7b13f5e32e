package io.cleave.core.passing;

import io.cleave.core.protocol.Passed;
import io.cleave.core.ring.Address;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An owner's side: it submits each message's batches once, however often that comes, as if their client had sent them. Thread-safe. */
final class Reception {
    private static final long MOST_UNANSWERED_BYTES = 32 << 20;

    /** Far longer than a lane repeats a message that has no answer, and than a link keeps one. */
    private static final long KEPT_NANOS = Duration.ofMinutes(10).toNanos();

    /** A lane that hasn't repeated its message for so long has its answer, or has given up. */
    private static final long RESULTS_KEPT_NANOS = Duration.ofSeconds(30).toNanos();

    private record Heard(long sequence, long atNanos) {}

    private record Given(Passed.Results answer, long atNanos) {}

    private final Passing node;

    // By lane, oldest first.
    private final Map<Long, Heard> newest = new LinkedHashMap<>();
    private final Map<Long, Given> answers = new LinkedHashMap<>();
    private long unansweredBytes;

    Reception(Passing node) {
        this.node = node;
    }

    synchronized void receive(Address from, Passed.Batches message) {
        long now = node.clock.nanos();
        forgetOld(now);
        Heard heard = newest.get(message.lane());
        if (heard != null && message.sequence() <= heard.sequence) {
            Given given = answers.get(message.lane());
            if (given != null && given.answer.sequence() == message.sequence()) {
                node.network.send(from, given.answer);
            }
            return;
        }
        newest.remove(message.lane());
        newest.put(message.lane(), new Heard(message.sequence(), now));
        Places places = node.places();
        if (!message.to().equals(places.self)) {
            // An earlier run of this process may have had the same message.
            answerAll(from, message, Outcome.UNKNOWN);
        } else if (!mayTake(message, places)) {
            answerAll(from, message, Outcome.NOT_OWNER);
        } else {
            submit(from, message);
        }
    }

    /**
     * An evicted sender may have been frozen, while its clients sent the same batches elsewhere. And a source may serve a range for a
     * moment after it has heard of the cutover, but its lanes have begun to pass earlier batches on.
     */
    private boolean mayTake(Passed.Batches message, Places places) {
        return unansweredBytes < MOST_UNANSWERED_BYTES
                && places.table.isLive(message.from())
                && message.appends().stream()
                        .map(append -> places.of(append.hash()))
                        .allMatch(place -> place.isMine() || place.partition().epoch() < message.ring());
    }

    private void submit(Address from, Passed.Batches message) {
        remember(message, List.of());
        if (message.isFirst()) {
            node.forEachLaneOf(message.client(), lane -> lane.passedElsewhere(message.appends()));
        }
        int bytes = Append.bytesOf(message.appends());
        unansweredBytes += bytes;
        node.broker.append(message.ring(), message.appends(), results -> answered(from, message, bytes, results));
    }

    private synchronized void answered(Address from, Passed.Batches message, int bytes, List<Appended> results) {
        unansweredBytes -= bytes;
        Heard heard = newest.get(message.lane());
        if (heard == null || heard.sequence == message.sequence()) {
            node.network.send(from, remember(message, results));
        }
    }

    private void answerAll(Address from, Passed.Batches message, Outcome outcome) {
        node.network.send(
                from, remember(message, Collections.nCopies(message.appends().size(), Appended.without(outcome))));
    }

    private Passed.Results remember(Passed.Batches message, List<Appended> results) {
        Passed.Results answer = new Passed.Results(message.lane(), message.sequence(), results);
        answers.remove(message.lane());
        answers.put(message.lane(), new Given(answer, node.clock.nanos()));
        return answer;
    }

    private void forgetOld(long nowNanos) {
        Iterator<Heard> heard = newest.values().iterator();
        while (heard.hasNext() && nowNanos - heard.next().atNanos > KEPT_NANOS) {
            heard.remove();
        }
        Iterator<Given> given = answers.values().iterator();
        while (given.hasNext() && nowNanos - given.next().atNanos > RESULTS_KEPT_NANOS) {
            given.remove();
        }
    }
}
