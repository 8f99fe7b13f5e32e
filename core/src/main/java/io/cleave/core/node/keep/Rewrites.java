package io.cleave.core.node.keep;

import io.cleave.core.Bugs;
import io.cleave.core.archive.Archive;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.SoundEntries;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.rewrite.PackRules;
import io.cleave.core.rewrite.Rewrite;
import io.cleave.core.rewrite.RewriteLimits;
import io.cleave.core.rewrite.RewritePlan;
import io.cleave.core.rewrite.RewriteSite;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.core.topic.AgesInLogs;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.CompactionState;
import io.cleave.core.topic.LossCut;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicRetention;
import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rewrites that an owner has under way, at most one for each hash. */
final class Rewrites {
    /** Hears on the node's thread how one has ended. */
    interface Listener {
        void ended(Topic topic, long bytesWritten, @Nullable Throwable failure);
    }

    private static final int GENTLE_SHARE = 16;

    final RewriteLane lane;
    final RewriteOutbox outbox;
    final PackLogs packs;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final TopicStore store;
    private final RewriteLimits limits;
    private final Set<Long> running = new HashSet<>();
    private final Set<Long> awaited = new HashSet<>();

    /** By log id. Each was asked for in the present round, so one read of the store serves all the topics. */
    private Map<Long, CompletableFuture<Long>> firstKept = new ConcurrentHashMap<>();

    /** By log id, for the topics that are being checked after a loss. */
    private Map<Long, CompletableFuture<SoundEntries>> soundEntries = new ConcurrentHashMap<>();

    /** By log id, for the topics that are being secured. */
    private Map<Long, CompletableFuture<LongUnaryOperator>> agedEntries = new ConcurrentHashMap<>();

    private long heapBytes;

    Rewrites(
            OwnerState state,
            NodeEnvironment environment,
            TopicStore store,
            RewriteLimits limits,
            Runnable whenFenced) {
        this.state = state;
        this.environment = environment;
        this.store = store;
        this.limits = limits;
        lane = new RewriteLane(environment.background());
        packs = new PackLogs(state, environment, whenFenced);
        outbox = new RewriteOutbox(state, environment.mailbox(), lane, packs, limits.bytesPerEntry());
    }

    void roundBegins() {
        firstKept = new ConcurrentHashMap<>();
        outbox.roundBegins();
    }

    /** There are topics to check for which what was known of the logs may be too old. */
    void lookAtLogsAgain() {
        soundEntries = new ConcurrentHashMap<>();
    }

    boolean isRunning(long hash) {
        return !running.isEmpty() && running.contains(hash);
    }

    /** Edits wait for the rewrites of these hashes, which are running or about to. */
    void await(Set<Long> hashes) {
        if (!hashes.isEmpty()) {
            awaited.addAll(hashes);
        }
    }

    boolean writesPacks() {
        return limits.packs() && state.log.formatLevel() >= FormatLevel.NINTH;
    }

    boolean isAwaited() {
        awaited.retainAll(running);
        return !awaited.isEmpty();
    }

    boolean hasRoom() {
        return heapBytes <= limits.memoryBytes() / 2 && !outbox.lacksRoom();
    }

    /** So few are under way that appends hardly notice them. */
    boolean areFew() {
        return heapBytes <= limits.memoryBytes() / GENTLE_SHARE;
    }

    void start(Topic topic, RewritePlan plan, Listener listener) {
        topic.hold();
        long bytes = plan.heapBytes(limits);
        agedEntries = running.isEmpty() && !agedEntries.isEmpty() ? new ConcurrentHashMap<>() : agedEntries;
        heapBytes += bytes;
        running.add(topic.hash());
        Site site = new Site(topic, plan.pass() != null);
        state.log.afterDurable(() -> {
            var unused = (plan.followsLoss()
                            ? site.mend(plan)
                            : site.findAges(plan).thenCompose(found -> new Rewrite(plan, site).run()))
                    .whenCompleteAsync(
                            Bugs.guarded((done, failure) -> {
                                heapBytes -= bytes;
                                running.remove(topic.hash());
                                awaited.remove(topic.hash());
                                if (failure != null) {
                                    site.countAgesMeanwhile();
                                    site.logStarts.clear();
                                    site.aged.clear();
                                    site.sound.values().removeIf(CompletableFuture::isCompletedExceptionally);
                                }
                                listener.ended(topic, site.bytesWritten, failure);
                                state.topics.release(topic);
                            }),
                            environment.mailbox());
        });
    }

