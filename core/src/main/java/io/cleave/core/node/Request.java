package io.cleave.core.node;

import io.cleave.core.log.OwnLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's request about several topics. Each is served, refused or left waiting by itself, so a topic that is
 * arriving can't make a later request overtake this one on a topic that isn't.
 */
abstract class Request<T, R> {
    final long ringVersion;
    final long askedAtNanos;
    private final List<T> items;
    private final List<@Nullable R> results;
    private final Consumer<List<R>> answer;
    private final R refusal;
    private boolean servedAny;

    Request(long ringVersion, long askedAtNanos, List<T> items, R refusal, Consumer<List<R>> answer) {
        this.ringVersion = ringVersion;
        this.askedAtNanos = askedAtNanos;
        this.items = items;
        this.refusal = refusal;
        this.answer = answer;
        results = new ArrayList<>(Collections.nCopies(items.size(), null));
    }

    int size() {
        return items.size();
    }

    abstract long hashOf(T item);

    abstract R serve(T item, Holding holding);

    /** What a served item is told if the log is fenced before the answer may be given. */
    abstract R deposed();

    /** Settles what can be settled, and returns false if something is left waiting. */
    boolean attempt(Estate estate, boolean mayWait) {
        boolean ringIsStale = ringVersion > estate.table().ringVersion();
        if (ringIsStale && mayWait) {
            return false;
        }
        boolean settled = true;
        for (int i = 0; i < items.size(); i++) {
            if (results.get(i) == null) {
                Holding holding = ringIsStale ? null : estate.holdingOf(hashOf(items.get(i)));
                Holding.Standing standing =
                        holding == null ? Holding.Standing.ELSEWHERE : holding.standing(ringVersion);
                if (holding != null && standing == Holding.Standing.SERVING) {
                    results.set(i, serve(items.get(i), holding));
                    servedAny = true;
                } else if (standing == Holding.Standing.ARRIVING && mayWait) {
                    settled = false;
                } else {
                    results.set(i, refusal);
                }
            }
        }
        if (settled) {
            answerWhenSafe(estate.log);
        }
        return settled;
    }

    /** Even an answer that stored nothing speaks for the topic's present state, which a deposed owner doesn't know. */
    private void answerWhenSafe(OwnLog log) {
        if (servedAny) {
            log.writeAfter(askedAtNanos);
            log.afterDurable(this::answer, this::abandon);
        } else {
            answer();
        }
    }

    void abandon() {
        results.replaceAll(result -> result == null || result.equals(refusal) ? refusal : deposed());
        answer();
    }

    private void answer() {
        answer.accept(results);
    }
}
