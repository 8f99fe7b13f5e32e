package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.topic.Append;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whatever record a producer may store in some codec, MirrorMaker may store in its own. */
class MirroredBatchTest {
    private static final Compression GZIP = Compression.gzip().build();
    private static final Compression ZSTD = Compression.zstd().build();

    private final LoneNode node = new LoneNode();
    private final StockCalls producer = new StockCalls(node);
    private final StockCalls mirror = producer.as("connector-producer-MirrorSourceConnector-0");

    @BeforeEach
    void raiseFormatLevel() {
        node.raiseFormatLevel();
    }

    @Test
    void oneThatFillsItsBatchAndCannotBeCompressed() {
        assertIsCopied(Compression.NONE, recordOf(noise(Append.MAX_BATCH_BYTES - 80), 0));
    }

    @Test
    void oneWhoseRepeatsLieTooFarApartForGzip() {
        assertIsCopied(ZSTD, recordOf(repeats(1_000_000, 3), 0));
    }

    @Test
    void oneThatFitsOnlyWithALongWindow() {
        byte[] apart = Bytes.concat(noise(1_000_000), new byte[2_000_000]);

        assertIsCopied(Compression.zstd().level(17).build(), recordOf(Bytes.concat(apart, apart, apart), 0));
    }

    @Test
    void oneThatFitsOnlyAtZstdsHighestLevels() {
        ByteBuffer counters = ByteBuffer.allocate(5 << 20);
        IntStream.range(0, counters.limit() / Integer.BYTES).forEach(counters::putInt);
        SimpleRecord record = recordOf(counters.array(), 0);
        assertThat(errorFor(producer, Compression.zstd().level(18).build(), record))
                .isEqualTo(Errors.NONE);

        Errors error = errorFor(mirror, GZIP, record);

        KnownBug.stillShows(
                "recompressed-record-stops-second-site", () -> assertThat(error).isEqualTo(Errors.NONE));
    }

    @Test
    void oneWithMoreHeadersThanItsCompressedSizeAllows() {
        assertIsCopied(Compression.NONE, recordOf(new byte[1], 50_000));
        assertIsCopied(Compression.snappy().build(), recordOf(new byte[3 << 20], 50_000));
    }

    /** Kafka's producer divides a batch for this error, unless it has one record. */
    @Test
    void whatNoCodecFitsAndWhatCanBeDividedIsTooLarge() {
        SimpleRecord half = recordOf(noise(600_000), 0);
        SimpleRecord[] crowded = new SimpleRecord[1025];
        Arrays.fill(crowded, recordOf(new byte[1], 1024));

        assertThat(List.of(
                        errorFor(mirror, GZIP, recordOf(noise(2_200_000), 0)),
                        errorFor(mirror, GZIP, half, half),
                        errorFor(mirror, Compression.NONE, recordOf(new byte[16 << 20], 0)),
                        errorFor(mirror, GZIP, crowded),
                        errorFor(producer, GZIP, recordOf(repeats(1_000_000, 2), 0))))
                .containsOnly(Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void oneForWhichItsRequestHasNoAllowanceLeftMayBeSentAgain() {
        assertThatOnlyTheLastMustBeSentAgain(9, recordOf(new byte[15 << 20], 0));
        assertThatOnlyTheLastMustBeSentAgain(3, recordOf(new byte[1_500_000], 50_000));
    }

    private void assertThatOnlyTheLastMustBeSentAgain(int topics, SimpleRecord record) {
        MemoryRecords batch = MemoryRecords.withRecords(ZSTD, record);
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        IntStream.range(0, topics)
                .forEach(each -> request.topicData()
                        .add(new TopicProduceData()
                                .setName("t" + each)
                                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch)))));

        assertThat(((ProduceResponseData) mirror.call(request, 9))
                        .responses().stream()
                                .map(topic -> Errors.forCode(
                                        topic.partitionResponses().get(0).errorCode())))
                .filteredOn(error -> error != Errors.NONE)
                .containsExactly(Errors.NOT_ENOUGH_REPLICAS);
    }

    private void assertIsCopied(Compression original, SimpleRecord record) {
        assertThat(errorFor(producer, original, record)).as("the original").isEqualTo(Errors.NONE);
        assertThat(errorFor(mirror, GZIP, record)).isEqualTo(Errors.NONE);
        assertThat(errorFor(mirror, Compression.NONE, record)).isEqualTo(Errors.NONE);
    }

    private static Errors errorFor(StockCalls sender, Compression codec, SimpleRecord... records) {
        return Errors.forCode(
                sender.produce(MemoryRecords.withRecords(codec, records)).errorCode());
    }

    private static SimpleRecord recordOf(byte[] value, int headers) {
        Header[] all = new Header[headers];
        Arrays.fill(all, new RecordHeader("", new byte[0]));
        return new SimpleRecord(0, null, value, all);
    }

    private static byte[] repeats(int bytes, int times) {
        byte[][] all = new byte[times][];
        Arrays.fill(all, noise(bytes));
        return Bytes.concat(all);
    }

    private static byte[] noise(int bytes) {
        byte[] noise = new byte[bytes];
        new Random(1).nextBytes(noise);
        return noise;
    }
}
