package io.cleave.cli.mirror;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.common.ListTags;
import io.cleave.server.admin.api.AdminException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** The cluster at one end of the copying. */
final class Site implements AutoCloseable {
    /** So many creations, with all their settings, fit into a request. */
    static final int TOPICS_AT_ONCE = 500;

    static final String NO_LOSS = "0";

    private static final Duration POLL = Duration.ofMillis(200);

    /** Kafka's consumer keeps kilobytes of metrics for every topic that it has ever read. */
    private static final int PARTITIONS_PER_CONSUMER = 2000;

    record Shape(Uuid id, int partitions) {}

    private final Map<String, Object> settings;
    private final Duration timeout;
    private final Admin admin;
    private KafkaConsumer<byte[], byte[]> consumer;
    private int partitionsRead;

    private Site(Map<String, Object> ofCluster, KafkaAccess kafka) {
        settings = new HashMap<>(ofCluster);
        // Only records that are there are read, and a last fetch that waits would hold up the next question.
        settings.put("fetch.max.wait.ms", 10);
        timeout = kafka.terminal().timeout();
        admin = Admin.create(settings);
        consumer = KafkaAccess.consumer(settings, null);
    }

    static Site of(Source source, KafkaAccess kafka) {
        return new Site(source.settings(), kafka);
    }

    static Site here(KafkaAccess kafka) {
        return new Site(kafka.settings(), kafka);
    }

    Admin admin() {
        return admin;
    }

    /** It may be another after the next read. */
    KafkaConsumer<byte[], byte[]> consumer() {
        return consumer;
    }

    Duration timeout() {
        return timeout;
    }

    static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    static List<TopicPartition> partitionsOf(Map<String, Shape> topics) {
        return topics.entrySet().stream()
                .flatMap(topic -> IntStream.range(0, topic.getValue().partitions())
                        .mapToObj(index -> new TopicPartition(topic.getKey(), index)))
                .toList();
    }

    /** In the order of their names, and without the topics that are missing. */
    Map<String, Shape> shapesOf(Collection<String> topics) {
        return Maps.transformValues(
                about(topics, some -> admin.describeTopics(some).topicNameValues()),
                found -> new Shape(found.topicId(), found.partitions().size()));
    }

    /** It throws if there is no such topic. */
    Keeping keepingOf(String topic) {
        return Keeping.in(settingsOf(ConfigResource.Type.TOPIC, topic));
    }

    /** Without the topics that are missing. */
    <T> Map<String, T> settingsOf(Collection<String> topics, Function<Config, T> digest) {
        return about(topics, some -> {
            Map<String, KafkaFuture<T>> answers = new HashMap<>();
            admin.describeConfigs(some.stream().map(Site::resourceOf).toList())
                    .values()
                    .forEach((topic, settings) -> answers.put(topic.name(), settings.thenApply(digest::apply)));
            return answers;
        });
    }

    static ConfigResource resourceOf(String topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic);
    }

    List<String> unlistedFamilies() {
        return clusterSetting(ListTags.UNLISTED_FAMILIES)
                .map(prefixes -> List.of(prefixes.split(" ")))
                .orElse(List.of());
    }

    /** It changes with every restore or accepted loss. */
    String lastLoss() {
        return clusterSetting(ListTags.LAST_LOSS).orElse(NO_LOSS);
    }

    private Optional<String> clusterSetting(String name) {
        String node = KafkaAccess.await(admin.describeCluster().nodes())
                .iterator()
                .next()
                .idString();
        try {
            return Optional.ofNullable(
                            settingsOf(ConfigResource.Type.BROKER, node).get(name))
                    .map(ConfigEntry::value);
        } catch (ClusterAuthorizationException e) {
            // Only Kafka refuses this, and it has none of these settings.
            return Optional.empty();
        }
    }

    Map<TopicPartition, Long> offsetsOf(String group) {
        var commits = KafkaAccess.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
        return new HashMap<>(
                Maps.transformValues(Maps.filterValues(commits, Objects::nonNull), OffsetAndMetadata::offset));
    }

    /** Each partition's first record between those offsets, if it has one. */
    Map<TopicPartition, Mark> firstRecords(Map<TopicPartition, Long> from, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Mark> firsts = new HashMap<>();
        read(from, ends, record -> {
            firsts.put(partitionOf(record), Mark.of(record));
            return false;
        });
        return firsts;
    }

    /** The records just before those offsets, where they are still there. */
    Map<TopicPartition, Mark> recordsBefore(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, Long> starts = consumer.beginningOffsets(offsets.keySet());
        Map<TopicPartition, Long> from = new HashMap<>();
        consumer.endOffsets(offsets.keySet()).forEach((partition, end) -> {
            long next = offsets.getOrDefault(partition, 0L);
            if (next > starts.getOrDefault(partition, next) && next <= end) {
                from.put(partition, next - 1);
            }
        });
        return firstRecords(from, offsets);
    }

    /** No copy of the other site's record lies before this offset. */
    Map<TopicPartition, Long> earliestPlacesOf(Map<TopicPartition, Mark> originals) {
        Map<TopicPartition, Long> places = new HashMap<>(consumer.endOffsets(originals.keySet()));
        consumer.offsetsForTimes(Maps.transformValues(originals, original -> Math.max(0, original.timestamp())))
                .forEach((partition, found) ->
                        places.compute(partition, (same, end) -> found == null ? end : Long.valueOf(found.offset())));
        return places;
    }

    /** The offsets of the first copies of the other site's records, for those that are here below the ends. */
    Map<TopicPartition, Long> placesOf(
            Map<TopicPartition, Mark> originals, Map<TopicPartition, Long> ends, BiPredicate<Mark, Mark> isOriginalOf) {
        Map<TopicPartition, Long> places = new HashMap<>();
        read(earliestPlacesOf(originals), ends, copy -> {
            Mark original = originals.get(partitionOf(copy));
            boolean matches = original != null && isOriginalOf.test(original, Mark.of(copy));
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
        Map<TopicPartition, Long> unread = new HashMap<>(ends);
        unread.entrySet().removeIf(end -> from.getOrDefault(end.getKey(), Long.MAX_VALUE) >= end.getValue());
        for (List<TopicPartition> some : Iterables.partition(unread.keySet(), TOPICS_AT_ONCE)) {
            partitionsRead += some.size();
            if (partitionsRead > PARTITIONS_PER_CONSUMER) {
                consumer.close();
                consumer = KafkaAccess.consumer(settings, null);
                partitionsRead = some.size();
            }
            readTogether(from, new HashMap<>(Maps.toMap(some, each -> unread.getOrDefault(each, 0L))), wantsMore);
        }
    }

    /** @param to loses each partition that is done */
    private void readTogether(
            Map<TopicPartition, Long> from,
            Map<TopicPartition, Long> to,
            Predicate<ConsumerRecord<byte[], byte[]>> wantsMore) {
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

    private static <T> Map<String, T> about(
            Collection<String> topics, Function<List<String>, Map<String, KafkaFuture<T>>> question) {
        Map<String, T> answers = new TreeMap<>();
        for (List<String> some : Iterables.partition(topics, TOPICS_AT_ONCE)) {
            question.apply(some).forEach((topic, answer) -> {
                try {
                    answers.put(topic, KafkaAccess.await(answer));
                } catch (UnknownTopicOrPartitionException missing) {
                    // It is left out.
                }
            });
        }
        return answers;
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
