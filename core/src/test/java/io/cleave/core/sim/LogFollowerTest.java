package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One node has the only partition, and another follows its log. The simulator's checks judge what that one inherits. */
class LogFollowerTest {
    private static final ClusterShape PLAIN = ClusterShape.plain();
    private static final CoordinatorSettings USUAL = PLAIN.patience();
    private static final ClusterShape ONE_BUSY_NODE = new ClusterShape(
            5,
            5,
            2,
            1,
            100,
            Duration.ZERO,
            PLAIN.limits(),
            new CoordinatorSettings(
                    USUAL.nodeTimeout(), USUAL.grace(), USUAL.splitDeadline(), USUAL.foundingNodes(), 1));

    @Test
    void aKilledOwnersFollowerInheritsAndReadsOnlyTheLastEntries() {
        whileFollowed(s -> {
            Incarnation owner = s.table().partitions().get(0).owner();
            NodeHost follower = followerOf(s);
            FakeLogs logs = s.cluster.fakeLogs();
            long writtenBefore = logs.entriesWritten(owner);
            s.world.runFor(200 * MS);
            long readBefore = logs.entriesRead(owner);

            s.cluster.hostOf(owner).crash();
            s.cluster.showVanishing(s.cluster.hostOf(owner));
            s.await(
                    "an heir has adopted",
                    () -> s.table().isBuried(owner)
                            && s.table().partitions().get(0).isSettled());

            assertThat(s.cluster.hostOf(s.table().partitions().get(0).owner())).isSameAs(follower);
            // Each read begins with a look at the last entry.
            assertThat(logs.entriesRead(owner) - readBefore)
                    .isLessThanOrEqualTo(logs.entriesWritten(owner) - writtenBefore + 3);
        });
    }

    @Test
    void aTopicThatIsDeletedWhileItsLogIsFollowedStaysDeleted() {
        whileFollowed(s -> {
            String topic = s.spareTopicIn(HashRange.ALL);
            NodeHost owner = s.ownerOf(topic);
            assertThat(s.manage(owner, TopicAction.CREATE, topic)).isEqualTo(Outcome.OK);
            s.world.runFor(SECOND / 2);
            assertThat(s.delete(owner, topic)).isEqualTo(Outcome.OK);
            s.world.runFor(3 * ClusterShape.CHECKPOINT_AGE.toNanos());

            owner.crash();
            s.runTo(ProtocolStep.INHERITED);
            s.awaitRest();

            assertThat(s.manage(s.ownerOf(topic), TopicAction.CREATE, topic)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void aFollowerWhoseOrderIsNotRenewedStops() {
        whileFollowed(s -> {
            Incarnation owner = s.table().partitions().get(0).owner();
            s.wire.drop(packet -> packet.message() instanceof Control.Follow);
            s.world.runFor(11 * SECOND);
            long read = s.cluster.fakeLogs().entriesRead(owner);
            s.world.runFor(SECOND);

            assertThat(s.cluster.fakeLogs().entriesRead(owner)).isEqualTo(read);
            s.loseNothing();
        });
    }

    private static void whileFollowed(Consumer<Scenario> script) {
        Scenario.idle(ONE_BUSY_NODE, s -> {
            s.cluster.traffic.start(10 * MS, 3);
            s.runTo(ProtocolStep.FOLLOWING);
            s.world.runFor(SECOND);
            script.accept(s);
        });
    }

    private static NodeHost followerOf(Scenario s) {
        List<Host> writerAndFollower =
                s.awaitAnswer(answer -> s.cluster.moments.atNext(ProtocolStep.FOLLOWING, answer));
        return (NodeHost) writerAndFollower.get(1);
    }
}
