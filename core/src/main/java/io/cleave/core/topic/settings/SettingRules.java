package io.cleave.core.topic.settings;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which values a topic's settings may have in a cluster, and what applies where none is given. */
public record SettingRules(Retention retention, int formatLevel) {
    private static final int MAX_QUOTED_CHARS = 100;
    private static final String KNOWN =
            Arrays.stream(TopicSetting.values()).map(TopicSetting::key).collect(Collectors.joining(", "));

    /** Its message names the setting, and is meant for the client. */
    public static final class InvalidSettingException extends Exception {
        private static final long serialVersionUID = 1;

        public InvalidSettingException(String message) {
            super(message, null, false, false);
        }
    }

    public static SettingRules of(Table table) {
        return new SettingRules(table.retention(), table.formatLevel());
    }

    /** Whether no topic of this cluster can have the setting. */
    public boolean lacks(String key) {
        return TopicSetting.withKey(key)
                .filter(setting -> setting.formatLevel() <= formatLevel)
                .isEmpty();
    }

    public TopicSetting settingWith(String key) throws InvalidSettingException {
        TopicSetting setting = TopicSetting.withKey(key)
                .orElseThrow(() -> new InvalidSettingException(
                        "Cleave doesn't honour the setting " + shortened(key) + ". A topic may have " + KNOWN));
        if (!TopicSetting.allAt(formatLevel).contains(setting)) {
            throw needsLevel(key, setting.formatLevel());
        }
        return setting;
    }

    /** The value as {@link TopicSettings} holds it. */
    public long parse(TopicSetting setting, @Nullable String given) throws InvalidSettingException {
        String text = String.valueOf(given).strip();
        long value = valueIn(setting, text);
        return allowed(setting, text, setting == TopicSetting.RETENTION_BYTES ? SizeLimit.storedFor(value) : value);
    }

    /** For a {@link SettingsEdit} that adds words to {@code cleanup.policy}, or takes them from it. */
    public long parsePolicyEdit(@Nullable String given, boolean adds) throws InvalidSettingException {
        String text = String.valueOf(given).strip();
        return allowed(
                TopicSetting.CLEANUP_POLICY,
                text,
                CleanupPolicy.editOf(valueIn(TopicSetting.CLEANUP_POLICY, text), adds));
    }

    /** What is in force for a topic. */
    public String valueOf(TopicSetting setting, TopicSettings settings) {
        long value = setting == TopicSetting.RETENTION_MS ? retentionOf(settings) : settings.valueOf(setting);
        return switch (setting.type()) {
            case INT, LONG -> Long.toString(value);
            case DOUBLE -> Double.toString(Double.longBitsToDouble(value));
            case BOOLEAN, STRING -> setting.choices.get((int) value);
            case LIST -> CleanupPolicy.describe(value);
        };
    }

    public String defaultOf(TopicSetting setting) {
        return valueOf(setting, TopicSettings.NONE);
    }

    /** Below level 3 the cluster's retention is a limit, and may have been shortened since the topic's was set. */
    private long retentionOf(TopicSettings settings) {
        long given = settings.values().getOrDefault(TopicSetting.RETENTION_MS, retention.ageMs());
        return formatLevel >= FormatLevel.THIRD ? given : Math.min(given, retention.ageMs());
    }

    private long allowed(TopicSetting setting, String text, long value) throws InvalidSettingException {
        if (setting == TopicSetting.RETENTION_BYTES && value == SizeLimit.ZERO && formatLevel < FormatLevel.FIFTH) {
            throw needsLevel(setting.key() + "=0", FormatLevel.FIFTH);
        }
        boolean isOfFirstLevel = switch (setting) {
            case RETENTION_MS -> value >= 0 && value <= retention.ageMs();
            case MAX_MESSAGE_BYTES, MIN_INSYNC_REPLICAS -> true;
            case CLEANUP_POLICY -> CleanupPolicy.edited(setting.defaultValue, value) == setting.defaultValue;
            default -> value == setting.defaultValue;
        };
        if (!isOfFirstLevel && formatLevel < FormatLevel.THIRD) {
            throw needsLevel(setting.key() + "=" + shortened(text), FormatLevel.THIRD);
        }
        return value;
    }

    private static long valueIn(TopicSetting setting, String text) throws InvalidSettingException {
        OptionalLong value = switch (setting.type()) {
            case INT, LONG, DOUBLE -> numberIn(setting, text);
            case BOOLEAN, STRING ->
                IntStream.range(0, setting.choices.size())
                        .filter(place -> setting.choices.get(place).equalsIgnoreCase(text))
                        .asLongStream()
                        .findFirst();
            case LIST -> CleanupPolicy.parse(text);
        };
        return value.orElseThrow(() -> refusal(setting, text));
    }

    private static OptionalLong numberIn(TopicSetting setting, String text) {
        try {
            if (setting.type() == TopicSetting.Type.DOUBLE) {
                double value = Double.parseDouble(shortened(text));
                return value >= setting.least && value <= setting.most
                        ? OptionalLong.of(Double.doubleToLongBits(Math.abs(value)))
                        : OptionalLong.empty();
            }
            long value = Long.parseLong(shortened(text));
            return value >= setting.least && value <= setting.most ? OptionalLong.of(value) : OptionalLong.empty();
        } catch (NumberFormatException e) {
            return OptionalLong.empty();
        }
    }

    private static InvalidSettingException refusal(TopicSetting setting, String text) {
        String reason = switch (setting) {
            case MAX_MESSAGE_BYTES -> ": the cluster takes no larger batch";
            case MIN_INSYNC_REPLICAS -> ": an append is acknowledged once it is on 2 disks";
            case UNCLEAN_LEADER_ELECTION -> ": a new owner always has every acknowledged record";
            case REMOTE_STORAGE_ENABLE -> ": records are kept only on the nodes' disks";
            default -> "";
        };
        String allowed = switch (setting.type()) {
            case INT, LONG, DOUBLE ->
                "a number from " + setting.least + (setting.most == Long.MAX_VALUE ? " on" : " to " + setting.most);
            case BOOLEAN, STRING -> String.join(" or ", setting.choices);
            case LIST -> "delete, compact, or both with a comma between";
        };
        return new InvalidSettingException(
                "%s=%s is refused%s. It must be %s".formatted(setting.key(), shortened(text), reason, allowed));
    }

    private static InvalidSettingException needsLevel(String what, int level) {
        return new InvalidSettingException(
                "%s needs format level %d; upgrade every process, and then run 'cleave format raise %2$d'"
                        .formatted(what, level));
    }

    private static String shortened(String text) {
        return text.length() <= MAX_QUOTED_CHARS ? text : text.substring(0, MAX_QUOTED_CHARS) + "...";
    }
}
