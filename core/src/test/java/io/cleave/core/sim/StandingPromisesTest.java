package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A carrier asks a member only once, and still stores nothing that the member would refuse or drop. The two are on different nodes. */
class StandingPromisesTest {
    private static final PartitionRef CARRIER = PartitionRef.named(CarriedRecord.CARRIER);

    private static final class Pair {
        final Scenario s;
        final CarrierClients clients;
        final int number;
        final PartitionRef member;
        int questions;

        Pair(Scenario s) {
            this.s = s;
            clients = new CarrierClients(s.cluster);
            number = IntStream.iterate(0, each -> each + 1)
                    .filter(each -> s.ownerOf(CarriedRecord.refOf(each).topic()).id()
                            != s.ownerOf(CARRIER.topic()).id())
                    .findFirst()
                    .orElseThrow();
            member = CarriedRecord.refOf(number);
            s.wire.tap(packet -> questions += isQuestion(packet) ? 1 : 0);
        }

        static void run(int level, Consumer<Pair> script) {
            Scenario.idle(ClusterShape.plain().foundedAt(level), s -> script.accept(new Pair(s)));
        }

        static void run(Consumer<Pair> script) {
            run(FormatLevel.newest(), script);
        }

        void send(Consumer<Appended> answer) {
            var batch = CarriedRecord.batchOf(List.of(new CarriedRecord(number, 0, 0)));
            Append append = new Append(CARRIER, false, Append.NO_PRODUCER, 0, -1, 1, 0, batch);
            s.ownerOf(CARRIER.topic())
                    .call(broker ->
                            broker.append(Broker.NO_RING, List.of(append), results -> answer.accept(results.get(0))));
        }

        Outcome append() {
            return s.<Appended>awaitAnswer(this::send).outcome();
        }

        int questionsForAnAppend() {
            questions = 0;
            assertThat(append()).isEqualTo(Outcome.OK);
            return questions;
        }

        Outcome delete() {
            return s.delete(s.ownerOf(member.topic()), member.topic());
        }

        void move(PartitionRef topic, int node) {
            s.start(new OperatorRequest.Move(
                    s.partitionOf(topic.topic()).id(),
                    List.of(node),
                    new Split.Terms(1000, false, -1, "operator", ""),
                    false));
            s.awaitRest();
        }

        int bystander() {
            return IntStream.iterate(0, node -> node + 1)
                    .filter(node -> node != s.ownerOf(member.topic()).id()
                            && node != s.ownerOf(CARRIER.topic()).id())
                    .findFirst()
                    .orElseThrow();
        }

        List<SimulatedNetwork.Packet> hold(Predicate<SimulatedNetwork.Packet> which) {
            List<SimulatedNetwork.Packet> held = new ArrayList<>();
            s.wire.drop(packet -> which.test(packet) && held.add(packet));
            return held;
        }

        void assertThatAnAppendBeginsTheNextLife() {
            assertThat(append()).isEqualTo(Outcome.OK);
            assertThat(clients.read(number)).hasSize(1);
        }
    }

    private static boolean isQuestion(SimulatedNetwork.Packet packet) {
        return packet.message() instanceof Carried.Errands message
                && message.errands().get(0).pieces().isEmpty();
    }

    @Test
    void aPromiseStandsThroughQuietTimesAndTheMembersMove() {
        Pair.run(p -> {
            assertThat(p.questionsForAnAppend()).isPositive();
            p.s.world.runFor(20 * SECOND);
            p.move(p.member, p.bystander());

            assertThat(p.questionsForAnAppend()).isZero();
            assertThat(p.delete()).isEqualTo(Outcome.OK);
            p.assertThatAnAppendBeginsTheNextLife();
            assertThat(p.questionsForAnAppend()).isZero();
        });
    }

    @Test
    void noneStandsWhileAnOwnerMayRunAnEarlierBuild() {
        Pair.run(FormatLevel.SEVENTH, p -> {
            p.append();
            assertThat(p.questionsForAnAppend()).isPositive();
        });
    }

    @Test
    void aMemberStaysUntilItsPromiseIsRevoked() {
        Pair.run(p -> {
            p.append();
            p.hold(packet -> packet.message() instanceof Carried.Recalls);

            assertThat(p.delete()).isEqualTo(Outcome.NOT_OWNER);
            assertThat(p.append()).isEqualTo(Outcome.OK);
            assertThat(p.clients.read(p.number)).hasSize(2);

            p.s.loseNothing();
            p.s.world.runFor(3 * SECOND);
            // Between the revocation and the order's repeat, a new promise must not stand.
            p.append();
            assertThat(p.delete()).isEqualTo(Outcome.OK);
            p.assertThatAnAppendBeginsTheNextLife();
        });
    }

    @Test
    void aPromiseThatItsRevocationHasOvertakenDoesNotStand() {
        Pair.run(p -> {
            p.append();
            p.move(CARRIER, p.bystander());
            var asker = p.s.ownerOf(CARRIER.topic()).address();
            var late = p.hold(packet ->
                    packet.message() instanceof Carried.Replies && packet.to().equals(asker));
            p.send(result -> {});
            p.s.await("the member has promised", () -> !late.isEmpty());
            assertThat(p.delete()).isEqualTo(Outcome.OK);

            p.s.loseNothing();
            late.forEach(p.s.wire::send);
            p.s.world.runFor(200 * MS);
            p.assertThatAnAppendBeginsTheNextLife();
        });
    }

