package io.cleave.core.sim;

import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.rewrite.RewriteLimits;
import io.cleave.core.table.LogCut;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Topics that outlive their logs, for a simulation with the real log. Each keeps checking its records against what is left. */
public final class KeptTraffic {
    private final Cluster cluster;
    private final List<String> names;
    private final List<KeptTopic> topics;

    /**
     * @param logAgeMs each topic's retention is longer, or has no end
     * @param starts gives, as of the call, the first entry of each log that hasn't been dropped
     */
    public KeptTraffic(Cluster cluster, long logAgeMs, Supplier<LongUnaryOperator> starts) {
        this.cluster = cluster;
        World world = cluster.world;
        names = LongStream.range(0, world.between(1, 5))
                .mapToObj(i -> "kept/" + i)
                .toList();
        Readers readers = new Readers(cluster, starts);
        topics = names.stream()
                .map(name -> new KeptTopic(
                        cluster,
                        name,
                        readers,
                        world.chance(0.3) ? KeptRecords.NEVER : world.between(2 * logAgeMs, 12 * logAgeMs)))
                .toList();
    }

    public static ClusterShape withPacks(ClusterShape shape, World world) {
        return shape.withLimits(shape.limits()
                .withRewrites(new RewriteLimits(
                        (int) world.between(200, 4000), 20_000, 2000, 8000, 4, 4000, 1000, 300, 8 << 20, true)));
    }

    public List<String> names() {
        return names;
    }

    public void stopChanging() {
        topics.forEach(KeptTopic::stopChanging);
    }

    /** Has every record deleted, and insists on that. */
    public void deleteAll() {
        topics.forEach(KeptTopic::deleteAll);
    }

    public boolean areEmpty() {
        return topics.stream().allMatch(KeptTopic::isEmpty);
    }

    public boolean wereAllReadSince(long time) {
        return topics.stream().allMatch(topic -> topic.wasReadSince(time));
    }

    public CompletableFuture<?> readAnyArchive(LogReader logs) {
        return cluster.world.any(topics).readArchive(logs);
    }

    private record Readers(Cluster cluster, Supplier<LongUnaryOperator> starts) implements KeptTopic.Readers {
        @Override
        public LogReader unreleased() {
            LongUnaryOperator kept = starts.get();
            LogCut released = cluster.store.table().rounds().released();
            return readerFrom(logId -> Math.max(kept.applyAsLong(logId), released.of(logId)));
        }

        @Override
        public LogReader readerFrom(LongUnaryOperator from) {
            return new Shortened(cluster.logs.instant(), from);
        }
    }

    private record Shortened(LogReader whole, LongUnaryOperator starts) implements LogReader {
        @Override
        public CompletableFuture<byte[]> readEntry(long logId, long entry) {
            return unlessGone(logId, entry).thenCompose(left -> whole.readEntry(logId, entry));
        }

        @Override
        public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
            return unlessGone(logId, entry).thenCompose(left -> whole.readRecord(logId, entry, position));
        }

        @Override
        public CompletableFuture<Long> firstKept(long logId) {
            return CompletableFuture.completedFuture(starts.applyAsLong(logId));
        }

        private CompletableFuture<Void> unlessGone(long logId, long entry) {
            return entry < starts.applyAsLong(logId)
                    ? CompletableFuture.failedFuture(new Expired(logId, entry))
                    : CompletableFuture.completedFuture(null);
        }
    }
}
