package io.cleave.core.node.recovery;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Lets a replay start in the middle of the last checkpoint. Once the one under way has rewritten the topics up to some
 * hash, the last is needed only from where it passed that hash. So an heir reads one checkpoint's stretch of the log,
 * where it would otherwise read up to two.
 */
final class Bookmarks {
    /** The checkpoint wrote every topic above {@code through} in {@code entry} or later. */
    private record Mark(long through, long entry) {}

    private final long spacing;
    private Queue<Mark> last = new ArrayDeque<>();
    private Queue<Mark> current = new ArrayDeque<>();
    private long markedAtSize;

    /** @param spacing how much the log grows between two marks */
    Bookmarks(long spacing) {
        this.spacing = spacing;
    }

    /** No replay may count on a checkpoint that has begun so far. */
    void forget() {
        last.clear();
        current.clear();
    }

    void checkpointBegins() {
        last = current;
        current = new ArrayDeque<>();
    }

    /** Notes how far the checkpoint has come in this entry, and returns a later start for replays if that allows one. */
    OptionalLong passed(long through, long entry, long logSize) {
        if (logSize - markedAtSize >= spacing) {
            markedAtSize = logSize;
            current.add(new Mark(through, entry));
        }
        OptionalLong start = OptionalLong.empty();
        while (!last.isEmpty() && last.element().through() <= through) {
            start = OptionalLong.of(last.remove().entry());
        }
        return start;
    }
}
