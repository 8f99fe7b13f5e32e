package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A carrier or a feed that waits, with all the memory that it can get, holds up no other on its node. */
class WaitingFamilyTest {
    private static final int OFFERS = 250;
    private static final int SPANS_PER_OFFER = 2048;
    private static final int LARGE_OFFER_RECORDS = 30_000;

    @Test
    void aCarrierWhoseMemberIsOutOfReachLeavesRoomForAnother() {
        Scenario.idle(s -> {
            NodeHost owner = s.cluster.nodes.get(0);
            NodeHost far = s.cluster.nodes.get(1);
            List<String> carriers = prefixes(s, owner, UnaryOperator.identity(), 2);
            carriers.forEach(name -> create(s, name, 1, TopicSetting.CARRIER));
            lose(s, Carried.Errands.class, far);
            Append large = append(carriers.get(0), memberOn(s, far), 80_000);
            for (int batch = 0; batch < 80; batch++) {
                owner.call(broker -> broker.append(Broker.NO_RING, List.of(large), results -> {}));
            }
            s.world.runFor(2 * SECOND);

            List<Appended> told = new ArrayList<>();
            Append small = append(carriers.get(1), memberOn(s, owner), 1);
            owner.call(broker -> broker.append(Broker.NO_RING, List.of(small), told::addAll));
            s.world.runFor(SECOND);

            assertThat(told).extracting(Appended::outcome).containsExactly(Outcome.OK);
            s.world.runFor(4 * SECOND);
            s.loseNothing();
        });
    }

    @Test
    void manyCarriersThatWaitForPromisesDelayNoOtherHoweverOftenTheirProducersRetry() {
        Scenario.idle(Crowd.STAYS, s -> {
            Crowd crowd = new Crowd(s);
            lose(s, Carried.Errands.class, crowd.far);
            crowd.write();
            s.world.runFor(2 * SECOND);

            for (int retry = 0; retry < 4; retry++) {
                crowd.write();
                crowd.demandThatAnotherGoesOn();
                s.world.runFor(2 * SECOND);
            }
            assertThat(crowd.unanswered).as("requests that keep their memory").isLessThan(4);
            s.loseNothing();
            s.world.runFor(SECOND);
            assertThat(s.appendAll(crowd.owner, List.of(append(crowd.names.get(1), crowd.member, 1))))
                    .extracting(Appended::outcome)
                    .containsExactly(Outcome.OK);
        });
    }

    @Test
    void norDoThoseWithStoredBatchesWhichTheyReadBackAndDeliverOnce() {
        Scenario.idle(Crowd.STAYS, s -> {
            Crowd crowd = new Crowd(s);
            loseAllButPromises(s, crowd.far);
            crowd.write();
            s.world.runFor(7 * SECOND);

            crowd.demandThatAnotherGoesOn();
            assertThat(crowd.unanswered).isGreaterThan(10);
            s.loseNothing();
            s.world.runFor(5 * SECOND);
            assertThat(crowd.unanswered).isZero();
            assertThat(endOf(s, CarriedRecord.refOf(crowd.member))).isEqualTo(crowd.acknowledgedRecords);
        });
    }

    @Test
    void anHeirThatGivesItsCarrierAwayInMidReadDeliversNothingAheadOfWhatItHasDropped() {
        Scenario.idle(s -> {
            NodeHost first = s.cluster.nodes.get(0);
            NodeHost far = s.cluster.nodes.get(1);
            int member = memberOn(s, far);
            String carrier = prefixes(s, first, UnaryOperator.identity(), 1).get(0);
            create(s, carrier, 1, TopicSetting.CARRIER);
            loseAllButPromises(s, far);
            Append large = append(carrier, member, 80_000);
            first.call(broker -> broker.append(Broker.NO_RING, List.of(large, large, large), results -> {}));
            s.world.runFor(SECOND);
            s.cluster.fakeLogs().stalledReads = 1;
            first.crash();
            s.world.runFor(12 * SECOND);

            s.startMerge(s.partitionOf(carrier).id(), -1);
            s.world.runFor(3 * SECOND);
            s.loseNothing();
            s.world.runFor(40 * SECOND);

            assertThat(endOf(s, PartitionRef.named(carrier))).isEqualTo(240_000);
            assertThat(endOf(s, CarriedRecord.refOf(member))).isEqualTo(240_000);
            s.cluster.fakeLogs().stalledReads = 0;
            first.start();
        });
    }

