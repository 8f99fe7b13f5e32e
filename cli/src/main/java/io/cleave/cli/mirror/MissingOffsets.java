package io.cleave.cli.mirror;

import io.cleave.cli.terminal.KafkaAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * MirrorMaker moves a group's offset only in a partition from which it has copied a record that the group has read. Without
 * an offset, or with one that has expired, a consumer begins at the end. So this gives each group those partitions' starts.
 */
final class MissingOffsets {
    /** @param problems a sentence for each group that may still skip records */
    public record Outcome(int offsetsGiven, List<String> problems) {}

    private final Map<String, Set<String>> topicsByGroup = new TreeMap<>();

    /** Notes the topics in which that cluster's groups have offsets. */
    void learnFrom(Admin cluster) {
        for (GroupListing group : KafkaAccess.await(cluster.listGroups().all())) {
            Set<String> topics = topicsByGroup.computeIfAbsent(group.groupId(), id -> new TreeSet<>());
            offsetsOf(group.groupId(), cluster).keySet().forEach(partition -> topics.add(partition.topic()));
        }
    }

    Outcome giveAt(Admin target) {
        List<String> problems = new ArrayList<>();
        int given = 0;
        for (Map.Entry<String, Set<String>> entry : topicsByGroup.entrySet()) {
            String group = entry.getKey();
            Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
            for (String topic : entry.getValue()) {
                try {
                    starts.putAll(startsOf(topic, target));
                } catch (UnknownTopicOrPartitionException e) {
                    problems.add("The group %s reads the topic %s, which is missing here.".formatted(group, topic));
                }
            }
            offsetsOf(group, target)
                    .forEach((partition, held) -> starts.computeIfPresent(
                            partition, (same, start) -> held.offset() < start.offset() ? start : null));
            try {
                if (!starts.isEmpty()) {
                    KafkaAccess.await(
                            target.alterConsumerGroupOffsets(group, starts).all());
                }
                given += starts.size();
            } catch (UnknownMemberIdException e) {
                problems.add("The group %s lacks offsets, but already has members here.".formatted(group));
            }
        }
        return new Outcome(given, problems);
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsetsOf(String group, Admin cluster) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(
                KafkaAccess.await(cluster.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()));
        offsets.values().removeIf(offset -> offset == null);
        return offsets;
    }

    private static Map<TopicPartition, OffsetAndMetadata> startsOf(String topic, Admin cluster) {
        Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
        KafkaAccess.await(cluster.describeTopics(List.of(topic)).allTopicNames()).values().stream()
                .flatMap(found -> found.partitions().stream())
                .forEach(each -> asked.put(new TopicPartition(topic, each.partition()), OffsetSpec.earliest()));
        Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
        KafkaAccess.await(cluster.listOffsets(asked).all())
                .forEach((partition, start) -> starts.put(partition, new OffsetAndMetadata(start.offset())));
        return starts;
    }
}
