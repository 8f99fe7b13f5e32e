package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.sim.SimulatedNetwork.Packet;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Abort;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A transaction's participants, with a script in place of its coordinator. */
class ParticipantRulesTest {
    private static final String NAME = "spare/participant";
    private static final long PRODUCER = 7;
    private static final ProducerTransaction NEW_PROTOCOL = new ProducerTransaction("id", true);
    private static final ProducerTransaction OLD_PROTOCOL = new ProducerTransaction("id", false);

    @Test
    void whatNoCoordinatorListsIsAborted() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            List<Outcome> stored = script.append(NEW_PROTOCOL, 0, 0);
            script.grant(script.nextQuestion(), 1);
            OffsetKey key = new OffsetKey(NAME, 0);
            List<GroupError> pended = new ArrayList<>();
            script.groupsOwner()
                    .coordinate(
                            Broker.NO_RING,
                            new GroupRequest.CommitInTransaction(
                                    NAME,
                                    GroupRequest.Sender.NO_MEMBER,
                                    Map.of(key, new CommittedOffset(5, -1, "")),
                                    NEW_PROTOCOL,
                                    PRODUCER,
                                    0),
                            pended::add);
            script.grant(script.nextQuestion(), 1);
            assertThat(stored).containsExactly(Outcome.OK);
            assertThat(pended).containsExactly(GroupError.NONE);
            assertThat(script.stableOffsets().unstable()).containsExactly(key);

            s.cluster.restartEverything();
            s.awaitRest();
            s.world.runFor(12 * SECOND);

