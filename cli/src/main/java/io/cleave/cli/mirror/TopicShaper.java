package io.cleave.cli.mirror;

import com.google.common.collect.Sets;
import io.cleave.cli.terminal.KafkaAccess;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;

/** Creates and grows copies, and gives them exactly the settings that their originals have. */
record TopicShaper(Site source, Site target) {
    /** For at most {@link Site#TOPICS_AT_ONCE}. */
    void follow(Map<String, Site.Shape> originals) {
        Map<String, Site.Shape> copies = target.shapesOf(originals.keySet());
        Map<String, Map<String, String>> held = target.settingsOf(copies.keySet(), TopicShaper::ownIn);
        List<NewTopic> created = new ArrayList<>();
        Map<String, NewPartitions> grown = new HashMap<>();
        Map<ConfigResource, Collection<AlterConfigOp>> edited = new HashMap<>();
        source.settingsOf(originals.keySet(), TopicShaper::ownIn).forEach((topic, settings) -> {
            int partitions = Objects.requireNonNull(originals.get(topic)).partitions();
            Site.Shape copy = copies.get(topic);
            if (copy == null) {
                created.add(new NewTopic(topic, Optional.of(partitions), Optional.empty()).configs(settings));
                return;
            }
            if (copy.partitions() < partitions) {
                grown.put(topic, NewPartitions.increaseTo(partitions));
            }
            edited.put(Site.resourceOf(topic), edits(held.getOrDefault(topic, Map.of()), settings));
        });
        edited.values().removeIf(Collection::isEmpty);
        KafkaAccess.await(target.admin().createTopics(created).all());
        KafkaAccess.await(target.admin().createPartitions(grown).all());
        KafkaAccess.await(target.admin().incrementalAlterConfigs(edited).all());
    }

    private static List<AlterConfigOp> edits(Map<String, String> held, Map<String, String> wanted) {
        return Sets.union(wanted.keySet(), held.keySet()).stream()
                .filter(name -> !Objects.equals(wanted.get(name), held.get(name)))
                .map(name -> new AlterConfigOp(
                        new ConfigEntry(name, wanted.get(name)),
                        wanted.containsKey(name) ? AlterConfigOp.OpType.SET : AlterConfigOp.OpType.DELETE))
                .toList();
    }

    /** Without those that make it a carrier or a feed, which are read-only. */
    private static Map<String, String> ownIn(Config settings) {
        return settings.entries().stream()
                .filter(each -> each.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG && !each.isReadOnly())
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }
}
