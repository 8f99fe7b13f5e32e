package io.cleave.lab.kafka;

import io.cleave.server.kafka.wire.Api;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Builds well-formed requests of any kind and version from Kafka's own schemas. One of a request's lists, names or blobs has a size
 * at or just past some limit, and the rest is ordinary, so that the request gets as far as it can.
 */
final class RequestsAtLimits {
    static final String TOPIC = "t".repeat(249);

    private static final String WIDE = "端";
    private static final List<Integer> COUNTS = List.of(32, 128, 1024, 2000, 10_000, 131_072);
    private static final List<Integer> CHARACTERS = List.of(249, 255, 1024, 4096, Short.MAX_VALUE / 3 - 1);
    private static final List<Integer> BYTES = List.of(16 << 10, 1 << 20, 11 << 18, (8 << 20) - 8192, 8 << 20);

    private final long seed;
    private final Random random;
    private int sizedFields;
    private int strained = -1;
    private boolean inLongList;

    private RequestsAtLimits(long seed) {
        this.seed = seed;
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    static byte[] frame(Api api, long seed) {
        return new RequestsAtLimits(100 * seed + api.key().id).frame(api);
    }

    private byte[] frame(Api api) {
        short version = any(IntStream.rangeClosed(0, api.newest())
                .mapToObj(each -> (short) each)
                .filter(api::speaks)
                .toList());
        Schema schema = ApiMessageType.fromApiKey(api.key().id).requestSchemas()[version];
        // The first is built only to count its fields.
        struct(schema, 0);
        strained = random.nextInt(Math.max(1, sizedFields));
        sizedFields = 0;
        Struct body = struct(schema, 0);
        RequestHeader header = new RequestHeader(api.key(), version, seed + WIDE.repeat(any(List.of(0, 10_900))), 0);
        ByteBuffer head = MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion())
                .buffer();
        int bytes = head.remaining() + body.sizeOf();
        ByteBuffer frame =
                ByteBuffer.allocate(Integer.BYTES + bytes).putInt(bytes).put(head);
        body.writeTo(frame);
        return frame.array();
    }

    private Struct struct(Schema schema, int index) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, value(field.def.name, field.def.type, index));
        }
        return struct;
    }

    /** @param index its place in the long list, if it is in that */
    private Object value(String field, Type type, int index) {
        if (type instanceof Schema schema) {
            return struct(schema, index);
        } else if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        } else if (type.isArray()) {
            return list(field, type.arrayElementType().orElseThrow(), index);
        }
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "STRING" -> text(field, index);
            case "BYTES" -> ByteBuffer.allocate(isStrained() ? near(BYTES) : 0);
            case "RECORDS" ->
                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[isStrained() ? near(BYTES) : 1]));
            case "UUID" -> Uuid.ZERO_UUID;
            case "BOOLEAN" -> false;
            case "INT8" -> (byte) number(field, index);
            case "INT16" -> (short) number(field, index);
            case "INT32" -> number(field, index);
            case "INT64" -> (long) number(field, index);
            default -> throw new IllegalArgumentException(type + " " + field);
        };
    }

    private Object[] list(String field, Type element, int index) {
        if (!isStrained()) {
            // A topic is created only if the request assigns no replicas.
            Object only = value(field, element, index);
            boolean isLeftOut = field.equals("assignments") && random.nextBoolean();
            return isLeftOut ? new Object[0] : new Object[] {only};
        }
        inLongList = true;
        Object[] all = IntStream.range(0, near(COUNTS))
                .mapToObj(each -> value(field, element, each))
                .toArray();
        inLongList = false;
        return all;
    }

    private String text(String field, int index) {
        if (isStrained()) {
            return any(List.of(WIDE, "t")).repeat(near(CHARACTERS));
        } else if (index > 0) {
            return "n" + index;
        } else if (field.startsWith("group")) {
            return (seed + WIDE.repeat(1024)).substring(0, field.contains("instance") ? 255 : 1024);
        }
        return field.equals("member_id") ? "" : TOPIC;
    }

    private static int number(String field, int index) {
        return switch (field) {
            case "acks", "replica_id", "generation_id_or_member_epoch", "replication_factor", "current_leader_epoch" ->
                -1;
            case "index", "partition", "partition_index", "partition_indexes", "partitions" -> index;
            case "num_partitions" -> 1;
            case "count", "resource_type" -> 2;
            case "max_bytes", "partition_max_bytes" -> Integer.MAX_VALUE;
            default -> field.endsWith("timeout_ms") ? 10_000 : 0;
        };
    }

    private boolean isStrained() {
        return !inLongList && sizedFields++ == strained;
    }

    private int near(List<Integer> limits) {
        return any(limits) + random.nextInt(2);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
