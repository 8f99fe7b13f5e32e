package io.cleave.lab.run;

import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.SplitCommand;
import io.cleave.lab.os.Threads;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Workload;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Json;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Asks for splits and aborts through the admin API, as a person would, and notes when each split is seen to end. */
final class Operator {
    /**
     * Only the part that sent an order hears of its refusal. The others take it so when no intent comes for this long.
     */
    private static final long PRESUMED_REFUSED_AFTER = 10 * LabClock.SECOND;

    /** One request for a split. Its key finds the split in the table, even before the answer has come. */
    static final class Order {
        private final String key;
        private final long askedAt;
        private volatile boolean sent;
        private volatile boolean refused;
        private volatile long endedAt = RunRecord.NEVER;

        private Order(String key, long askedAt) {
            this.key = key;
            this.askedAt = askedAt;
        }

        Optional<Split> in(TableHistory.View view) {
            return Optional.ofNullable(view.splits().get(key));
        }

        private boolean isRefused(TableHistory.View view) {
            return refused || (!sent && in(view).isEmpty() && LabClock.now() - askedAt > PRESUMED_REFUSED_AFTER);
        }
    }

    private final AdminClient admin;
    private final TableHistory history;
    private final List<Partition> hotPartitions;
    private final List<Order> orders = new CopyOnWriteArrayList<>();

    Operator(AdminClient admin, TableHistory history, List<Partition> hotPartitions) {
        this.admin = admin;
        this.history = history;
        this.hotPartitions = hotPartitions;
        // Loads the classes now, so that the lab's own first steps don't count towards the time that a split takes.
        Json.write(SplitOrder.of("busiest", 2, 0));
    }

    void applyPolicy(Workload.Cluster cluster) {
        if (cluster.autoSplitAbove() > 0) {
            admin.setPolicy(new PolicyOrder(cluster.autoSplitAbove(), null, null, null, null));
        }
    }

    /** Makes the order the newest, but doesn't send it yet. */
    Order draft(String key, long askedAt) {
        Order order = new Order(key, askedAt);
        orders.add(order);
        return order;
    }

    private String partitionFor(Action.Split split, long seed) {
        List<Partition> partitions = history.view().table().partitions();
        return switch (split.partition()) {
            case "busiest" -> "busiest";
            case "random" ->
                Long.toString(partitions
                        .get(new SplittableRandom(seed).nextInt(partitions.size()))
                        .id());
            default -> {
                Partition hot =
                        hotPartitions.get(Integer.parseInt(split.partition().substring("hot".length())));
                // A move has given it another id, if any partition still has its range.
                yield Long.toString(partitions.stream()
                        .filter(each -> each.range().equals(hot.range()))
                        .findFirst()
                        .orElse(hot)
                        .id());
            }
        };
    }

    /** Says what the answer was. Throws {@link AdminException} if there was none. */
    String send(Order order, Action.Split what, long seed) {
        order.sent = true;
        SplitOrder body = SplitOrder.of(partitionFor(what, seed), what.ways(), what.topicsPerSecond())
                .withKey(order.key);
        try {
            SplitView split = admin.startSplit(body);
            return "partition %d, as split %d".formatted(split.parent(), split.id());
        } catch (AdminException e) {
            order.refused = e.isFinal();
            return refusal(e);
        }
    }

    /** Says what the answer was. Throws {@link AdminException} if there was none. */
    String abort(long split) {
        try {
            return "split %d is %s".formatted(split, admin.abort(split).phase());
        } catch (AdminException e) {
            return refusal(e);
        }
    }

    /** The table says when to look, which spares the coordinator constant polling; the time is that of its answer. */
    void awaitEnd(Order order, long deadline) throws InterruptedException {
        Predicate<TableHistory.View> ended =
                view -> order.in(view).filter(split -> !split.phase().isOpen()).isPresent();
        if (order.refused || !ended.test(history.await(ended, deadline))) {
            return;
        }
        long id = order.in(history.view()).orElseThrow().id();
        Threads.await(
                Duration.ofSeconds(60),
                Duration.ofMillis(2),
                () -> admin.splits().stream()
                        .noneMatch(split -> split.id() == id && split.phase().isOpen()));
        order.endedAt = LabClock.now();
    }

    /** The last order that wasn't refused. Moves that the coordinator starts by itself don't count. */
    Optional<Order> newest() {
        for (int i = orders.size() - 1; i >= 0; i--) {
            if (!orders.get(i).isRefused(history.view())) {
                return Optional.of(orders.get(i));
            }
        }
        return Optional.empty();
    }

    List<SplitCommand> commands() {
        TableHistory.View view = history.view();
        return orders.stream()
                .map(order -> new SplitCommand(order.in(view).map(Split::id).orElse(-1L), order.askedAt, order.endedAt))
                .toList();
    }

    private static String refusal(AdminException answer) {
        if (!answer.isFinal()) {
            throw answer;
        }
        return "refused: " + answer.getMessage();
    }
}
