package io.cleave.cli.topic;

import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.admin.api.AdminException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/** Gives a topic back the records that commit 3aceeb6 hid when it took {@code retention.bytes=-1} for a limit of 0. */
final class Undeletion {
    private static final ConfigEntry NO_LIMIT = new ConfigEntry(TopicSetting.RETENTION_BYTES.key(), "-1");

    private Undeletion() {}

    static void perform(String name, Admin admin) {
        TopicReport topic = TopicReport.of(name, admin);
        if (!topic.settings().contains(new TopicReport.SettingValue(NO_LIMIT.name(), NO_LIMIT.value(), true))) {
            throw refusal();
        }
        Map<TopicPartition, RecordsToDelete> partitions = topic.partitions().stream()
                .collect(Collectors.toMap(
                        each -> new TopicPartition(name, each.partition()),
                        each -> RecordsToDelete.beforeOffset(RecordDeletion.UNDO)));
        try {
            KafkaAccess.await(admin.deleteRecords(partitions).all());
        } catch (OffsetOutOfRangeException e) {
            throw refusal();
        }
        // Stored anew, the setting allows no further undoing, so later deletions are final.
        KafkaAccess.await(admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, name),
                        List.of(new AlterConfigOp(NO_LIMIT, AlterConfigOp.OpType.SET))))
                .all());
    }

    private static AdminException refusal() {
        return AdminException.invalid(
                "this topic's records can't be given back as things are. That takes a retention.bytes"
                        + " that commit 3aceeb6 showed as 0 and nobody has set since, this version on every node and gateway,"
                        + " no feed that was declared after the records were written, and no later records that have been rewritten;"
                        + " see docs/operating/upgrading.md");
    }
}