            assertThat(script.view().abortsIn(s.cluster.logs.instant(), 0, 1).join())
                    .containsExactly(new Abort(PRODUCER, 0, 1, 2));
            assertThat(script.stableOffsets()).isEqualTo(new GroupResponse.Fetched(GroupError.NONE, Map.of()));
        });
    }

    @Test
    void aGrantThatItsEndHasOvertakenIsVoid() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            List<Outcome> held = script.append(NEW_PROTOCOL, 0, 0);
            Packet question = script.nextQuestion();

            script.end(question, 1);
            script.grant(question, 1);

            assertThat(held).containsExactly(Outcome.NOT_OWNER);
        });
    }

    @Test
    void underTheOldProtocolAHeldBatchNeverJoinsTheNextTransaction() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            List<Outcome> held = script.append(OLD_PROTOCOL, 0, 0);
            Packet question = script.nextQuestion();

            script.end(question, 1);
            script.grant(question, 2);

            assertThat(held).containsExactly(Outcome.NOT_OWNER);
        });
    }

    @Test
    void aSlowCoordinatorsGrantServesTheRetry() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            script.grantTooLate();

            List<Outcome> retry = script.append(NEW_PROTOCOL, 0, 0);
            s.world.runFor(50 * MS);

            assertThat(retry).containsExactly(Outcome.OK);
        });
    }

    /** The transaction's end may have gone to the other owner. */
    @Test
    void aGrantIsVoidOnceItsParticipantHasBeenAway() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            script.grantTooLate();
            int home = s.partitionOf(NAME).owner().node();
            script.move(List.of());
            script.move(List.of(home));

            List<Outcome> retry = script.append(NEW_PROTOCOL, 0, 0);
            s.world.runFor(SECOND);

            assertThat(retry).containsExactly(Outcome.NOT_OWNER);
        });
    }

    @Test
    void theNextTransactionsBatchesWaitInOrderForTheMarkerAndItsRepeatEndsNothing() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            script.append(NEW_PROTOCOL, 0, 0);
            script.grant(script.nextQuestion(), 1);
            List<Outcome> first = script.append(NEW_PROTOCOL, 1, 0);
            Packet question = script.nextQuestion();
            List<Outcome> second = script.append(NEW_PROTOCOL, 1, 1);
            script.grant(question, 2);
            assertThat(script.view().end()).isOne();

            script.end(question, 1);
            script.end(question, 1);

            assertThat(List.of(first, second)).containsOnly(List.of(Outcome.OK));
            assertThat(script.view())
                    .extracting(TopicView::stable, TopicView::end)
                    .containsExactly(2L, 4L);
        });
    }

    /** Java's producer repeats a batch that gets UNKNOWN_PRODUCER_ID until its delivery timeout. */
    @Test
    void aRetryFromATransactionThatHasTimedOutIsFenced() {
        Scenario.idle(s -> {
            Script script = new Script(s);
            List<Outcome> unheard = script.append(NEW_PROTOCOL, 0, 0);
            Packet question = script.nextQuestion();
            script.grant(question, 1);
            script.end(question, 1);

            List<Outcome> retry = script.append(NEW_PROTOCOL, 0, 0);
            s.await("the retry is answered", () -> !retry.isEmpty());

            assertThat(unheard).containsExactly(Outcome.OK);
            assertThat(retry).containsExactly(Outcome.STALE_PRODUCER);
        });
    }

    private static final class Script {
        private final Scenario s;
        private final Queue<Packet> questions = new ArrayDeque<>();

        Script(Scenario scenario) {
            s = scenario;
            s.wire.drop(packet -> packet.message() instanceof Transacted.Enlists && questions.add(packet));
        }

        List<Outcome> append(ProducerTransaction transaction, int epoch, int sequence) {
            List<Outcome> answer = new ArrayList<>();
            Append append = new Append(
                            NAME, TopicNames.hash(NAME), PRODUCER, epoch, sequence, 1, 0, ByteBuffer.allocate(8))
                    .in(transaction);
            s.ownerOf(NAME)
                    .call(broker -> broker.append(
                            Broker.NO_RING,
                            List.of(append),
                            results -> answer.add(results.get(0).outcome())));
            return answer;
        }

        Packet nextQuestion() {
            s.await("the participant asks", () -> !questions.isEmpty());
            return questions.remove();
        }

        void grant(Packet question, long serial) {
            tell(
                    question,
                    new Transacted.Replies(
                            ((Transacted.Enlists) question.message()).id(),
                            0,
                            List.of(new Transacted.Reply(Transacted.Verdict.OK, serial))));
        }

        void grantTooLate() {
            List<Outcome> held = append(NEW_PROTOCOL, 0, 0);
            Packet question = nextQuestion();
            s.await("the batch is refused", () -> held.contains(Outcome.NOT_OWNER));
            grant(question, 1);
        }

        void end(Packet question, long serial) {
            tell(
                    question,
                    new Transacted.Ends(
                            1, List.of(new Transacted.End(TopicNames.hash(NAME), PRODUCER, serial, false))));
        }

        void move(List<Integer> to) {
            s.start(new OperatorRequest.Move(
                    s.partitionOf(NAME).id(), to, new Split.Terms(0, false, -1, "operator", ""), false));
            s.awaitPhase(Phase.DONE);
        }

        TopicView view() {
            NodeHost owner = s.ownerOf(NAME);
            List<TopicStateResult> found = s.awaitAnswer(answer -> owner.call(broker ->
                    broker.readState(Broker.NO_RING, owner.nanos(), List.of(PartitionRef.named(NAME)), answer)));
            return Objects.requireNonNull(found.get(0).view());
        }

        NodeHost groupsOwner() {
            return s.cluster.hostOf(s.table().partitionOf(GroupIds.hash(NAME)).owner());
        }

        GroupResponse.Fetched stableOffsets() {
            return s.awaitAnswer(answer ->
                    groupsOwner().coordinate(Broker.NO_RING, new GroupRequest.FetchOffsets(NAME, null, true), answer));
        }

        private void tell(Packet question, Transacted message) {
            s.wire.send(new Packet(question.to(), question.from(), message));
            s.world.runFor(50 * MS);
        }
    }
}
