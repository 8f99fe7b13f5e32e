package io.cleave.core.topic;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Reads batches of many topics in one pass in log order, so that an entry that they share is read once. Each topic gets its
 * own in its own order. Places beyond a limit aren't delivered, but may be read ahead.
 */
public final class BatchPass implements RecordSink {
    /** Takes one topic's batches. It is called as a {@link RecordSink} is, and returns whether the whole pass goes on. */
    public interface Receiver {
        /** The buffer is lent only for this call. */
        boolean accept(AppendRecord header, ByteBuffer batch);

        /** It is given nothing after this. */
        boolean failed(Throwable cause);
    }

    /**
     * One topic's part.
     *
     * @param bytesPerRecord a guess. The limits are applied to sizes guessed by it, so a receiver must count for itself
     */
    public record Run(List<BatchPlace> places, double bytesPerRecord, long maxBytes, Receiver receiver) {}

    private static final class Progress implements Comparable<Progress> {
        final Run run;
        RecordPosition head;
        int planned;
        long plannedBytes;
        int delivered;
        boolean failed;

        Progress(Run run) {
            this.run = run;
            head = run.places().get(0).position();
        }

        @Override
        public int compareTo(Progress other) {
            return head.compareTo(other.head);
        }
    }

    /** Whose each wanted position is. */
    private final List<Progress> owners = new ArrayList<>();

    private BatchPass() {}

    /** Completes as {@link LogReader#readRecords} does. The first batch is delivered whatever its size. */
    public static CompletableFuture<Void> read(LogReader logs, List<Run> runs, long maxBytes) {
        BatchPass pass = new BatchPass();
        RecordRequest request = pass.plan(runs, maxBytes);
        return request.wanted() == 0 ? CompletableFuture.completedFuture(null) : logs.readRecords(request, pass);
    }

    private RecordRequest plan(List<Run> runs, long maxBytes) {
        PriorityQueue<Progress> heads = new PriorityQueue<>(1 + runs.size());
        for (Run run : runs) {
            if (!run.places().isEmpty()) {
                heads.add(new Progress(run));
            }
        }
        List<RecordPosition> positions = new ArrayList<>();
        List<RecordPosition> ahead = new ArrayList<>();
        long wantedBytes = 0;
        boolean full = false;
        for (Progress next = heads.poll(); next != null; next = heads.poll()) {
            Run run = next.run;
            long bytes = (long) Math.ceil(run.places().get(next.planned++).records() * run.bytesPerRecord());
            next.plannedBytes += bytes;
            // A batch that is guessed to fit by half may fit whole.
            boolean fitsRun = next.planned == 1 || next.plannedBytes - bytes / 2 <= run.maxBytes();
            full |= fitsRun && !positions.isEmpty() && wantedBytes + bytes / 2 > maxBytes;
            if (fitsRun && !full) {
                positions.add(next.head);
                owners.add(next);
                wantedBytes += bytes;
            } else {
                ahead.add(next.head);
            }
            if (next.planned < run.places().size()) {
                next.head = run.places().get(next.planned).position();
                heads.add(next);
            }
        }
        positions.addAll(ahead);
        return new RecordRequest(positions, owners.size(), wantedBytes);
    }

    @Override
    public boolean accept(int index, ByteBuffer record) {
        Progress owner = owners.get(index);
        if (owner.failed) {
            return true;
        }
        AppendRecord header;
        try {
            header = owner.run.places().get(owner.delivered++).open(record);
        } catch (MalformedException e) {
            return failed(index, e);
        }
        return owner.run.receiver().accept(header, record);
    }

    @Override
    public boolean stillWants(int index) {
        return !owners.get(index).failed;
    }

    @Override
    public boolean failed(int index, Throwable cause) {
        Progress owner = owners.get(index);
        boolean knows = owner.failed;
        owner.failed = true;
        return knows || owner.run.receiver().failed(cause);
    }
}
