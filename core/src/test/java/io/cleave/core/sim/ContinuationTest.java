package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.protocol.Handover;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One partition, whose owners serve it before they have rewritten it. The simulator's checks judge what each of them has. */
class ContinuationTest {
    private static final long LONG_READ = 120 * MS;
    private static final ClusterShape PLAIN = ClusterShape.plain();
    private static final ClusterShape ONE_LARGE_PARTITION =
            new ClusterShape(6, 6, 2, 1, 1500, Duration.ZERO, PLAIN.limits(), PLAIN.patience()).withFollowers();

    @Test
    void aMoveToTheFollowerReadsOnlyTheLastEntriesAndAsksTheSourceForNoTopic() {
        whileFollowed(s -> {
            List<Handover.Chunk> chunks = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Chunk chunk) {
                    chunks.add(chunk);
                }
            });
            Incarnation source = partition(s).owner();
            FakeLogs logs = s.cluster.fakeLogs();
            long writtenBefore = logs.entriesWritten(source);
            s.world.runFor(200 * MS);
            long readBefore = logs.entriesRead(source);

            move(s);
            s.runTo(ProtocolStep.SERVING);

            assertThat(chunks).isEmpty();
            assertThat(logs.entriesRead(source) - readBefore)
                    .isLessThanOrEqualTo(logs.entriesWritten(source) - writtenBefore);
            assertServesBeforeItIsSettled(s);
        });
    }

    @Test
    void aFollowerKeepsToThePaceWheneverTheIntentReachesIt() {
        for (int delayMs = 0; delayMs < 100; delayMs += 20) {
            long delay = delayMs * MS;
            whileFollowed(s -> {
                s.wire.setWeather(new BackgroundFaults(0, 0, 0, 0, 20 * MS));
                s.world.runFor(SECOND + delay);
                Split.Terms oneSecond = new Split.Terms(1500, false, Split.Terms.NO_NEIGHBOUR, "operator", "");
                s.start(new OperatorRequest.Move(partition(s).id(), List.of(), oneSecond, false));
                s.world.runFor(900 * MS);

                assertThat(s.split().phase()).isEqualTo(Phase.INTENT);
            });
        }
    }

    @Test
    void aLargeRangeIsNotPulledBecauseItsLogStallsForAMoment() {
        whileFollowed(s -> {
            List<Handover.Pull> pulls = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Pull pull && pull.limit() > 0) {
                    pulls.add(pull);
                }
            });
            s.start(new OperatorRequest.Move(partition(s).id(), List.of(), terms(true), false));
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.cluster.fakeLogs().hidesLiveEnds = true;
            s.world.runFor(2 * SECOND);
            s.cluster.fakeLogs().hidesLiveEnds = false;
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitPhase(Phase.DONE);

            assertThat(pulls).isEmpty();
        });
    }

    @Test
    void writersDoNotWaitForTheLongReadsOfAFollowerThatLags() {
        whileItsFollowerLags(s -> {
            move(s);
            s.awaitPhase(Phase.DONE);

            assertThat(s.split().timeline().pauseMicros()).isBetween(1L, LONG_READ / 1000);
        });
    }

    @Test
    void aFollowerThatLagsIsUsedAfterAllIfNoPullIsAnswered() {
        whileItsFollowerLags(s -> {
            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            move(s);

            s.cluster.await(
                    "it is served", () -> partition(s).owner().equals(s.child().destination()), 4 * SECOND);
            s.awaitPhase(Phase.DONE);
        });
    }

    @Test
    void aFollowerThatLagsMakesUpForASealedPassThatIsNeverAnswered() {
        whileItsFollowerLags(s -> {
            move(s);
            s.runTo(ProtocolStep.CUTOVER);
            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            s.awaitPhase(Phase.DONE);

            assertThat(s.table().isLive(s.split().source())).isTrue();
            assertThat(partition(s).owner()).isEqualTo(s.child().destination());
        });
    }

    @Test
    void threeOwnersInARowDieWhileTheyRewrite() {
        whileFollowed(s -> {
            move(s);
            for (int deaths = 1; deaths <= 3; deaths++) {
                s.runTo(ProtocolStep.SERVING);
                assertServesBeforeItIsSettled(s);
                assertThat(partition(s).lineage()).hasSize(deaths);
                killOwner(s);
            }
            s.runTo(ProtocolStep.CONTINUED_AGAIN);
        });
    }

    @Test
    void theSourceDiesAfterItsSealAndThenTheNewOwner() {
        whileFollowed(s -> {
            NodeHost source = s.cluster.hostOf(partition(s).owner());
            move(s);
            s.runTo(ProtocolStep.SERVING);
            source.crash();
            assertServesBeforeItIsSettled(s);
            killOwner(s);
            s.runTo(ProtocolStep.CONTINUED_AGAIN);
        });
    }

    @Test
    void aSourceThatDoesNotSealIsFencedAndItsDestinationIsNot() {
        whileFollowed(s -> {
            Incarnation source = partition(s).owner();
            s.loseSealRequests();
            move(s);
            Incarnation destination = s.child().destination();
            s.runTo(ProtocolStep.SOURCE_FENCED);
            s.awaitPhase(Phase.DONE);
            assertThat(s.table().isLive(source)).isFalse();
            assertThat(partition(s).owner()).isEqualTo(destination);
        });
    }

    @Test
    void aHeldSplitCanBeAbortedAndLeavesTheFollowerItsReplay() {
        whileFollowed(s -> {
            Incarnation source = partition(s).owner();
            s.start(new OperatorRequest.Move(partition(s).id(), List.of(), terms(true), false));
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.world.runFor(SECOND);
            s.ask(new OperatorRequest.Abort(s.split().id(), "operator"));
            s.awaitPhase(Phase.ABORTED);
            assertThat(partition(s).owner()).isEqualTo(source);

            FakeLogs logs = s.cluster.fakeLogs();
            long writtenBefore = logs.entriesWritten(source);
            s.world.runFor(200 * MS);
            long readBefore = logs.entriesRead(source);
            killOwner(s);
            s.runTo(ProtocolStep.SERVING);
            assertThat(logs.entriesRead(source) - readBefore)
                    .isLessThanOrEqualTo(logs.entriesWritten(source) - writtenBefore + 3);
        });
    }

    @Test
    void aFollowerKeepsItsReplayWhileItsWriterGivesARangeAwayAndTakesItBack() {
        whileFollowed(s -> {
            Incarnation source = partition(s).owner();
            List<Host> writerAndFollower =
                    s.awaitAnswer(answer -> s.cluster.moments.atNext(ProtocolStep.FOLLOWING, answer));
            NodeHost follower = (NodeHost) writerAndFollower.get(1);
            int other = s.cluster.nodes.stream()
                    .filter(node -> node != follower && node.id() != source.node())
                    .findFirst()
                    .orElseThrow()
                    .id();
            s.start(new OperatorRequest.Divide(
                    partition(s).id(), new Cut.ByTopics(2), List.of(other), terms(false), false));
            s.awaitRest();
            s.world.runFor(SECOND / 2);

            FakeLogs logs = s.cluster.fakeLogs();
            long writtenBefore = logs.entriesWritten(source);
            s.world.runFor(200 * MS);
            long readBefore = logs.entriesRead(source);
            s.start(new OperatorRequest.Move(s.child().partition(), List.of(source.node()), terms(false), false));
            s.awaitRest();
            s.world.runFor(2 * SECOND);
            killOwner(s);
            s.runTo(ProtocolStep.SERVING);
            s.awaitRest();

            assertThat(s.table().partitions()).allMatch(each -> each.owner().node() == follower.id());
            assertThat(logs.entriesRead(source) - readBefore)
                    .isLessThanOrEqualTo(logs.entriesWritten(source) - writtenBefore + 3);
        });
    }

    @Test
    void aSourceThatInheritsItsOwnGiftRewritesItFirst() {
        ClusterShape twoNodes = new ClusterShape(
                        2,
                        2,
                        1,
                        1,
                        1500,
                        Duration.ZERO,
                        PLAIN.limits(),
                        new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5), 2))
                .withFollowers();
        Scenario.idle(twoNodes, s -> {
            NodeHost source = s.cluster.hostOf(partition(s).owner());
            move(s);
            s.runTo(ProtocolStep.SERVING);
            assertServesBeforeItIsSettled(s);
            killOwner(s);
            s.await("the source has it back", () -> partition(s).owner().node() == source.id());
            String topic = s.cluster.traffic.topics().get(0);
            while (s.append(source, topic) != Outcome.OK) {
                s.world.runFor(MS);
            }
            assertThat(source.logged)
                    .noneMatch(line -> line.endsWith("serves partition "
                            + partition(s).id() + " at epoch " + partition(s).epoch()));
            source.crash();
        });
    }

    private static void assertServesBeforeItIsSettled(Scenario s) {
        String topic = s.cluster.traffic.topics().get(0);
        assertThat(s.append(s.ownerOf(topic), topic)).isEqualTo(Outcome.OK);
        assertThat(partition(s).isSettled()).isFalse();
    }

    private static void killOwner(Scenario s) {
        NodeHost owner = s.cluster.hostOf(partition(s).owner());
        owner.crash();
        s.cluster.showVanishing(owner);
    }

    private static void move(Scenario s) {
        s.start(new OperatorRequest.Move(partition(s).id(), List.of(), terms(false), false));
    }

    private static Split.Terms terms(boolean held) {
        return new Split.Terms(0, held, Split.Terms.NO_NEIGHBOUR, "operator", "");
    }

    private static Partition partition(Scenario s) {
        return s.table().partitions().get(0);
    }

    private static void whileItsFollowerLags(Consumer<Scenario> script) {
        whileFollowed(s -> {
            s.cluster.fakeLogs().readDelay = LONG_READ;
            s.world.runFor(3 * SECOND);
            script.accept(s);
            s.cluster.fakeLogs().readDelay = 0;
        });
    }

    private static void whileFollowed(Consumer<Scenario> script) {
        Scenario.idle(ONE_LARGE_PARTITION, s -> {
            s.cluster.traffic.start(10 * MS, 3);
            s.runTo(ProtocolStep.FOLLOWING);
            s.world.runFor(3 * SECOND);
            script.accept(s);
        });
    }
}
