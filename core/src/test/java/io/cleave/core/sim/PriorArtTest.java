package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Bugs that other systems have had, each replayed against Cleave. The comments name the reports. */
class PriorArtTest {
    /** etcd-io/etcd#11456 and KAFKA-6082. */
    @Test
    void bugs1And2_aCoordinatorPausedBetweenDecidingAndWritingIsRefusedByTheStoreAndByNodes() {
        Scenario.busy(s -> {
            s.startSplit(0, false);
            CoordinatorHost old = s.cluster.leader();
            long fence = old.fence();
            s.runTo(ProtocolStep.DECIDED);
            old.pause();
            s.awaitPhase(Phase.DONE);
            List<Message> sent = new ArrayList<>();
            s.wire.tap(packet -> sent.add(packet.message()));

            old.resume();
            s.world.runFor(SECOND);

            assertThat(s.cluster.store.refusedWrites()).isPositive();
            assertThat(sent)
                    .contains(new Control.StaleFence(fence, s.table().leader().fence()));
        });
    }

    /** KAFKA-7235. */
    @Test
    void bug3_messagesFromBeforeARestartChangeNothingAfterIt() {
        Scenario.busy(s -> {
            List<SimulatedNetwork.Packet> old = new ArrayList<>();
            s.wire.tap(old::add);
            s.startSplit(0, false);
            s.awaitPhase(Phase.DONE);
            for (int restarts = 0; restarts < 2; restarts++) {
                s.source().crash();
                s.source().start();
                s.runTo(ProtocolStep.INHERITED);
                s.awaitRest();
            }
            Table before = s.table();

            List.copyOf(old).forEach(s.wire::send);
            s.world.runFor(SECOND);

            assertThat(s.table().version()).isEqualTo(before.version());
        });
    }

    /** apache/pulsar#3574. */
    @ParameterizedTest
    @EnumSource(names = {"LAST_CHUNK_SENT", "SEALED"})
    void bug8_aFailedHandOverDoesNotReopenTheSource(ProtocolStep sealed) {
        Scenario.busy(s -> {
            s.startSplitThatReaches(sealed);
            s.runTo(sealed);
            s.wire.drop(packet -> packet.message() instanceof Handover);
            s.destination().pause();

            assertThat(s.ask(new OperatorRequest.Abort(s.split().id(), "operator")))
                    .isInstanceOf(OperatorAnswer.Refused.class);
            for (int i = 0; i < 30; i++) {
                assertThat(s.append(s.source(), s.movingTopic())).isEqualTo(Outcome.NOT_OWNER);
                s.world.runFor(100 * MS);
            }
        });
    }

    /** nats-io/nats-server#7564. */
    @Test
    void bug10_aFullRestartInMidCopyKeepsTheRingTheAppendsAndTheProgress() {
        Scenario.busy(s -> {
            s.startSplit(0, false);
            s.await("some is copied", () -> s.child().copied() >= 3);
            Table before = s.table();
            List<Long> progress = new ArrayList<>(List.of(s.child().copied()));
            s.cluster.store.observe((table, commit) -> progress.add(s.child().copied()));

            s.cluster.restartEverything();
            List<Message> sent = new ArrayList<>();
            s.wire.tap(packet -> sent.add(packet.message()));
            s.awaitPhase(Phase.DONE);

            assertThat(s.table().clusterId()).isEqualTo(before.clusterId());
            assertThat(progress).isSorted();
            assertThat(sent).noneMatch(message -> message instanceof Handover.Pull pull && pull.limit() > 0);
        });
    }

    /** oxia-db/oxia#1197. */
    @Test
    void bug11_aSplitUnderWritesKeepsTheTail() {
        Scenario.busy(PriorArtTest::splitWithoutRemedies);
    }

    /** oxia-db/oxia#1232. */
    @Test
    void bug12_anIdlePartitionSplits() {
        Scenario.idle(PriorArtTest::splitWithoutRemedies);
    }

    /** apache/pulsar#26617. */
    @Test
    void bug14_anAppendThatReachesTheDestinationEarlyIsHeldAndThenServed() {
        Scenario.idle(s -> {
            s.startSplit(0, false);
            s.awaitPhase(Phase.CUTOVER);

            assertThat(s.append(s.destination(), s.movingTopic(), s.table().ringVersion()))
                    .isEqualTo(Outcome.OK);
        });
    }