    /** So many carriers with one large batch each that their parts would take all of their owner's memory for that. */
    private static final class Crowd {
        /** The crowd is heavy, and relief would move it off the one owner that is being watched. */
        static final ClusterShape STAYS = ClusterShape.plain().relievingAbove(0);

        private static final int RECORDS = 80_000;

        final NodeHost owner;
        final NodeHost far;
        final List<String> names;
        final int member;
        int unanswered;
        long acknowledgedRecords;
        private final Scenario s;

        Crowd(Scenario s) {
            this.s = s;
            owner = s.cluster.nodes.get(0);
            far = s.cluster.nodes.get(1);
            member = memberOn(s, far);
            names = prefixes(s, owner, UnaryOperator.identity(), 80);
            names.forEach(name -> create(s, name, 1, TopicSetting.CARRIER));
        }

        void write() {
            ByteBuffer batch = batch(member, RECORDS);
            for (String name : names.subList(1, names.size())) {
                unanswered++;
                owner.call(broker -> broker.append(Broker.NO_RING, List.of(append(name, batch, RECORDS)), results -> {
                    unanswered--;
                    acknowledgedRecords += results.get(0).outcome() == Outcome.OK ? RECORDS : 0;
                }));
            }
        }

        void demandThatAnotherGoesOn() {
            s.world.runFor(200 * MS);
            List<Appended> told = new ArrayList<>();
            Append small = append(names.get(0), memberOn(s, owner), 1);
            owner.call(broker -> broker.append(Broker.NO_RING, List.of(small), told::addAll));
            s.world.runFor(200 * MS);
            assertThat(told)
                    .as("after the splits %s", s.table().splits())
                    .extracting(Appended::outcome)
                    .containsExactly(Outcome.OK);
        }
    }

    @Test
    void aMissingReceiptDoesNotStopTheFeedsOtherMembers() {
        assertThat(offersTakenBehindMissingReceipt(offer -> 0)).isEqualTo(OFFERS);
    }

    @Test
    void aFeedThatMustRememberTooManyMembersWaitsAlone() {
        assertThat(offersTakenBehindMissingReceipt(offer -> offer * SPANS_PER_OFFER))
                .isBetween(1L, OFFERS - 1L);
    }

    @Test
    void aWideFeedWhoseOffersAreStuckLeavesRoomForAnother() {
        Scenario.idle(s -> {
            PartitionRef quiet = declare(s, "family.2", 1);
            InsistentClient writer = new InsistentClient(s.cluster);
            for (int member = 1000; member < 1400; member++) {
                writer.append(append("family." + member, 0, 1), result -> {});
            }
            writer.awaitAnswers();
            s.cluster.fakeLogs().stalledReads = 1;
            declare(s, "family.1", 256);
            s.cluster.fakeLogs().stalledReads = 0;

            s.appendAll(s.ownerOf("family.20"), List.of(append("family.20", 0, 1)));
            s.world.runFor(300 * MS);

            assertThat(endOf(s, quiet)).isEqualTo(1);
        });
    }

