package io.cleave.server.log;

import io.cleave.core.rollback.Acknowledged;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.AcknowledgedFile;
import io.cleave.server.loss.LossFolder;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers how far this node's logs were durable, also across a restart, and reports one that has been closed before
 * that. It does the same for the nodes that send it their notes, whose own disks may be among those that go back. It works with either engine, on threads of its own, and appends never wait for it.
 */
public final class WriterWitness implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WriterWitness.class);
    private static final Duration NOTE_EVERY = Duration.ofMillis(100);
    private static final Duration COMPARE_EVERY = Duration.ofSeconds(1);

    /** Beyond so many logs of one node that nobody has closed yet, the oldest is forgotten. */
    private static final int MAX_LOGS = 16;

    private final StoreSession store;
    private final ChainStore chains;
    private final StoreClock storeClock;
    private final Supplier<Table> tables;
    private final AcknowledgedFile file;
    private final LossFolder losses;
    private final NoteSender sender;
    private final Scheduler scheduler = Scheduler.SYSTEM;
    private final NavigableMap<Long, Acknowledged> unsettled = new ConcurrentSkipListMap<>();
    private volatile int reports;
    private List<Scheduler.Task> tasks = List.of();

    // Only for the thread that takes notes.
    private boolean loaded;
    private Map<Long, Long> lastSeen = Map.of();
    private List<Acknowledged> saved = List.of();

    public WriterWitness(Path dataDir, StoreSession store, Supplier<Table> tables, NoteSender sender) {
        this.sender = sender;
        this.store = store;
        this.tables = tables;
        chains = new ChainStore(store);
        storeClock = new StoreClock(chains, scheduler);
        file = new AcknowledgedFile(dataDir);
        losses = new LossFolder(dataDir);
    }

    /** @param acknowledged by log id, the entries that the node has taken for durable. While those are as given, it may take a second */
    public WriterWitness start(Function<Map<Long, Long>, CompletableFuture<Map<Long, Long>>> acknowledged) {
        tasks = List.of(
                repeat("log-note", NOTE_EVERY, () -> note(scheduler.await(acknowledged.apply(lastSeen)))),
                repeat("log-witness", COMPARE_EVERY, this::compare));
        return this;
    }

    /** Takes another writer's note. Any thread may call it. */
    public void keep(Acknowledged note) {
        unsettled.merge(note.logId(), note, (kept, other) -> other.entries() > kept.entries() ? other : kept);
    }

    /** How many of this node's reports of a loss stand, whichever witness made them. Any thread may ask. */
    public int reports() {
        return reports;
    }

    @Override
    public void close() {
        tasks.forEach(Scheduler.Task::stop);
    }

    private interface Step {
        void run() throws IOException, InterruptedException, ExecutionException, TimeoutException;
    }

    private Scheduler.Task repeat(String name, Duration pause, Step step) {
        return scheduler.repeat(name, Duration.ZERO, () -> {
            try {
                step.run();
            } catch (IOException | ExecutionException | TimeoutException e) {
                LOG.debug("{} will try again", name, e);
            }
            return pause;
        });
    }

    private void note(Map<Long, Long> entriesByLog)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Table table = tables.get();
        if (table.version() == 0) {
            return;
        }
        if (!loaded) {
            saved = file.read(table.clusterId());
            saved.forEach(this::keep);
            loaded = true;
        }
        if (table.formatLevel() >= FormatLevel.SIXTH && !entriesByLog.isEmpty()) {
            CompletableFuture<?> read = storeClock.readIfDue();
            // A node has just used the store when its log begins. No later note waits for it.
            if (lastSeen.isEmpty()) {
                scheduler.await(read);
            }
        }
        entriesByLog.forEach((logId, entries) -> {
            if (entries > lastSeen.getOrDefault(logId, 0L)) {
                unsettled.put(
                        logId,
                        new Acknowledged(
                                logId,
                                entries,
                                table.tableEpoch(),
                                System.currentTimeMillis(),
                                table.version(),
                                storeClock.millis()));
            }
        });
        lastSeen = entriesByLog;
        Map<Integer, Integer> logsByNode = new HashMap<>();
        unsettled
                .descendingKeySet()
                .removeIf(logId -> logsByNode.merge(Incarnation.ofLog(logId).node(), 1, Integer::sum) > MAX_LOGS);
        List<Acknowledged> now = List.copyOf(unsettled.values());
        if (table.formatLevel() >= FormatLevel.SIXTH) {
            sender.sendIfDue(now, table);
        }
        if (!now.equals(saved) && table.formatLevel() >= FormatLevel.SECOND) {
            file.write(table.clusterId(), now);
            saved = now;
        }
    }

    private void compare() throws IOException, InterruptedException, ExecutionException, TimeoutException {
        reports = losses.count();
        Table table = tables.get();
        for (Acknowledged log : unsettled.values()) {
            if (log.tableEpoch() < table.tableEpoch() && !sender.isOwn(log)) {
                // Only its writer's clock can tell whether the operator gave those entries up.
                unsettled.remove(log.logId(), log);
            } else if (!table.isLive(Incarnation.ofLog(log.logId()))
                    && store.trust().isAtLeast(StoreTrust.Level.CHECKED)) {
                compare(log, table);
            }
        }
    }

    private void compare(Acknowledged log, Table table)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Chain chain = scheduler.await(chains.read(log.logId()));
        boolean isOfEndedEpoch = log.tableEpoch() < table.tableEpoch();
        boolean isUnknown = isOfEndedEpoch && chain.equals(Chain.UNWRITTEN);
        if (chain.state() != Chain.State.CLOSED && !isUnknown) {
            return;
        }
        long end = isUnknown ? 0 : chain.end();
        // The closer may have gone by an operator's word that hasn't reached this node yet.
        if (end < log.entries() && scheduler.await(chains.tableVersion()) > table.version()) {
            return;
        }
        String finding =
                ("the log of %s ends after %d entries, but that node had acknowledged at least %d, the last at %s."
                                + " Its topics may lack records up to that time, and give their offsets out again")
                        .formatted(
                                Incarnation.ofLog(log.logId()), end, log.entries(), Instant.ofEpochMilli(log.atMs()));
        switch (log.against(end, table, isOfEndedEpoch ? epochWentOnAtMs(log) : OptionalLong.empty())) {
            case KEPT -> {}
            case GIVEN_UP -> LOG.warn("as part of a loss that an operator accepted, {}", finding);
            case LOST -> losses.report("writer-of-log-" + log.logId(), finding);
        }
        unsettled.remove(log.logId(), log);
    }

    /**
     * By this node's clock at the time of the note. The commit's age gives that however far the clocks are apart, its date does if this clock has been
     * set since, and the store's time does in both cases. The earliest counts, which errs towards a report.
     */
    private OptionalLong epochWentOnAtMs(Acknowledged note)
            throws InterruptedException, ExecutionException, TimeoutException {
        long first = store.trust().epochBeganAt() + 1;
        Optional<Long> byDate = scheduler.await(chains.commit(first)).map(Commit::atMs);
        Optional<Long> byAge =
                scheduler.await(chains.millisSinceCommit(first)).map(age -> System.currentTimeMillis() - age);
        Optional<Long> byStore = scheduler
                .await(chains.storeMillisOfCommit(first))
                .filter(written -> note.atStoreMs() > 0)
                .map(written -> written - note.atStoreMs() + note.atMs());
        return Stream.of(byDate, byAge, byStore)
                .flatMap(Optional::stream)
                .mapToLong(Long::longValue)
                .min();
    }
}
