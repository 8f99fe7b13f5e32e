package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupError;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.ProducerIds;
import io.cleave.core.topic.TopicMemory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Crowds of producers take neither another tenant's room nor the reserve for failovers. */
class ProducerMemoryTest {
    /** Its nodes are filled on purpose, so the policy must leave them their topics. */
    private static final ClusterShape SMALL = ClusterShape.plain()
            .withLimits(ClusterShape.plain().limits().withMemory(TopicMemory.withLimit(200_000)))
            .relievingAbove(0);

    /** So many stock producers take 128 bytes of a crowd. */
    private static final int FLEET = 4;

    /** In fleets, three times what the limit has room for. */
    private static final int FLOOD = 4700;

    @Test
    void aTenantsProducersLeaveRoomForAnothersTopicsProducersAndHeirs() {
        Scenario.idle(SMALL, s -> {
            GroupMemoryTest.addTenants(s);
            for (NodeHost node : s.cluster.nodes) {
                assertThat(startFleets(s, topicAt(s, node, "a."), 0, FLOOD))
                        .containsOnly(Outcome.OK, Outcome.TOO_MANY_PRODUCERS);
            }
            String others = topicAt(s, s.cluster.nodes.get(0), "b.");

            assertThat(startFleets(s, others, 0, 100)).containsOnly(Outcome.OK);
            loseOwnerOf(s, others);
            assertThat(startFleets(s, others, 100, 10)).containsOnly(Outcome.OK);
        });
    }

    @Test
    void withoutTenantsTheyLeaveTheReserveAndAFullHeirStillTakesWritersThatRestart() {
        Scenario.idle(SMALL, s -> {
            String topic = topicAt(s, s.cluster.nodes.get(0), "any");
            s.cluster.nodes.forEach(node -> startFleets(s, topicAt(s, node, "any"), 0, node.id() == 0 ? 1000 : FLOOD));

            loseOwnerOf(s, topic);

            assertThat(startFleets(s, topic, FLOOD, 100)).containsOnly(Outcome.OK);
        });
    }

    @Test
    void anHeirTakesATenantsWritersThatRestartButNoFlood() {
        Scenario.idle(SMALL, s -> {
            GroupMemoryTest.addTenants(s);
            String topic = topicAt(s, s.cluster.nodes.get(0), "a.");
            for (NodeHost node : s.cluster.nodes) {
                assertThat(startFleets(s, topicAt(s, node, "a."), 0, 600)).containsOnly(Outcome.OK);
            }

            loseOwnerOf(s, topic);

            assertThat(startFleets(s, topic, 600, 100)).containsOnly(Outcome.OK);
            assertThat(startFleets(s, topic, 700, 300).subList(200, 300)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
        });
    }

    @Test
    void aNeighboursTopicsAndProducersLeaveATenantRoomForNewProducers() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = GroupMemoryTest.addTenants(s);
            String sound = topicAt(s, node, "a.");
            assertThat(startFleets(s, sound, 0, 100)).containsOnly(Outcome.OK);
            int topics = 0;
            while (start(s, topicAt(s, node, "b." + topics + "."), 0, 1).contains(Outcome.OK)) {
                assertThat(++topics).isLessThan(FLOOD);
            }
            String flooded = topicAt(s, node, "b.0.");
            assertThat(startFleets(s, flooded, 0, 400).subList(250, 400)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
            s.world.runFor(45 * World.SECOND);

            assertThat(startFleets(s, sound, 100, 100)).containsOnly(Outcome.OK);
            assertThat(start(s, flooded, 400, 1)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
        });
    }

    @Test
    void soDoTheFirstFewProducersOfEachOfANeighboursTopics() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = GroupMemoryTest.addTenants(s);
            String sound = topicAt(s, node, "a.");
            start(s, sound, 0, 1);
            int topics = 0;
            while (start(s, topicAt(s, node, "b." + topics + "."), 0, 1).contains(Outcome.OK)) {
                assertThat(++topics).isLessThan(FLOOD);
            }

