package io.cleave.cli.topic;

import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.admin.api.AdminException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DeleteRecordsResult;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/** Gives a topic back records that were hidden against its users' will. */
final class Undeletion {
    private static final ConfigEntry NO_LIMIT = new ConfigEntry(TopicSetting.RETENTION_BYTES.key(), "-1");

    private Undeletion() {}

    static void undoEmptying(String name, Admin admin) {
        TopicReport topic = TopicReport.of(name, admin);
        DeleteRecordsResult result = ask(topic, RecordDeletion.UNDO_EMPTYING, admin);
        KafkaAccess.await(result.all());
        for (TopicReport.PartitionExtent before : topic.partitions()) {
            var after = result.lowWatermarks().get(new TopicPartition(name, before.partition()));
            if (KafkaAccess.await(Objects.requireNonNull(after)).lowWatermark() < before.start()) {
                return;
            }
        }
        throw AdminException.invalid(
                "no records came back. A deletion to the end can be undone if it was made at format level 6,"
                        + " in a topic that isn't compacted, until the start moves again or the records reach the reclaim age");
    }

    /** Commit 3aceeb6 took {@code retention.bytes=-1} for a limit of 0. */
    static void undoSizeLimit(String name, Admin admin) {
        TopicReport topic = TopicReport.of(name, admin);
        if (!topic.settings().contains(new TopicReport.SettingValue(NO_LIMIT.name(), NO_LIMIT.value(), true))) {
            throw refusal();
        }
        try {
            KafkaAccess.await(ask(topic, RecordDeletion.UNDO, admin).all());
        } catch (OffsetOutOfRangeException e) {
            throw refusal();
        }
        // Stored anew, the setting allows no further undoing, so later deletions are final.
        KafkaAccess.await(admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, name),
                        List.of(new AlterConfigOp(NO_LIMIT, AlterConfigOp.OpType.SET))))
                .all());
    }

    private static DeleteRecordsResult ask(TopicReport topic, long undoing, Admin admin) {
        return admin.deleteRecords(topic.partitions().stream()
                .collect(Collectors.toMap(
                        each -> new TopicPartition(topic.topic(), each.partition()),
                        each -> RecordsToDelete.beforeOffset(undoing))));
    }

    private static AdminException refusal() {
        return AdminException.invalid(
                "this topic's records can't be given back as things are. That takes a retention.bytes"
                        + " that commit 3aceeb6 showed as 0 and nobody has set since, this version on every node and gateway,"
                        + " no feed that was declared after the records were written, and no later records that have been rewritten;"
                        + " see docs/operating/upgrading.md");
    }
}
