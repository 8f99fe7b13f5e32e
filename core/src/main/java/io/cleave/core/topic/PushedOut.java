package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ring.TopicNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * What a crowded topic keeps, for a day, of the producers that it has forgotten early: eight bytes each, which say how far the
 * producer had counted. That can't answer a retry, but tells it from the next batch whatever its timestamps are.
 */
final class PushedOut {
    /** What is known of a batch whose producer the topic doesn't know. */
    enum Verdict {
        NEW,
        /** It begins exactly where its producer had stopped. */
        NEXT,
        REPEATS,
        /** Its producer is as old as some whose traces have had to go. */
        UNTRACED
    }

    static final int MAX_TRACES = 65_536;

    /** A trace has the low bits of the next sequence number, and above them a hash of the producer and its epoch. */
    private static final long SEQUENCE_MASK = (1 << 24) - 1;

    private static final int MAX_COHORT = 10_000;
    private static final int HEAP_BYTES_PER_COHORT = 64;

    /** Those that were forgotten together. Their traces are sorted. */
    private static final class Cohort {
        final long lastWriteSeconds;
        final long[] traces;

        Cohort(long lastWriteSeconds, long[] traces) {
            this.lastWriteSeconds = lastWriteSeconds;
            this.traces = traces;
            Arrays.sort(traces);
        }
    }

    /** Oldest first. */
    private final List<Cohort> cohorts = new ArrayList<>();

    /** The last write of any producer whose trace went for lack of room, or -1. */
    private long untracedThroughSeconds = -1;

    private int traces;

    static PushedOut read(ByteReader in) {
        PushedOut read = new PushedOut();
        read.untracedThroughSeconds = in.signedVarint();
        for (int left = in.count(); left > 0; left--) {
            long lastWriteSeconds = in.varint();
            long[] traces = new long[in.count()];
            Arrays.setAll(traces, i -> in.int64());
            read.add(new Cohort(lastWriteSeconds, traces));
        }
        return read;
    }

    void writeTo(ByteWriter out) {
        out.signedVarint(untracedThroughSeconds).varint(cohorts.size());
        for (Cohort cohort : cohorts) {
            out.varint(cohort.lastWriteSeconds).varint(cohort.traces.length);
            Arrays.stream(cohort.traces).forEach(out::int64);
        }
    }

    /** In the order of their last writes, so that the oldest traces go first if there isn't room for all. */
    void add(List<ProducerState> forgotten) {
        List<ProducerState> sorted = new ArrayList<>(forgotten);
        sorted.sort(Comparator.comparingLong(ProducerState::lastWriteSeconds));
        for (int from = 0; from < sorted.size(); from += MAX_COHORT) {
            addCohort(sorted.subList(from, Math.min(sorted.size(), from + MAX_COHORT)));
        }
    }

    private void addCohort(List<ProducerState> forgotten) {
        add(new Cohort(
                forgotten.stream()
                        .mapToLong(ProducerState::lastWriteSeconds)
                        .max()
                        .orElseThrow(),
                forgotten.stream()
                        .mapToLong(each -> keyOf(each.id, each.epoch) | ((each.lastSequence() + 1L) & SEQUENCE_MASK))
                        .toArray()));
    }

    /** Drops what is over a day old, and says whether there was any. */
    boolean expire(long wallSeconds) {
        int before = traces;
        cohorts.removeIf(cohort -> !isRecent(cohort.lastWriteSeconds, wallSeconds));
        traces = cohorts.stream().mapToInt(cohort -> cohort.traces.length).sum();
        return traces < before;
    }

    boolean isEmpty() {
        return traces == 0;
    }

    int heapBytes() {
        return (cohorts.size() + 1) * HEAP_BYTES_PER_COHORT + traces * Long.BYTES;
    }

    Verdict judge(Append append, long wallMillis) {
        long next = nextSequenceOf(append.producer(), append.producerEpoch());
        if (next >= 0) {
            long behind = (next - append.sequence()) & SEQUENCE_MASK;
            // A later epoch may have had the same records under other numbers.
            if (behind == 0 && nextSequenceOf(append.producer(), append.producerEpoch() + 1) < 0) {
                return Verdict.NEXT;
            }
            return behind > 0 && behind <= SEQUENCE_MASK / 2 ? Verdict.REPEATS : Verdict.NEW;
        }
        boolean mayHaveHadATrace = untracedThroughSeconds >= 0
                && isRecent(untracedThroughSeconds, wallMillis / 1000)
                && ProducerIds.issuedAtMillis(append.producer(), wallMillis) / 1000
                        <= untracedThroughSeconds + TopicProducers.SKEW_SECONDS;
        return mayHaveHadATrace ? Verdict.UNTRACED : Verdict.NEW;
    }

    /** Its low bits, by the latest trace, or -1 without one. */
    private long nextSequenceOf(long producer, int epoch) {
        long key = keyOf(producer, epoch);
        for (int i = cohorts.size() - 1; i >= 0; i--) {
            long[] sorted = cohorts.get(i).traces;
            int found = Arrays.binarySearch(sorted, key);
            int slot = found < 0 ? -found - 1 : found;
            if (slot < sorted.length && (sorted[slot] & ~SEQUENCE_MASK) == key) {
                return sorted[slot] & SEQUENCE_MASK;
            }
        }
        return -1;
    }

    static boolean isRecent(long seconds, long wallSeconds) {
        return Math.abs(wallSeconds - seconds) <= ProducerState.MEMORY_SECONDS;
    }

    private void add(Cohort cohort) {
        cohorts.add(cohort);
        traces += cohort.traces.length;
        while (traces > MAX_TRACES) {
            Cohort oldest = cohorts.remove(0);
            traces -= oldest.traces.length;
            untracedThroughSeconds = Math.max(untracedThroughSeconds, oldest.lastWriteSeconds);
        }
    }

    private static long keyOf(long producer, int epoch) {
        return TopicNames.hash(producer + "/" + epoch) & ~SEQUENCE_MASK;
    }
}
