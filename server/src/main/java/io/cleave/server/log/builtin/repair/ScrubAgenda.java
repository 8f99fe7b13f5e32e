package io.cleave.server.log.builtin.repair;

import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Rotation;
import io.cleave.server.log.time.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Decides which chains a round of the scrub reads: those in which a copy of this node's falls due, and a few others in
 * turn. A copy that is made later is due no sooner than a period after it was made.
 */
final class ScrubAgenda {
    /** A starting node gets to know all logs in so many rounds, which is about eight hours. */
    private static final int ROUNDS_TO_LEARN = 16;

    private record Known(long readAgainAtNanos, double entriesPerSecond) {}

    private final int self;
    private final Scheduler scheduler;
    private final Rotation unknownInTurn;
    private final Rotation allInTurn;
    private final Map<Long, Known> byLog = new HashMap<>();
    private int logs;

    ScrubAgenda(int self, Scheduler scheduler) {
        this.self = self;
        this.scheduler = scheduler;
        unknownInTurn = new Rotation(scheduler);
        allInTurn = new Rotation(scheduler);
    }

    Set<Long> logsToRead(List<Long> logIds) {
        logs = logIds.size();
        byLog.keySet().retainAll(Set.copyOf(logIds));
        Set<Long> wanted = new TreeSet<>(allInTurn.next(logIds, Rotation.FEW));
        wanted.addAll(unknownInTurn.next(
                logIds.stream().filter(logId -> !byLog.containsKey(logId)).toList(), logs / ROUNDS_TO_LEARN + 1));
        byLog.forEach((logId, known) -> {
            if (scheduler.nanos() - known.readAgainAtNanos() >= 0) {
                wanted.add(logId);
            }
        });
        return wanted;
    }

    void note(long logId, Chain chain) {
        long longestUnscrubbedMs = chain.ledgers().stream()
                .flatMap(ledger -> ledger.copyOn(self).map(ledger::unscrubbedMs).stream())
                .reduce(0L, Math::max);
        long waitNanos = ScrubPlan.PERIOD.toNanos() - TimeUnit.MILLISECONDS.toNanos(longestUnscrubbedMs);
        byLog.put(
                logId,
                new Known(scheduler.nanos() + waitNanos, ScrubPlan.entriesPerSecond(self, Map.of(logId, chain))));
    }

    /** Logs that haven't been read yet count as average. */
    double entriesPerSecond() {
        return logs
                * byLog.values().stream()
                        .mapToDouble(Known::entriesPerSecond)
                        .average()
                        .orElse(0);
    }
}
