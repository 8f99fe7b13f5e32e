package io.cleave.server.health;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.protocol.Control.Symptoms;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.table.Table;
import io.cleave.server.context.ProcessContext;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Tells the lease holder what is wrong with this process. A healthy one sends nothing. It runs on the peers' thread. */
public final class SymptomReporter {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);
    private static final int CHECKS_PER_SECOND = 5;

    /** Longer than the store takes to elect a leader, and the session to find another member. */
    private static final int CHECKS_WITHOUT_STORE = 3 * CHECKS_PER_SECOND;

    private final ProcessContext process;
    private final Optional<LatencyTotal> logWrites;
    private final BooleanSupplier diskHangs;
    private final Supplier<ExpiryTrouble> expiryTrouble;
    private final IntSupplier lossReports;
    private final Supplier<TurnedAway> turnedAway;
    private final Supplier<String> feedTrouble;
    private final ReachabilityProbe reachability;
    private final SlowWriteDetector slowWrites = new SlowWriteDetector();
    private Symptoms reported = Symptoms.NONE;
    private long checks;
    private long checksWithoutStore;

    private SymptomReporter(
            ProcessContext process,
            Optional<LatencyTotal> logWrites,
            BooleanSupplier diskHangs,
            Supplier<ExpiryTrouble> expiryTrouble,
            IntSupplier lossReports,
            Supplier<TurnedAway> turnedAway,
            Supplier<String> feedTrouble) {
        this.diskHangs = diskHangs;
        this.expiryTrouble = expiryTrouble;
        this.lossReports = lossReports;
        this.turnedAway = turnedAway;
        this.feedTrouble = feedTrouble;
        this.process = process;
        this.logWrites = logWrites;
        reachability = new ReachabilityProbe(process.peers().self(), process.peers()::machineAnswers);
    }

    /** @param logWrites empty in a process that isn't a node */
    public static void start(
            ProcessContext process,
            Optional<LatencyTotal> logWrites,
            BooleanSupplier diskHangs,
            Supplier<ExpiryTrouble> expiryTrouble,
            IntSupplier lossReports,
            Supplier<TurnedAway> turnedAway,
            Supplier<String> feedTrouble) {
        process.peers()
                .repeat(
                        CHECK_INTERVAL,
                        new SymptomReporter(
                                        process,
                                        logWrites,
                                        diskHangs,
                                        expiryTrouble,
                                        lossReports,
                                        turnedAway,
                                        feedTrouble)::check);
    }

    private void check() {
        Table table = process.tables().current();
        boolean isNewSecond = ++checks % CHECKS_PER_SECOND == 0;
        boolean hasStore = process.store().isConnected()
                && process.store().trust().refusal().isEmpty();
        checksWithoutStore = hasStore ? 0 : checksWithoutStore + 1;
        if (isNewSecond && logWrites.isPresent()) {
            slowWrites.sample(logWrites.get());
            reachability.probe(table.members());
        }
        List<Integer> unreachable = reachability.unreachableNodes();
        Symptoms now = new Symptoms(
                checksWithoutStore >= CHECKS_WITHOUT_STORE,
                unreachable,
                slowWrites.slowWriteMs(),
                diskHangs.getAsBoolean(),
                expiryTrouble.get(),
                lossReports.getAsInt(),
                turnedAway.get(),
                feedTrouble.get());
        boolean isDue = !now.equals(reported) || (isNewSecond && !now.equals(Symptoms.NONE));
        if (isDue && table.leader().fence() > 0) {
            process.peers().send(table.leader().peer(), now);
            reported = now;
        }
    }
}
