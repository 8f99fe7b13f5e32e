package io.cleave.cli.mirror;

import com.google.common.collect.Maps;
import io.cleave.cli.terminal.KafkaAccess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Has each group begin no later than its first unread record. MirrorMaker moves an offset only in a partition from which it
 * has copied a record that the group has read, and without one a consumer begins at the end. It also never lowers an offset,
 * as a rewind or a topic that was made anew would need.
 */
final class GroupOffsets {
    /** MirrorMaker raises a lowered offset again, so a group with this ending remembers it for the failover. */
    private static final String LIMITS = ".mirror-limit";

    /** @param problems a sentence for each group that may still skip records */
    public record Outcome(int offsetsGiven, List<String> problems) {}

    private final Site target;
    private final Predicate<String> isWanted;
    private final Problems problems = new Problems();
    private int given;

    GroupOffsets(Site target, Predicate<String> isWanted) {
        this.target = target;
        this.isWanted = isWanted;
    }

    Outcome follow(Site source, Source settings) {
        List<String> families = source.unlistedFamilies();
        Predicate<String> isLeftOut =
                topic -> settings.isLeftOut(topic) || families.stream().anyMatch(topic::startsWith);
        for (String group : groupsOf(source)) {
            Map<TopicPartition, Long> read = source.offsetsOf(group);
            translate(group, Maps.filterKeys(read, partition -> isLeftOut.test(partition.topic())), source);
            Map<TopicPartition, Long> held = wantedOffsetsOf(group);
            Map<TopicPartition, Long> lowered = unreadBelow(held, read, source);
            Map<TopicPartition, Long> passed = wantedOffsetsOf(group + LIMITS);
            passed.entrySet()
                    .removeIf(limit -> lowered.containsKey(limit.getKey())
                            || held.getOrDefault(limit.getKey(), 0L) <= limit.getValue());
            commit(group + LIMITS, lowered);
            forget(group + LIMITS, passed.keySet());
            give(group, Stream.concat(read.keySet().stream(), assignedIn(group, source)), held, lowered);
        }
        return new Outcome(given, problems.sentences());
    }

    Outcome failOver() {
        for (String group : groupsOf(target)) {
            Map<TopicPartition, Long> held = wantedOffsetsOf(group);
            Map<TopicPartition, Long> limits = wantedOffsetsOf(group + LIMITS);
            var lowered = Maps.filterEntries(limits, limit -> limit.getValue() < held.getOrDefault(limit.getKey(), 0L));
            if (give(group, held.keySet().stream(), held, lowered)) {
                forget(group + LIMITS, limits.keySet());
            }
        }
        return new Outcome(given, problems.sentences());
    }

    /**
     * For the topics that MirrorMaker leaves out. An offset is raised to just behind the first record that has the very time and
     * contents of the last one that was read, and stays as it is if there is none.
     */
    private void translate(String group, Map<TopicPartition, Long> read, Site source) {
        List<String> topics = topicsOf(read.keySet().stream());
        Set<TopicPartition> shared = new HashSet<>(read.keySet());
        Stream.of(source, target)
                .forEach(site -> shared.retainAll(Set.copyOf(Site.partitionsOf(site.shapesOf(topics)))));
        Map<TopicPartition, Mark> marks = source.recordsBefore(Maps.filterKeys(read, shared::contains));
        marks.values().removeIf(mark -> mark.isAppendTime() || mark.timestamp() < 0);
        Map<TopicPartition, Long> raised =
                target.placesOf(marks, target.consumer().endOffsets(marks.keySet()), Mark::equals);
        raised.replaceAll((partition, place) -> place + 1);
        Map<TopicPartition, Long> held = raised.isEmpty() ? Map.of() : target.offsetsOf(group);
        Predicate<Map.Entry<TopicPartition, Long>> isNoHigher =
                offset -> offset.getValue() <= held.getOrDefault(offset.getKey(), -1L);
        raised.entrySet().removeIf(isNoHigher);
        // Compaction may have taken the true copy.
        raised.putAll(unreadBelow(raised, read, source));
        raised.entrySet().removeIf(isNoHigher);
        try {
            commit(group, raised);
            given += raised.size();
        } catch (UnknownMemberIdException e) {
            // It is reading here already, and skips nothing for want of these.
        }
    }

