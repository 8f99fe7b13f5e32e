package io.cleave.cli.mirror;

import com.google.common.collect.Maps;
import io.cleave.cli.terminal.KafkaAccess;
import java.util.ArrayList;
import java.util.HashMap;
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
    private final List<String> problems = new ArrayList<>();
    private int given;

    GroupOffsets(Site target, Predicate<String> isWanted) {
        this.target = target;
        this.isWanted = isWanted;
    }

    Outcome follow(Site source) {
        for (String group : groupsOf(source)) {
            Map<TopicPartition, Long> read = source.offsetsOf(group);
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
        return new Outcome(given, problems);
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
        return new Outcome(given, problems);
    }

    /** Where the copy of a first unread record lies, if the offset that is held here would skip it. */
    private Map<TopicPartition, Long> unreadBelow(
            Map<TopicPartition, Long> held, Map<TopicPartition, Long> read, Site source) {
        List<TopicPartition> shared = topicsOf(held.keySet().stream()).stream()
                .flatMap(topic -> source.partitionsOf(topic).stream())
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
        places.putAll(target.placesOf(unread, ends));
        places.entrySet().removeIf(place -> place.getValue().equals(held.get(place.getKey())));
        return places;
    }

    private boolean give(
            String group,
            Stream<TopicPartition> known,
            Map<TopicPartition, Long> held,
            Map<TopicPartition, Long> lowered) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (String topic : topicsOf(known)) {
            List<TopicPartition> partitions = target.partitionsOf(topic);
            if (partitions.isEmpty()) {
                problems.add("The group %s reads the topic %s, which is missing here.".formatted(group, topic));
            }
            offsets.putAll(target.consumer().beginningOffsets(partitions));
        }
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
                .filter(group -> !group.endsWith(LIMITS))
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
