package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.topic.TopicInfo;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Finds the topics in what Kafka's consumers tell each other. Every version of that begins with its number and a list of topics. A
 * visitor returns whether to go on, and other bytes cause a {@link MalformedException}.
 */
public final class ConsumerTopics {
    public static final String PROTOCOL_TYPE = "consumer";

    private ConsumerTopics() {}

    /** Returns false if the visitor has stopped it. */
    public static boolean inSubscription(Bytes subscription, Predicate<String> visitor) {
        return visit(subscription, (name, rest) -> visitor.test(name));
    }

    /** The visitor also gets the number of assigned partitions. */
    public static boolean inAssignment(Bytes assignment, BiPredicate<String, Integer> visitor) {
        return visit(assignment, (name, rest) -> {
            int partitions = rest.int32();
            rest.slice(partitions * Integer.BYTES);
            return visitor.test(name, partitions);
        });
    }

    static Bytes subscriptionOf(List<String> topics) {
        ByteWriter out = begin(topics.size());
        topics.forEach(topic -> writeName(topic, out));
        return end(out);
    }

    static Bytes assignmentOf(Map<TopicInfo, List<Integer>> partitions) {
        ByteWriter out = begin(partitions.size());
        partitions.forEach((topic, indexes) -> {
            writeName(topic.name(), out).int32(indexes.size());
            indexes.forEach(out::int32);
        });
        return end(out);
    }

    /** In version 0. */
    private static ByteWriter begin(int topics) {
        return new ByteWriter(256).int8(0).int8(0).int32(topics);
    }

    /** With no data of the application's. */
    private static Bytes end(ByteWriter out) {
        return Bytes.wrap(out.int32(-1).toBytes());
    }

    private static ByteWriter writeName(String topic, ByteWriter out) {
        byte[] name = topic.getBytes(StandardCharsets.UTF_8);
        return out.int8(name.length >> Byte.SIZE).int8(name.length).raw(name, 0, name.length);
    }

    private static boolean visit(Bytes bytes, BiPredicate<String, ByteReader> visitor) {
        if (bytes.size() == 0) {
            return true;
        }
        ByteReader in = new ByteReader(bytes.array());
        in.slice(Short.BYTES);
        for (int left = in.int32(); left > 0; left--) {
            if (!visitor.test(new String(in.raw(in.int8() << Byte.SIZE | in.int8()), StandardCharsets.UTF_8), in)) {
                return false;
            }
        }
        return true;
    }
}
