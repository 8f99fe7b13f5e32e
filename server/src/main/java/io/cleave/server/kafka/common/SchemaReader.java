package io.cleave.server.kafka.common;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;

/** Reads a request by its schema, where Kafka's own class for it is very slow with names whose hash codes collide. */
public final class SchemaReader {
    /** A schema makes objects of many times the size of what it reads. */
    private static final int MAX_BYTES = 1 << 20;

    private SchemaReader() {}

    public static Struct read(KafkaRequest request, Schema[] schemas) {
        ByteBuffer body = request.body().buffer();
        if (body.remaining() > MAX_BYTES) {
            throw new MalformedException(
                    "a " + request.api().key().name + " request may have " + MAX_BYTES + " bytes at most");
        }
        return schemas[request.version()].read(body);
    }

    public static List<Integer> integers(Struct parent, String field) {
        return Arrays.stream((Object[]) parent.get(field))
                .map(Integer.class::cast)
                .toList();
    }

    /** Empty also for null. */
    public static List<Struct> structs(Struct parent, String field) {
        return parent.get(field) instanceof Object[] array
                ? Arrays.stream(array).map(Struct.class::cast).toList()
                : List.of();
    }
}
