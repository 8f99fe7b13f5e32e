package io.cleave.lab.interop;

import io.cleave.lab.kafka.RawClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** When a fetch returns and with what, request by request. */
final class FetchScript implements Script.Repeated {
    /** For a fetch that should use up its time. A busy machine can't make it return sooner. */
    private static final int SHORT_MS = 700;

    /** For one that shouldn't. It is within the 20 s that Cleave allows. */
    private static final int LONG_MS = 19_000;

    private static final int BATCH_BYTES = batch().sizeInBytes();

    /** It has four batches of two records, and starts at offset 3. */
    private static final String KEPT = "kept";

    @Override
    public void prepare(Session session) throws Exception {
        try (TopicWire wire = filled(session, session.name(KEPT), 4)) {
            trim(session, wire.topic(), 3);
        }
    }

    @Override
    public void ask(Session session) throws Exception {
        try (TopicWire wire = TopicWire.connect(session.servers, session.name(KEPT))) {
            offsets(session, wire);
            waits(session, wire);
            sizes(session, wire);
            names(session, wire);
            sessions(session, wire);
        }
        events(session);
    }

    @Override
    public List<Difference> differences() {
        return List.of(
                Difference.of("*.abortedTransactions", "[]"),
                Difference.of("fetch out of range, *.highWatermark", 8),
                Difference.of("fetch out of range, *.lastStableOffset", 8),
                Difference.of("fetch out of range, *.logStartOffset", 3),
                Difference.of("fetch from offset 3", "early: [[3, 4, 5, 6, 7] of 8]"),
                Difference.of("fetch 0.0 batches *", "early: [[3] of 8]"),
                Difference.of("fetch 1.0 batches *", "early: [[3] of 8]"),
                Difference.of("fetch 2.0 batches *", "early: [[3, 4, 5] of 8]"),
                Difference.of("a batch has a leader epoch", false),
                Difference.of("fetch under a future leader epoch", "early: [[4, 5, 6, 7] of 8]"),
                Difference.of("fetch two topics with room for a byte each", "early: [[0, 1] of 4, [4, 5] of 8]"),
                Difference.of("fetch an illegal name", "early: [INVALID_TOPIC_EXCEPTION]"));
    }

    private static void offsets(Session session, TopicWire wire) throws Exception {
        for (long offset : List.of(-1L, 2L, 3L, 4L, 5L, 9L)) {
            fetch(
                    session,
                    "from offset " + offset,
                    wire,
                    wire.fetchRequest(offset).setMaxWaitMs(LONG_MS));
        }
        for (int version : List.of(4, 11, 12, 13, 17)) {
            var request = wire.fetchRequest(4).setMaxWaitMs(LONG_MS);
            session.askFields(
                    "fetch in version " + version,
                    wire.client().call(request, new FetchResponseData(), version),
                    version);
        }
        var committed = wire.fetchRequest(4).setMaxWaitMs(LONG_MS).setIsolationLevel((byte) 1);
        session.askFields("fetch what is committed", wire.client().call(committed, new FetchResponseData()), 12);
        var beyond = wire.fetchRequest(9).setMaxWaitMs(LONG_MS);
        session.askFields("fetch out of range", wire.client().call(beyond, new FetchResponseData()), 12);
        session.ask(
                "a batch has a leader epoch",
                () -> wire.fetch(4).batches().iterator().next().partitionLeaderEpoch() >= 0);
        fetch(
                session,
                "under a future leader epoch",
                wire,
                changed(wire, 4, place -> place.setCurrentLeaderEpoch(1_000_000)));
    }

    private static void waits(Session session, TopicWire wire) throws Exception {
        fetch(session, "at the end", wire, wire.fetchRequest(8).setMaxWaitMs(SHORT_MS));
        fetch(
                session,
                "at the end with min_bytes 0",
                wire,
                wire.fetchRequest(8).setMaxWaitMs(LONG_MS).setMinBytes(0));
        fetch(
                session,
                "at the end with a negative wait",
                wire,
                wire.fetchRequest(8).setMaxWaitMs(-1));
        fetch(
                session,
                "less than min_bytes",
                wire,
                wire.fetchRequest(4).setMaxWaitMs(SHORT_MS).setMinBytes(10 * BATCH_BYTES));
        fetch(
                session,
                "more than min_bytes",
                wire,
                wire.fetchRequest(4).setMaxWaitMs(LONG_MS).setMinBytes(BATCH_BYTES));
        fetch(
                session,
                "nothing at all",
                wire,
                new FetchRequestData().setMinBytes(1).setMaxWaitMs(LONG_MS));
    }

