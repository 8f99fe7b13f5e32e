package io.cleave.server.kafka.common;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Collection;
import java.util.function.Function;

/** Counts what a request names by topic and partition. */
public final class Entries {
    private static final int MAX_OVERLONG_CHARACTERS = 1 << 20;

    private Entries() {}

    /** For a request whose names are compared once for each partition. A few that no topic can have still get their answers. */
    public static <T> void boundOverlongNames(
            Collection<T> topics, Function<T, String> name, Function<T, Collection<?>> partitions) {
        long characters = topics.stream()
                .filter(topic -> name.apply(topic).length() > TopicNames.MAX_LENGTH)
                .mapToLong(topic -> (long) name.apply(topic).length()
                        * partitions.apply(topic).size())
                .sum();
        if (characters > MAX_OVERLONG_CHARACTERS) {
            throw new MalformedException("it has too many partitions of names that are too long for a topic");
        }
    }

    /** As {@link KafkaRequest#holdEntries}. A topic without partitions takes memory too. */
    public static <T> void hold(KafkaRequest request, Collection<T> topics, Function<T, Collection<?>> partitions) {
        request.memory()
                .holdEntries(topics.stream()
                        .mapToLong(topic -> Math.max(1, partitions.apply(topic).size()))
                        .sum());
    }
}
