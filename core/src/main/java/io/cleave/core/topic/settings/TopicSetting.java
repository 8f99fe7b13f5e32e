package io.cleave.core.topic.settings;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Every setting that a topic may have, under Kafka's name for it. Those that only tune Kafka's files are hints, which are
 * stored and shown, and change nothing.
 *
 * <p>The ordinals are stored, so add settings at the end.
 */
public enum TopicSetting {
    RETENTION_MS("retention.ms", Type.LONG, -1, Long.MAX_VALUE, -1),
    MAX_MESSAGE_BYTES("max.message.bytes", Type.INT, 0, Append.MAX_BATCH_BYTES, Append.MAX_BATCH_BYTES),
    MIN_INSYNC_REPLICAS("min.insync.replicas", Type.INT, 1, 2, 2),
    CLEANUP_POLICY("cleanup.policy", Type.LIST),
    COMPRESSION_TYPE("compression.type", Type.STRING, "producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"),
    MESSAGE_TIMESTAMP_TYPE("message.timestamp.type", Type.STRING, "CreateTime", "LogAppendTime"),
    RETENTION_BYTES("retention.bytes", Type.LONG, -1, Long.MAX_VALUE, -1),
    UNCLEAN_LEADER_ELECTION("unclean.leader.election.enable", Type.BOOLEAN, "false"),
    DELETE_RETENTION_MS("delete.retention.ms", Type.LONG, 0, Long.MAX_VALUE, 86_400_000),
    MIN_COMPACTION_LAG_MS("min.compaction.lag.ms", Type.LONG, 0, Long.MAX_VALUE, 0),
    MAX_COMPACTION_LAG_MS("max.compaction.lag.ms", Type.LONG, 1, Long.MAX_VALUE, Long.MAX_VALUE),
    MIN_CLEANABLE_DIRTY_RATIO("min.cleanable.dirty.ratio", Type.DOUBLE, 0, 1, Double.doubleToLongBits(0.5)),
    SEGMENT_BYTES("segment.bytes", Type.INT, 14, Integer.MAX_VALUE, 1 << 30),
    SEGMENT_MS("segment.ms", Type.LONG, 1, Long.MAX_VALUE, 604_800_000),
    SEGMENT_JITTER_MS("segment.jitter.ms", Type.LONG, 0, Long.MAX_VALUE, 0),
    SEGMENT_INDEX_BYTES("segment.index.bytes", Type.INT, 4, Integer.MAX_VALUE, 10 << 20),
    INDEX_INTERVAL_BYTES("index.interval.bytes", Type.INT, 0, Integer.MAX_VALUE, 4096),
    FILE_DELETE_DELAY_MS("file.delete.delay.ms", Type.LONG, 0, Long.MAX_VALUE, 60_000),
    FLUSH_MESSAGES("flush.messages", Type.LONG, 1, Long.MAX_VALUE, 1),
    FLUSH_MS("flush.ms", Type.LONG, 0, Long.MAX_VALUE, 0),
    PREALLOCATE("preallocate", Type.BOOLEAN, "false", "true"),
    COMPRESSION_GZIP_LEVEL("compression.gzip.level", Type.INT, -1, 9, -1),
    COMPRESSION_LZ4_LEVEL("compression.lz4.level", Type.INT, 1, 17, 9),
    COMPRESSION_ZSTD_LEVEL("compression.zstd.level", Type.INT, -131_072, 22, 3),
    REMOTE_STORAGE_ENABLE("remote.storage.enable", Type.BOOLEAN, "false"),
    CARRIER("carrier", Type.BOOLEAN, "false", "true"),
    FEED("feed", Type.BOOLEAN, "false", "true"),
    /** A hundred years. That catches a time in the wrong unit, and refuses no sound one even at a node whose clock has lost the date. */
    MESSAGE_TIMESTAMP_AFTER_MAX_MS("message.timestamp.after.max.ms", Type.LONG, 0, Long.MAX_VALUE, 3_155_760_000_000L);

    /** Cleave's own, which are given only when the topic is created. */
    public static final List<TopicSetting> FIXED = List.of(CARRIER, FEED);

    /** As Kafka names them. A word is stored as its place among the choices, and a double as its bits. */
    public enum Type {
        BOOLEAN,
        STRING,
        INT,
        LONG,
        DOUBLE,
        LIST
    }

    private final String key;
    private final Type type;
    final long least;
    final long most;
    final long defaultValue;

    @SuppressWarnings("ImmutableEnumChecker") // It is made by List.of.
    final List<String> choices;

    TopicSetting(String key, Type type, String... choices) {
        this(key, type, 0, 0, 0, choices);
    }

    TopicSetting(String key, Type type, long least, long most, long defaultValue, String... choices) {
        this.key = key;
        this.type = type;
        this.least = least;
        this.most = most;
        this.defaultValue = defaultValue;
        this.choices = List.of(choices);
    }

    public static Optional<TopicSetting> withKey(String key) {
        return Arrays.stream(values())
                .filter(setting -> setting.key.equals(key))
                .findFirst();
    }

    /** Those that every process of a cluster at that level knows. */
    public static Set<TopicSetting> allAt(int formatLevel) {
        Set<TopicSetting> known = EnumSet.allOf(TopicSetting.class);
        known.removeIf(setting -> setting.formatLevel() > formatLevel);
        return known;
    }

    int formatLevel() {
        if (this == MESSAGE_TIMESTAMP_AFTER_MAX_MS) {
            return FormatLevel.SIXTH;
        }
        if (this == FEED) {
            return FormatLevel.FOURTH;
        }
        return compareTo(UNCLEAN_LEADER_ELECTION) <= 0 ? FormatLevel.FIRST : FormatLevel.THIRD;
    }

    public String key() {
        return key;
    }

    public Type type() {
        return type;
    }
}
