package io.cleave.core.topic.settings;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.MemberRules;
import io.cleave.core.table.Table;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The settings that have been given to a topic. Partition 0 decides on changes, and each other partition holds a copy.
 *
 * @param version rises with each edit. A partition takes only {@linkplain #isNewerThan newer} settings, so a delayed copy does nothing.
 * @param values as {@link SettingRules#parse} gives them
 * @param tickets for each setting that has been edited, the ticket of the last edit
 * @param partitions how many the topic has. It is 0 for a topic of one, while that is changing, and before format level 2.
 */
public record TopicSettings(
        long version, Map<TopicSetting, Long> values, Map<TopicSetting, Long> tickets, int partitions) {
    /** Millions of topics have the same few sets of values. A slot holds the last one that had its hash. */
    private static final AtomicReferenceArray<Map<TopicSetting, Long>> RECENT_VALUES = new AtomicReferenceArray<>(256);

    public static final TopicSettings NONE = new TopicSettings(0, Map.of());
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final TopicSetting[] BY_ORDINAL = TopicSetting.values();
    private static final int HEAP_BYTES_WITHOUT_MAPS = 48;
    private static final int BASE_HEAP_BYTES = 320;
    private static final int HEAP_BYTES_PER_VALUE = 24;
    private static final int PACKED_BYTES_PER_VALUE = 8;

    /** Set in the byte that says which setting an entry is about, if the entry is its ticket and not its value. */
    private static final int TICKET = 0x40;

    public TopicSettings {
        values = shared(copyOf(values));
        tickets = copyOf(tickets);
    }

    public TopicSettings(long version, Map<TopicSetting, Long> values, Map<TopicSetting, Long> tickets) {
        this(version, values, tickets, 0);
    }

    public TopicSettings(long version, Map<TopicSetting, Long> values) {
        this(version, values, Map.of());
    }

    private static Map<TopicSetting, Long> copyOf(Map<TopicSetting, Long> map) {
        return map.isEmpty() ? Map.of() : Collections.unmodifiableMap(new EnumMap<>(map));
    }

    private static Map<TopicSetting, Long> shared(Map<TopicSetting, Long> values) {
        return RECENT_VALUES.updateAndGet(
                Math.floorMod(values.hashCode(), RECENT_VALUES.length()),
                known -> values.equals(known) ? known : values);
    }

    /** All but the count of partitions, which is stored apart. */
    public static TopicSettings read(ByteReader in) {
        long version = in.varint();
        Map<TopicSetting, Long> values = new EnumMap<>(TopicSetting.class);
        Map<TopicSetting, Long> tickets = new EnumMap<>(TopicSetting.class);
        for (int left = in.count(); left > 0; left--) {
            int kind = in.int8();
            int ordinal = kind & ~TICKET;
            if (ordinal >= BY_ORDINAL.length) {
                throw new MalformedException("a topic has a setting of unknown kind " + kind);
            }
            (kind == ordinal ? values : tickets).put(BY_ORDINAL[ordinal], in.varint());
        }
        return version == 0 ? NONE : new TopicSettings(version, values, tickets);
    }

    public void writeTo(ByteWriter out) {
        out.varint(version).varint((long) values.size() + tickets.size());
        values.forEach((setting, value) -> out.int8(setting.ordinal()).varint(value));
        tickets.forEach(
                (setting, ticket) -> out.int8(setting.ordinal() | TICKET).varint(ticket));
    }

    /** The next version. */
    public TopicSettings changedTo(Map<TopicSetting, Long> newValues) {
        return new TopicSettings(version + 1, newValues, tickets, partitions);
    }

    /** The same settings, with at least that version. */
    public TopicSettings raisedTo(long lowestVersion) {
        return version >= lowestVersion ? this : new TopicSettings(lowestVersion, values, tickets, partitions);
    }

    public TopicSettings withPartitions(int count) {
        return count == partitions ? this : new TopicSettings(version, values, tickets, count);
    }

    /** A topic only grows, so a higher count needs no new version. */
    public boolean isNewerThan(TopicSettings other) {
        return version != other.version ? version > other.version : partitions > other.partitions;
    }

    /** 0 if no setting has been edited. */
    public long lastTicket() {
        return tickets.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    /** The age at which records are deleted, or {@link #UNLIMITED}. */
    public long retentionMs(long unlessGiven) {
        Long given = version == 0 ? null : values.get(TopicSetting.RETENTION_MS);
        return deletionLimit(given == null ? unlessGiven : given);
    }

    /** How much must be left when records are deleted for their partition's size, or {@link #UNLIMITED}. */
    public long retentionBytes() {
        return deletionLimit(valueOf(TopicSetting.RETENTION_BYTES));
    }

    /** Whether commit 3aceeb6 would take {@code retention.bytes} for 0, and so may have deleted all records. */
    public boolean hasAmbiguousSizeLimit() {
        return Long.valueOf(SizeLimit.AMBIGUOUS).equals(values.get(TopicSetting.RETENTION_BYTES));
    }

    public boolean hasOwnRetention() {
        return values.containsKey(TopicSetting.RETENTION_MS);
    }

    /** A carrier's own {@code retention.ms}, which may be {@link #UNLIMITED}. Otherwise 0. */
    public long retentionMsForMembers() {
        long givenMs = isCarrier() && hasOwnRetention() ? valueOf(TopicSetting.RETENTION_MS) : 0;
        return givenMs < 0 ? UNLIMITED : givenMs;
    }

    /** As clients are shown them. A family's retention counts as the topic's own, so that a mirror gives it to the copy. */
    public TopicSettings asShownFor(String topic, Table table) {
        long retentionMs = MemberRules.of(table).retentionMsOf(topic);
        if (hasOwnRetention()
                || !mayBeMember()
                || retentionMs == table.retention().ageMs()) {
            return this;
        }
        Map<TopicSetting, Long> shown = new EnumMap<>(TopicSetting.class);
        shown.putAll(values);
        shown.put(TopicSetting.RETENTION_MS, retentionMs == UNLIMITED ? -1 : retentionMs);
        return changedTo(shown);
    }

    public boolean compacts() {
        return CleanupPolicy.compacts(valueOf(TopicSetting.CLEANUP_POLICY));
    }

    /** Whether its records must outlive logs that are reclaimed at that age. */
    public boolean outlive(long reclaimAgeMs, long defaultRetentionMs) {
        return compacts() || retentionMs(defaultRetentionMs) > reclaimAgeMs;
    }

    public boolean isCarrier() {
        return valueOf(TopicSetting.CARRIER) != 0;
    }

    public boolean isFeed() {
        return valueOf(TopicSetting.FEED) != 0;
    }

    public boolean mayBeMember() {
        return values.isEmpty() || (!isCarrier() && !isFeed());
    }

    public boolean stampsAppends() {
        return valueOf(TopicSetting.MESSAGE_TIMESTAMP_TYPE) != 0;
    }

    public boolean refusesTimestamp(long timestamp, long nowMillis) {
        return timestamp > nowMillis
                && !stampsAppends()
                && timestamp - nowMillis > valueOf(TopicSetting.MESSAGE_TIMESTAMP_AFTER_MAX_MS);
    }

    /** Kafka's number for the codec that the topic's readers may rely on, where 0 is none. It is -1 if producers choose. */
    public int codec() {
        return (int) valueOf(TopicSetting.COMPRESSION_TYPE) - 1;
    }

    /** The given one, or else the default. */
    public long valueOf(TopicSetting setting) {
        Long given = version == 0 ? null : values.get(setting);
        if (given == null) {
            return setting.defaultValue;
        }
        return setting == TopicSetting.RETENTION_BYTES ? SizeLimit.bytesIn(given) : given;
    }

    private long deletionLimit(long value) {
        return value >= 0 && CleanupPolicy.deletes(valueOf(TopicSetting.CLEANUP_POLICY)) ? value : UNLIMITED;
    }

    /** Of a whole batch, as in Kafka. */
    public long maxMessageBytes() {
        return valueOf(TopicSetting.MAX_MESSAGE_BYTES);
    }

    /** About what they take as bytes. */
    public int packedBytes() {
        return version == 0 ? 0 : PACKED_BYTES_PER_VALUE * (1 + values.size() + tickets.size());
    }

    /** An estimate. Topics without settings share one object. */
    public int heapBytes() {
        if (version == 0) {
            return partitions == 0 ? 0 : HEAP_BYTES_WITHOUT_MAPS;
        }
        int maps = tickets.isEmpty() ? 1 : 2;
        return maps * BASE_HEAP_BYTES + (values.size() + tickets.size()) * HEAP_BYTES_PER_VALUE;
    }
}
