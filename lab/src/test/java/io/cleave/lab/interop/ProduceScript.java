package io.cleave.lab.interop;

import static io.cleave.server.kafka.common.Batches.ATTRIBUTES;
import static io.cleave.server.kafka.common.Batches.BASE_TIMESTAMP;
import static io.cleave.server.kafka.common.Batches.CHECKSUM;
import static io.cleave.server.kafka.common.Batches.LAST_OFFSET_DELTA;
import static io.cleave.server.kafka.common.Batches.LEADER_EPOCH;
import static io.cleave.server.kafka.common.Batches.LENGTH;
import static io.cleave.server.kafka.common.Batches.MAX_TIMESTAMP;
import static io.cleave.server.kafka.common.Batches.RECORDS;
import static io.cleave.server.kafka.common.Batches.RECORD_COUNT;
import static io.cleave.server.kafka.common.Batches.SEQUENCE;

import io.cleave.lab.kafka.RawClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** What Produce accepts, request by request, and what a reader then gets. */
final class ProduceScript implements Script.Repeated {
    private static final int LIMIT = 2000;
    private static final int LOG_APPEND_TIME = 0x08;
    private static final int TRANSACTIONAL = 0x10;
    private static final int CONTROL = 0x20;
    private static final int DELETE_HORIZON = 0x40;

    private final long now = System.currentTimeMillis();

    @Override
    public void prepare(Session session) throws Exception {
        // Kafka's own retention would go by the old timestamps, but first looks after five minutes.
        session.create(new NewTopic(session.name("written"), Optional.of(1), Optional.empty())
                .configs(Map.of("max.message.bytes", String.valueOf(LIMIT))));
    }

    @Override
    public void ask(Session session) throws Exception {
        try (TopicWire wire = TopicWire.connect(session.servers, session.name("written"))) {
            Asker asker = new Asker(session, wire);
            asker.soundBatches();
            asker.timestamps();
            asker.damagedBatches();
            asker.requests();
            asker.sequences();
        }
    }

    @Override
    public List<Difference> differences() {
        return List.of(
                Difference.of(
                        "append with a base offset",
                        "stored at +0: none, CreateTime up to now+5; +0 at now+5 with -1, 1 and 0; +1 at now+0 with -1, 1 and 0"),
                Difference.of(
                        "append from tomorrow",
                        "stored at +0: none, CreateTime up to now+86400000; +0 at now+86400000 with -1, 1 and 0"),
                Difference.of("append zstd in version 6", "stored at +0"),
                Difference.of("append marked *", Errors.INVALID_RECORD),
                Difference.of("append a batch and a stray byte", Errors.INVALID_RECORD),
                Difference.of("append a record with a wrong offset", Errors.INVALID_RECORD),
                Difference.of("append an unknown codec", Errors.INVALID_RECORD),
                Difference.of("append gzip that isn't", Errors.INVALID_RECORD),
                Difference.of("append record format 1", Errors.UNSUPPORTED_FOR_MESSAGE_FORMAT),
                Difference.of("append to an illegal name", Errors.INVALID_TOPIC_EXCEPTION),
                Difference.of("*.logStartOffset", -1),
                Difference.of("number other records under used numbers", Errors.OUT_OF_ORDER_SEQUENCE_NUMBER),
                Difference.of("number a stored batch under a new epoch", Errors.UNKNOWN_SERVER_ERROR),
                Difference.of("number a retry of the sixth last", Errors.DUPLICATE_SEQUENCE_NUMBER));
    }

    private SimpleRecord record(long time, String value) {
        return new SimpleRecord(now + time, Utils.utf8(value));
    }

    private MemoryRecords two(Compression codec) {
        return MemoryRecords.withRecords(codec, record(5, "a"), record(0, "b"));
    }

