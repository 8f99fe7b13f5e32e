package io.cleave.core.topic.settings;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Which of a topic's offsets have waited for a period since they were first counted. Time counts as in {@link RecordAges}. */
public final class WaitingPeriod {
    private static final int BASE_HEAP_BYTES = 32;

    private long overBefore;

    /** Null while nothing waits. */
    private @Nullable RecordAges ages;

    public static WaitingPeriod read(ByteReader in) {
        WaitingPeriod period = new WaitingPeriod();
        period.overBefore = in.varint();
        period.ages = in.int8() == 0 ? null : RecordAges.read(in);
        return period;
    }

    public void writeTo(ByteWriter out) {
        out.varint(overBefore).int8(ages == null ? 0 : 1);
        if (ages != null) {
            ages.writeTo(out);
        }
    }

    public int heapBytes() {
        return BASE_HEAP_BYTES + (ages == null ? 0 : ages.heapBytes());
    }

    /** Every earlier offset has waited for the whole period. */
    public long overBefore() {
        return overBefore;
    }

    /** Counts for the offsets before {@code end}, and says whether anything has changed. */
    public boolean count(long end, long periodMs, long nowNanos, long wallMillis) {
        if (end <= overBefore) {
            return false;
        }
        RecordAges counted = ages == null ? new RecordAges() : ages;
        boolean aged = counted.count(end, periodMs, nowNanos, wallMillis);
        overBefore = Math.max(overBefore, counted.expire(periodMs));
        ages = end <= overBefore ? null : counted;
        return aged;
    }
}
