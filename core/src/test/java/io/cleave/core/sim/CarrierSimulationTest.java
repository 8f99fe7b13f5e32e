package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A carrier's records reach their members through splits, failures and deletions. {@link CarrierClients} checks. */
class CarrierSimulationTest {
    private static final PartitionRef CARRIER = PartitionRef.named(CarriedRecord.CARRIER);

    @Test
    void anAcknowledgedRecordIsInItsMemberOnceAndInOrderAndNoDeletedOneReturns() throws IOException {
        Seeds.runAll(150, "mvn -pl core test -Dtest=CarrierSimulationTest", CarrierSimulationTest::run);
    }

    private static void run(long seed, @Nullable Consumer<String> trace) {
        World world = new World(seed, trace);
        Cluster cluster = new Cluster(world, ClusterShape.draw(world).foundedAt(FormatLevel.newest()));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        CarrierClients clients = new CarrierClients(cluster);
        clients.start(world.between(10 * MS, 200 * MS));

        cluster.traffic.touchAll();
        Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
        cluster.wire.setWeather(BackgroundFaults.draw(world));
        cluster.nemesis.start(world.between(300 * MS, 5 * SECOND));
        world.runFor(world.between(3 * SECOND, 15 * SECOND));
        operator.stop();
        cluster.heal();
        clients.stop();
        cluster.settleAndReadBack();
        clients.check();

        cluster.restartEverything();
        world.runFor(10 * SECOND);
        clients.check();
        world.require(clients.acknowledged() > 0, () -> "nothing was acknowledged");
    }

    @Test
    void aBatchThatOneMemberWouldRefuseIsStoredNowhereAndHoldsUpNoOther() {
        Scenario.idle(s -> {
            CarrierClients clients = new CarrierClients(s.cluster);
            PartitionRef strict = CarriedRecord.refOf(1);
            s.order(
                    s.ownerOf(strict.topic()),
                    TopicOrder.of(TopicAction.CREATE, strict)
                            .with(new TopicSettings(1, Map.of(TopicSetting.MAX_MESSAGE_BYTES, 1L))));

            assertThat(append(s, 0, -1)).isEqualTo(Appended.without(Outcome.NO_MEMBER));
            assertThat(s.manage(s.ownerOf("family.0"), TopicAction.CHECK, "family.0"))
                    .isEqualTo(Outcome.NO_SUCH_TOPIC);
            assertThat(append(s, 0, 1)).isEqualTo(Appended.becauseOfKey(Outcome.TOO_LARGE, "family.1", -1));
            assertThat(append(s, 0, 2)).isEqualTo(new Appended(Outcome.OK, 0).copiedWith(2 * 61));
            assertThat(clients.read(0)).hasSize(1);
        });
    }

    @Test
    void anHeirDeliversWhatWasStoredThoughItIsTrimmedAndNoProducerComes() {
        Scenario.idle(s -> {
            CarrierClients clients = new CarrierClients(s.cluster);
            loseDeliveries(s);
            send(s, result -> {}, 0, 1);
            s.world.runFor(SECOND);
            NodeHost owner = s.ownerOf(CARRIER.topic());
            List<TopicStateResult> trimmed = s.awaitAnswer(answer -> owner.call(broker -> broker.deleteRecords(
                    Broker.NO_RING, List.of(new RecordDeletion(CARRIER, 2, false, null)), answer)));
            assertThat(Objects.requireNonNull(trimmed.get(0).view()).deletedBefore())
                    .isEqualTo(2);
            assertThat(clients.read(0)).isEmpty();

            owner.crash();
            s.loseNothing();
            s.world.runFor(5 * SECOND);

            assertThat(List.of(clients.read(0), clients.read(1))).allMatch(held -> held.size() == 1);
        });
    }

    @Test
    void lateErrandsBringBackNeitherADeletedMemberNorItsRecords() {
        Scenario.idle(s -> {
            CarrierClients clients = new CarrierClients(s.cluster);
            List<SimulatedNetwork.Packet> seen = new ArrayList<>();
            s.wire.tap(seen::add);
            append(s, 0, 0);
            List<SimulatedNetwork.Packet> late = seen.stream()
                    .filter(packet -> packet.message() instanceof Carried.Errands)
                    .toList();
            NodeHost owner = s.ownerOf("family.0");
            assertThat(s.delete(owner, "family.0")).isEqualTo(Outcome.OK);

            late.forEach(s.wire::send);
            s.world.runFor(SECOND);
            assertThat(s.manage(owner, TopicAction.CHECK, "family.0")).isEqualTo(Outcome.NO_SUCH_TOPIC);

            loseDeliveries(s);
            send(s, result -> {}, 0);
            s.world.runFor(200 * MS);
            s.loseNothing();
            late.forEach(s.wire::send);
            s.world.runFor(SECOND);
            assertThat(clients.read(0)).hasSize(1);
        });
    }

    @Test
    void noMarkCountsOffsetsThatAnHeirWillUseAgain() {
        Scenario.idle(s -> {
            CarrierClients clients = new CarrierClients(s.cluster);
            NodeHost owner = s.ownerOf(CARRIER.topic());
            int[] elsewhere = IntStream.iterate(0, member -> member + 1)
                    .filter(member ->
                            s.ownerOf(CarriedRecord.refOf(member).topic()).id() != owner.id())
                    .limit(2)
                    .toArray();
            append(s, elsewhere[0]);
            s.wire.cut(owner.address(), SimulatedNetwork.LOGS);
            for (int batch = 0; batch < 10; batch++) {
                send(s, result -> {}, elsewhere[0]);
                s.world.runFor(20 * MS);
            }
            send(s, result -> {}, elsewhere[1]);
            s.world.runFor(200 * MS);
            owner.crash();
            s.world.runFor(5 * SECOND);

            assertThat(append(s, elsewhere[1]).outcome()).isEqualTo(Outcome.OK);
            assertThat(clients.read(elsewhere[1])).hasSize(1);
        });
    }