    @Test
    void aCarrierThatComesBackHasForgottenItsPromises() {
        Pair.run(p -> {
            p.append();
            int first = p.s.ownerOf(CARRIER.topic()).id();
            p.move(CARRIER, p.bystander());
            assertThat(p.delete()).isEqualTo(Outcome.OK);
            p.move(CARRIER, first);

            p.assertThatAnAppendBeginsTheNextLife();
        });
    }

    @Test
    void aRevocationFromAnEarlierTenureDoesNotCount() {
        Pair.run(p -> {
            p.append();
            int first = p.s.ownerOf(p.member.topic()).id();
            p.hold(packet -> packet.message() instanceof Carried.Recalls);
            p.delete();
            p.s.loseNothing();
            p.s.world.runFor(3 * SECOND);
            p.move(p.member, p.bystander());
            p.append();
            p.move(p.member, first);

            assertThat(p.delete()).isEqualTo(Outcome.OK);
            p.assertThatAnAppendBeginsTheNextLife();
        });
    }

    @Test
    void noneStandsOnceAMemberHasSaidThatItWouldRefuseMore() {
        Pair.run(p -> {
            p.append();
            var replies = p.hold(packet -> packet.message() instanceof Carried.Replies);
            p.send(result -> {});
            p.s.await("the member has taken its part", () -> !replies.isEmpty());
            p.s.loseNothing();
            SimulatedNetwork.Packet reply = replies.get(0);
            long id = ((Carried.Replies) reply.message()).id();
            p.s.wire.send(new SimulatedNetwork.Packet(
                    reply.from(), reply.to(), new Carried.Replies(id, 0, List.of(Carried.Reply.TAKEN_BUT_CROWDED))));
            p.s.world.runFor(50 * MS);

            assertThat(p.questionsForAnAppend()).isPositive();
        });
    }

    @Test
    void anErrandThatOvertakesAnotherLeavesNoGap() {
        Pair.run(p -> {
            p.append();
            List<Appended> told = new ArrayList<>();
            var errands = p.hold(packet -> packet.message() instanceof Carried.Errands);
            for (int batch = 1; batch <= 2; batch++) {
                p.send(told::add);
                p.s.world.runFor(30 * MS);
                assertThat(errands).hasSize(batch);
            }
            p.s.loseNothing();
            p.s.wire.send(errands.get(1));
            p.s.world.runFor(3 * SECOND);

            assertThat(told).extracting(Appended::outcome).containsExactly(Outcome.OK, Outcome.OK);
            assertThat(p.clients.read(p.number)).hasSize(3);
        });
    }

    /** Or the policy would move the carrier's partition, which then has to ask every member again. */
    @Test
    void aWaitForAMemberDoesNotCountAsTheCarriersQueue() {
        Pair.run(p -> {
            List<NodeLatencies> measured = new ArrayList<>();
            p.s.ownerOf(CARRIER.topic()).call(node -> measured.add(((Node) node).latencies()));
            List<Appended> told = new ArrayList<>();
            p.hold(packet -> packet.message() instanceof Carried.Errands);
            p.send(told::add);
            p.s.world.runFor(SECOND);
            p.s.loseNothing();
            p.s.await("the batch is answered", () -> !told.isEmpty());

            assertThat(measured.get(0).appends().sumSeconds()).isGreaterThan(1);
            assertThat(measured.get(0).queue().sumSeconds()).isLessThan(0.1);
        });
    }

    @Test
    void aLowerSizeLimitHoldsForTheNextBatch() {
        Pair.run(p -> {
            p.append();
            NodeHost owner = p.s.ownerOf(p.member.topic());
            TopicOrder edit = TopicOrder.toConfigure(
                    p.member, new SettingsEdit(Map.of(TopicSetting.MAX_MESSAGE_BYTES, 1L), Set.of()));
            TopicResult ticket = p.s.order(owner, edit);

            assertThat(p.s.order(owner, edit.withTicketFrom(ticket)).outcome()).isEqualTo(Outcome.OK);
            assertThat(p.append()).isEqualTo(Outcome.TOO_LARGE);
        });
    }

    @Test
    void anEmptyMemberRevokesItsPromiseBeforeItGoes() {
        Pair.run(p -> {
            p.s.ask(new OperatorRequest.AddFamily(
                    new Family(CarriedRecord.CARRIER, false), 1000L, 1000L, true, "operator"));
            p.append();
            p.s.world.runFor(20 * SECOND);
            assertThat(p.s.manage(p.s.ownerOf(p.member.topic()), TopicAction.CHECK, p.member.topic()))
                    .isEqualTo(Outcome.NO_SUCH_TOPIC);

            assertThat(p.append()).isEqualTo(Outcome.OK);
            assertThat(p.s.cluster.fakeLogs().everStored(p.member.hash())).hasSize(2);
        });
    }
}
