package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Handover;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** By which way a range comes from a source that nobody follows. The simulator's checks judge what arrives. */
class LiveSourceTest {
    @Test
    void aQuietRangeIsPulledAndNoLogIsRead() {
        Scenario.busy(s -> {
            s.startPulledSplit(0, false);
            s.awaitPhase(Phase.DONE);

            assertThat(s.cluster.fakeLogs().entriesRead(s.split().source())).isZero();
        });
    }

    @Test
    void aPacedSplitAsksItsSourceForNoTopicBeforeTheCutoverEvenIfItsLogCannotBeRead() {
        Scenario.busy(s -> {
            List<Handover.Pull> pulls = pullsOfTopics(s);
            s.cluster.fakeLogs().hidesLiveEnds = true;
            s.startSplit(0, false);
            s.world.runFor(3 * SECOND);
            s.cluster.fakeLogs().hidesLiveEnds = false;
            s.awaitPhase(Phase.DONE);

            assertThat(pulls).isEmpty();
        });
    }

    @Test
    void aDrainIsPulledAndNoLogIsRead() {
        Scenario.busy(s -> {
            Incarnation drained = s.table().partitions().get(0).owner();
            s.ask(new OperatorRequest.Drain(drained.node(), true, "operator"));
            s.await(
                    "it owns nothing",
                    () -> s.table().partitions().stream()
                            .allMatch(each -> each.isSettled() && !each.owner().equals(drained)));

            assertThat(s.cluster.fakeLogs().entriesRead(drained)).isZero();
            s.ask(new OperatorRequest.Drain(drained.node(), false, "operator"));
        });
    }

    @Test
    void aFirstPullWhoseAnswerIsSlowIsNotAnsweredTwice() {
        Scenario.idle(s -> {
            s.cluster.fakeLogs().hidesLiveEnds = true;
            List<Long> answered = new ArrayList<>();
            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk chunk && answered.add(chunk.id()));
            s.startPulledSplit(0, false);
            s.world.runFor(900 * MS);

            assertThat(answered).hasSize(1);
            s.loseNothing();
            s.awaitPhase(Phase.DONE);
            s.cluster.fakeLogs().hidesLiveEnds = false;
        });
    }

    @Test
    void anIdleSourcesLogReachesTheStampOfItsSealedPass() {
        Scenario.idle(s -> {
            s.startPulledSplit(0, true);
            s.runTo(ProtocolStep.CAUGHT_UP);
            List<Long> stamps = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Chunk chunk) {
                    stamps.add(chunk.stamp());
                }
            });
            s.cluster.leader().request(new OperatorRequest.Hold(s.split().id(), false, "operator"), answer -> {});
            s.runTo(ProtocolStep.LAST_CHUNK_SENT);

            assertThat(s.cluster.fakeLogs().replay(s.split().source()).lastStamp())
                    .isGreaterThanOrEqualTo(stamps.get(stamps.size() - 1));
        });
    }

    @Test
    void aSourceThatSendsNoTopicsIsSplitFromItsLog() {
        Scenario.busy(s -> {
            s.cluster.audit.expectCalmFrom(0);
            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            s.startPulledSplit(0, false);

            s.cluster.await("it is done", () -> s.split().phase() == Phase.DONE, SECOND);
        });
    }

    @Test
    void aSealedPassThatIsNeverAnsweredIsMadeUpForFromTheLog() {
        Scenario.busy(s -> {
            s.startPulledSplit(0, true);
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));

            s.cluster.await("it is done", () -> s.split().phase() == Phase.DONE, SECOND);
            assertThat(s.table().isLive(s.split().source())).isTrue();
        });
    }

    @Test
    void aLogThatCannotBeFollowedIsMadeUpForByPullsOnceThePaceIsLifted() {
        Scenario.busy(s -> {
            s.cluster.fakeLogs().hidesLiveEnds = true;
            s.startSplit(0, false);
            s.world.runFor(100 * MS);
            s.ask(new OperatorRequest.SetPace(s.split().id(), 0, "operator"));

            s.cluster.await("it is done", () -> s.split().phase() == Phase.DONE, SECOND);
            s.cluster.fakeLogs().hidesLiveEnds = false;
        });
    }

    @Test
    void aChildMayBeMovedAgainAsSoonAsItIsServed() {
        Scenario.busy(s -> {
            s.startPulledSplit(0, false);
            s.runTo(ProtocolStep.SERVING);
            Split.Terms terms = new Split.Terms(0, false, -1, "operator", "");

            assertThat(s.ask(new OperatorRequest.Move(s.child().partition(), List.of(), terms, false)))
                    .isInstanceOf(OperatorAnswer.OfSplit.class);
            s.awaitRest();
            assertThat(s.table().splits()).hasSize(2).allMatch(split -> split.phase() == Phase.DONE);
        });
    }

    private static List<Handover.Pull> pullsOfTopics(Scenario s) {
        List<Handover.Pull> pulls = new ArrayList<>();
        s.wire.tap(packet -> {
            if (packet.message() instanceof Handover.Pull pull && pull.limit() > 0) {
                pulls.add(pull);
            }
        });
        return pulls;
    }
}