    private static void sizes(Session session, TopicWire wire) throws Exception {
        for (int bytes : List.of(0, 1, BATCH_BYTES, 2 * BATCH_BYTES)) {
            String limit = "%.1f batches".formatted((double) bytes / BATCH_BYTES) + (bytes == 1 ? " and a byte" : "");
            fetch(
                    session,
                    limit + " of the partition",
                    wire,
                    changed(wire, 3, place -> place.setPartitionMaxBytes(bytes)));
            fetch(
                    session,
                    limit + " in all",
                    wire,
                    wire.fetchRequest(3).setMaxWaitMs(LONG_MS).setMaxBytes(bytes));
        }
        try (TopicWire other = filled(session, session.nameBeside(wire.topic()), 2)) {
            var both = wire.fetchRequest(4).setMaxWaitMs(LONG_MS);
            both.topics().add(TopicWire.fetchOf(other.topic(), 0));
            fetch(session, "two topics", wire, both);
            fetch(
                    session,
                    "two topics with room for a batch",
                    wire,
                    both.duplicate().setMaxBytes(BATCH_BYTES));
            var oversized = both.duplicate();
            oversized.topics().forEach(topic -> topic.partitions().get(0).setPartitionMaxBytes(1));
            fetch(session, "two topics with room for a byte each", wire, oversized);
            both.topics().get(0).partitions().get(0).setFetchOffset(8);
            fetch(session, "a quiet topic and a backlog", wire, both);
            both.topics().get(1).partitions().get(0).setFetchOffset(5);
            fetch(session, "a quiet topic and an error", wire, both);
        }
    }

    private static void names(Session session, TopicWire wire) throws Exception {
        fetch(session, "a missing partition", wire, changed(wire, 0, place -> place.setPartition(5000)));
        for (String name : List.of("a b", session.nameBeside(wire.topic()))) {
            var request = wire.fetchRequest(0).setMaxWaitMs(LONG_MS);
            request.topics().get(0).setTopic(name);
            fetch(session, name.contains(" ") ? "an illegal name" : "a missing topic", wire, request);
        }
        var unknown = wire.fetchRequest(0).setMaxWaitMs(LONG_MS);
        unknown.topics().get(0).setTopicId(new Uuid(wire.id().getMostSignificantBits(), 42));
        session.ask("fetch an unknown id", () -> described(wire.client().call(unknown, new FetchResponseData(), 13)));
    }

    private static void sessions(Session session, TopicWire wire) throws Exception {
        int id = fetch(
                        session,
                        "to open a session",
                        wire,
                        wire.fetchRequest(4).setMaxWaitMs(LONG_MS).setSessionEpoch(0))
                .sessionId();
        session.ask("a session is opened", () -> id != 0);
        var same = new FetchRequestData().setMinBytes(1).setSessionId(id);
        fetch(
                session,
                "in a session without moving",
                wire,
                same.setSessionEpoch(1).setMaxWaitMs(LONG_MS));
        fetch(
                session,
                "in a session at the end",
                wire,
                wire.fetchRequest(8).setSessionId(id).setSessionEpoch(2).setMaxWaitMs(SHORT_MS));
        fetch(
                session,
                "in a session after a seek",
                wire,
                wire.fetchRequest(6).setSessionId(id).setSessionEpoch(3).setMaxWaitMs(LONG_MS));
        var forget = new ForgottenTopic().setTopic(wire.topic()).setPartitions(List.of(0));
        fetch(
                session,
                "in a session that forgets",
                wire,
                same.duplicate().setSessionEpoch(4).setMaxWaitMs(0).setForgottenTopicsData(List.of(forget)));
        int second = wire.client()
                .call(wire.fetchRequest(4).setSessionEpoch(0), new FetchResponseData())
                .sessionId();
        fetch(
                session,
                "in a session under a wrong epoch",
                wire,
                same.setSessionId(second).setSessionEpoch(9));
        fetch(session, "in an unknown session", wire, same.setSessionId(id ^ 1));
        fetch(
                session,
                "to close a session",
                wire,
                wire.fetchRequest(6).setMaxWaitMs(LONG_MS).setSessionId(id));
        fetch(session, "in a closed session", wire, same.setSessionId(id).setSessionEpoch(5));
    }

