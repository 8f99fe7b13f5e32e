package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.table.FormatLevel;

/** Keeps a topic's index from growing in memory, by writing nodes of it before they are full. */
public final class EarlyNodes {
    private EarlyNodes() {}

    /** For after an append. */
    public static void writeIfGrown(Topic topic, OwnLog log) {
        int kept = topic.index.shrink() || log.formatLevel() < FormatLevel.SIXTH ? -1 : topic.index.keptByEarlyFold();
        if (kept >= 0) {
            ByteWriter children = new ByteWriter(IndexEdge.SMALL_BYTES);
            topic.index.writeEarlyNode(kept, children);
            byte[] node = children.toBytes();
            log.begin(RecordKind.EARLY_INDEX).int64(topic.hash()).raw(node, 0, node.length);
            apply(topic, new ByteReader(node), log.end());
            topic.writeFullNodes(topic.index, log);
        }
    }

    /** The owner and its heirs both go through here. */
    public static void apply(Topic topic, ByteReader node, RecordPosition position) {
        topic.index.foldEarly(new PointerCursor(node).advance(Integer.MAX_VALUE), position);
    }
}
