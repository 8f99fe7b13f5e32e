package io.cleave.cli.mirror;

import com.google.common.collect.Maps;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.common.ListTags;
import io.cleave.server.admin.api.AdminException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.record.TimestampType;

/** The cluster at one end of the copying. */
record Site(Admin admin, KafkaConsumer<byte[], byte[]> consumer, Duration timeout) implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(200);

    static Site of(Source source, KafkaAccess kafka) {
        return new Site(
                Admin.create(source.settings()),
                KafkaAccess.consumer(source.settings(), null),
                kafka.terminal().timeout());
    }

    static Site here(KafkaAccess kafka) {
        return new Site(kafka.admin(), kafka.consumer(null), kafka.terminal().timeout());
    }

    static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    static List<TopicPartition> partitionsOf(List<PartitionInfo> topic) {
        return topic.stream()
                .map(each -> new TopicPartition(each.topic(), each.partition()))
                .toList();
    }

    /** None if there is no such topic. */
    List<TopicPartition> partitionsOf(String topic) {
        return partitionsOf(consumer.partitionsFor(topic));
    }

    /** It throws if there is no such topic. */
    Keeping keepingOf(String topic) {
        return Keeping.in(settingsOf(ConfigResource.Type.TOPIC, topic));
    }

    Stream<String> unlistedFamilies() {
        String node = KafkaAccess.await(admin.describeCluster().nodes())
                .iterator()
                .next()
                .idString();
        try {
            return Stream.ofNullable(
                            settingsOf(ConfigResource.Type.BROKER, node).get(ListTags.UNLISTED_FAMILIES))
                    .flatMap(prefixes -> Stream.of(prefixes.value().split(" ")));
        } catch (ClusterAuthorizationException e) {
            // Only Kafka refuses this, and it has no families.
            return Stream.empty();
        }
    }

    Map<TopicPartition, Long> offsetsOf(String group) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        KafkaAccess.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                .forEach((partition, held) ->
                        offsets.compute(partition, (same, none) -> held == null ? null : held.offset()));
        return offsets;
    }

    /** Each partition's first record between those offsets, if it has one. */
    Map<TopicPartition, ConsumerRecord<byte[], byte[]>> firstRecords(
            Map<TopicPartition, Long> from, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, ConsumerRecord<byte[], byte[]>> firsts = new HashMap<>();
        read(from, ends, record -> {
            firsts.put(partitionOf(record), record);
            return false;
        });
        return firsts;
    }

    /** No copy of the other site's record lies before this offset. */
    Map<TopicPartition, Long> earliestPlacesOf(Map<TopicPartition, ConsumerRecord<byte[], byte[]>> originals) {
        Map<TopicPartition, Long> places = new HashMap<>(consumer.endOffsets(originals.keySet()));
        consumer.offsetsForTimes(Maps.transformValues(originals, original -> Math.max(0, original.timestamp())))
                .forEach((partition, found) ->
                        places.compute(partition, (same, end) -> found == null ? end : Long.valueOf(found.offset())));
        return places;
    }

    /** The offsets of the copies of the other site's records, for those that are here below the ends. */
    Map<TopicPartition, Long> placesOf(
            Map<TopicPartition, ConsumerRecord<byte[], byte[]>> originals, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Long> places = new HashMap<>();
        read(earliestPlacesOf(originals), ends, copy -> {
            ConsumerRecord<byte[], byte[]> original = originals.get(partitionOf(copy));
            boolean matches = original != null
                    && (copy.timestamp() == original.timestamp()
                            || original.timestamp() < 0
                            || copy.timestampType() == TimestampType.LOG_APPEND_TIME)
                    && Arrays.equals(original.key(), copy.key())
                    && Arrays.equals(original.value(), copy.value());
            if (matches) {
                places.put(partitionOf(copy), copy.offset());
            }
            return !matches;
        });
        return places;
    }

    /** @param wantsMore is given each record, and says whether to go on in its partition */
    void read(
            Map<TopicPartition, Long> from,
            Map<TopicPartition, Long> ends,
            Predicate<ConsumerRecord<byte[], byte[]>> wantsMore) {
        Map<TopicPartition, Long> to = new HashMap<>(ends);
        to.entrySet().removeIf(end -> from.getOrDefault(end.getKey(), Long.MAX_VALUE) >= end.getValue());
        consumer.assign(List.copyOf(to.keySet()));
        to.keySet().forEach(partition -> consumer.seek(partition, from.getOrDefault(partition, 0L)));
        long progressAtNanos = System.nanoTime();
        while (!to.isEmpty()) {
            if (System.nanoTime() - progressAtNanos > timeout.toNanos()) {
                throw AdminException.unavailable(
                        "the records of " + to.keySet().iterator().next() + " didn't come in time");
            }
            for (ConsumerRecord<byte[], byte[]> record : poll()) {
                progressAtNanos = System.nanoTime();
                if (record.offset() < to.getOrDefault(partitionOf(record), 0L) && !wantsMore.test(record)) {
                    to.remove(partitionOf(record));
                }
            }
            to.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
            consumer.assign(List.copyOf(to.keySet()));
        }
    }

    /** Records may expire between the look at a partition's start and the read. */
    private ConsumerRecords<byte[], byte[]> poll() {
        try {
            return consumer.poll(POLL);
        } catch (OffsetOutOfRangeException e) {
            consumer.seekToBeginning(e.partitions());
            return ConsumerRecords.empty();
        }
    }

    private Config settingsOf(ConfigResource.Type type, String name) {
        return KafkaAccess.await(admin.describeConfigs(List.of(new ConfigResource(type, name)))
                        .all())
                .values()
                .iterator()
                .next();
    }

    @Override
    public void close() {
        consumer.close();
        admin.close();
    }
}
