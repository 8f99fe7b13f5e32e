package io.cleave.core.node;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.Position;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** What a log's writer had in memory after the last entry applied, rebuilt from a checkpoint on. */
final class Replay {
    record Staged(TopicMap topics, Cursor cursor) {}

    private record Adoption(long partition, long epoch) {}

    private final long logId;
    private final TopicMap topics = new TopicMap();
    private final Map<Long, TopicMap> stages = new HashMap<>();
    private final Map<Long, Cursor> cursors = new HashMap<>();
    private final Set<Adoption> adoptions = new HashSet<>();
    private long lastStamp;
    private long next;
    private long bytesApplied;

    Replay(long logId) {
        this.logId = logId;
    }

    long logId() {
        return logId;
    }

    /** The entry after the last one applied, or 0. */
    long next() {
        return next;
    }

    long bytes() {
        return bytesApplied;
    }

    void apply(long entry, byte[] bytes) {
        next = entry + 1;
        bytesApplied += bytes.length;
        ByteReader in = new ByteReader(bytes);
        EntryHeader header = EntryHeader.read(in);
        lastStamp = header.stamp();
        while (in.remaining() > 0) {
            Position position = new Position(logId, entry, in.position());
            apply(in.slice(in.int32()), position, header);
        }
    }

    private void apply(ByteReader record, Position position, EntryHeader header) {
        switch (RecordKind.read(record)) {
            case APPEND -> {
                AppendRecord append = AppendRecord.read(record);
                Topic topic = topics.get(append.hash());
                if (topic != null) {
                    topic.applyAppend(append, position, header.wallMillis());
                    topics.put(topic, header.stamp());
                }
            }
            case INDEX -> {
                Topic topic = topics.get(record.int64());
                if (topic != null) {
                    topic.applyIndexNode(position);
                }
            }
            case TOPICS -> topics.putAll(record);
            case STAGE_RESET -> removeStage(record.varint());
            case STAGED ->
                stages.computeIfAbsent(record.varint(), partition -> new TopicMap())
                        .putAll(record);
            case STAGE_CURSOR -> cursors.put(record.varint(), Cursor.read(record));
            case ADOPT -> {
                Adoption adoption = new Adoption(record.varint(), record.varint());
                topics.paste(new HashRange(record.int64(), record.int64()), removeStage(adoption.partition()));
                adoptions.add(adoption);
            }
            case ADOPTED_EARLIER -> adoptions.add(new Adoption(record.varint(), record.varint()));
        }
    }

    private TopicMap removeStage(long partition) {
        cursors.remove(partition);
        return Objects.requireNonNullElseGet(stages.remove(partition), TopicMap::new);
    }

    long lastStamp() {
        return lastStamp;
    }

    /** The epoch matters: the same log may hold the range from an earlier tenure, long out of date. */
    boolean hasAdopted(long partition, long epoch) {
        return adoptions.contains(new Adoption(partition, epoch));
    }

    TopicMap takeTopics(HashRange range) {
        return topics.cutOut(range);
    }

    Optional<Staged> takeStage(long partition) {
        return Optional.ofNullable(cursors.get(partition)).map(cursor -> new Staged(removeStage(partition), cursor));
    }
}
