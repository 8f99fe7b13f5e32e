package io.cleave.cli.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.cleave.server.admin.api.AdminException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;

/** Finds out whether MirrorMaker has copied all that its source had when this was made, into topics that will keep it. */
final class CopyCheck {
    private static final int MOST_KEYS_FOLLOWED = 500_000;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Site source;
    private final Site target;
    private final String progressTopic;
    private final Map<String, List<PartitionInfo>> topics;
    private final Map<TopicPartition, Long> ends;

    CopyCheck(Site source, Site target, Predicate<String> isWanted, String progressTopic) {
        this.source = source;
        this.target = target;
        this.progressTopic = progressTopic;
        topics = new TreeMap<>(source.consumer().listTopics());
        topics.keySet().removeIf(isWanted.negate());
        ends = source.consumer()
                .endOffsets(topics.values().stream()
                        .flatMap(topic -> Site.partitionsOf(topic).stream())
                        .toList());
    }

    int topics() {
        return topics.size();
    }

    /** A sentence for each topic that isn't whole at the target yet. */
    List<String> problems() {
        List<String> problems = new ArrayList<>();
        Map<String, List<PartitionInfo>> copies = target.consumer().listTopics();
        Set<String> behind = topicsWithUncopiedRecords();
        behind.addAll(topicsWithoutTheirFirstRecords(copies.values().stream()
                .flatMap(copy -> Site.partitionsOf(copy).stream())
                .filter(partition -> ends.containsKey(partition) && !behind.contains(partition.topic()))
                .toList()));
        topics.forEach((topic, partitions) -> {
            int copied = copies.getOrDefault(topic, List.of()).size();
            List<String> settings =
                    copied == 0 ? List.of() : target.keepingOf(topic).shortOf(source.keepingOf(topic));
            if (copied == 0) {
                problems.add("The topic %s is missing here.".formatted(topic));
            } else if (copied < partitions.size()) {
                problems.add(
                        "The topic %s has %d of its %d partitions here.".formatted(topic, copied, partitions.size()));
            } else if (behind.contains(topic)) {
                problems.add("The topic %s has records that haven't been copied.".formatted(topic));
            } else if (!settings.isEmpty()) {
                problems.add("The topic %s would keep other records here. Give it the source's %s."
                        .formatted(topic, String.join(" and ", settings)));
            }
        });
        return problems;
    }

    /** A transaction's marker takes an offset too, so only a read tells whether a record is left. */
    private Set<String> topicsWithUncopiedRecords() {
        Map<TopicPartition, Long> from = new HashMap<>(source.consumer().beginningOffsets(ends.keySet()));
        copiedTo()
                .forEach((partition, next) -> from.computeIfPresent(partition, (same, start) -> Math.max(start, next)));
        return topicsOf(source.firstRecords(from, ends).keySet());
    }

    /**
     * MirrorMaker's notes outlive a topic that is made anew at either end, and it then leaves out the beginning. Compaction
     * may have taken the first record from a copy, which must then have the first that nothing has replaced.
     */
    private Set<String> topicsWithoutTheirFirstRecords(List<TopicPartition> partitions) {
        Map<TopicPartition, Long> from = new HashMap<>(source.consumer().beginningOffsets(partitions));
        from.keySet().retainAll(withoutCopyOfRecordAt(from));
        from.replaceAll((partition, start) ->
                target.keepingOf(partition.topic()).compacts() ? firstLive(partition, start) : start);
        return topicsOf(withoutCopyOfRecordAt(from));
    }

    /** The partition's end if it finds none. */
    private Long firstLive(TopicPartition partition, long start) {
        Map<HashCode, Long> live = new LinkedHashMap<>();
        source.read(Map.of(partition, start), ends, record -> {
            if (record.key() != null) {
                HashCode key = Hashing.sha256().hashBytes(record.key());
                live.remove(key);
                if (record.value() != null && live.size() < MOST_KEYS_FOLLOWED) {
                    live.put(key, record.offset());
                }
            }
            return true;
        });
        return live.values().stream().findFirst().orElse(ends.getOrDefault(partition, start));
    }

    /** Kafka keeps an expired record until its whole segment has expired, so the copy may rightly have lost it first. */
    private Set<TopicPartition> withoutCopyOfRecordAt(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, ConsumerRecord<byte[], byte[]>> sought = source.firstRecords(offsets, ends);
        sought.keySet()
                .removeAll(target.placesOf(sought, target.consumer().endOffsets(sought.keySet()))
                        .keySet());
        Map<TopicPartition, Long> earliest = target.earliestPlacesOf(sought);
        Map<TopicPartition, Long> starts = target.consumer().beginningOffsets(sought.keySet());
        sought.values().removeIf(record -> {
            TopicPartition partition = Site.partitionOf(record);
            return starts.getOrDefault(partition, 0L) >= Math.max(1, earliest.getOrDefault(partition, 0L))
                    && target.keepingOf(record.topic()).mayHaveExpired(record.timestamp());
        });
        return sought.keySet();
    }

    private static Set<String> topicsOf(Set<TopicPartition> partitions) {
        return partitions.stream().map(TopicPartition::topic).collect(Collectors.toCollection(HashSet::new));
    }

    private Map<TopicPartition, Long> copiedTo() {
        List<TopicPartition> notes = target.partitionsOf(progressTopic);
        Map<TopicPartition, Long> next = new HashMap<>();
        target.read(target.consumer().beginningOffsets(notes), target.consumer().endOffsets(notes), note -> {
            try {
                JsonNode about = JSON.readTree(note.key()).path(1);
                if (about.has("topic") && !about.has("group")) {
                    next.put(
                            new TopicPartition(
                                    about.path("topic").asText(),
                                    about.path("partition").asInt()),
                            note.value() == null
                                    ? 0L
                                    : JSON.readTree(note.value()).path("offset").asLong(-1) + 1);
                }
                return true;
            } catch (IOException | IllegalArgumentException e) {
                throw AdminException.invalid("the topic " + progressTopic + " has a record that isn't MirrorMaker's");
            }
        });
        return next;
    }
}
