package io.cleave.core.node.recovery;

import io.cleave.core.item.ItemMap;
import io.cleave.core.ring.HashRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps a replay within its node's memory. The lease holder may have had to guess a dead node's sizes, so an heir gives
 * up the largest ranges that don't fit, and goes on only to measure them.
 */
final class ReplayLimit {
    private final Map<HashRange, Long> givenUp = new LinkedHashMap<>();

    // The node's thread uses these while another replays.
    volatile long unpackedBytes;
    private volatile List<HashRange> ranges;
    private volatile long roomBytes = Long.MAX_VALUE;
    private volatile long heldBytes;

    ReplayLimit(List<HashRange> ranges) {
        this.ranges = ranges;
    }

    List<HashRange> ranges() {
        return ranges;
    }

    void add(HashRange range) {
        ranges = Stream.concat(ranges.stream(), Stream.of(range)).toList();
    }

    void setRoom(long bytes) {
        roomBytes = Math.max(0, bytes);
    }

    long heldBytes() {
        return heldBytes;
    }

    /** To be called after each entry. */
    void enforce(ItemMap topics) {
        givenUp.replaceAll((range, bytes) -> bytes + topics.cutOut(range).heapBytes());
        for (int left = ranges.size(); left > 0 && topics.heapBytes() > roomBytes; left--) {
            HashRange largest = Collections.max(ranges, Comparator.comparingLong(topics::heapBytes));
            givenUp.merge(largest, topics.cutOut(largest).heapBytes(), Long::sum);
        }
        recount(topics);
    }

    void recount(ItemMap topics) {
        heldBytes = topics.heapBytes();
    }

    void clear() {
        givenUp.clear();
        heldBytes = 0;
    }

    /** About what the range would take if any of it was given up, and otherwise 0. It errs upwards. */
    long lackingBytes(HashRange range) {
        long bytes = 0;
        for (Map.Entry<HashRange, Long> each : givenUp.entrySet()) {
            bytes += each.getKey().overlaps(range) ? each.getValue() : 0;
        }
        return bytes;
    }

    boolean hasRoomFor(long bytes) {
        return bytes <= roomBytes - heldBytes;
    }
}