    /** A search after a loss must find a thinned topic's blocks in the order in which they were written, which takes one log. */
    static boolean fitsPacks(Topic topic) {
        Archive archive = topic.archive();
        return !topic.settings().compacts()
                && (archive == null || archive.cleaned().thinnedTo() == 0);
    }

    private PackRules rulesFor(Topic topic) {
        Table table = state.table();
        boolean mayPack = writesPacks()
                && !state.log.isOutOfSpace()
                && !packs.isOutOfSpace()
                && table.retention().leavesTimeForPacks(table.logRetention().ageMs())
                && fitsPacks(topic);
        return mayPack
                ? new PackRules(
                        table.logRetention().ageMs(), store.keeping.retentionMsOf(topic), TopicRetention.agesOf(topic))
                : PackRules.OFF;
    }

    private final class Site implements RewriteSite {
        private static final int LOSSES_LOGGED = 20;

        private final Map<Long, CompletableFuture<Long>> logStarts = firstKept;
        private final Map<Long, CompletableFuture<SoundEntries>> sound = soundEntries;
        private final Topic topic;
        private final TopicSettings settings;
        private final boolean compacts;
        private final Map<Long, CompletableFuture<LongUnaryOperator>> aged = agedEntries;
        private final long clusterRetentionMs = state.table().retention().ageMs();
        private final boolean allowsGaps = state.log.formatLevel() >= FormatLevel.SIXTH;
        private final long startAtFirst;
        private final PackRules packing;

        /** Only for the node's thread. */
        private final Set<Integer> tiersUsed = new TreeSet<>();

        /** The first offset of each run of lost records, and the one after its last. */
        private final NavigableMap<Long, Long> losses = new TreeMap<>();

        private @Nullable Archive archive;
        private @Nullable RecordAges ages;
        private long bytesWritten;

        Site(Topic topic, boolean compacts) {
            this.topic = topic;
            this.compacts = compacts;
            settings = topic.settings();
            startAtFirst = topic.start();
            packing = rulesFor(topic);
            archive = topic.archive();
        }

        /** One with a retention of its own is counting already. */
        private boolean hasAgedWithItsLogs() {
            return archive == null
                    && !settings.hasOwnRetention()
                    && settings.retentionMs(clusterRetentionMs) == clusterRetentionMs;
        }

        /** After a failure. Its old records would otherwise stay for as long as it can't be secured. */
        void countAgesMeanwhile() {
            boolean isNews = ages != null || !TopicRetention.hasAges(topic);
            if (isNews && hasAgedWithItsLogs() && isCurrent() && topic.mayHaveRecords() && !state.log.isOutOfSpace()) {
                TopicRetention.takeOverAges(
                        topic,
                        ages == null ? new RecordAges() : ages,
                        environment.clock().nanos());
                store.replaceWith(topic);
            }
        }

        CompletableFuture<Void> findAges(RewritePlan plan) {
            if (!hasAgedWithItsLogs()) {
                return CompletableFuture.completedFuture(null);
            }
            return CompletableFuture.completedFuture(plan.view())
                    .thenComposeAsync(
                            view -> AgesInLogs.of(
                                    view,
                                    clusterRetentionMs,
                                    logs(),
                                    logId -> aged.computeIfAbsent(logId, environment.logs()::agedEntries),
                                    lane),
                            lane)
                    .thenAccept(found -> ages = found)
                    .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                            ? CompletableFuture.completedFuture(null)
                            : CompletableFuture.failedFuture(failure));
        }

