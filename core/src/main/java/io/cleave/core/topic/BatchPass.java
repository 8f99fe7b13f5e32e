package io.cleave.core.topic;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads batches of many topics in one pass in log order, so that an entry that they share is read once. Each topic gets its
 * own in its own order. Places beyond a limit aren't delivered, but may be read ahead.
 */
public final class BatchPass implements RecordSink {
    /** Takes one topic's batches. It is called as a {@link RecordSink} is, and returns whether the whole pass goes on. */
    public interface Receiver {
        /** A guess at the size of all its batches. It is told before the first. */
        default void expect(long bytes) {}

        /** The buffer is lent only for this call. */
        boolean accept(AppendRecord header, ByteBuffer batch);

        /** It is given nothing after this. */
        boolean failed(Throwable cause);

        /** See {@link RecordSink#hasTimeFor}. */
        default boolean hasTime() {
            return true;
        }
    }

    /**
     * One topic's part.
     *
     * @param bytesPerRecord a guess. The limits are applied to sizes guessed by it, so a receiver must count for itself
     */
    public record Run(List<BatchPlace> places, double bytesPerRecord, long maxBytes, Receiver receiver) {}

    private static final class Progress {
        final Run run;
        long plannedBytes;
        long wantedBytes;
        boolean failed;

        Progress(Run run) {
            this.run = run;
        }
    }

    /**
     * One batch. It repeats its position, so that sorting follows no references.
     *
     * @param moves how often its run has changed logs before it. A later log needn't have a higher id
     */
    private record Step(int moves, long logId, long entry, int at, Progress owner, BatchPlace place)
            implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            if (moves != other.moves) {
                return Integer.compare(moves, other.moves);
            } else if (logId != other.logId) {
                return Long.compare(logId, other.logId);
            }
            return entry != other.entry ? Long.compare(entry, other.entry) : Integer.compare(at, other.at);
        }
    }

    private final List<Step> wanted = new ArrayList<>();

    private BatchPass() {}

    /** Completes as {@link LogReader#readRecords} does. The first batch is delivered whatever its size. */
    public static CompletableFuture<Void> read(LogReader logs, List<Run> runs, long maxBytes) {
        BatchPass pass = new BatchPass();
        RecordRequest request = pass.plan(runs, maxBytes);
        return request.wanted() == 0 ? CompletableFuture.completedFuture(null) : logs.readRecords(request, pass);
    }

    private static List<Step> inLogOrder(List<Progress> runs) {
        List<Step> steps = new ArrayList<>(
                runs.stream().mapToInt(each -> each.run.places().size()).sum());
        for (Progress owner : runs) {
            int moves = 0;
            RecordPosition last = null;
            for (BatchPlace place : owner.run.places()) {
                RecordPosition at = place.position();
                moves += last != null && (at.logId() != last.logId() || at.compareTo(last) < 0) ? 1 : 0;
                steps.add(new Step(moves, at.logId(), at.entry(), at.at(), owner, place));
                last = at;
            }
        }
        steps.sort(null);
        return steps;
    }

    private RecordRequest plan(List<Run> runs, long maxBytes) {
        List<Progress> owners = runs.stream().map(Progress::new).toList();
        List<Step> steps = inLogOrder(owners);
        List<RecordPosition> positions = new ArrayList<>(steps.size());
        List<RecordPosition> ahead = new ArrayList<>();
        long wantedBytes = 0;
        boolean full = false;
        for (Step step : steps) {
            Progress owner = step.owner();
            long bytes = (long) Math.max(1, Math.ceil(step.place().records() * owner.run.bytesPerRecord()));
            // A batch that is guessed to fit by half may fit whole.
            boolean fitsRun = owner.plannedBytes == 0 || owner.plannedBytes + bytes - bytes / 2 <= owner.run.maxBytes();
            owner.plannedBytes += bytes;
            full |= fitsRun && !positions.isEmpty() && wantedBytes + bytes / 2 > maxBytes;
            if (fitsRun && !full) {
                positions.add(step.place().position());
                wanted.add(step);
                wantedBytes += bytes;
                owner.wantedBytes += bytes;
            } else {
                ahead.add(step.place().position());
            }
        }
        positions.addAll(ahead);
        owners.forEach(owner -> owner.run.receiver().expect(owner.wantedBytes));
        return new RecordRequest(positions, wanted.size(), wantedBytes);
    }

    @Override
    public boolean accept(int index, ByteBuffer record) {
        Progress owner = wanted.get(index).owner();
        if (owner.failed) {
            return true;
        }
        AppendRecord header;
        try {
            header = wanted.get(index).place().open(record);
        } catch (MalformedException e) {
            return failed(index, e);
        }
        return owner.run.receiver().accept(header, record);
    }

    @Override
    public boolean hasTimeFor(int index) {
        return wanted.get(index).owner().run.receiver().hasTime();
    }

    @Override
    public boolean stillWants(int index) {
        return !wanted.get(index).owner().failed;
    }

    @Override
    public boolean failed(int index, Throwable cause) {
        Progress owner = wanted.get(index).owner();
        boolean knows = owner.failed;
        owner.failed = true;
        return knows || owner.run.receiver().failed(cause);
    }
}