    /** oxia-db/oxia#1253. */
    @ParameterizedTest
    @CsvSource({
        "CHUNK_SENT, true",
        "CAUGHT_UP, true",
        "CUTOVER, true",
        "SEAL_ASKED, true",
        "CAUGHT_UP, false",
        "CUTOVER, false",
        "SEAL_ASKED, false",
        "SEALED, false"
    })
    void bug15_aTopicDeletedInMidSplitStaysDeleted(ProtocolStep moment, boolean isPulled) {
        Scenario.busy(s -> {
            if (isPulled) {
                s.startPulledSplit(0, true);
            } else {
                s.startSplit(0, false);
            }
            String topic = s.spareTopicIn(s.child().range());
            s.manage(s.source(), TopicAction.CREATE, topic);
            if (isPulled && moment.compareTo(ProtocolStep.CUTOVER) >= 0) {
                s.world.runFor(SECOND / 2);
                s.cluster.leader().request(new OperatorRequest.Hold(s.split().id(), false, "operator"), answer -> {});
            }
            s.runTo(moment);

            if (s.delete(s.source(), topic) == Outcome.NOT_OWNER) {
                assertThat(s.delete(s.destination(), topic)).isEqualTo(Outcome.OK);
            }

            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitRest();
            assertThat(s.manage(s.ownerOf(topic), TopicAction.CHECK, topic)).isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    /** oxia-db/oxia#1271. */
    @ParameterizedTest
    @EnumSource(
            names = {
                "COPY_ASKED",
                "PROGRESS_RECORDED",
                "CAUGHT_UP",
                "CUTOVER",
                "SEAL_ASKED",
                "LAST_CHUNK_SENT",
                "SEALED",
                "SERVING",
                "ADOPTED"
            })
    void bug16_aSplitIsCompletedWhoeverDiesAtWhicheverStep(ProtocolStep moment) {
        List<Function<Scenario, Host>> victims =
                List.of(Scenario::source, Scenario::destination, s -> s.cluster.leader());
        List<Consumer<Scenario>> starts = new ArrayList<>(List.of(s -> s.startSplitThatReaches(moment)));
        if (moment != ProtocolStep.PROGRESS_RECORDED && moment != ProtocolStep.SEALED) {
            starts.add(s -> s.startPulledSplit(0, false));
        }
        for (Consumer<Scenario> start : starts) {
            victims.forEach(victim -> Scenario.busy(s -> {
                start.accept(s);
                s.runTo(moment);

                victim.apply(s).crash();

                s.awaitPhase(Phase.DONE);
            }));
        }
    }

    /** HBASE-5986. */
    @Test
    void bug18_everyRingOfASplitAndAMergeCoversEachHashOnceAlsoForAClientThatSkipsVersions() {
        Scenario.busy(s -> {
            s.startSplit(0, false);
            s.awaitPhase(Phase.DONE);
            s.startMerge(
                    s.split().children().get(0).partition(),
                    s.split().children().get(1).partition());
            s.awaitPhase(Phase.DONE);

            Ring last = Ring.UNKNOWN.apply(s.table().ringSince(0));
            assertThat(last.routes()).hasSize(s.cluster.shape.partitions());
            for (long version = 1; version <= s.table().version(); version++) {
                RingUpdate whole = s.cluster.store.tableAt(version).ringSince(0);
                HashRange.checkCoverage(whole.routes(), Route::range);
                Ring old = Ring.UNKNOWN.apply(whole);
                Ring updated = old.apply(s.table().ringSince(old.version()));
                HashRange.checkCoverage(updated.routes(), Route::range);
                assertThat(updated.routes())
                        .allMatch(route -> route.node()
                                == last.routeOf(route.range().first()).node());
            }
        });
    }

    /** HBASE-30334 and vitessio/vitess#17620. */
    @ParameterizedTest
    @EnumSource(names = {"COPY_ASKED", "CHUNK_SENT", "PROGRESS_RECORDED", "CAUGHT_UP"})
    void bugs19And21_writesGoOnAfterAMergeIsAbortedAtAnyStepEvenIfTheCoordinatorThenDies(ProtocolStep moment) {
        Scenario.busy(s -> {
            int pace = moment == ProtocolStep.CHUNK_SENT ? 0 : 10;
            s.start(new OperatorRequest.Move(0, List.of(), new Split.Terms(pace, true, 1, "operator", ""), false));
            s.runTo(moment);

            s.cluster.leader().request(new OperatorRequest.Abort(s.split().id(), "operator"), answer -> {});
            s.awaitPhase(Phase.ABORTED);
            s.cluster.leader().crash();

            assertThat(s.append(s.source(), s.movingTopic())).isEqualTo(Outcome.OK);
            assertThat(s.append(s.destination(), s.movingTopic())).isEqualTo(Outcome.NOT_OWNER);
        });
    }

    /** vitessio/vitess#19680. */
    @Test
    void bug20_theHandOverFinishesWithNoCallerAndNoCoordinator() {
        Scenario.busy(s -> {
            s.startSplit(0, false);
            s.runTo(ProtocolStep.SEAL_ASKED);

            s.cluster.coordinators.forEach(Host::crash);

            assertThat(s.append(s.destination(), s.movingTopic())).isEqualTo(Outcome.OK);
        });
    }

    /** SERVER-62245 (MongoDB). */
    @Test
    void bug22_aRestartFindsSeveralOpenIntentsAndCompletesThemAll() {
        Scenario.busy(s -> {
            s.loseSealRequests();
            s.startSplit(0, false);
            s.awaitPhase(Phase.CUTOVER);
            s.startSplit(1, false);
            s.startSplit(2, false);
            assertThat(s.table().openSplits()).hasSize(3);

            s.cluster.restartEverything();
            s.awaitRest();

            assertThat(s.table().splits()).allMatch(split -> split.phase() == Phase.DONE);
        });
    }

    private static void splitWithoutRemedies(Scenario s) {
        s.cluster.audit.expectCalmFrom(0);
        s.startSplit(0, false);
        s.awaitPhase(Phase.DONE);
        assertThat(s.ownerOf(s.movingTopic())).isSameAs(s.destination());
    }
}