    @Test
    void soDoManyFeedsWhoseOwnerIsOutOfReach() {
        Scenario.idle(s -> {
            NodeHost near = s.cluster.nodes.get(0);
            NodeHost far = s.cluster.nodes.get(1);
            near.batches.recordsInAnOffer = LARGE_OFFER_RECORDS;
            String healthy = prefixes(s, near, Family::feedName, 1).get(0);
            PartitionRef quiet = declare(s, healthy, 1);
            List<String> prefixes = prefixes(s, far, Family::feedName, 63);
            List<PartitionRef> stuck =
                    prefixes.stream().map(prefix -> declare(s, prefix, 1)).toList();
            lose(s, Fed.Offers.class, far);
            ByteBuffer large = batch(0, LARGE_OFFER_RECORDS);
            for (String prefix : prefixes) {
                s.appendAll(near, List.of(append(membersOn(s, near, prefix, 1).get(0), large, LARGE_OFFER_RECORDS)));
            }
            s.world.runFor(SECOND);

            s.appendAll(near, List.of(append(membersOn(s, near, healthy, 1).get(0), 0, 1)));
            s.world.runFor(300 * MS);

            assertThat(endOf(s, quiet)).isEqualTo(1);
            s.loseNothing();
            s.world.runFor(10 * SECOND);
            assertThat(stuck).allMatch(feed -> endOf(s, feed) == LARGE_OFFER_RECORDS);
        });
    }

    @Test
    void aStuckFeedOfVeryManyMembersDoesNotHideAnothersOldRecords() {
        Scenario.idle(s -> {
            NodeHost near = s.cluster.nodes.get(0);
            NodeHost far = s.cluster.nodes.get(1);
            near.batches.recordsInAnOffer = SPANS_PER_OFFER;
            String small = prefixes(s, near, Family::feedName, 1).get(0);
            String large = prefixes(s, far, Family::feedName, 1).get(0);
            ByteBuffer one = batch(0, 1);
            Map.of(small, 500, large, 70_000)
                    .forEach((prefix, count) -> s.appendAll(
                            near,
                            membersOn(s, near, prefix, count).stream()
                                    .map(member -> append(member, one, 1))
                                    .toList()));
            lose(s, Fed.Offers.class, far);
            PartitionRef stuck = declare(s, large, 1);
            PartitionRef healthy = declare(s, small, 1);
            s.world.runFor(12 * SECOND);

            assertThat(endOf(s, healthy)).isEqualTo(500);
            s.loseNothing();
            s.world.runFor(12 * SECOND);
            assertThat(endOf(s, stuck)).isEqualTo(70_000);
        });
    }

    @Test
    void aMemberWhoseReadsFailedSlowlyDoesNotSitOutLongWhileNoOtherHasRecords() {
        Scenario.idle(s -> {
            PartitionRef feed = declare(s, "family.1", 1);
            NodeHost owner = s.ownerOf("family.10");
            FakeLogs logs = s.cluster.fakeLogs();
            logs.unreadable.add(s.partitionOf("family.10").owner().logId());
            logs.stalledReads = 1;
            s.appendAll(owner, List.of(append("family.10", 0, 20)));
            s.world.runFor(17 * SECOND);
            owner.callNow(node -> assertThat(((Node) node).feedTrouble()).contains("can't be read"));

            logs.unreadable.clear();
            logs.stalledReads = 0;
            s.world.runFor(6 * SECOND);

            assertThat(endOf(s, feed)).isEqualTo(20);
            owner.callNow(node -> assertThat(((Node) node).feedTrouble()).isEmpty());
        });
    }

    /** It demands that another feed of the same owner goes on. The offers' members are so many lives of one topic. */
    private static long offersTakenBehindMissingReceipt(IntUnaryOperator firstLifeInOffer) {
        long[] taken = new long[1];
        Scenario.idle(s -> {
            NodeHost owner = s.cluster.nodes.get(0);
            NodeHost far = s.cluster.nodes.get(1);
            List<String> prefixes = prefixes(s, owner, Family::feedName, 2);
            PartitionRef busy = declare(s, prefixes.get(0), 1);
            PartitionRef quiet = declare(s, prefixes.get(1), 1);
            lose(s, Fed.Receipts.class, far);
            offer(
                    s,
                    busy,
                    List.of(new Fed.Span(CarriedRecord.refOf(memberOn(s, far)).hash(), 1, 0, 1)));
            long near = CarriedRecord.refOf(memberOn(s, owner)).hash();
            IntStream.range(0, OFFERS)
                    .forEach(n -> offer(
                            s,
                            busy,
                            IntStream.range(0, SPANS_PER_OFFER)
                                    .mapToObj(
                                            life -> new Fed.Span(near, firstLifeInOffer.applyAsInt(n) + life, n, n + 1))
                                    .toList()));
            taken[0] = endOf(s, busy) - 1;

            String member = prefixes.get(1) + 0;
            s.appendAll(s.ownerOf(member), List.of(append(member, 0, 1)));
            s.world.runFor(SECOND);
            assertThat(endOf(s, quiet)).isEqualTo(1);
            s.loseNothing();
        });
        return taken[0];
    }