    @Test
    void offsetsThatALossMayHaveFreedGoUnderAnotherStream() {
        Scenario.idle(s -> {
            CarrierClients clients = new CarrierClients(s.cluster);
            Set<Long> streams = new HashSet<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Carried.Errands message) {
                    streams.add(message.errands().get(0).stream());
                }
            });
            append(s, 0);
            s.ask(new OperatorRequest.AcceptLoss(0, "operator"));
            s.world.runFor(3 * SECOND);
            append(s, 0);

            assertThat(streams).hasSize(2);
            assertThat(clients.read(0)).hasSize(2);
        });
    }

    @Test
    void aCarrierDoesNotGrow() {
        Scenario.idle(s -> {
            var unused = new CarrierClients(s.cluster);
            TopicOrder growth = TopicOrder.of(TopicAction.GROW, CARRIER, CarrierClients.PARTITIONS + 1);
            assertThat(s.order(s.ownerOf(CARRIER.topic()), growth).outcome()).isEqualTo(Outcome.IS_FEED);
        });
    }

    @Test
    void aDeliveryThatWaitsShowsInTheStatusUntilItEnds() {
        Scenario.idle(s -> {
            var unused = new CarrierClients(s.cluster);
            NodeHost owner = s.ownerOf(CARRIER.topic());
            loseDeliveries(s);
            send(s, result -> {}, 7);
            s.world.runFor(13 * SECOND);
            owner.callNow(node -> assertThat(((Node) node).feedTrouble()).contains("family.7"));
            s.loseNothing();
            s.world.runFor(3 * SECOND);
            owner.callNow(node -> assertThat(((Node) node).feedTrouble()).isEmpty());
        });
    }

    @Test
    void noAppendMakesAnOrdinaryTopicOfACarrierThatHasGone() {
        Scenario.idle(s -> {
            var unused = new CarrierClients(s.cluster);
            NodeHost owner = s.ownerOf(CARRIER.topic());
            s.world.runFor(SECOND);
            assertThat(ReservedNames.automaticCreation(CARRIER, s.table()))
                    .returns(CarrierClients.PARTITIONS, TopicOrder::count)
                    .matches(order -> order.settings().isCarrier());
            s.delete(owner, CARRIER.topic());
            s.world.runFor(2 * SECOND);
            assertThat(ReservedNames.automaticCreation(CARRIER, s.table()).action())
                    .isEqualTo(TopicAction.CHECK);
            Append first = new Append(
                    CARRIER,
                    true,
                    Append.NO_PRODUCER,
                    0,
                    -1,
                    1,
                    0,
                    CarriedRecord.batchOf(List.of(new CarriedRecord(0, 0, 0))));
            List<Appended> results = s.awaitAnswer(
                    answer -> owner.call(broker -> broker.append(Broker.NO_RING, List.of(first), answer)));
            assertThat(results).containsExactly(Appended.without(Outcome.NO_SUCH_TOPIC));

            assertThat(s.manage(owner, TopicAction.CREATE, CARRIER.topic())).isEqualTo(Outcome.OK);
            s.world.runFor(2 * SECOND);
            assertThat(s.table().familyEntries()).isEmpty();
        });
    }

    @Test
    void aFormerOwnerStillDeliversWhatTheNextHasGivenUp() {
        Scenario.idle(s -> {
            CarrierClients clients = new CarrierClients(s.cluster);
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(2));
            NodeHost former = s.ownerOf(CARRIER.topic());
            List<Appended> told = new ArrayList<>();
            loseDeliveries(s);
            send(s, told::add, 0);
            s.world.runFor(12 * SECOND);
            s.start(new OperatorRequest.Move(
                    s.partitionOf(CARRIER.topic()).id(),
                    List.of(),
                    new Split.Terms(1000, false, -1, "operator", ""),
                    false));
            s.awaitRest();
            s.world.runFor(SECOND);
            assertThat(s.ownerOf(CARRIER.topic()).logged).anyMatch(line -> line.contains("gives up"));

            s.wire.drop(packet ->
                    packet.message() instanceof Carried.Errands && packet.from().equals(former.address()));
            assertThat(append(s, 0).outcome()).isEqualTo(Outcome.OK);
            s.loseNothing();
            s.world.runFor(2 * SECOND);

            assertThat(told).extracting(Appended::outcome).containsExactly(Outcome.OK);
            assertThat(clients.read(0)).hasSize(2);
        });
    }

    private static void loseDeliveries(Scenario s) {
        s.wire.drop(packet -> packet.message() instanceof Carried.Errands message
                && !message.errands().get(0).pieces().isEmpty());
    }

    private static Appended append(Scenario s, int... members) {
        return s.awaitAnswer(answer -> send(s, answer, members));
    }

    private static void send(Scenario s, Consumer<Appended> answer, int... members) {
        ByteBuffer batch = CarriedRecord.batchOf(IntStream.of(members)
                .mapToObj(member -> new CarriedRecord(member, 0, 0))
                .toList());
        Append append = new Append(CARRIER, false, Append.NO_PRODUCER, 0, -1, members.length, 0, batch);
        s.ownerOf(CARRIER.topic())
                .call(broker ->
                        broker.append(Broker.NO_RING, List.of(append), results -> answer.accept(results.get(0))));
    }
}
