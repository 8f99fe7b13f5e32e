package io.cleave.core.sim;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.function.LongFunction;

/** Asks for splits, moves, merges and aborts at random, whether or not they make sense, of whoever thinks it leads. */
public final class Operator {
    private final Cluster cluster;
    private final World world;
    private final List<String> topics;
    private boolean working = true;

    public Operator(Cluster cluster, List<String> topics, long gap) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.topics = topics;
        repeat(gap);
    }

    /** From now on it only lets go of whatever is waiting for it. */
    public void stop() {
        working = false;
        release();
    }

    /** It goes on asking until the table has the newest level. */
    void raiseFormatLevel() {
        if (cluster.store.table().formatLevel() < FormatLevel.newest()) {
            ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.newest(), "operator"));
            world.after(500 * World.MS, this::raiseFormatLevel);
        }
    }

    private void release() {
        world.after(500 * World.MS, this::release);
        Table table = cluster.store.table();
        table.openSplits().stream()
                .filter(split -> split.terms().held())
                .forEach(split -> ask(new OperatorRequest.Hold(split.id(), false, "operator")));
        table.members().stream()
                .filter(Member::draining)
                .forEach(member -> ask(new OperatorRequest.Drain(member.id(), false, "operator")));
    }

    private void repeat(long gap) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (working) {
                if (cluster.store.table().version() > 0) {
                    act(cluster.store.table());
                }
                repeat(gap);
            }
        });
    }

    private void act(Table table) {
        int kind = world.random.nextInt(20);
        Partition partition = world.chance(0.5)
                ? world.any(table.partitions())
                : table.partitionOf(TopicNames.hash(world.any(topics)));
        if (kind < 8) {
            long id = world.chance(0.2) ? OperatorRequest.BUSIEST : partition.id();
            ask(new OperatorRequest.Divide(id, anyCut(partition.range()), List.of(), terms(-1), false));
        } else if (kind < 11) {
            List<Integer> destination = world.chance(0.5)
                    ? List.of()
                    : List.of(world.any(cluster.nodes).id());
            ask(new OperatorRequest.Move(partition.id(), destination, terms(-1), false));
        } else if (kind < 15) {
            HashRange range = partition.range();
            Partition neighbour = table.partitionOf(world.chance(0.5) ? range.first() - 1 : range.last() + 1);
            ask(new OperatorRequest.Move(partition.id(), List.of(), terms(neighbour.id()), false));
        } else if (kind < 16) {
            ask(new OperatorRequest.Drain(world.any(cluster.nodes).id(), world.chance(0.6), "operator"));
        } else if (kind < 18) {
            ProtocolStep moment = world.any(List.of(
                    ProtocolStep.INTENT, ProtocolStep.CHUNK_SENT, ProtocolStep.CAUGHT_UP, ProtocolStep.CUTOVER));
            cluster.moments.atNext(moment, concerned -> steer(id -> new OperatorRequest.Abort(id, "operator")));
        } else if (kind < 19) {
            steer(id -> new OperatorRequest.SetPace(id, anyPace(), "operator"));
        } else {
            steer(id -> new OperatorRequest.Hold(id, world.chance(0.3), "operator"));
        }
    }

    private void steer(LongFunction<OperatorRequest> request) {
        List<Split> open = cluster.store.table().openSplits();
        if (working && !open.isEmpty()) {
            ask(request.apply(world.any(open).id()));
        }
    }

    private Cut anyCut(HashRange range) {
        return switch (world.random.nextInt(5)) {
            case 0 -> new Cut.ByTopics(world.random.nextInt(2, 4));
            case 1 -> new Cut.At(List.of((range.first() >> 1) + (range.last() >> 1) + 1));
            case 2 -> new Cut.Isolating(world.any(topics));
            default -> new Cut.ByLoad(world.random.nextInt(2, 5));
        };
    }

    private Split.Terms terms(long mergeWith) {
        return new Split.Terms(anyPace(), world.chance(0.1), mergeWith, "operator", "");
    }

    private int anyPace() {
        return world.chance(0.5) ? 0 : world.random.nextInt(10, 100);
    }

    private void ask(OperatorRequest request) {
        List<CoordinatorHost> leading =
                cluster.coordinators.stream().filter(CoordinatorHost::isLeading).toList();
        if (!leading.isEmpty()) {
            world.any(leading).request(request, answer -> {});
        }
    }
}