    private static void offer(Scenario s, PartitionRef feed, List<Fed.Span> spans) {
        FedRecord.Gatherer batch = new FedRecord.Gatherer(1);
        batch.addGap(CarriedRecord.refOf(0), 0, 1, 0);
        var offer = new Fed.Offer(
                feed.hash(), feed.life(), 0, 0, spans, 1, 0, batch.build(), Fed.Offer.NONE, Fed.Offer.NONE);
        NodeHost owner = s.ownerOf(feed.topic());
        s.wire.send(new SimulatedNetwork.Packet(owner.address(), owner.address(), new Fed.Offers(1, List.of(offer))));
        s.world.runFor(20 * MS);
    }

    private static void loseAllButPromises(Scenario s, NodeHost to) {
        s.wire.drop(packet -> packet.to().equals(to.address())
                && packet.message() instanceof Carried.Errands sent
                && sent.errands().stream()
                        .noneMatch(
                                errand -> errand.bytes() > 0 && errand.pieces().isEmpty()));
    }

    private static void lose(Scenario s, Class<?> kind, NodeHost to) {
        s.wire.drop(packet -> kind.isInstance(packet.message()) && packet.to().equals(to.address()));
    }

    private static List<String> prefixes(Scenario s, NodeHost owner, UnaryOperator<String> topicOf, int count) {
        return IntStream.range(100, 1000)
                .mapToObj(number -> CarriedRecord.CARRIER + number)
                .filter(prefix -> s.ownerOf(topicOf.apply(prefix)).id() == owner.id())
                .limit(count)
                .toList();
    }

    private static List<String> membersOn(Scenario s, NodeHost node, String prefix, int count) {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> prefix + number)
                .filter(name -> s.ownerOf(name).id() == node.id())
                .limit(count)
                .toList();
    }

    private static int memberOn(Scenario s, NodeHost node) {
        return IntStream.range(0, 100)
                .filter(member -> s.ownerOf(CarriedRecord.refOf(member).topic()).id() == node.id())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the topic's life. */
    private static long create(Scenario s, String topic, int partitions, TopicSetting kind) {
        InsistentClient admin = new InsistentClient(s.cluster);
        TopicOrder order = TopicOrder.of(TopicAction.CREATE, PartitionRef.named(topic), partitions)
                .with(new TopicSettings(1, Map.of(kind, 1L)));
        return s.<Long>awaitAnswer(answer -> admin.order(
                order,
                Set.of(Outcome.ALREADY_EXISTS),
                result -> answer.accept(result.found().life())));
    }

    private static PartitionRef declare(Scenario s, String prefix, int partitions) {
        long life = create(s, Family.feedName(prefix), partitions, TopicSetting.FEED);
        Family family = new Family(prefix, false, life, partitions);
        s.ask(new OperatorRequest.AddFamily(family, "operator"));
        s.world.runFor(500 * MS);
        return family.feedPartition(0);
    }

    private static Append append(String topic, int member, int records) {
        return append(topic, batch(member, records), records);
    }

    private static ByteBuffer batch(int member, int records) {
        return CarriedRecord.batchOf(Collections.nCopies(records, new CarriedRecord(member, 0, 0)));
    }

    private static Append append(String topic, ByteBuffer batch, int records) {
        return new Append(PartitionRef.named(topic), true, Append.NO_PRODUCER, 0, -1, records, 0, batch);
    }

    private static long endOf(Scenario s, PartitionRef feed) {
        TopicStateResult state = s.awaitAnswer(answer -> new InsistentClient(s.cluster).look(feed, answer));
        return Objects.requireNonNull(state.view()).end();
    }
}
