package io.cleave.cli.topic;

import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.admin.api.AdminException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * A family's carrier or feed, as a command wants it. One that exists is taken as it is, so that the command can be repeated.
 *
 * @param kind the setting that makes it one
 * @param confirmed whether the retention may be shorter than the one that it has
 */
record FamilyTopic(
        String name,
        TopicSetting kind,
        int partitions,
        @Nullable Long retentionMs,
        boolean confirmed,
        Admin admin) {
    private static final String RETENTION = TopicSetting.RETENTION_MS.key();

    record Made(Uuid id, boolean isNew) {}

    /** Throws if the name is taken by a topic that won't do. */
    Optional<Uuid> find() {
        TopicDescription found;
        try {
            found = KafkaAccess.await(admin.describeTopics(List.of(name)).allTopicNames())
                    .values()
                    .iterator()
                    .next();
        } catch (UnknownTopicOrPartitionException e) {
            return Optional.empty();
        }
        var settings = KafkaAccess.await(
                        admin.describeConfigs(List.of(resource())).all())
                .values()
                .iterator()
                .next();
        if (settings.get(kind.key()) == null
                || !Boolean.parseBoolean(settings.get(kind.key()).value())) {
            throw AdminException.invalid(
                    "the topic %s exists and isn't a %s; delete it first".formatted(name, kind.key()));
        }
        if (found.partitions().size() != partitions) {
            throw AdminException.invalid("the %s %s exists with %d partitions; give that number, or delete it first"
                    .formatted(kind.key(), name, found.partitions().size()));
        }
        // For ever is -1, which is the highest number without a sign.
        if (retentionMs != null
                && !confirmed
                && Long.compareUnsigned(
                                retentionMs,
                                Long.parseLong(settings.get(RETENTION).value()))
                        < 0) {
            throw AdminException.invalid(
                    "the %s %s would keep its records for less time. That deletes records, so it must be confirmed with --yes"
                            .formatted(kind.key(), name));
        }
        return Optional.of(found.topicId());
    }

    Made create() {
        Map<String, String> settings = new HashMap<>(Map.of(kind.key(), "true"));
        if (retentionMs != null) {
            settings.put(RETENTION, retentionMs.toString());
        }
        NewTopic topic = new NewTopic(name, Optional.of(Math.max(0, partitions)), Optional.empty()).configs(settings);
        try {
            return new Made(KafkaAccess.await(admin.createTopics(List.of(topic)).topicId(name)), true);
        } catch (TopicExistsException e) {
            return new Made(find().orElseThrow(() -> e), false);
        }
    }

    void giveRetention(Made made) {
        if (retentionMs != null && !made.isNew) {
            var edit = new AlterConfigOp(new ConfigEntry(RETENTION, retentionMs.toString()), AlterConfigOp.OpType.SET);
            KafkaAccess.await(admin.incrementalAlterConfigs(Map.of(resource(), List.of(edit)))
                    .all());
        }
    }

    void deleteIfNew(Made made) {
        if (made.isNew) {
            KafkaAccess.await(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(made.id)))
                    .all());
        }
    }

    private ConfigResource resource() {
        return new ConfigResource(ConfigResource.Type.TOPIC, name);
    }
}
