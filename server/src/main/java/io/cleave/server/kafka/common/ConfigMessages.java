package io.cleave.server.kafka.common;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.core.topic.settings.SettingRules.InvalidSettingException;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** Topics' settings, as Kafka's requests give them and its responses show them. */
public final class ConfigMessages {
    private ConfigMessages() {}

    /** One setting in a request. */
    public record Entry(
            String key, OpType operation, @Nullable String value) {}

    /** Those of a topic in any request that has a list of "configs". */
    public static List<Entry> entriesOf(Struct topic) {
        return SchemaReader.structs(topic, "configs").stream()
                .map(config ->
                        new Entry((String) config.get("name"), operationOf(config), (String) config.get("value")))
                .toList();
    }

    private static OpType operationOf(Struct config) {
        OpType operation =
                config.hasField("config_operation") ? OpType.forId((Byte) config.get("config_operation")) : OpType.SET;
        if (operation == null) {
            throw new MalformedException("a setting has an unknown operation");
        }
        return operation;
    }

    public static SettingsEdit editOf(List<Entry> entries, SettingRules rules) throws InvalidSettingException {
        Map<TopicSetting, Long> given = new EnumMap<>(TopicSetting.class);
        Set<TopicSetting> removed = EnumSet.noneOf(TopicSetting.class);
        for (Entry entry : entries) {
            if (entry.operation() == OpType.DELETE && rules.lacks(entry.key())) {
                continue; // MirrorMaker deletes every setting of Kafka's that the source topic leaves at its default.
            }
            TopicSetting setting = rules.settingWith(entry.key());
            if (given.containsKey(setting) || removed.contains(setting)) {
                throw new InvalidSettingException(entry.key() + " is given more than once");
            }
            switch (entry.operation()) {
                case SET -> given.put(setting, rules.parse(setting, entry.value()));
                case DELETE -> removed.add(setting);
                case APPEND, SUBTRACT -> given.put(setting, editList(setting, entry, rules));
            }
        }
        return new SettingsEdit(given, removed);
    }

    /** The only list is cleanup.policy. */
    private static long editList(TopicSetting setting, Entry entry, SettingRules rules) throws InvalidSettingException {
        if (setting != TopicSetting.CLEANUP_POLICY) {
            throw new InvalidSettingException(entry.key() + " isn't a list, so it can only be set or deleted");
        }
        return rules.parsePolicyEdit(entry.value(), entry.operation() == OpType.APPEND);
    }

    /** For the audit log, such as {@code orders retention.ms=60000}. */
    public static String describe(String topic, TopicSettings settings, SettingRules rules) {
        StringJoiner text = new StringJoiner(" ", topic + " ", "").setEmptyValue(topic + " with the default settings");
        settings.values().keySet().forEach(setting -> text.add(setting.key() + "=" + rules.valueOf(setting, settings)));
        return text.toString();
    }

    public static byte sourceOf(TopicSetting setting, TopicSettings settings) {
        return (settings.values().containsKey(setting) ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG).id();
    }

    /** Descriptions of many topics stay small, since they leave out the settings that are neither given nor in force. */
    public static Set<TopicSetting> shownFor(TopicSettings settings, SettingRules rules) {
        Set<TopicSetting> shown = EnumSet.range(
                TopicSetting.RETENTION_MS,
                settings.compacts() ? TopicSetting.MAX_COMPACTION_LAG_MS : TopicSetting.UNCLEAN_LEADER_ELECTION);
        if (!rules.lacks(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS.key())) {
            shown.add(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS);
        }
        shown.addAll(settings.values().keySet());
        return shown;
    }

    public static byte typeOf(TopicSetting setting) {
        return ConfigType.valueOf(setting.type().name()).id();
    }

    /** What Kafka calls the broker's setting that gives this one its default. */
    public static String brokerKeyOf(TopicSetting setting) {
        return switch (setting) {
            case RETENTION_MS,
                    RETENTION_BYTES,
                    CLEANUP_POLICY,
                    MESSAGE_TIMESTAMP_TYPE,
                    MESSAGE_TIMESTAMP_AFTER_MAX_MS,
                    SEGMENT_BYTES,
                    INDEX_INTERVAL_BYTES,
                    PREALLOCATE -> "log." + setting.key();
            case DELETE_RETENTION_MS, MIN_COMPACTION_LAG_MS, MAX_COMPACTION_LAG_MS -> "log.cleaner." + setting.key();
            case MIN_CLEANABLE_DIRTY_RATIO -> "log.cleaner.min.cleanable.ratio";
            case SEGMENT_MS -> "log.roll.ms";
            case SEGMENT_JITTER_MS -> "log.roll.jitter.ms";
            case SEGMENT_INDEX_BYTES -> "log.index.size.max.bytes";
            case FILE_DELETE_DELAY_MS -> "log.segment.delete.delay.ms";
            case FLUSH_MESSAGES -> "log.flush.interval.messages";
            case FLUSH_MS -> "log.flush.interval.ms";
            case MAX_MESSAGE_BYTES -> "message.max.bytes";
            case REMOTE_STORAGE_ENABLE -> "remote.log.storage.system.enable";
            case CARRIER,
                    FEED,
                    MIN_INSYNC_REPLICAS,
                    COMPRESSION_TYPE,
                    UNCLEAN_LEADER_ELECTION,
                    COMPRESSION_GZIP_LEVEL,
                    COMPRESSION_LZ4_LEVEL,
                    COMPRESSION_ZSTD_LEVEL -> setting.key();
        };
    }
}
