package io.cleave.lab.check;

import io.cleave.core.bytes.MalformedException;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Histograms of waits in microseconds, for each second of timed traffic. They err upwards, by less than 1%. */
public final class Waits {
    private static final int DIGITS = 2;

    public enum Of {
        /** From due until acknowledged, on the hot partitions' topics. */
        HOT,
        OTHER,
        /** From due until a live reader had it. */
        TAIL,
        /** From due until the generator handed it to a client: the part of each wait that is the lab's own. */
        LATENESS,
        /** From due until committed. */
        TRANSACTION,
        /** Of a member of the backlog's group, for its next record. */
        BACKLOG,
        /** The same, for one topic's. */
        BACKLOG_TOPIC
    }

    private static final List<Of> KINDS = List.of(Of.values());

    private final @Nullable Histogram[][] histograms;
    private final long[] acknowledged;

    public Waits(RunRecord run) {
        int seconds = (int) ((run.trafficEnd() - run.clockStart() + LabClock.SECOND - 1) / LabClock.SECOND);
        histograms = new Histogram[seconds][KINDS.size()];
        acknowledged = new long[seconds];
    }

    public int seconds() {
        return acknowledged.length;
    }

    /** Appends due outside the timed traffic are passed over. */
    void record(Of kind, long dueSinceStart, long wait) {
        if (isTimed(dueSinceStart)) {
            histogram(kind, (int) (dueSinceStart / LabClock.SECOND)).recordValue(Math.max(0, wait));
        }
    }

    void countAcknowledgement(long sinceStart) {
        if (isTimed(sinceStart)) {
            acknowledged[(int) (sinceStart / LabClock.SECOND)]++;
        }
    }

    boolean isTimed(long sinceStart) {
        return sinceStart >= 0 && sinceStart < seconds() * LabClock.SECOND;
    }

    public long acknowledgedIn(int second) {
        return acknowledged[second];
    }

    /** The given kinds together, from second {@code first} to just before {@code end}. */
    public Histogram sum(List<Of> kinds, int first, int end) {
        Histogram sum = new Histogram(DIGITS);
        for (int second = Math.max(0, first); second < Math.min(end, seconds()); second++) {
            for (Of kind : kinds) {
                sum.add(histogram(kind, second));
            }
        }
        return sum;
    }

    private Histogram histogram(Of kind, int second) {
        Histogram histogram = histograms[second][kind.ordinal()];
        if (histogram == null) {
            histogram = new Histogram(DIGITS);
            histograms[second][kind.ordinal()] = histogram;
        }
        return histogram;
    }

    void add(Waits other) {
        for (int second = 0; second < seconds(); second++) {
            acknowledged[second] += other.acknowledged[second];
            for (Of kind : KINDS) {
                histogram(kind, second).add(other.histogram(kind, second));
            }
        }
    }

    public void add(List<Findings.Second> packed) {
        for (Findings.Second second : packed) {
            acknowledged[second.index()] += second.acknowledged();
            for (Of kind : KINDS) {
                histogram(kind, second.index()).add(unpack(second.waits().get(kind.ordinal())));
            }
        }
    }

    List<Findings.Second> packed() {
        return IntStream.range(0, seconds())
                .mapToObj(second -> new Findings.Second(
                        second,
                        KINDS.stream()
                                .map(kind -> pack(histogram(kind, second)))
                                .toList(),
                        acknowledged[second]))
                .toList();
    }

    private static byte[] pack(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
    }

    private static Histogram unpack(byte[] bytes) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
        } catch (DataFormatException e) {
            throw new MalformedException("a damaged histogram: " + e.getMessage());
        }
    }
}
