package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import java.nio.charset.StandardCharsets;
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
