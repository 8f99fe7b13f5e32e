package io.cleave.lab.audit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What one writer has sent to a partition that outlives the cluster's retention, and the rules for what a reader may get
 * from it. The writer never gives up, so its n-th record has offset n. Thread-safe.
 */
final class KeptPartition {
    static final Duration TOMBSTONES_STAY = Duration.ofSeconds(12);

    /** {@code digest} covers the value, the header and the timestamp. */
    record Content(String key, boolean isTombstone, int digest) {
        static Content of(String key, byte @Nullable [] value, byte @Nullable [] header, long timestamp) {
            return new Content(key, value == null, Arrays.deepHashCode(new Object[] {value, header, timestamp}));
        }
    }

    record Seen(long offset, Content content) {}

    private record Written(Content content, long sentAt) {}

    final TopicPartition name;
    final boolean compacted;
    private final Duration compactionLag;
    private final List<Written> written = new ArrayList<>();
    private final Map<String, Integer> newest = new HashMap<>();
    private final Set<Long> lostToARestore = new TreeSet<>();
    private long restoredAt;
    private long acknowledged;
    private long mayStartAt;
    private long mustStartAt;

    KeptPartition(TopicPartition name, boolean compacted, Duration compactionLag) {
        this.name = name;
        this.compacted = compacted;
        this.compactionLag = compactionLag;
    }

    /** Returns the offset that it must get. */
    synchronized int sending(Content content, long nowNanos) {
        newest.put(content.key(), written.size());
        written.add(new Written(content, nowNanos));
        return written.size() - 1;
    }

    synchronized void acknowledge(long offset) {
        acknowledged = Math.max(acknowledged, offset + 1);
    }

    synchronized long acknowledged() {
        return acknowledged;
    }

    synchronized void mayLoseBelow(long offset) {
        mayStartAt = Math.max(mayStartAt, offset);
    }

    synchronized boolean mayStartAt(long offset) {
        return offset <= Math.max(mayStartAt, restoredAt);
    }

    synchronized void mayLoseToARestore() {
        restoredAt = acknowledged;
    }

    /** The offsets that a reader missed, and that only a restore can excuse. */
    synchronized List<Long> lostToARestore() {
        return List.copyOf(lostToARestore);
    }

    synchronized void mustHideBelow(long offset) {
        mustStartAt = Math.max(mustStartAt, offset);
    }

    /** Call it before asking for the partition's start or end. */
    synchronized Scan beginScan(long nowNanos) {
        return new Scan(nowNanos, acknowledged, mustStartAt);
    }

    /** One reading from the start to the end. */
    final class Scan {
        final List<Seen> seen = new ArrayList<>();
        private final long beganAt;
        private final long leastEnd;
        private final long leastStart;

        private Scan(long beganAt, long leastEnd, long leastStart) {
            this.beganAt = beganAt;
            this.leastEnd = leastEnd;
            this.leastStart = leastStart;
        }

        /** The first breach of each kind. */
        Map<String, String> breaches(long end, long nowNanos) {
            Map<String, String> found = new HashMap<>();
            if (end < leastEnd) {
                found.put("stale end", "%d, though %d were acknowledged".formatted(end, leastEnd));
            }
            synchronized (KeptPartition.this) {
                Map<String, Seen> state = new HashMap<>();
                long next = 0;
                for (Seen record : seen) {
                    if (record.offset() < next) {
                        found.putIfAbsent("out of order", record + " came after offset " + (next - 1));
                    } else if (record.offset() < leastStart) {
                        found.putIfAbsent("deletion undone", record + " is below " + leastStart);
                    } else if (record.offset() >= written.size()
                            || !written.get((int) record.offset()).content().equals(record.content())) {
                        found.putIfAbsent("replaced", record.toString());
                    }
                    checkGap(next, record.offset(), nowNanos, found);
                    state.put(record.content().key(), record);
                    next = record.offset() + 1;
                }
                checkGap(next, end, nowNanos, found);
                // A slower reader may miss a tombstone, as in Kafka.
                if (nowNanos - beganAt < TOMBSTONES_STAY.toNanos()) {
                    checkState(state, end, found);
                }
            }
            return found;
        }

        private void checkGap(long from, long to, long nowNanos, Map<String, String> found) {
            for (long offset = Math.max(from, mayStartAt); offset < Math.min(to, written.size()); offset++) {
                Written missing = written.get((int) offset);
                long age = nowNanos - missing.sentAt();
                boolean isSuperseded = newest.getOrDefault(missing.content().key(), 0) > offset;
                String breach;
                if (!compacted || !(isSuperseded || missing.content().isTombstone())) {
                    breach = "kept record lost";
                } else if (!isSuperseded && age < TOMBSTONES_STAY.toNanos()) {
                    breach = "tombstone gone early";
                } else if (age < compactionLag.toNanos()) {
                    breach = "compacted early";
                } else {
                    continue;
                }
                if (offset < restoredAt) {
                    lostToARestore.add(offset);
                    continue;
                }
                found.putIfAbsent(
                        breach,
                        "%s at %d, %.1f s old, in the gap from %d to %d"
                                .formatted(missing.content(), offset, age / 1e9, from, to));
            }
        }

        private void checkState(Map<String, Seen> state, long end, Map<String, String> found) {
            state.forEach((key, last) -> {
                int offset = newest.getOrDefault(key, 0);
                if (last.offset() < offset
                        && offset < end
                        && offset >= Math.max(mayStartAt, restoredAt)
                        && !last.content().isTombstone()
                        && written.get(offset).content().isTombstone()) {
                    found.putIfAbsent("deleted key returned", last + " came without its tombstone at " + offset);
                }
            });
        }
    }
}
