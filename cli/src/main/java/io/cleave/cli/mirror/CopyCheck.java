package io.cleave.cli.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.cleave.server.admin.api.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/** Finds out whether MirrorMaker has copied all that its source had when this was made, by MirrorMaker's notes at the target. */
final class CopyCheck {
    /** Kafka's and MirrorMaker's own topics. */
    private static final Pattern NEVER_COPIED = Pattern.compile(
            "__(consumer_offsets|transaction_state|share_group_state)|mm2-.*\\.internal|.*\\.checkpoints\\.internal|heartbeats");

    private static final Duration POLL = Duration.ofMillis(200);
    private static final int MOST_KEYS_FOLLOWED = 500_000;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final KafkaConsumer<byte[], byte[]> source;
    private final KafkaConsumer<byte[], byte[]> target;
    private final Predicate<String> isCompacted;
    private final String progressTopic;
    private final Duration timeout;
    private final Map<String, List<PartitionInfo>> topics;
    private final Map<TopicPartition, Long> ends;

    CopyCheck(
            KafkaConsumer<byte[], byte[]> source,
            KafkaConsumer<byte[], byte[]> target,
            Predicate<String> isWanted,
            Predicate<String> isCompacted,
            String progressTopic,
            Duration timeout) {
        this.source = source;
        this.target = target;
        this.isCompacted = isCompacted;
        this.progressTopic = progressTopic;
        this.timeout = timeout;
        topics = new TreeMap<>(source.listTopics());
        topics.keySet().removeIf(NEVER_COPIED.asMatchPredicate().or(isWanted.negate()));
        ends = source.endOffsets(topics.values().stream()
                .flatMap(topic -> partitionsOf(topic).stream())
                .toList());
    }

    int topics() {
        return topics.size();
    }

    /** A sentence for each topic that isn't whole at the target yet. */
    List<String> problems() {
        List<String> problems = new ArrayList<>();
        Map<String, List<PartitionInfo>> copies = target.listTopics();
        Set<String> behind = topicsWithUncopiedRecords();
        behind.addAll(topicsWithoutTheirFirstRecords(copies.values().stream()
                .flatMap(copy -> partitionsOf(copy).stream())
                .filter(partition -> ends.containsKey(partition) && !behind.contains(partition.topic()))
                .toList()));
        topics.forEach((topic, partitions) -> {
            int copied = copies.getOrDefault(topic, List.of()).size();
            if (copied == 0) {
                problems.add("The topic %s is missing here.".formatted(topic));
            } else if (copied < partitions.size()) {
                problems.add(
                        "The topic %s has %d of its %d partitions here.".formatted(topic, copied, partitions.size()));
            } else if (behind.contains(topic)) {
                problems.add("The topic %s has records that haven't been copied.".formatted(topic));
            }
        });
        return problems;
    }

    /** A transaction's marker takes an offset too, so only a read tells whether a record is left. */
    private Set<String> topicsWithUncopiedRecords() {
        Map<TopicPartition, Long> from = new HashMap<>(source.beginningOffsets(ends.keySet()));
        copiedTo()
                .forEach((partition, next) -> from.computeIfPresent(partition, (same, start) -> Math.max(start, next)));
        return topicsOf(firstOriginals(from).keySet());
    }

    /**
     * MirrorMaker's notes outlive a topic that is made anew at either end, and it then leaves out the beginning. Compaction
     * may have taken the first record from a copy, which must then have the first that nothing has replaced.
     */
    private Set<String> topicsWithoutTheirFirstRecords(List<TopicPartition> partitions) {
        Map<TopicPartition, Long> from = new HashMap<>(source.beginningOffsets(partitions));
        from.keySet().retainAll(withoutCopyOfRecordAt(from));
        from.replaceAll(
                (partition, start) -> isCompacted.test(partition.topic()) ? firstLive(partition, start) : start);
        return topicsOf(withoutCopyOfRecordAt(from));
    }

