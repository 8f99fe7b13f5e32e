package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.Entry;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.table.FormatLevel;
import java.util.List;
import java.util.Objects;

/**
 * The log's records that change a stored topic without repeating its producers, who may take a thousand times as many bytes as
 * the rest. Each begins with the topic's hash. As with an append, a replay ignores them until it has met the whole topic.
 */
public final class TopicAmendments {
    /** Fewer take about as many bytes as the rest of a topic may. */
    private static final int MANY_PRODUCERS = 32;

    private TopicAmendments() {}

    /** For entries that the caller has added to the topic's record of changes, with that limit. */
    public static void writeNotes(Topic topic, List<Entry> entries, int maxEntries, OwnLog log) {
        ByteWriter out = log.begin(RecordKind.NOTES).int64(topic.hash()).varint(maxEntries);
        entries.forEach(entry -> entry.writeTo(out));
        log.end();
    }

    public static void applyNotes(Topic topic, ByteReader in) {
        int maxEntries = Math.max(ChangeRecord.FEW_ENTRIES, (int) in.varint());
        ChangeRecord record = Objects.requireNonNullElseGet(topic.changes, ChangeRecord::new);
        while (in.remaining() > 0) {
            record.add(Entry.read(in), maxEntries);
        }
        topic.changes = record;
    }

    /** Whether {@link #writeWithoutProducers} is allowed and worthwhile. A topic that has producers has been stored before. */
    public static boolean mayOmitProducers(Topic topic, OwnLog log) {
        return topic.producers.size() >= MANY_PRODUCERS && log.formatLevel() >= FormatLevel.FIFTH;
    }

    /** For a topic whose producers are as the log has them. */
    public static void writeWithoutProducers(Topic topic, OwnLog log) {
        int flags = topic.flags(log.formatLevel()) & ~ItemFlags.HAS_CROWD;
        ByteWriter out = log.begin(RecordKind.AMENDED).int64(topic.hash()).varint(flags);
        TopicCodec.writeBody(topic, /* withProducers= */ false, out, flags, log.formatLevel());
        log.end();
    }

    /** The topic that takes the earlier one's place. */
    public static Topic readWithProducersOf(Topic earlier, ByteReader in) {
        long flags = in.varint();
        if ((flags & ~TopicCodec.KNOWN_FLAGS) != 0) {
            throw new MalformedException("the topic '%s' has unknown flags: %x".formatted(earlier.name(), flags));
        }
        Topic amended = TopicCodec.read(earlier.hash(), earlier.name(), (int) flags, in);
        amended.producers = earlier.producers;
        amended.rare = amended.rare.withPushedOut(earlier.rare.pushedOut());
        return amended;
    }
}
