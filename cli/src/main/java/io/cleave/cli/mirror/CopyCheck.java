package io.cleave.cli.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.cleave.server.admin.api.AdminException;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Finds out whether all that some topics had when this was made has been copied, into topics that will keep it. */
final class CopyCheck {
    private static final int MOST_KEYS_FOLLOWED = 500_000;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Site source;
    private final Site target;
    private final Source settings;
    private final Predicate<String> isLeftOut;

    // Only of the topics that haven't been found whole.
    private Map<String, Site.Shape> topics;
    private Map<TopicPartition, Long> ends;
    private Map<String, String> problems = Map.of();

    CopyCheck(Site source, Site target, Source settings, Predicate<String> isLeftOut, List<String> names) {
        this.source = source;
        this.target = target;
        this.settings = settings;
        this.isLeftOut = isLeftOut;
        topics = source.shapesOf(names);
        ends = source.consumer().endOffsets(Site.partitionsOf(topics));
    }

    int topics() {
        return topics.size();
    }

    /** A sentence for each topic that wasn't whole at the last look. */
    Collection<String> problems() {
        return problems.values();
    }

    boolean isWholeNow() {
        Map<String, Site.Shape> now = source.shapesOf(topics.keySet());
        keepOnly(topic -> now.containsKey(topic)
                && now.get(topic).id().equals(shapeOf(topic).id()));
        Map<String, Site.Shape> copies = target.shapesOf(topics.keySet());
        Map<String, Keeping> kept = target.settingsOf(copies.keySet(), Keeping::in);
        Set<String> behind = topicsWithUncopiedRecords(copies.keySet());
        behind.addAll(topicsWithoutTheirFirstRecords(Site.partitionsOf(copies).stream()
                .filter(partition -> ends.containsKey(partition) && !behind.contains(partition.topic()))
                .toList()));
        problems = new TreeMap<>();
        source.settingsOf(topics.keySet(), Keeping::in).forEach((topic, original) -> {
            Site.Shape copy = copies.get(topic);
            Keeping keeping = kept.get(topic);
            int partitions = shapeOf(topic).partitions();
            if (copy == null || keeping == null) {
                note(topic, "is missing here");
            } else if (copy.partitions() < partitions) {
                note(topic, "has %d of its %d partitions here".formatted(copy.partitions(), partitions));
            } else if (behind.contains(topic)) {
                note(topic, "has records that haven't been copied");
            } else if (!keeping.shortOf(original).isEmpty()) {
                note(
                        topic,
                        "would keep other records here. Give it the source's "
                                + String.join(" and ", keeping.shortOf(original)));
            }
        });
        keepOnly(problems::containsKey);
        return topics.isEmpty();
    }

    private Site.Shape shapeOf(String topic) {
        return Objects.requireNonNull(topics.get(topic));
    }

    private void note(String topic, String problem) {
        problems.put(topic, "The topic %s %s.".formatted(topic, problem));
    }

    private void keepOnly(Predicate<String> stays) {
        topics = new HashMap<>(Maps.filterKeys(topics, stays::test));
        ends = new HashMap<>(Maps.filterKeys(ends, partition -> topics.containsKey(partition.topic())));
    }

    /** A transaction's marker takes an offset too, so only a read tells whether a record is left. */
    private Set<String> topicsWithUncopiedRecords(Set<String> copied) {
        Map<TopicPartition, Long> from = new HashMap<>(source.consumer()
                .beginningOffsets(Sets.filter(ends.keySet(), partition -> copied.contains(partition.topic()))));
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
        Map<TopicPartition, Mark> sought = source.firstRecords(offsets, ends);
        sought.keySet()
                .removeAll(target.placesOf(sought, target.consumer().endOffsets(sought.keySet()), Mark::mayBeOriginalOf)
                        .keySet());
        Map<TopicPartition, Long> earliest = target.earliestPlacesOf(sought);
        Map<TopicPartition, Long> starts = target.consumer().beginningOffsets(sought.keySet());
        sought.entrySet().removeIf(record -> {
            TopicPartition partition = record.getKey();
            return starts.getOrDefault(partition, 0L) >= Math.max(1, earliest.getOrDefault(partition, 0L))
                    && target.keepingOf(partition.topic())
                            .mayHaveExpired(record.getValue().timestamp());
        });
        return sought.keySet();
    }

    private static Set<String> topicsOf(Set<TopicPartition> partitions) {
        return partitions.stream().map(TopicPartition::topic).collect(Collectors.toCollection(HashSet::new));
    }

    private Map<TopicPartition, Long> copiedTo() {
        Map<String, Site.Shape> leftOut = Maps.filterKeys(topics, isLeftOut::test);
        Map<TopicPartition, Long> next = leftOut.size() < topics.size() ? mirroredTo() : new HashMap<>();
        next.keySet().removeIf(partition -> leftOut.containsKey(partition.topic()));
        CopyNotes.of(source, target, settings.alias(), leftOut)
                .read(Site.partitionsOf(leftOut))
                .forEach((partition, note) -> next.put(partition, note.next()));
        return next;
    }

    private Map<TopicPartition, Long> mirroredTo() {
        String progressTopic = settings.progressTopic();
        List<TopicPartition> notes = Site.partitionsOf(target.shapesOf(List.of(progressTopic)));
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
