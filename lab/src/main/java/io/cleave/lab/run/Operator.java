package io.cleave.lab.run;

import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.SplitCommand;
import io.cleave.lab.os.Threads;
import io.cleave.lab.traffic.Heat;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/** Asks for splits and aborts through the admin API, as a person would, and notes when each split is seen to end. */
final class Operator {
    /**
     * Only the part that sent an order hears of its refusal. The others take it so when no intent comes for this long.
     */
    private static final long PRESUMED_REFUSED_AFTER = 10 * LabClock.SECOND;

    /** How far the lab's view of the table may be behind the coordinator's. */
    private static final long VIEW_LAG = 500 * LabClock.MILLISECOND;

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

        String key() {
            return key;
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
    private volatile Heat heat = Heat.NONE;

    Operator(AdminClient admin, TableHistory history, List<Partition> hotPartitions) {
        this.admin = admin;
        this.history = history;
        this.hotPartitions = hotPartitions;
        // Loads the classes now, so that the lab's own first steps don't count towards the time that a split takes.
        Json.write(SplitOrder.of("busiest", 2, 0));
    }

    /** From now on it knows where this load's traffic goes. */
    void watch(Heat load) {
        heat = load;
    }

    Heat heat() {
        return heat;
    }

    void applyPolicy(Workload.Cluster cluster) {
        if (cluster.autoSplitAbove() > 0) {
            admin.setPolicy(PolicyOrder.withLimit(cluster.autoSplitAbove()));
        }
    }

    /** Makes the order the newest, but doesn't send it yet. */
    Order draft(String key, long askedAt) {
        Order order = new Order(key, askedAt);
        orders.add(order);
        return order;
    }

    /**
     * Says what the answer was, after waiting out the changes that Cleave has begun by itself. Throws {@link AdminException} if
     * there was none.
     */
    String send(Order order, Action.Split what, boolean held, long seed, long deadline) throws InterruptedException {
        order.sent = true;
        while (true) {
            TableHistory.View view = history.view();
            SplitSubject subject = SplitSubject.of(what, hotPartitions, view.table(), heat, seed);
            boolean mayWait = LabClock.now() < deadline;
            if (!mayWait || !subject.mustWait(view.table())) {
                try {
                    SplitView split = admin.startSplit(subject.order(order.key, held));
                    String pace = subject.pace() != what.topicsPerSecond()
                            ? ", at %d topics a second".formatted(fitPace(split, subject.paceFor(split.children())))
                            : "";
                    return "partition %d, as split %d%s"
                            .formatted(split.parent(), split.id(), pace + (held ? ", held" : ""));
                } catch (AdminException e) {
                    if (!mayWait || !e.isFinal() || !wasOvertaken(subject)) {
                        order.refused = e.isFinal();
                        return refusal(e);
                    }
                }
            }
            history.await(next -> next != view, LabClock.now() + LabClock.SECOND);
        }
    }

    /** Returns the pace that it has now. */
    private int fitPace(SplitView split, int pace) {
        try {
            return pace == split.topicsPerSecond()
                    ? pace
                    : admin.setPace(split.id(), pace).topicsPerSecond();
        } catch (AdminException tooLate) {
            return split.topicsPerSecond();
        }
    }

    private boolean wasOvertaken(SplitSubject subject) throws InterruptedException {
        Predicate<TableHistory.View> overtaken = view -> subject.wasOvertaken(view.table());
        return overtaken.test(history.await(overtaken, LabClock.now() + VIEW_LAG));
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
