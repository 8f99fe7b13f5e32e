package io.cleave.core.topic.settings;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * How old a topic's records are at least, for a topic with a retention of its own.
 *
 * <p>Ages are counted, and never worked out from a date, so a wrong clock or a wrong timestamp deletes nothing. Time
 * counts only as far as the owner has seen both its monotonic clock and its wall clock advance. A new owner carries on
 * from the stored ages.
 */
public final class RecordAges {
    public static final int UNSTORED_BYTES = 17;

    /** Records stay for up to about three such shares of the retention longer than they must. */
    private static final int SHARES_OF_RETENTION = 8;

    /** It is reached only after the retention has been lengthened several times. */
    private static final int MAX_MARKS = 2 * SHARES_OF_RETENTION;

    private static final long MIN_STEP_MS = Duration.ofSeconds(1).toMillis();

    /** Bounds the time that goes uncounted at each change of owner. */
    private static final long MAX_STEP_MS = Duration.ofMinutes(10).toMillis();

    private static final int BASE_HEAP_BYTES = 160;
    private static final int HEAP_BYTES_PER_MARK = 40;
    private static final int PACKED_BYTES_PER_MARK = 8;

    /** Every record before the offset has at least this age. */
    private record Mark(long offset, long ageMs) {}

    /** Oldest first. */
    private final List<Mark> marks = new ArrayList<>(2);

    // When this owner last counted. Another process's clocks would mean nothing, so these aren't stored.
    private boolean counting;
    private long countedAtNanos;
    private long countedAtMillis;

    public static RecordAges read(ByteReader in) {
        RecordAges ages = new RecordAges();
        for (int left = in.count(); left > 0; left--) {
            ages.marks.add(new Mark(in.varint(), in.varint()));
        }
        return ages;
    }

    /** About when one owner has found a period to be over, at the latest. */
    public static long latestEndMs(long periodMs) {
        long lateMs = periodMs == 0 ? 0 : 3 * Math.max(MIN_STEP_MS, periodMs / SHARES_OF_RETENTION);
        return periodMs + Math.min(lateMs, Long.MAX_VALUE - periodMs);
    }

    /** Every record before the offset has at least this age. Call it before any counting, and for the youngest records first. */
    public void know(long offset, long ageMs) {
        if (!marks.isEmpty() && marks.get(0).offset() == offset) {
            marks.remove(0);
        }
        marks.add(0, new Mark(offset, ageMs));
    }

    /** Adds what was known of the same records a moment ago. */
    public void learn(RecordAges other, long nowNanos) {
        // The next count adds this much to every mark, and the other's may include it already. Younger records came
        // after the last count.
        long uncountedMs = counting ? (nowNanos - countedAtNanos) / 1_000_000 + 1 : 0;
        List<Mark> all = new ArrayList<>(marks);
        other.marks.stream()
                .filter(mark -> mark.ageMs() >= uncountedMs)
                .forEach(mark -> all.add(new Mark(mark.offset(), mark.ageMs() - uncountedMs)));
        all.sort(Comparator.comparingLong(Mark::offset)
                .thenComparingLong(Mark::ageMs)
                .reversed());
        marks.clear();
        for (Mark mark : all) {
            if (marks.isEmpty() || mark.ageMs() > marks.get(0).ageMs()) {
                marks.add(0, mark);
            }
        }
        while (marks.size() >= MAX_MARKS) {
            // Without a mark, the records after the one before it are taken to be as young as those of the next.
            marks.remove(IntStream.range(1, marks.size() - 1)
                    .boxed()
                    .min(Comparator.comparingLong(
                            i -> marks.get(i - 1).ageMs() - marks.get(i + 1).ageMs()))
                    .orElseThrow()
                    .intValue());
        }
    }

    public void writeTo(ByteWriter out) {
        out.varint(marks.size());
        marks.forEach(mark -> out.varint(mark.offset()).varint(mark.ageMs()));
    }

    /** When this owner last counted, in {@link #UNSTORED_BYTES}, for a topic that is held as bytes. */
    public void writeUnstored(ByteWriter out) {
        out.int8(counting ? 1 : 0).int64(countedAtNanos).int64(countedAtMillis);
    }

    public void readUnstored(ByteReader in) {
        counting = in.int8() != 0;
        countedAtNanos = in.int64();
        countedAtMillis = in.int64();
    }

    public int packedBytes() {
        return UNSTORED_BYTES + marks.size() * PACKED_BYTES_PER_MARK;
    }

    public int heapBytes() {
        return BASE_HEAP_BYTES + marks.size() * HEAP_BYTES_PER_MARK;
    }

    /** Counts the time since it last did, if that is worth a write to the log. Says whether the ages have changed. */
    public boolean count(long end, long retentionMs, long nowNanos, long wallMillis) {
        long share = retentionMs / SHARES_OF_RETENTION;
        long elapsedMs = counting ? (nowNanos - countedAtNanos) / 1_000_000 : 0;
        if (counting && elapsedMs < Math.max(MIN_STEP_MS, stepMs(retentionMs))) {
            return false;
        }
        long passedMs = Math.max(0, Math.min(elapsedMs, wallMillis - countedAtMillis));
        counting = true;
        countedAtNanos = nowNanos;
        countedAtMillis = wallMillis;
        marks.replaceAll(mark -> new Mark(mark.offset(), mark.ageMs() + passedMs));
        return markIfDue(end, share) || passedMs > 0;
    }

    /** Forgets the records that have reached the retention, and returns the offset after them, or 0. */
    public long expire(long retentionMs) {
        long offset = 0;
        while (!marks.isEmpty() && marks.get(0).ageMs() >= retentionMs) {
            offset = marks.remove(0).offset();
        }
        return offset;
    }

    /** Whether everything before the offset is known to have that age. */
    public boolean haveAllReached(long offset, long ageMs) {
        return marks.stream().anyMatch(mark -> mark.offset() >= offset && mark.ageMs() >= ageMs);
    }

    /** By offset, how old everything before it is known to be. Any thread may use the result. */
    public LongUnaryOperator asTheyStand() {
        List<Mark> copy = List.copyOf(marks);
        return offset -> copy.stream()
                .filter(mark -> mark.offset() >= offset)
                .mapToLong(Mark::ageMs)
                .max()
                .orElse(0);
    }

    /** A change of owner puts the counts out of step with the marks, so the last step is cut short. */
    private long stepMs(long retentionMs) {
        long usualMs = Math.min(retentionMs / SHARES_OF_RETENTION, MAX_STEP_MS);
        return marks.isEmpty()
                ? usualMs
                : Math.min(usualMs, retentionMs - marks.get(0).ageMs());
    }

    private boolean markIfDue(long end, long shareMs) {
        Mark newest = marks.isEmpty() ? null : marks.get(marks.size() - 1);
        if (newest != null && (newest.offset() == end || newest.ageMs() < shareMs)) {
            return false;
        }
        if (marks.size() >= MAX_MARKS) {
            // Its records are then taken to be as young as those of the next mark.
            marks.remove(1);
        }
        return marks.add(new Mark(end, 0));
    }
}
