package io.cleave.core.coordinator;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.format.Formats;
import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.log.LogEnds;
import io.cleave.core.metrics.Timings;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Message;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * Plays a failover on a copy of the table, with nothing sent or stored. A coordinator's first real one then finds the
 * code loaded and linked, which would otherwise take longer than all of its round trips.
 */
public final class FailoverWarmup implements Clock, LogEnds {
    private static final int ROUNDS = 8;
    private static final int ROUNDS_PER_TIMEOUT = 10;

    private long nanos;

    private FailoverWarmup() {}

    /** Returns the commits that would follow if the owner of the first partition were killed. */
    public static List<Commit> play(CoordinatorSettings settings, Table table) {
        FailoverWarmup world = new FailoverWarmup();
        Coordinator coordinator = new Coordinator(
                settings, table, world, new Random(0), (to, message) -> carried(message), world, Runnable::run);
        int victim = table.partitions().get(0).owner().node();
        List<Commit> commits = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (Member member : table.members()) {
                if (member.id() == victim) {
                    coordinator.vanished(member.info().peer());
                } else {
                    coordinator.receive(member.info().peer(), (Control) carried(heartbeatOf(member, table)));
                }
            }
            world.nanos += settings.nodeTimeout().toNanos() / ROUNDS_PER_TIMEOUT;
            coordinator.tick();
            coordinator.decide().ifPresent(decision -> {
                commits.add(decision.commit());
                coordinator.landed(decision);
            });
        }
        var unused = coordinator.overview();
        return commits;
    }

    private static Message carried(Message message) {
        return Formats.MESSAGE.decode(Formats.MESSAGE.encode(message));
    }

    private static Control.Heartbeat heartbeatOf(Member member, Table table) {
        return new Control.Heartbeat(
                member.incarnation(),
                table.version(),
                table.ringVersion(),
                true,
                0,
                List.of(new Control.PartitionLoad(table.partitions().get(0).id(), 0, 0, 0, Load.NONE, NamedLoad.NONE)),
                Heaviest.NOBODY,
                List.of(),
                List.of(),
                List.of(),
                TopicMemory.ofHeap(1L << 30),
                Control.Storage.UNKNOWN,
                Incarnation.NONE,
                0,
                Timings.UNKNOWN);
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return CompletableFuture.completedFuture(0L);
    }
}
