package io.cleave.core.node.state;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Members' latest batches, until their feed has them, so that they needn't be read back from the log. None is part of a transaction. */
public final class BatchesInHand {
    private static final long MOST_BYTES = 16 << 20;
    private static final int LARGEST_BATCH_BYTES = 64 << 10;

    /** With its member's entry. */
    private static final int BYTES_PER_BATCH = 250;

    /** @param batches without gaps between them, and at least one */
    private record Run(long life, Deque<StoredBatch> batches) {}

    /** By hash. The oldest comes first. */
    private final Map<Long, Run> runs = new LinkedHashMap<>();

    private long bytes;

    /** For a batch that has just been stored, and whose bytes nobody changes. */
    public void add(PartitionRef member, StoredBatch batch) {
        if (batch.batch().length > LARGEST_BATCH_BYTES) {
            return;
        }
        Run run = runs.get(member.hash());
        if (run == null || run.life != member.life() || run.batches.getLast().end() != batch.offset()) {
            forget(member.hash());
            run = new Run(member.life(), new ArrayDeque<>(2));
            runs.put(member.hash(), run);
        }
        run.batches.add(batch);
        bytes += bytesOf(batch);
        while (bytes > MOST_BYTES) {
            forget(runs.keySet().iterator().next());
        }
    }

    /** Empty unless one begins at that offset. */
    public List<StoredBatch> from(PartitionRef member, long offset) {
        forgetBefore(member.hash(), offset);
        Run run = runs.get(member.hash());
        return run != null
                        && run.life == member.life()
                        && run.batches.getFirst().offset() == offset
                ? List.copyOf(run.batches)
                : List.of();
    }

    public void forgetBefore(long hash, long offset) {
        Run run = runs.get(hash);
        while (run != null && run.batches.getFirst().end() <= offset) {
            bytes -= bytesOf(run.batches.removeFirst());
            if (run.batches.isEmpty()) {
                runs.remove(hash);
                return;
            }
        }
    }

    public void forget(long hash) {
        forgetBefore(hash, Long.MAX_VALUE);
    }

    /** After a loss, offsets may be used again. */
    void clear() {
        runs.clear();
        bytes = 0;
    }

    private static int bytesOf(StoredBatch batch) {
        return BYTES_PER_BATCH + batch.batch().length;
    }
}
