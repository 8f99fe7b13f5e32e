package io.cleave.lab.audit;

import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Takes most of the CPU from whoever owns the {@link Ballast}'s hot range, so that the cluster moves it unasked. */
final class SlowOwners {
    private static final Duration SPELL = Duration.ofSeconds(5);

    private final Stage stage;
    private final AdminClient admin;

    /** Whether the last split may have been released, also by a request that went unanswered. */
    private boolean released;

    SlowOwners(Stage stage) {
        this.stage = stage;
        admin = stage.cluster.admin(Duration.ofSeconds(10));
    }

    /** Three owners in turn, the last of which is struck, or its heirs are. */
    void chase() {
        for (int turn = 0; turn < 3; turn++) {
            slowTheOwner();
        }
        new HeirFaults(stage).strikeInTurn();
    }

    /** The owner is the source of a split that is held, or paced so slowly that it can't end meanwhile. */
    void slowTheSourceOfASplit() {
        boolean held = stage.random.nextBoolean();
        List<SplitView> begun = new ArrayList<>();
        stage.injector.await("the hot partition's split begins", () -> {
            String id = Long.toString(hotPartition().id());
            String key = UUID.randomUUID().toString();
            return begun.add(admin.startSplit(
                    new SplitOrder(id, 2, "topics", null, null, null, null, held ? 0 : 20, held, key, false)));
        });
        released = false;
        long id = begun.get(0).id();
        stage.evidence.tell("split %d is %s".formatted(id, held ? "held" : "paced"));
        for (int turn = 0; turn < 2; turn++) {
            ServerProcess slowed = slowTheOwner();
            if (stage.random.nextBoolean()) {
                stage.injector.strike(Workers.any(
                        List.of(slowed, stage.cluster.node(hotPartition().owner()), stage.injector.leaseHolder()),
                        stage.random));
                Workers.rest(stage.random.nextInt(3000));
                stage.injector.undoFaults();
            }
        }
        stage.injector.await("split %d is let go".formatted(id), () -> letGo(id, held));
    }

    /** The hot partition is pinned, or the policy is off, and a new lease holder must know that too. */
    void slowAnOwnerThatMustKeepIt() {
        boolean pins = stage.random.nextBoolean();
        PartitionView hot = hotPartition();
        if (pins) {
            admin.pin(hot.id(), true);
        } else {
            admin.setPolicy(PolicyOrder.OFF);
        }
        stage.evidence.tell(pins ? "partition %d is pinned".formatted(hot.id()) : "the policy is off");
        List<Long> earlier = admin.splits().stream().map(SplitView::id).toList();
        slowTheOwner();
        stage.injector.strike(stage.injector.leaseHolder());
        Workers.rest(4000);
        stage.injector.undoFaults();
        slowTheOwner();
        stage.injector.await("the policy is as before", () -> {
            admin.splits().stream()
                    .filter(split -> !earlier.contains(split.id()))
                    .filter(split -> pins
                            ? split.parent() == hot.id()
                            : split.requestedBy().equals(Policy.NAME))
                    .forEach(split -> stage.evidence.complain("changed against an operator's order: " + split));
            admin.policy().pinned().forEach(partition -> admin.pin(partition, false));
            return admin.setPolicy(new PolicyOrder(0, null, null, null, null, true))
                    .enabled();
        });
    }

    private boolean letGo(long id, boolean held) {
        SplitView split = admin.split(id);
        stage.evidence.tell("  split %d is at %s, on node-%d".formatted(id, split.phase(), split.source()));
        if (!released && split.cutoverAtMs() > 0 && 2 * (split.cutoverAtMs() - split.intentAtMs()) < pacedMs(split)) {
            stage.evidence.complain("pace ignored: " + split);
        }
        if (held && !released && split.cutoverAtMs() > 0) {
            stage.evidence.complain("held split cut over: " + split);
        }
        if (split.phase() == Phase.INTENT && stage.random.nextInt(3) == 0) {
            stage.operator.abort(id);
        } else if (split.phase() == Phase.INTENT) {
            released = true;
            admin.setPace(id, 0);
            admin.hold(id, false);
        }
        return true;
    }

    /** It is 0 once the policy has lifted the pace. */
    private static long pacedMs(SplitView split) {
        long moving = split.children().stream()
                .filter(SplitView.ChildView::moves)
                .mapToLong(SplitView.ChildView::topics)
                .sum();
        return split.topicsPerSecond() == 0 ? 0 : 1000 * moving / split.topicsPerSecond();
    }

    private ServerProcess slowTheOwner() {
        List<PartitionView> found = new ArrayList<>();
        stage.injector.await("the hot partition has an owner", () -> {
            PartitionView hot = hotPartition();
            return hot.state() != PartitionView.State.OFFLINE && found.add(hot);
        });
        ServerProcess owner = stage.cluster.node(found.get(0).owner());
        stage.evidence.tell(owner + " loses three quarters of its CPU");
        Threads.await(SPELL, Duration.ofMillis(10), () -> {
            owner.withhold();
            Workers.rest(30);
            owner.release();
            return false;
        });
        stage.evidence.tell("  the hot partition is on node-" + hotPartition().owner());
        return owner;
    }

    private PartitionView hotPartition() {
        return admin.locate(Ballast.FIRST_HOT_TOPIC).partition();
    }
}