            assertThat(IntStream.range(0, topics)
                            .mapToObj(i -> start(s, topicAt(s, node, "b." + i + "."), 1, 3))
                            .flatMap(List::stream))
                    .containsOnly(Outcome.OK, Outcome.TOO_MANY_PRODUCERS);
            assertThat(startFleets(s, sound, 1, 50)).containsOnly(Outcome.OK);
        });
    }

    @Test
    void andSoDoANeighboursCommitsThatAreNeverRefused() {
        Scenario.idle(SMALL, s -> {
            NodeHost node = GroupMemoryTest.addTenants(s);
            List<String> sound = List.of(topicAt(s, node, "a."), topicAt(s, node, "nobodys"));
            sound.forEach(topic -> start(s, topic, 0, 1));
            String readers = GroupMemoryTest.groupsAt(s, node, "a.", 1).get(0);
            String greedy = GroupMemoryTest.groupsAt(s, node, "b.", 1).get(0);
            List.of(readers, greedy).forEach(group -> GroupMemoryTest.commit(s, node, group, 0, 1, ""));
            int topics = 0;
            while (start(s, topicAt(s, node, "b." + topics + "."), 0, 1).contains(Outcome.OK)) {
                assertThat(++topics).isLessThan(FLOOD);
            }

            assertThat(GroupMemoryTest.commit(s, node, greedy, 0, 250, "")).isEqualTo(GroupError.NONE);

            assertThat(start(s, topicAt(s, node, "b.0."), 1, 1)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
            assertThat(GroupMemoryTest.commit(s, node, readers, 1, 5, "")).isEqualTo(GroupError.NONE);
            for (String topic : sound) {
                assertThat(startFleets(s, topic, 1, 10)).containsOnly(Outcome.OK);
                assertThat(startFleets(s, topic, 11, 100)).endsWith(Outcome.TOO_MANY_PRODUCERS);
            }
        });
    }

    @Test
    void aLackOfMemoryMakesNoTopicForgetItsProducersEarly() {
        Scenario.idle(0, null, SMALL, s -> {
            NodeHost node = GroupMemoryTest.addTenants(s);
            String crowded = topicAt(s, node, "a.");
            String small = topicAt(s, node, "a.small.");
            String others = topicAt(s, node, "b.");
            startFleets(s, others, 0, 100);
            startFleets(s, small, 0, 5);
            assertThat(startFleets(s, crowded, 0, FLOOD)).contains(Outcome.TOO_MANY_PRODUCERS);

            s.world.runFor(Append.SURELY_REMEMBERED.plus(Duration.ofMinutes(3)).toNanos());

            for (String topic : List.of(small, crowded, others)) {
                assertThat(repeatSecondBatch(s, topic).offset()).as(topic).isEqualTo(1);
            }
            assertThat(start(s, crowded, FLOOD, 1)).containsOnly(Outcome.TOO_MANY_PRODUCERS);
        });
    }

    @Test
    void noStockProducersRetryIsStoredAgainAfterACrowdHasPushedItOut() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            long then = s.ownerOf("t").wallMillis();
            long producer = ProducerIds.issuedAt(then, -1);
            assertThat(append(s, stockBatch(producer, 0, 0, then)).outcome()).isEqualTo(Outcome.OK);
            assertThat(append(s, stockBatch(producer, 0, 1, then)).outcome()).isEqualTo(Outcome.OK);
            long idle = ProducerIds.issuedAt(then, 1L << 61);
            assertThat(append(s, stockBatch(idle, 0, 0, then)).outcome()).isEqualTo(Outcome.OK);
            long renumbering = ProducerIds.issuedAt(then, 1L << 62);
            assertThat(append(s, stockBatch(renumbering, 0, 0, then)).outcome()).isEqualTo(Outcome.OK);
            assertThat(start(s, "t", 0, TopicLimitTest.MOST_PRODUCERS)).endsWith(Outcome.TOO_MANY_PRODUCERS);
            s.world.runFor(Append.SURELY_REMEMBERED.plus(Duration.ofMinutes(2)).toNanos());
            start(s, "t", TopicLimitTest.MOST_PRODUCERS, 1);
            loseOwnerOf(s, "t");
            long now = s.ownerOf("t").wallMillis();

            // Java renumbers its retry, and the others number on.
            assertThat(List.of(
                            stockBatch(producer, 1, 0, then),
                            stockBatch(producer, 0, 1, then).resuming()))
                    .allMatch(retry -> append(s, retry).equals(Appended.UNPROVABLE_RETRY));
            // kafkajs stamps its retry anew, and keeps its numbers.
            assertThat(append(s, stockBatch(producer, 0, 0, now))).isEqualTo(Appended.UNPROVABLE_RETRY);
            assertThat(append(s, stockBatch(producer, 0, 2, now).resuming()).outcome())
                    .isEqualTo(Outcome.OK);
            assertThat(List.of(
                            stockBatch(renumbering, 1, 0, now), stockBatch(ProducerIds.issuedAt(now, -1), 1, 0, then)))
                    .allMatch(fresh -> append(s, fresh).outcome() == Outcome.OK);

            // A batch that follows on from its producer's last is no retry, however old its records are.
            assertThat(append(s, stockBatch(idle, 0, 2, then))).isEqualTo(Appended.UNPROVABLE_RETRY);
            Appended next = append(s, stockBatch(idle, 0, 1, then));
            assertThat(next.outcome()).isEqualTo(Outcome.OK);
            loseOwnerOf(s, "t");
            assertThat(append(s, stockBatch(idle, 0, 1, then))).isEqualTo(next);
            Appended first = append(s, stockBatch(ProducerIds.issuedAt(then, 1L << 60), 0, 0, then));
            KnownBug.stillShows(
                    "crowd-stops-streams", () -> assertThat(first.outcome()).isEqualTo(Outcome.OK));
        });
    }

    private static Append stockBatch(long producer, int epoch, int sequence, long timestamp) {
        return new Append(
                PartitionRef.named("t"), true, producer, epoch, sequence, 1, timestamp, 11, ByteBuffer.allocate(8));
    }

    private static Appended append(Scenario s, Append batch) {
        return s.appendAll(s.ownerOf("t"), List.of(batch)).get(0);
    }

    static void loseOwnerOf(Scenario s, String topic) {
        NodeHost owner = s.ownerOf(topic);
        s.world.runFor(2 * World.SECOND);
        owner.crash();
        s.await(
                "the topic has an heir",
                () -> !s.ownerOf(topic).equals(owner) && s.partitionOf(topic).isSettled());
        s.world.runFor(World.SECOND);
    }

    private static List<Outcome> start(Scenario s, String topic, int firstProducer, int producers) {
        List<Append> batches = IntStream.range(firstProducer, firstProducer + producers)
                .mapToObj(producer -> firstBatch(topic, producer))
                .toList();
        return s.appendAll(s.ownerOf(topic), batches).stream()
                .map(Appended::outcome)
                .toList();
    }

    /** A fleet is let in if all its producers are. */
    static List<Outcome> startFleets(Scenario s, String topic, int firstFleet, int fleets) {
        List<Append> batches = IntStream.range(firstFleet * FLEET, (firstFleet + fleets) * FLEET)
                .mapToObj(member -> batchOfFleets(topic, member))
                .toList();
        List<Appended> answers = s.appendAll(s.ownerOf(topic), batches);
        return IntStream.range(0, fleets)
                .mapToObj(fleet -> answers.subList(fleet * FLEET, (fleet + 1) * FLEET).stream()
                        .map(Appended::outcome)
                        .reduce(Outcome.OK, (earlier, next) -> earlier == Outcome.OK ? next : earlier))
                .toList();
    }

    private static Append batchOfFleets(String topic, int member) {
        long id = TopicNames.hash("member" + member) >>> 1;
        return new Append(PartitionRef.named(topic), true, id, 1, 0, 1, 10_000, 11, ByteBuffer.allocate(8));
    }

    private static Appended repeatSecondBatch(Scenario s, String topic) {
        return s.appendAll(s.ownerOf(topic), List.of(batchOfFleets(topic, 1))).get(0);
    }

    /** Its epoch tells it from a forgotten producer's. */
    private static Append firstBatch(String topic, int producer) {
        return new Batch(0, topic, producer, 1, 0, 1, 0).attempt(0);
    }

    private static String topicAt(Scenario s, NodeHost node, String prefix) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + i)
                .filter(topic -> s.ownerOf(topic).equals(node))
                .findFirst()
                .orElseThrow();
    }
}
