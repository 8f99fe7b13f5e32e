package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.Append;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what packs copy and keep, for short-lived topics whose records stay far longer than the logs. */
class PackCostTest {
    private static final long LOG_AGE_MS = 2000;
    private static final long RETENTION_MS = Long.getLong("retention.ms", 64_000);
    private static final int TOPICS_AT_ONCE = 8;
    private static final int BATCHES_PER_TOPIC = 10;

    /** A batch then has 292 bytes, about as many as one of Kafka's has for a record of 213. */
    private static final int ROWS_PER_BATCH = 16;

    /** For each byte of the batches: in all, and in packs at the end for each byte that is within the retention. */
    private record Cost(double copied, double kept) {}

    @Test
    void aRecordIsCopiedOnceOrTwiceAndItsCopyGoesSoonAfterIt() {
        Cost packed = costOf(true);
        Cost rewritten = costOf(false);
        System.out.println(packed + " " + rewritten);

        assertThat(rewritten.copied).isGreaterThan(10);
        assertThat(packed.copied).isLessThan(2.5);
        assertThat(packed.kept).isBetween(0.9, 1.5);
    }

    private static Cost costOf(boolean packs) {
        World world = new World(1, null);
        ClusterShape plain = ClusterShape.plain();
        NodeSettings limits = plain.limits();
        Cluster cluster = new Cluster(
                world, plain.withLimits(limits.withRewrites(limits.rewrites().withPacks(packs))));
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        FakeLogs logs = cluster.fakeLogs();
        logs.expiry.start(cluster, Duration.ofMillis(LOG_AGE_MS));
        cluster.leader()
                .request(
                        new OperatorRequest.AddFamily(
                                new Family("shipment.", false), RETENTION_MS, 1000L, true, "operator"),
                        answer -> {});
        world.runFor(SECOND);

        InsistentClient client = new InsistentClient(cluster);
        long began = world.now();
        long appended = 0;
        for (int number = 0; world.now() - began < 3 * RETENTION_MS * MS; number++) {
            int round = number / TOPICS_AT_ONCE;
            int topic = round / BATCHES_PER_TOPIC * TOPICS_AT_ONCE + number % TOPICS_AT_ONCE;
            ByteBuffer batch = batchAt(round % BATCHES_PER_TOPIC);
            appended += batch.remaining();
            client.append(
                    new Append(
                            nameOf(topic),
                            true,
                            1,
                            0,
                            round % BATCHES_PER_TOPIC * ROWS_PER_BATCH,
                            ROWS_PER_BATCH,
                            0,
                            batch),
                    result -> {});
            client.awaitAnswers();
            world.runFor(RETENTION_MS * MS / 32 / BATCHES_PER_TOPIC / TOPICS_AT_ONCE);
        }
        return new Cost((double) copiedBytes(logs) / appended, packedBytes(logs) / (appended / 3.0));
    }

    /** A host's live reader takes the topics with even hashes for the traffic's. */
    private static PartitionRef nameOf(int topic) {
        return IntStream.range(0, 100)
                .mapToObj(attempt -> PartitionRef.named("shipment." + topic + "." + attempt))
                .filter(ref -> ref.hash() % 2 != 0)
                .findFirst()
                .orElseThrow();
    }

    private static ByteBuffer batchAt(int number) {
        List<KeyedBatches.Row> rows = IntStream.range(0, ROWS_PER_BATCH)
                .mapToObj(row -> new KeyedBatches.Row((long) number * ROWS_PER_BATCH + row, row, false, row, 0))
                .toList();
        return ByteBuffer.wrap(KeyedBatches.encode((long) number * ROWS_PER_BATCH, rows));
    }

    private static long copiedBytes(FakeLogs logs) {
        return logs.durableEnds().keySet().stream()
                .flatMap(logId -> logs.log(logId).entries.stream())
                .mapToLong(PackCostTest::archivedBytesIn)
                .sum();
    }

    private static long packedBytes(FakeLogs logs) {
        return logs.durableEnds().keySet().stream()
                .filter(PackTiers::isPack)
                .flatMap(logId -> logs.log(logId).entries.stream().skip(logs.expiry.firstKept(logId)))
                .mapToLong(entry -> EntryHeader.BYTES + archivedBytesIn(entry))
                .sum();
    }

    /** As if nothing were compressed, since these batches would shrink to nearly nothing. */
    private static long archivedBytesIn(byte[] entry) {
        long bytes = 0;
        ByteReader in = new ByteReader(entry);
        EntryHeader.read(in);
        while (in.remaining() > 0) {
            int length = in.int32();
            ByteReader record = in.slice(length);
            RecordKind kind = RecordKind.read(record);
            if (kind == RecordKind.PACKED_BLOCK) {
                record.raw(2 * Long.BYTES);
                long inflated = record.varint();
                bytes += inflated == 0 ? 0 : inflated - (record.remaining() - Integer.BYTES);
            }
            boolean isArchived =
                    kind == RecordKind.BLOCK || kind == RecordKind.PACKED_BLOCK || kind == RecordKind.EXTENTS;
            bytes += isArchived ? Integer.BYTES + length : 0;
        }
        return bytes;
    }
}