    /** With the checksum made right again. */
    private static MemoryRecords edited(MemoryRecords batch, Consumer<ByteBuffer> edit) {
        ByteBuffer bytes = ByteBuffer.wrap(Utils.toArray(batch.buffer()));
        edit.accept(bytes);
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(ATTRIBUTES, bytes.limit() - ATTRIBUTES));
        return MemoryRecords.readableRecords(bytes.putInt(CHECKSUM, (int) checksum.getValue()));
    }

    private final class Asker {
        private final Session session;
        private final TopicWire wire;
        private final MemoryRecords plain = two(Compression.NONE);

        Asker(Session session, TopicWire wire) {
            this.session = session;
            this.wire = wire;
        }

        void soundBatches() throws Exception {
            for (CompressionType codec : CompressionType.values()) {
                append("with codec " + codec, two(Compression.of(codec).build()));
            }
            Header[] headers = {
                new RecordHeader("h", (byte[]) null),
                new RecordHeader("h", new byte[0]),
                new RecordHeader("", new byte[1])
            };
            append("nulls and headers", batch(new SimpleRecord(now, (byte[]) null, null, headers)));
            append("an empty key and value", batch(new SimpleRecord(now, new byte[0], new byte[0])));
            int overhead = batch(record(0, "x".repeat(1000))).sizeInBytes() - 1000;
            append("as much as the limit", batch(record(0, "x".repeat(LIMIT - overhead))));
            append("a byte more than the limit", batch(record(0, "x".repeat(LIMIT - overhead + 1))));
            append(
                    "what inflates beyond the limit",
                    MemoryRecords.withRecords(Compression.gzip().build(), record(0, "x".repeat(10 * LIMIT))));
            append("with a leader epoch", edited(plain, bytes -> bytes.putInt(LEADER_EPOCH, 1000)));
            append("with a base offset", edited(plain, bytes -> bytes.putLong(0, 1000)));
        }

        void timestamps() throws Exception {
            append("without a timestamp", batch(new SimpleRecord(RecordBatch.NO_TIMESTAMP, new byte[1])));
            append(
                    "from before 1970",
                    edited(
                            batch(record(0, "a")),
                            bytes -> bytes.putLong(BASE_TIMESTAMP, -5).putLong(MAX_TIMESTAMP, -5)));
            append("from last year", batch(record(Duration.ofDays(-365).toMillis(), "a")));
            append("from tomorrow", batch(record(Duration.ofDays(1).toMillis(), "a")));
            append("without a highest timestamp", edited(plain, bytes -> bytes.putLong(MAX_TIMESTAMP, -1)));
            append("with too high a highest timestamp", edited(plain, bytes -> bytes.putLong(MAX_TIMESTAMP, now + 99)));
            append("marked as log append time", flagged(LOG_APPEND_TIME));
        }

        void damagedBatches() throws Exception {
            ByteBuffer bytes = plain.buffer();
            int size = plain.sizeInBytes();
            append("nothing", MemoryRecords.EMPTY);
            append("half a header", MemoryRecords.readableRecords(bytes.slice(0, RECORDS / 2)));
            append("a batch that is cut short", MemoryRecords.readableRecords(bytes.slice(0, size - 1)));
            append(
                    "two batches",
                    MemoryRecords.readableRecords(ByteBuffer.allocate(2 * size)
                            .put(plain.buffer())
                            .put(plain.buffer())
                            .flip()));
            append(
                    "a batch and a stray byte",
                    MemoryRecords.readableRecords(
                            ByteBuffer.allocate(size + 1).put(plain.buffer()).clear()));
            MemoryRecords flipped = edited(plain, same -> {});
            flipped.buffer().put(size - 2, (byte) 'z');
            append("a wrong checksum", flipped);
            append(
                    "record format 1",
                    MemoryRecords.withRecords(RecordBatch.MAGIC_VALUE_V1, Compression.NONE, record(0, "a")));
            append(
                    "a header alone",
                    edited(
                            plain,
                            header -> header.limit(RECORDS)
                                    .putInt(LENGTH, RECORDS - LEADER_EPOCH)
                                    .putInt(RECORD_COUNT, 0)
                                    .putInt(LAST_OFFSET_DELTA, -1)));
            append(
                    "fewer records than stated",
                    edited(plain, header -> header.putInt(RECORD_COUNT, 3).putInt(LAST_OFFSET_DELTA, 2)));
            append(
                    "more records than stated",
                    edited(plain, header -> header.putInt(RECORD_COUNT, 1).putInt(LAST_OFFSET_DELTA, 0)));
            append("a gap in the offsets", edited(plain, header -> header.putInt(LAST_OFFSET_DELTA, 5)));
            // A record begins with its length, its attributes and its timestamp, which take a byte each here.
            append("a record with a wrong offset", edited(plain, records -> records.put(RECORDS + 3, (byte) 2)));
            append("an unknown codec", flagged(7));
            append("gzip that isn't", flagged(CompressionType.GZIP.id));
            append("marked as a control batch", flagged(CONTROL));
            append("marked with a delete horizon", flagged(DELETE_HORIZON));
            append("marked as transactional", flagged(TRANSACTIONAL));
        }

        void requests() throws Exception {
            for (int acks : List.of(1, 2, -2)) {
                send("with acks=" + acks, 12, request -> request.setAcks((short) acks));
            }
            for (int version : List.of(3, 7, 8, 9)) {
                send("in version " + version, version, request -> {});
            }
            send("with no time", 12, request -> request.setTimeoutMs(0).setAcks((short) 1));
            send("with a transactional id", 12, request -> request.setTransactionalId("tx"));
            send("by id", 13, request -> topicOf(request).setTopicId(wire.id()));
            send(
                    "by an unknown id",
                    13,
                    request -> topicOf(request).setTopicId(new Uuid(wire.id().getMostSignificantBits(), 42)));
            send("to a missing partition", 12, request -> partitionOf(request).setIndex(5000));
            send("to a negative partition", 12, request -> partitionOf(request).setIndex(-1));
            send("to an illegal name", 12, request -> topicOf(request).setName("a b"));
            var zstd = two(Compression.zstd().build());
            send("zstd in version 6", 6, request -> partitionOf(request).setRecords(zstd));

            long end = wire.end();
            var response = wire.client().call(request(), new ProduceResponseData());
            RawClient.onlyAnswer(response)
                    .setBaseOffset(RawClient.onlyAnswer(response).baseOffset() - end);
            session.askFields("an append's response", response, 12);

            wire.client().send(RawClient.frame(request().setAcks((short) 0)));
            session.ask("append with acks=0", () -> described(wire.fetch(end + 2), end + 2));
            ProduceRequestData refused = request().setAcks((short) 0);
            partitionOf(refused).setIndex(-1);
            try (TopicWire doomed = TopicWire.connect(session.servers, wire.topic())) {
                doomed.client().send(RawClient.frame(refused));
                session.ask("a refused append with acks=0 closes", doomed.client()::isClosedByNode);
            }
            // A group makes Kafka create that topic.
            GroupWire.connect(session.servers, session.name("group")).close();
            String neighbour = session.nameBeside("__consumer_offsets");
            session.create(new NewTopic(neighbour, Optional.of(1), Optional.empty()));
            try (TopicWire internal = TopicWire.connect(session.servers, neighbour)) {
                session.ask(
                        "append to __consumer_offsets",
                        () -> internal.client().produce(RawClient.produceRequest("__consumer_offsets", plain)));
            }
        }

        void sequences() throws Exception {
            long producer = wire.newProducerId();
            long first = wire.end();
            number("a first batch", first, producer, 0, 0, "a", "b");
            number("a retry", first, producer, 0, 0, "a", "b");
            number("other records under used numbers", first, producer, 0, 0, "c", "d");
            number("a part of a stored batch", first, producer, 0, 1, "b");
            number("a gap", first, producer, 0, 3, "d");
            for (int sequence = 2; sequence < 8; sequence++) {
                number("number " + sequence, first, producer, 0, sequence, "v" + sequence);
            }
            number("a retry of the fifth last", first, producer, 0, 3, "v3");
            number("a retry of the sixth last", first, producer, 0, 2, "v2");
            number("a new epoch that doesn't begin at 0", first, producer, 1, 8, "e");
            number("a new epoch", first, producer, 1, 0, "v8");
            number("an old epoch", first, producer, 0, 8, "e");
            number("a stranger that doesn't begin at 0", first, wire.newProducerId(), 0, 5, "f");
            var numbered =
                    MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 1, 1, record(0, "g"));
            append("a producer without a sequence", edited(numbered, bytes -> bytes.putInt(SEQUENCE, -1)));
            number("a stored batch under a new epoch", first, producer, 2, 0, "v8");
        }

        private void number(String what, long first, long producer, int epoch, int sequence, String... values)
                throws Exception {
            var records = Stream.of(values).map(value -> record(0, value)).toArray(SimpleRecord[]::new);
            var batch =
                    MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) epoch, sequence, records);
            PartitionProduceResponse answer = wire.produce(batch);
            // A node sends a batch that leaves a gap back twice, and every producer repeats it.
            for (int retry = 0; retry < 2 && answer.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code(); retry++) {
                answer = wire.produce(batch);
            }
            String outcome = outcome(answer, first);
            session.ask("number " + what, () -> outcome);
        }

        private void append(String what, MemoryRecords batch) throws Exception {
            long end = wire.end();
            PartitionProduceResponse answer = wire.produce(batch);
            session.ask(
                    "append " + what,
                    () -> answer.errorCode() == 0
                            ? outcome(answer, end) + ": " + described(wire.fetch(end), end)
                            : outcome(answer, end));
            if (answer.errorCode() != 0 && wire.end() != end) {
                throw new AssertionError("a refused batch was stored: " + what);
            }
        }

        private void send(String how, int version, Consumer<ProduceRequestData> change) throws Exception {
            long end = wire.end();
            ProduceRequestData request = request();
            change.accept(request);
            try (TopicWire own = TopicWire.connect(session.servers, wire.topic())) {
                session.ask("append " + how, () -> {
                    try {
                        return outcome(
                                RawClient.onlyAnswer(own.client().call(request, new ProduceResponseData(), version)),
                                end);
                    } catch (IOException closed) {
                        return "closed";
                    }
                });
            }
        }

        private ProduceRequestData request() {
            return RawClient.produceRequest(wire.topic(), plain).setTimeoutMs(30_000);
        }

        private MemoryRecords flagged(int attributes) {
            return edited(plain, bytes -> bytes.putShort(ATTRIBUTES, (short) attributes));
        }
    }

    private static TopicProduceData topicOf(ProduceRequestData request) {
        return request.topicData().iterator().next();
    }

    private static PartitionProduceData partitionOf(ProduceRequestData request) {
        return topicOf(request).partitionData().get(0);
    }

    private static MemoryRecords batch(SimpleRecord record) {
        return MemoryRecords.withRecords(Compression.NONE, record);
    }

    private static String outcome(PartitionProduceResponse answer, long end) {
        return answer.errorCode() != 0
                ? Errors.forCode(answer.errorCode()).name()
                : "stored at +" + (answer.baseOffset() - end);
    }

    private String described(MemoryRecords read, long end) {
        RecordBatch batch = read.batches().iterator().next();
        batch.ensureValid();
        List<String> parts = new ArrayList<>(List.of("%s, %s up to %s"
                .formatted(batch.compressionType(), batch.timestampType(), time(batch.maxTimestamp()))));
        batch.forEach(record -> parts.add("+%d at %s with %d, %d and %d"
                .formatted(
                        record.offset() - end,
                        time(record.timestamp()),
                        record.keySize(),
                        record.valueSize(),
                        record.headers().length)));
        return String.join("; ", parts);
    }

    private String time(long timestamp) {
        return timestamp < 0 ? String.valueOf(timestamp) : "now%+d".formatted(timestamp - now);
    }
}