    /** Where the copy of a first unread record lies, if the offset that is held here would skip it. */
    private Map<TopicPartition, Long> unreadBelow(
            Map<TopicPartition, Long> held, Map<TopicPartition, Long> read, Site source) {
        List<TopicPartition> shared = Site.partitionsOf(source.shapesOf(topicsOf(held.keySet().stream()))).stream()
                .filter(held::containsKey)
                .toList();
        Map<TopicPartition, Long> from = new HashMap<>(source.consumer().beginningOffsets(shared));
        from.replaceAll((partition, start) -> Math.max(start, read.getOrDefault(partition, start)));
        var unread = source.firstRecords(from, source.consumer().endOffsets(shared));
        Map<TopicPartition, Long> ends = new HashMap<>(target.consumer().endOffsets(held.keySet()));
        ends.replaceAll((partition, end) -> Math.min(end, held.getOrDefault(partition, end)));

        // An offset beyond the end is from an earlier topic of that name. Compaction may have taken the copy.
        Map<TopicPartition, Long> places = new HashMap<>(ends);
        target.earliestPlacesOf(unread)
                .forEach((partition, earliest) -> places.computeIfPresent(
                        partition,
                        (same, end) -> earliest < end
                                        && target.keepingOf(partition.topic()).compacts()
                                ? earliest
                                : end));
        places.putAll(target.placesOf(unread, ends, Mark::mayBeOriginalOf));
        places.entrySet().removeIf(place -> place.getValue().equals(held.get(place.getKey())));
        return places;
    }

    private boolean give(
            String group,
            Stream<TopicPartition> known,
            Map<TopicPartition, Long> held,
            Map<TopicPartition, Long> lowered) {
        List<String> topics = topicsOf(known);
        Map<String, Site.Shape> copies = target.shapesOf(topics);
        topics.stream()
                .filter(topic -> !copies.containsKey(topic))
                .forEach(topic -> problems.add(
                        "The group %s reads the topic %s, which is missing here.".formatted(group, topic)));
        Map<TopicPartition, Long> offsets =
                new HashMap<>(target.consumer().beginningOffsets(Site.partitionsOf(copies)));
        offsets.entrySet().removeIf(start -> held.getOrDefault(start.getKey(), -1L) >= start.getValue());
        offsets.putAll(lowered);
        try {
            commit(group, offsets);
            given += offsets.size();
            return true;
        } catch (UnknownMemberIdException e) {
            problems.add("The group %s needs other offsets, but already has members here.".formatted(group));
            return false;
        }
    }

    private void commit(String group, Map<TopicPartition, Long> offsets) {
        if (!offsets.isEmpty()) {
            KafkaAccess.await(target.admin()
                    .alterConsumerGroupOffsets(group, Maps.transformValues(offsets, OffsetAndMetadata::new))
                    .all());
        }
    }

    private void forget(String group, Set<TopicPartition> partitions) {
        if (!partitions.isEmpty()) {
            KafkaAccess.await(
                    target.admin().deleteConsumerGroupOffsets(group, partitions).all());
        }
    }

    private Map<TopicPartition, Long> wantedOffsetsOf(String group) {
        Map<TopicPartition, Long> offsets = target.offsetsOf(group);
        offsets.keySet().removeIf(partition -> !isWanted.test(partition.topic()));
        return offsets;
    }

    private List<String> topicsOf(Stream<TopicPartition> partitions) {
        return partitions
                .map(TopicPartition::topic)
                .filter(isWanted)
                .distinct()
                .sorted()
                .toList();
    }

    private static List<String> groupsOf(Site site) {
        return KafkaAccess.await(site.admin().listGroups().all()).stream()
                .filter(group -> List.of("", "consumer").contains(group.protocol()))
                .map(GroupListing::groupId)
                .filter(group -> !group.endsWith(LIMITS) && !group.endsWith(CopyNotes.GROUP_ENDING))
                .sorted()
                .toList();
    }

    /** A group may have no commit at all in a quiet topic that it reads. */
    private static Stream<TopicPartition> assignedIn(String group, Site site) {
        try {
            return KafkaAccess.await(
                            site.admin().describeConsumerGroups(List.of(group)).all())
                    .values()
                    .stream()
                    .flatMap(found -> found.members().stream())
                    .flatMap(member -> member.assignment().topicPartitions().stream());
        } catch (GroupIdNotFoundException e) {
            return Stream.empty();
        }
    }
}