    /** Each answer is the same whether the event comes before the fetch or while it waits. */
    private static void events(Session session) throws Exception {
        try (TopicWire writer = filled(session, session.name(session.stage()), 1);
                TopicWire reader = TopicWire.connect(session.servers, writer.topic())) {
            during(session, "an append", reader, reader.fetchRequest(2), () -> writer.produce(batch()));
            during(
                    session,
                    "appends up to min_bytes",
                    reader,
                    reader.fetchRequest(4).setMinBytes(2 * BATCH_BYTES),
                    () -> {
                        writer.produce(batch());
                        Thread.sleep(200);
                        return writer.produce(batch());
                    });
            during(
                    session,
                    "the topic's deletion",
                    reader,
                    reader.fetchRequest(8),
                    () -> session.admin
                            .deleteTopics(List.of(writer.topic()))
                            .all()
                            .get());
        }
    }

    private static void during(
            Session session, String what, TopicWire wire, FetchRequestData request, Callable<?> event)
            throws Exception {
        long began = System.nanoTime();
        wire.client().send(RawClient.frame(request.setMaxWaitMs(LONG_MS)));
        Thread.sleep(200);
        event.call();
        var response = wire.client().receive(new FetchResponseData());
        session.ask("fetch during " + what, () -> timing(request, began) + described(response));
    }

    private static FetchResponseData fetch(Session session, String what, TopicWire wire, FetchRequestData request)
            throws Exception {
        long began = System.nanoTime();
        var response = wire.client().call(request, new FetchResponseData());
        session.ask("fetch " + what, () -> timing(request, began) + described(response));
        return response;
    }

    /** Kafka counts whole milliseconds. */
    private static String timing(FetchRequestData request, long began) {
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
        return request.maxWaitMs() <= 0 ? "" : millis >= request.maxWaitMs() - 10 ? "after the wait: " : "early: ";
    }

    private static String described(FetchResponseData response) {
        if (response.errorCode() != 0) {
            return Errors.forCode(response.errorCode()).name();
        }
        return response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(FetchScript::described)
                .sorted()
                .toList()
                .toString();
    }

    private static String described(PartitionData data) {
        if (data.errorCode() != 0) {
            return Errors.forCode(data.errorCode()).name();
        }
        List<Long> offsets = new ArrayList<>();
        ((MemoryRecords) data.records()).records().forEach(record -> offsets.add(record.offset()));
        return "%s of %d".formatted(offsets, data.highWatermark());
    }

    private static FetchRequestData changed(TopicWire wire, long offset, Consumer<FetchPartition> change) {
        FetchRequestData request = wire.fetchRequest(offset).setMaxWaitMs(LONG_MS);
        change.accept(request.topics().get(0).partitions().get(0));
        return request;
    }

    private static TopicWire filled(Session session, String topic, int batches) throws Exception {
        session.create(new NewTopic(topic, Optional.of(1), Optional.empty()));
        TopicWire wire = TopicWire.connect(session.servers, topic);
        for (int i = 0; i < batches; i++) {
            if (wire.produce(batch()).errorCode() != 0) {
                throw new IOException("an append to " + topic + " was refused");
            }
        }
        return wire;
    }

    private static void trim(Session session, String topic, long before) throws Exception {
        session.admin
                .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(before)))
                .all()
                .get();
    }

    private static MemoryRecords batch() {
        SimpleRecord record = new SimpleRecord(System.currentTimeMillis(), new byte[100]);
        return MemoryRecords.withRecords(Compression.NONE, record, record);
    }
}
