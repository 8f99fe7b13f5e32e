package io.cleave.core.log;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.FormatLevel;
import org.jspecify.annotations.Nullable;

/**
 * What an entry's records say. Each record is a 32-bit length, this kind's code, and a body. {@code
 * docs/internals/formats.md} lists the codes that are set aside for later features.
 */
public enum RecordKind {
    /** A batch of a topic's records. */
    APPEND(0, FormatLevel.FIRST),
    /** A full node of a topic's index. */
    INDEX(1, FormatLevel.FIRST),
    /** Whole state of items that the writer holds: created, deleted or checkpointed. */
    TOPICS(2, FormatLevel.FIRST),
    /** A partition's stage starts again from nothing. */
    STAGE_RESET(3, FormatLevel.FIRST),
    /** Whole metadata of topics on their way in. */
    STAGED(4, FormatLevel.FIRST),
    /** How far an earlier build had come in copying a stage. It is no longer written, and replays pass over it. */
    STAGE_CURSOR(5, FormatLevel.FIRST),
    /** A stage replaces whatever the writer held in its range. From here on this log is the range's truth. */
    ADOPT(6, FormatLevel.FIRST),
    /** A checkpoint's reminder of an ADOPT that the table hasn't recorded yet. */
    ADOPTED_EARLIER(7, FormatLevel.FIRST),
    /** Changes to a consumer group, which is written whole among {@link #TOPICS}. */
    GROUP(8, FormatLevel.FIRST),
    /** Ranges that the writer has given away or adopted, and where its log last had what they held before. */
    TRANSFERS(9, FormatLevel.FIRST),
    /** How many nanoseconds ago the latest change was that may be missing from its item's record of changes. */
    UNRECORDED(10, FormatLevel.SECOND),
    /** Batches of one topic that have been rewritten. Only its archive leads to them. */
    BLOCK(16, FormatLevel.THIRD),
    /** A segment's directory of blocks, or a part of an archive's catalogue of segments. */
    EXTENTS(17, FormatLevel.THIRD),
    /** A {@link #BLOCK} in a log of packs, which may be compressed. */
    PACKED_BLOCK(18, FormatLevel.EIGHTH),
    /** Changes to a transactional id, which is written whole among {@link #TOPICS}. */
    TRANSACTOR(20, FormatLevel.FOURTH),
    /** A transaction opens in a topic. Its first batch follows. */
    BEGIN(21, FormatLevel.FOURTH),
    /** A producer's transaction has committed in a topic, whose last batch is its marker. */
    COMMIT(22, FormatLevel.FOURTH),
    /** The same for one that was aborted. The topic's index of aborts leads here. */
    ABORT(23, FormatLevel.FOURTH),
    /** A topic's new mark for one of a carrier's streams. The batch that raised it follows. */
    MARK(24, FormatLevel.THIRD),
    /** How far a topic is known to be in its feed. */
    FED(25, FormatLevel.FOURTH),

    /** Entries for a topic's record of changes. */
    NOTES(45, FormatLevel.FIFTH),

    /** A topic's whole state except for its producers, which stay as they are. */
    AMENDED(46, FormatLevel.FIFTH),

    /** A node of a topic's index that was written before it was full, to save memory. Its later children may have lower levels. */
    EARLY_INDEX(47, FormatLevel.SIXTH),
    /** From here on the log has a range's changes, which apply to what another log leaves of it. Or a reminder of that. */
    CONTINUE(48, FormatLevel.SEVENTH);

    private static final @Nullable RecordKind[] BY_CODE = new RecordKind[256];

    static {
        for (RecordKind kind : values()) {
            BY_CODE[kind.code] = kind;
        }
    }

    final int code;

    /** The first format level that has the kind. */
    final int level;

    RecordKind(int code, int level) {
        this.code = code;
        this.level = level;
    }

    public static RecordKind read(ByteReader in) {
        int code = in.int8();
        RecordKind kind = BY_CODE[code];
        if (kind == null) {
            throw new MalformedException("a log record of unknown kind " + code);
        }
        return kind;
    }

    /** Whether it changes just one item that exists, whose stamp then shows that. */
    boolean isRoutine() {
        return switch (this) {
            case APPEND, INDEX, EARLY_INDEX, GROUP, TRANSACTOR, BEGIN, COMMIT, ABORT -> true;
            default -> false;
        };
    }
}
