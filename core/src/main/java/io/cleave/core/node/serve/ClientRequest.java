package io.cleave.core.node.serve;

import io.cleave.core.log.OwnLog;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client's request about several topics. Each is served, refused or left waiting by itself, so a topic that is
 * arriving can't make a later request overtake this one on a topic that isn't.
 */
abstract class ClientRequest<T, R> {
    enum Progress {
        SETTLED,
        /** For a newer table, or for a range that is arriving. */
        AWAITS_RANGE,
        /** Only for its turn in some partitions. */
        AWAITS_TURN,
        /** No later request may be served before the rest of this one. */
        AWAITS_LOG
    }

    final long ringVersion;
    final long askedAtNanos;
    private final List<T> items;
    private final List<@Nullable R> results;
    private final Consumer<List<R>> answer;
    private final R refusal;
    private boolean servedAny;
    private boolean isSettled;
    private int serving;

    /** The log's confirmation, and each result that is to come later. */
    private int awaited = 1;

    ClientRequest(long ringVersion, long askedAtNanos, List<T> items, R refusal, Consumer<List<R>> answer) {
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

    boolean hasAppends() {
        return false;
    }

    long appendBytes() {
        return 0;
    }

    abstract long hashOf(T item);

    abstract R serve(T item, LocalPartition local);

    /** What a served item is told if the log is fenced before the answer may be given. */
    abstract R deposed();

    /** False only if the answers would be the same without the appends and the changes to groups that aren't durable yet. */
    boolean restsOnPendingAppends(OwnerState state) {
        return true;
    }

    /** Tells the log how urgent its open entry has become. */
    void waitFor(OwnLog log) {
        log.hurry();
    }

    /** Called just before the answer is given. */
    void answering(List<R> results) {}

    /** For {@link #serve}, whose result then only holds the place of the one that is given here. */
    Consumer<R> answerLater() {
        int item = serving;
        awaited++;
        return result -> {
            results.set(item, result);
            answer();
        };
    }

    /**
     * Settles what can be settled. It looks at the log before each item, since one may write megabytes.
     *
     * @param isTurn whether its items in a partition that is served here may go now
     */
    Progress attempt(OwnerState state, boolean mayWait, Predicate<LocalPartition> isTurn) {
        if (isSettled) {
            return Progress.SETTLED;
        }
        boolean ringIsStale = ringVersion > state.table().ringVersion();
        if (ringIsStale && mayWait) {
            return Progress.AWAITS_RANGE;
        }
        Progress progress = Progress.SETTLED;
        for (int i = 0; i < items.size(); i++) {
            if (results.get(i) == null) {
                LocalPartition local = ringIsStale ? null : state.partitionOf(hashOf(items.get(i)));
                LocalPartition.Standing standing =
                        local == null ? LocalPartition.Standing.ELSEWHERE : local.standing(ringVersion);
                if (local != null && standing == LocalPartition.Standing.SERVING) {
                    if (mayWait && state.log.isBehind()) {
                        return Progress.AWAITS_LOG;
                    }
                    if (!isTurn.test(local)) {
                        progress = progress == Progress.SETTLED ? Progress.AWAITS_TURN : progress;
                        continue;
                    }
                    serving = i;
                    results.set(i, serve(items.get(i), local));
                    servedAny = true;
                } else if (standing == LocalPartition.Standing.ARRIVING && mayWait) {
                    progress = Progress.AWAITS_RANGE;
                } else {
                    results.set(i, refusal);
                }
            }
        }
        if (progress == Progress.SETTLED) {
            isSettled = true;
            answerWhenSafe(state);
        }
        return progress;
    }

    /** Even an answer that stored nothing speaks for the topic's present state, which a deposed owner doesn't know. */
    private void answerWhenSafe(OwnerState state) {
        OwnLog log = state.log;
        if (servedAny && log.hasOnlyRoutinePending() && !restsOnPendingAppends(state)) {
            log.afterProof(askedAtNanos, this::answer, this::abandon);
        } else if (servedAny) {
            log.confirmAfter(askedAtNanos);
            waitFor(log);
            log.afterDurable(this::answer, this::abandon);
        } else {
            answer();
        }
    }

    /** A settled one waits for the log, which abandons it by itself. */
    void abandonUnlessSettled() {
        if (!isSettled) {
            abandon();
        }
    }

    private void abandon() {
        results.replaceAll(result -> result == null || result.equals(refusal) ? refusal : deposed());
        answer();
    }

    private void answer() {
        if (--awaited == 0) {
            answering(results);
            answer.accept(results);
        }
    }
}
