package io.cleave.core.sim;

import io.cleave.core.log.LogReader;
import io.cleave.core.sim.KeyedBatches.Row;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** All that has been written to one topic, and what its settings have allowed to go. It judges each view of the topic. */
final class KeptRecords {
    static final long NEVER = Long.MAX_VALUE / World.MS;

    private final World world;
    private final String topic;
    private final List<Row> written = new ArrayList<>();
    private final List<Long> sentAt = new ArrayList<>();

    /** By offset, when a view first lacked the record. */
    private final Map<Long, Long> goneSince = new HashMap<>();

    /** By a tombstone's offset, when a view was last asked for that had the value before it. */
    private final Map<Long, Long> hidSomethingAt = new HashMap<>();

    /** The weakest that have ever been asked for. */
    long retentionMs = NEVER;

    long lagMs;
    long tombstoneMs;
    long deletedBefore;

    /** Only records before this offset may have replaced others. */
    long compactedTo;

    KeptRecords(World world, String topic) {
        this.world = world;
        this.topic = topic;
    }

    long end() {
        return written.size();
    }

    Row add(int key, boolean isTombstone) {
        Row row = new Row(
                end(), key, isTombstone, world.random.nextInt(), world.now() / World.MS + world.random.nextInt(500));
        written.add(row);
        sentAt.add(world.now());
        return row;
    }

    /** Returns the batches that the view has. */
    List<StoredBatch> check(TopicView view, LogReader logs, long askedAt) {
        long start = await(view.start(logs));
        require(start <= deletedBefore || ageMs(start - 1) >= retentionMs, "lost: it starts at " + start);
        List<StoredBatch> batches = readAll(view, logs, start);
        NavigableMap<Long, Row> present = new TreeMap<>();
        batches.forEach(batch -> KeyedBatches.rowsOf(batch).forEach(row -> present.put(row.offset(), row)));
        present.headMap(start).clear();
        Map<Integer, Row> next = new HashMap<>();
        Set<Integer> deletedKeys = new HashSet<>();
        for (long offset = view.end() - 1; offset >= start; offset--) {
            Row row = written.get((int) offset);
            Row later = row.key() == KeyedBatches.NO_KEY ? null : next.put(row.key(), row);
            if (present.containsKey(offset)) {
                require(row.equals(present.get(offset)), "it has changed " + offset);
                require(!deletedKeys.contains(row.key()), "a deleted key has come back at " + offset);
                require(goneSince.getOrDefault(offset, askedAt) >= askedAt, "a record has come back at " + offset);
                if (later != null && later.isTombstone()) {
                    hidSomethingAt.merge(later.offset(), askedAt, Math::max);
                }
            } else {
                goneSince.putIfAbsent(offset, world.now());
                require(offset < view.end() - 1 && (replaces(later) || hasExpired(row)), "lost: it lacks " + offset);
                if (later == null) {
                    deletedKeys.add(row.key());
                }
            }
        }
        checkSearch(view, logs, present.values());
        return batches;
    }

    private boolean replaces(@Nullable Row later) {
        return later != null && later.offset() < compactedTo && ageMs(later.offset()) >= lagMs;
    }

    /** A reader that was given the old value must have had that long to get to the tombstone. */
    private boolean hasExpired(Row row) {
        long since = Math.max(sentAt.get((int) row.offset()), hidSomethingAt.getOrDefault(row.offset(), 0L));
        return row.isTombstone() && row.offset() < compactedTo && (world.now() - since) / World.MS >= tombstoneMs;
    }

    private List<StoredBatch> readAll(TopicView view, LogReader logs, long start) {
        List<StoredBatch> all = new ArrayList<>();
        for (long next = start; next < view.end(); ) {
            List<StoredBatch> some = await(view.read(logs, next, (int) world.between(1, 4000)));
            require(!some.isEmpty(), "lost: a reader is stuck at " + next);
            for (StoredBatch batch : some) {
                require(
                        batch.end() > next && (all.isEmpty() || batch.offset() >= next),
                        "a read from " + next + " goes back");
                all.add(batch);
                next = batch.end();
            }
        }
        return all;
    }

    private void checkSearch(TopicView view, LogReader logs, Collection<Row> present) {
        long highest = present.stream().mapToLong(Row::timestamp).max().orElse(0);
        long timestamp = world.chance(0.2) ? view.maxTimestamp() : world.random.nextLong(highest + 1);
        present.stream()
                .filter(row -> row.timestamp() >= Math.min(timestamp, highest))
                .findFirst()
                .ifPresent(answer -> require(
                        await(view.firstAtOrAfter(logs, timestamp))
                                .filter(batch -> batch.offset() <= answer.offset())
                                .isPresent(),
                        "a search by time passes " + answer));
    }

    private <T> T await(CompletableFuture<T> read) {
        try {
            return read.join();
        } catch (CompletionException e) {
            require(false, "lost: it needs what was released: " + e.getCause());
            throw e;
        }
    }

    long ageMs(long offset) {
        return (world.now() - sentAt.get((int) offset)) / World.MS;
    }

    private void require(boolean holds, String otherwise) {
        world.require(holds, () -> topic + ": " + otherwise);
    }
}