    /** The partition's end if it finds none. */
    private Long firstLive(TopicPartition partition, long start) {
        long end = ends.getOrDefault(partition, start);
        Map<HashCode, Long> live = new LinkedHashMap<>();
        read(source, Map.of(partition, start), new HashMap<>(Map.of(partition, end)), record -> {
            if (record.key() != null) {
                HashCode key = Hashing.sha256().hashBytes(record.key());
                live.remove(key);
                if (record.value() != null && live.size() < MOST_KEYS_FOLLOWED) {
                    live.put(key, record.offset());
                }
            }
        });
        return live.values().stream().findFirst().orElse(end);
    }

    private Set<TopicPartition> withoutCopyOfRecordAt(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, ConsumerRecord<byte[], byte[]>> sought = firstOriginals(offsets);
        Map<TopicPartition, Long> copyEnds = target.endOffsets(sought.keySet());
        Map<TopicPartition, Long> from = new HashMap<>(copyEnds);
        target.offsetsForTimes(Maps.transformValues(sought, first -> Math.max(0, first.timestamp())))
                .forEach((partition, found) ->
                        from.compute(partition, (same, end) -> found == null ? end : Long.valueOf(found.offset())));
        Map<TopicPartition, Long> to = new HashMap<>(copyEnds);
        read(target, from, to, copy -> {
            ConsumerRecord<byte[], byte[]> first = sought.get(partitionOf(copy));
            if (first != null && Arrays.equals(first.key(), copy.key()) && Arrays.equals(first.value(), copy.value())) {
                sought.remove(partitionOf(copy));
                to.remove(partitionOf(copy));
            }
        });
        return sought.keySet();
    }

    private Map<TopicPartition, ConsumerRecord<byte[], byte[]>> firstOriginals(Map<TopicPartition, Long> from) {
        Map<TopicPartition, ConsumerRecord<byte[], byte[]>> firsts = new HashMap<>();
        Map<TopicPartition, Long> to = new HashMap<>(ends);
        to.keySet().retainAll(from.keySet());
        read(source, from, to, record -> {
            firsts.put(partitionOf(record), record);
            to.remove(partitionOf(record));
        });
        return firsts;
    }

    private static Set<String> topicsOf(Set<TopicPartition> partitions) {
        return partitions.stream().map(TopicPartition::topic).collect(Collectors.toCollection(HashSet::new));
    }

    private static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    private Map<TopicPartition, Long> copiedTo() {
        List<TopicPartition> notes = partitionsOf(target.partitionsFor(progressTopic));
        Map<TopicPartition, Long> next = new HashMap<>();
        read(target, target.beginningOffsets(notes), new HashMap<>(target.endOffsets(notes)), note -> {
            try {
                JsonNode about = JSON.readTree(note.key()).path(1);
                if (about.has("topic") && !about.has("group")) {
                    next.put(
                            new TopicPartition(
                                    about.path("topic").asText(),
                                    about.path("partition").asInt()),
                            note.value() == null
                                    ? 0
                                    : JSON.readTree(note.value()).path("offset").asLong(-1) + 1);
                }
            } catch (IOException | IllegalArgumentException e) {
                throw AdminException.invalid("the topic " + progressTopic + " has a record that isn't MirrorMaker's");
            }
        });
        return next;
    }

    /** @param to loses each partition that is done, and the reader may take more out */
    private void read(
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> from,
            Map<TopicPartition, Long> to,
            Consumer<ConsumerRecord<byte[], byte[]>> reader) {
        to.entrySet().removeIf(end -> from.getOrDefault(end.getKey(), 0L) >= end.getValue());
        consumer.assign(List.copyOf(to.keySet()));
        to.keySet().forEach(partition -> consumer.seek(partition, from.getOrDefault(partition, 0L)));
        long progressAtNanos = System.nanoTime();
        while (!to.isEmpty()) {
            if (System.nanoTime() - progressAtNanos > timeout.toNanos()) {
                throw AdminException.unavailable(
                        "the records of " + to.keySet().iterator().next() + " didn't come in time");
            }
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
                if (record.offset() < to.getOrDefault(partitionOf(record), 0L)) {
                    reader.accept(record);
                    progressAtNanos = System.nanoTime();
                }
            }
            to.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
            consumer.assign(List.copyOf(to.keySet()));
        }
    }

    private static List<TopicPartition> partitionsOf(List<PartitionInfo> topic) {
        return topic.stream()
                .map(each -> new TopicPartition(each.topic(), each.partition()))
                .toList();
    }
}
