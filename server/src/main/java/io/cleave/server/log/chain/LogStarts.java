package io.cleave.server.log.chain;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Sets;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.time.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Says where logs start, and reads each one's chain at most once a second for that. It never gives an earlier start than
 * a former owner of this node's topics did: a source tells what it knew, and a dead owner leaves {@link Doubts}. Safe for
 * any thread.
 */
public final class LogStarts {
    private static final long TIMEOUT_MILLIS = 500;
    private static final Duration REMEMBERED_FOR = Duration.ofSeconds(1);
    private static final long GONE = Chain.REMOVED.firstKept();

    /** A read says nothing about a doubt that was raised after it began. */
    private record Read(long logId, long doubtsRaised) {}

    private final ChainStore chains;
    private final LoadingCache<Read, CompletableFuture<Chain>> recentReads;
    private final Scheduler scheduler;
    private final Set<Long> inherited = new HashSet<>();
    private final Map<Long, Long> toldStarts = new ConcurrentHashMap<>();

    /** For each node, the latest of its logs that a source knew to be gone. */
    private final Map<Integer, Long> toldRemovals = new ConcurrentHashMap<>();

    /** Until then the store isn't waited for, since the latest read failed. */
    private volatile long awayUntilNanos;

    public LogStarts(ChainStore chains, Scheduler scheduler) {
        this.chains = chains;
        this.scheduler = scheduler;
        awayUntilNanos = scheduler.nanos();
        // Not asMap().computeIfAbsent, which counts as a write, so that a busy log's read would never expire.
        recentReads = CacheBuilder.newBuilder()
                .ticker(new Ticker() {
                    @Override
                    public long read() {
                        return scheduler.nanos();
                    }
                })
                .expireAfterWrite(REMEMBERED_FOR)
                .build(CacheLoader.from(this::read));
    }

    /**
     * Without the store it goes by what it last knew, which at worst sends a reader to records that have just gone. It
     * fails instead if a former owner may have known more, unless a peer has read the chain since that owner's end.
     */
    public CompletableFuture<Long> firstKept(long logId) {
        CompletableFuture<Chain> read =
                recentReads.getUnchecked(new Read(logId, chains.doubts().raised()));
        boolean away = scheduler.nanos() - awayUntilNanos < 0;
        if (chains.doubts().isOpen(logId)) {
            return away && chains.borrowed().isCurrent(logId)
                    ? CompletableFuture.completedFuture(borrowedStart(logId))
                    : read.thenApply(chain -> latestKnown(logId))
                            .exceptionallyCompose(failure -> settleByPeers(logId, failure));
        }
        return away
                ? withoutTheStore(logId)
                : read.thenApply(chain -> latestKnown(logId)).exceptionallyCompose(failure -> withoutTheStore(logId));
    }

    /** It costs a write to the store, since only a read that follows one can't be stale. */
    public CompletableFuture<Long> firstKeptAfresh(long logId) {
        return chains.readAfresh(logId).thenApply(chain -> Math.max(chain.firstKept(), latestKnown(logId)));
    }

    /** As {@code Logs.agedEntries}. */
    public CompletableFuture<LongUnaryOperator> agedEntries(long logId) {
        return chains.read(logId)
                .thenApply(chain -> ageMs -> chain.ledgers().stream()
                        .filter(ledger -> !ledger.isOpen() && ledger.ageMs() >= ageMs)
                        .mapToLong(Ledger::end)
                        .max()
                        .orElse(0));
    }

    private CompletableFuture<Long> withoutTheStore(long logId) {
        return chains.borrowed().newest(logId).equals(Chain.UNWRITTEN)
                ? chains.borrowed().ask(logId).thenApply(asked -> borrowedStart(logId))
                : CompletableFuture.completedFuture(borrowedStart(logId));
    }

    private CompletableFuture<Long> settleByPeers(long logId, Throwable storeFailure) {
        return chains.borrowed()
                .ask(logId)
                .thenCompose(asked -> chains.borrowed().isCurrent(logId) || latestKnown(logId) == GONE
                        ? CompletableFuture.completedFuture(borrowedStart(logId))
                        : CompletableFuture.failedFuture(storeFailure));
    }

    /** It is noted as told, so that it outlasts the loan and goes with a hand-over. */
    private long borrowedStart(long logId) {
        long start = chains.borrowed().newest(logId).firstKept();
        if (start > latestKnown(logId)) {
            toldStarts.merge(logId, start, Math::max);
        }
        return latestKnown(logId);
    }

    /** For a log that has been closed, so that its writer answers nobody any more, before its topics are served here. */
    public synchronized void inherit(long logId) {
        if (inherited.add(logId)) {
            chains.doubts().raise();
        }
    }

    /** It leaves out packs, since no topic starts where one of those does. */
    public KnownStarts known() {
        boolean inDoubt = chains.doubts().anyOpen();
        List<KnownStarts.Start> trimmed =
                Sets.union(chains.rememberedLogIds(), Set.copyOf(toldStarts.keySet())).stream()
                        .filter(logId -> !PackTiers.isPack(logId))
                        .map(logId -> new KnownStarts.Start(logId, latestKnown(logId)))
                        .filter(start -> start.firstKept() > 0 && start.firstKept() != GONE)
                        .toList();
        // Afterwards, so that a log that is removed meanwhile is in one of the lists.
        List<Long> removed = Stream.concat(
                        toldRemovals.values().stream(),
                        chains.removed().nodes().stream()
                                .filter(each -> each.tier() == PackTiers.NONE)
                                .map(each -> new Incarnation(each.node(), each.tableVersion()).logId()))
                .distinct()
                .toList();
        return new KnownStarts(trimmed, removed, inDoubt);
    }

    public void learn(KnownStarts known) {
        known.trimmed().forEach(start -> toldStarts.merge(start.logId(), start.firstKept(), Math::max));
        for (long logId : known.removed()) {
            toldRemovals.merge(Incarnation.ofLog(logId).node(), logId, Math::max);
        }
        if (!known.removed().isEmpty()) {
            toldStarts.keySet().removeIf(this::wasToldIsGone);
        }
        if (known.inDoubt()) {
            chains.doubts().raise();
        }
    }

    private long latestKnown(long logId) {
        long start = Math.max(chains.remembered(logId).firstKept(), toldStarts.getOrDefault(logId, 0L));
        return wasToldIsGone(logId) ? GONE : start;
    }

    private boolean wasToldIsGone(long logId) {
        return logId <= toldRemovals.getOrDefault(Incarnation.ofLog(logId).node(), Long.MIN_VALUE);
    }

    private CompletableFuture<Chain> read(Read asked) {
        return scheduler.withTimeout(chains.read(asked.logId()), TIMEOUT_MILLIS).whenComplete((chain, failure) -> {
            awayUntilNanos = scheduler.nanos() + (failure == null ? 0 : REMEMBERED_FOR.toNanos());
            if (failure == null) {
                chains.doubts().settle(asked.logId(), asked.doubtsRaised());
            }
        });
    }
}
