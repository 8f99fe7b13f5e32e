package io.cleave.core.topic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells which batches belong to some aborted transactions. */
public final class AbortedRanges {
    /** By producer, each one's first offset and that of its marker. */
    private final Map<Long, NavigableMap<Long, Long>> byProducer = new HashMap<>();

    public AbortedRanges(List<Abort> aborts) {
        aborts.forEach(abort -> byProducer
                .computeIfAbsent(abort.producer(), absent -> new TreeMap<>())
                .put(abort.first(), abort.marker()));
    }

    /** A marker itself isn't included. */
    public boolean include(long producer, long offset) {
        NavigableMap<Long, Long> ranges = byProducer.get(producer);
        Map.Entry<Long, Long> range = ranges == null ? null : ranges.floorEntry(offset);
        return range != null && offset < range.getValue();
    }
}