        /** Rewrites the topic only if a loss may have touched it. */
        CompletableFuture<Void> mend(RewritePlan plan) {
            LossCut lossCut =
                    new LossCut(plan.view(), logs(), logId -> sound.computeIfAbsent(logId, logs()::soundEntries));
            return CompletableFuture.completedFuture(lossCut)
                    .thenComposeAsync(LossCut::find, lane)
                    .thenCompose(cut -> cut.isEmpty()
                            ? CompletableFuture.completedFuture(null)
                            : new Rewrite(plan.afterLoss(logId -> cut.getOrDefault(logId, 0L)), this).run());
        }

        @Override
        public LogReader logs() {
            return environment.logs();
        }

        @Override
        public BatchFormat format() {
            return environment.batches();
        }

        @Override
        public RewriteLimits limits() {
            return limits;
        }

        @Override
        public boolean allowsGaps() {
            return allowsGaps;
        }

        @Override
        public Executor worker() {
            return lane;
        }

        @Override
        public CompletableFuture<Long> firstKept(long logId) {
            return logStarts.computeIfAbsent(logId, environment.logs()::firstKeptAfresh);
        }

        @Override
        public PackRules packing() {
            return packing;
        }

        @Override
        public CompletableFuture<RecordPosition> write(int tier, RecordKind kind, byte[] body) {
            return outbox.add(() -> {
                // On full disks only the node's own log is held to the round's allowance.
                if (!isCurrent() || (tier != PackTiers.NONE && (state.log.isOutOfSpace() || packs.isOutOfSpace()))) {
                    return null;
                }
                bytesWritten += body.length;
                if (tier != PackTiers.NONE) {
                    tiersUsed.add(tier);
                    return packs.add(tier, kind, body);
                }
                state.log.begin(kind).raw(body, 0, body.length);
                return state.log.end();
            });
        }

        @Override
        public CompletableFuture<Void> publish(Archive rewritten, long start) {
            if (!limits.packs()) {
                return putInPlace(rewritten, start);
            }
            CompletableFuture<Void> durable = new CompletableFuture<>();
            environment
                    .mailbox()
                    .execute(() -> packs.afterDurable(List.copyOf(tiersUsed).iterator(), () -> durable.complete(null)));
            return durable.thenCompose(all -> putInPlace(rewritten, start));
        }

        private CompletableFuture<Void> putInPlace(Archive rewritten, long start) {
            return outbox.<Archive>add(() -> {
                        if (!isCurrent()) {
                            return null;
                        }
                        state.unfed.enrol(topic);
                        topic.deleteBefore(start);
                        if (archive != null) {
                            new CompactionState(topic, archive).prepareFor(rewritten);
                        }
                        topic.keepWith(rewritten);
                        if (ages != null) {
                            TopicRetention.takeOverAges(
                                    topic, ages, environment.clock().nanos());
                        }
                        archive = topic.archive();
                        store.replaceWith(topic);
                        reportLosses();
                        return rewritten;
                    })
                    .thenRun(() -> {});
        }

        @Override
        public synchronized void writtenOff(long from, long to) {
            Map.Entry<Long, Long> before = losses.floorEntry(from);
            losses.merge(before != null && before.getValue() >= from ? before.getKey() : from, to, Math::max);
        }

        private synchronized void reportLosses() {
            if (!losses.isEmpty()) {
                environment
                        .events()
                        .accept("the kept topic %s has lost its records at the offsets %s%s, and goes on without them"
                                .formatted(
                                        topic.ref().label(),
                                        losses.entrySet().stream()
                                                .limit(LOSSES_LOGGED)
                                                .map(run -> run.getKey() + " to " + (run.getValue() - 1))
                                                .collect(Collectors.joining(", ")),
                                        losses.size() > LOSSES_LOGGED
                                                ? " and others before "
                                                        + losses.lastEntry().getValue()
                                                : ""));
            }
        }

        /** A topic that has been with another owner meanwhile is another object. */
        private boolean isCurrent() {
            return topic.equals(state.served(topic.hash()))
                    && topic.start() >= startAtFirst
                    && Objects.equals(topic.archive(), archive)
                    && (!compacts || topic.settings().values().equals(settings.values()));
        }
    }
}
