package io.cleave.lab.interop;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiMessage;

/** Every field of a response, by its path, in a form that two clusters can agree on. */
final class Fields {
    static final String NOT_GIVEN = "not given";

    /** These depend on the cluster or on chance, so only whether they are given is compared. */
    private static final Set<String> OWN = Set.of(
            "clusterId",
            "controllerId",
            "nodeId",
            "brokerId",
            "host",
            "port",
            "topicId",
            "leaderId",
            "leaderEpoch",
            "replicaNodes",
            "isrNodes",
            "documentation",
            "memberId",
            "sessionId",
            "producerId",
            "logDir",
            "totalBytes",
            "usableBytes",
            "partitionSize");

    private static final Set<String> DEFAULTS = Set.of("null", "\"\"", "-1", "[]", "\"" + Uuid.ZERO_UUID + "\"");

    private Fields() {}

    static Map<String, String> of(ApiMessage message, int version) throws ReflectiveOperationException {
        // Kafka generates such a class for each message, and they share no interface.
        var write = Class.forName(message.getClass().getName() + "JsonConverter")
                .getMethod("write", message.getClass(), short.class, boolean.class);
        Map<String, String> fields = new LinkedHashMap<>();
        add("", "", (JsonNode) write.invoke(null, message, (short) version, false), fields);
        return fields;
    }

    private static void add(String path, String name, JsonNode value, Map<String, String> fields) {
        if (name.equals("errorMessage")) {
            // Brokers word their errors differently.
            return;
        }
        if (OWN.contains(name)) {
            boolean isGiven = !DEFAULTS.contains(value.toString()) && !(name.equals("sessionId") && value.asInt() == 0);
            fields.put(path, isGiven ? "given" : NOT_GIVEN);
        } else if (value.isObject()) {
            value.properties()
                    .forEach(field -> add(path + "." + field.getKey(), field.getKey(), field.getValue(), fields));
        } else if (value.isArray() && value.size() > 0) {
            for (int i = 0; i < value.size(); i++) {
                add("%s[%d]".formatted(path, i), name, value.get(i), fields);
            }
        } else {
            fields.put(path, value.isTextual() ? value.asText() : value.toString());
        }
    }
}
