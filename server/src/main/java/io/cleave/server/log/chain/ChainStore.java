package io.cleave.server.log.chain;

import io.cleave.core.format.Formats;
import io.cleave.core.log.BackupMark;
import io.cleave.core.table.Commit;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.store.Backup;
import io.cleave.server.store.Layout;
import io.cleave.server.store.StoreSession;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;

/** Keeps each log's {@link Chain} in the store, and remembers the newest that it has seen. Safe for any thread. */
public final class ChainStore {
    private static final int ABSENT = -1;

    private static final int ATTEMPTS = 10;
    private static final long TIMEOUT_MILLIS = 2_000;

    /** A chain with the store's count of its writes. */
    public record Stored(Chain chain, int version) {
        /** Never if it lacks a ledger or a fence, which can't be done without. */
        boolean isOlderCopyOf(Stored other) {
            return version < other.version
                    && chain.lastLedgerId() == other.chain.lastLedgerId()
                    && chain.state() == other.chain.state();
        }
    }

    /** The store's clock, a version of the table that is no older, and every log whose chain was written before that was read. */
    public record Survey(long storeMillis, long tableVersion, List<Long> logIds) {}

    private record Removals(RemovedLogs logs, int version) {}

    private final Znodes store;
    private final Scheduler scheduler;
    private final LongSupplier epochBeganAt;
    private final String folder;
    private final Layout layout;
    private final Map<Long, Stored> newest = new ConcurrentHashMap<>();
    private final AtomicReference<Removals> removals = new AtomicReference<>(new Removals(RemovedLogs.NONE, 0));
    private final Doubts doubts = new Doubts();
    private final BorrowedChains borrowed;

    public ChainStore(StoreSession store) {
        this(
                ZooKeeperZnodes.onceTrusted(store),
                Scheduler.SYSTEM,
                () -> store.trust().epochBeganAt());
    }

    /** For the check that decides whether the store is to be trusted. */
    public static ChainStore ofUncheckedStore(StoreSession store) {
        return new ChainStore(ZooKeeperZnodes.unchecked(store), Scheduler.SYSTEM);
    }

    public ChainStore(Znodes store, Scheduler scheduler) {
        this(store, scheduler, () -> 0);
    }

    private ChainStore(Znodes store, Scheduler scheduler, LongSupplier epochBeganAt) {
        this.epochBeganAt = epochBeganAt;
        this.scheduler = scheduler;
        this.store = store;
        layout = new Layout(store.root());
        folder = layout.logs();
        borrowed = new BorrowedChains(this, scheduler);
    }

    /** Possibly out of date, and empty if the chain was never read. */
    public Chain remembered(long logId) {
        Stored stored = newest.get(logId);
        return removed().hasLog(logId) ? Chain.REMOVED : stored == null ? Chain.UNWRITTEN : stored.chain();
    }

    /** Possibly out of date. */
    public RemovedLogs removed() {
        return removals().logs();
    }

    /** Whether it began before the store last went back, so that a history which was given up may have deleted it. */
    public boolean isRestored(long ledgerId) {
        return isOfEarlierEpoch(Ledger.tableVersion(ledgerId));
    }

    public boolean isOfEarlierEpoch(long tableVersion) {
        return tableVersion < epochBeganAt.getAsLong();
    }

    public BorrowedChains borrowed() {
        return borrowed;
    }

    public LedgerRegister register() {
        return new LedgerRegister(this, store, scheduler);
    }

    /** By the store alone, and never by what is remembered of it. */
    CompletableFuture<Long> lastLedgerInStore(long logId) {
        return get(path(logId), ChainStore::decode)
                .thenApply(found ->
                        found.map(Stored::chain).orElse(Chain.UNWRITTEN).lastLedgerId());
    }

    /** Empty unless it has been read or written. */
    Optional<Stored> stored(long logId) {
        return Optional.ofNullable(newest.get(logId)).filter(stored -> stored.version() != ABSENT);
    }

    Set<Long> rememberedLogIds() {
        return Set.copyOf(newest.keySet());
    }

    Doubts doubts() {
        return doubts;
    }

    CompletableFuture<RemovedLogs> readRemoved() {
        return fetchRemovals().thenApply(Removals::logs);
    }

    public CompletableFuture<Chain> read(long logId) {
        return fetch(logId).thenApply(Stored::chain);
    }

    /** Has every write that landed before this call. */
    public CompletableFuture<Chain> readAfresh(long logId) {
        Znodes session = store.inOneSession();
        return touchClock(session).thenCompose(millis -> fetch(session, logId)).thenApply(Stored::chain);
    }

    /** Applies a change by compare-and-set, and gives the result. If this fails, the change may still land. */
    public CompletableFuture<Chain> update(long logId, UnaryOperator<Chain> change) {
        return update(logId, change, List.of(), ATTEMPTS);
    }

    /** As {@link #update}, but the first try takes the chain to be as it was fetched earlier. */
    public CompletableFuture<Chain> updateFrom(long logId, Stored fetched, UnaryOperator<Chain> change) {
        return update(logId, fetched, change, List.of(), ATTEMPTS);
    }

    /**
     * As {@link #update}, in one try, which lands only while the table has that version. It gives nothing if the table or
     * the chain has moved on.
     */
    public CompletableFuture<Optional<Chain>> updateAtTableVersion(
            long logId, long version, UnaryOperator<Chain> change) {
        Op check = Op.check(layout.table(), Math.toIntExact(version));
        return update(logId, change, version == 0 ? List.of() : List.of(check), 1)
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> failure.getCause() instanceof KeeperException.BadVersionException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Writes a chain, even one that is unchanged, unless it has been written since it was fetched, and says which. So what
     * was learned after the fetch never overwrites anybody's later word.
     */
    public CompletableFuture<Boolean> replace(long logId, Stored before, Chain after) {
        return write(logId, after, before.version(), List.of()).thenCompose(code -> {
            if (code == Code.OK) {
                return CompletableFuture.completedFuture(true);
            }
            return code == Code.BADVERSION
                    ? forgetIfAhead(logId).thenApply(ignored -> false)
                    : CompletableFuture.failedFuture(KeeperException.create(code, path(logId)));
        });
    }

    /** Possibly out of date, and 0 if there is no table. */
    public CompletableFuture<Integer> tableVersion() {
        return tableVersion(store);
    }

    /** Empty if the store doesn't keep it. */
    public CompletableFuture<Optional<Commit>> commit(long version) {
        return get(layout.commit(version), (bytes, unused) -> Formats.COMMIT.decode(bytes));
    }

    /** By the store's clock alone, which takes a write. Empty if the store doesn't keep that commit. */
    public CompletableFuture<Optional<Long>> millisSinceCommit(long version) {
        return storeMillisOfCommit(version)
                .thenCompose(written -> storeMillis().thenApply(now -> written.map(then -> now - then)));
    }

    public CompletableFuture<Optional<Long>> storeMillisOfCommit(long version) {
        return timed(store.get(layout.commit(version))).thenApply(commit -> commit.map(Znodes.Data::writtenAtMs));
    }

    /** The store's clock, which takes a write. */
    public CompletableFuture<Long> storeMillis() {
        return touchClock(store);
    }

    /** A moment from the chain's last write on. */
    public CompletableFuture<StoreMoment> lastWriteOf(long logId) {
        return lastWriteOf(store, path(logId));
    }

    /** A moment from this call on, which takes a write. */
    public CompletableFuture<StoreMoment> now() {
        Znodes session = store.inOneSession();
        return touchClock(session).thenCompose(millis -> lastWriteOf(session, layout.clock()));
    }

    public CompletableFuture<List<Chain>> readAll() {
        return logIds().thenCompose(ids -> {
            List<CompletableFuture<Chain>> reads = ids.stream().map(this::read).toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .thenApply(
                            done -> reads.stream().map(CompletableFuture::join).toList());
        });
    }

    /** As {@link #read}, and the result can tell later whether the chain has been written since. */
    CompletableFuture<WatchedChains.Seen> watch(long logId) {
        return timed(store.watch(path(logId)))
                .thenApply(found -> new WatchedChains.Seen(
                        found.data()
                                .map(data -> remember(logId, decode(data.bytes(), data.version()))
                                        .chain())
                                .orElse(Chain.REMOVED),
                        found.isCurrent()));
    }

    public CompletableFuture<List<Long>> logIds() {
        return logIds(store);
    }

    /** Whether the ledger has ever joined a log, whatever has become of it since. An old list can only say no too often. */
    public CompletableFuture<Boolean> knowsLedger(long ledgerId, List<Long> logIds) {
        long latestLog = Ledger.latestLogOf(ledgerId);
        return logIds.stream()
                .filter(id -> id <= latestLog && PackTiers.seriesOf(id) == Ledger.series(ledgerId))
                .max(Long::compare)
                .map(this::read)
                .orElse(CompletableFuture.completedFuture(Chain.UNWRITTEN))
                .thenCompose(chain -> chain.lastLedgerId() >= ledgerId
                        ? CompletableFuture.completedFuture(true)
                        : fetchRemovals().thenApply(known -> known.logs().hasLedger(ledgerId)));
    }

    /** It follows a write, so it isn't stale. */
    public CompletableFuture<BackupMark> newestBackup() {
        Znodes session = store.inOneSession();
        return touchClock(session).thenCompose(now -> newestBackup(session));
    }

    /** No older than the last survey. */
    public CompletableFuture<BackupMark> recentBackup() {
        return newestBackup(store);
    }

    private CompletableFuture<BackupMark> newestBackup(Znodes session) {
        return timed(session.get(layout.newestBackup()))
                .thenApply(found -> found.map(data -> Backup.MARK_FORMAT.decode(data.bytes()))
                        .orElse(BackupMark.NONE));
    }

    /** The instance id of the BookKeeper cluster that has the ledgers, if one has been recorded. Possibly out of date. */
    public CompletableFuture<Optional<String>> bookKeeper() {
        return get(layout.bookKeeper(), (bytes, unused) -> new String(bytes, StandardCharsets.UTF_8));
    }

    /** Does nothing if one has been recorded. */
    public CompletableFuture<Code> recordBookKeeper(String instanceId) {
        return create(layout.bookKeeper(), instanceId.getBytes(StandardCharsets.UTF_8));
    }

    /** Reads can be stale, but not those that follow a write in the same session. The write also tells the time. */
    public CompletableFuture<Survey> survey() {
        Znodes session = store.inOneSession();
        return touchClock(session)
                .thenCompose(now -> logIds(session)
                        .thenCombine(tableVersion(session), (ids, version) -> new Survey(now, version, ids))
                        .thenCombine(fetchRemovals(), (survey, ignored) -> survey));
    }

    /** Removes a spent chain, whose series has no older log left. Says whether that worked. */
    public CompletableFuture<Boolean> remove(long logId, Chain spent) {
        Removals before = removals();
        byte[] after = ChainFormats.REMOVED_LOGS.encode(before.logs().with(logId, spent));
        return transact(Op.setData(folder, after, before.version()), Op.delete(path(logId), -1))
                .thenCompose(code -> fetchRemovals().thenApply(ignored -> code == Code.OK));
    }

    private CompletableFuture<Long> touchClock(Znodes session) {
        return create(layout.clock(), new byte[0]).thenCompose(created -> timed(session.touch(layout.clock())));
    }

    private CompletableFuture<StoreMoment> lastWriteOf(Znodes session, String node) {
        return timed(session.get(node))
                .thenApply(found -> found.map(Znodes.Data::writeOrder).orElse(0L))
                .thenCombine(tableVersion(session), (order, version) -> new StoreMoment(version, order));
    }

    private CompletableFuture<Integer> tableVersion(Znodes session) {
        return timed(session.get(layout.table()))
                .thenApply(found -> found.map(Znodes.Data::version).orElse(0));
    }

    private CompletableFuture<List<Long>> logIds(Znodes session) {
        return timed(session.children(folder))
                .thenApply(names -> names.stream().map(Long::valueOf).sorted().toList());
    }

    private CompletableFuture<Chain> update(
            long logId, UnaryOperator<Chain> change, List<Op> checks, int attemptsLeft) {
        return fetch(logId).thenCompose(before -> update(logId, before, change, checks, attemptsLeft));
    }

    private CompletableFuture<Chain> update(
            long logId, Stored before, UnaryOperator<Chain> change, List<Op> checks, int attemptsLeft) {
        Chain after = change.apply(before.chain());
        if (after.equals(before.chain())) {
            return CompletableFuture.completedFuture(after);
        }
        return write(logId, after, before.version(), checks).thenCompose(code -> {
            if (code == Code.OK) {
                return CompletableFuture.completedFuture(after);
            }
            boolean lostRace = code == Code.BADVERSION || code == Code.NODEEXISTS;
            return lostRace && attemptsLeft > 1
                    ? update(logId, change, checks, attemptsLeft - 1)
                    : (lostRace ? forgetIfAhead(logId) : CompletableFuture.<Void>completedFuture(null))
                            .thenCompose(ignored ->
                                    CompletableFuture.<Chain>failedFuture(KeeperException.create(code, path(logId))));
        });
    }

    /**
     * A store can go back by changes that no mark covers, such as ledgers' ages, and every write would then expect a
     * version that it doesn't have. The read follows a write, so it isn't stale.
     */
    private CompletableFuture<Void> forgetIfAhead(long logId) {
        Stored before = newest.get(logId);
        return get(path(logId), ChainStore::decode)
                .thenAccept(found -> found.filter(now -> before != null && now.isOlderCopyOf(before))
                        .ifPresent(now -> newest.replace(logId, before, now)));
    }

    private static Stored decode(byte[] bytes, int version) {
        return new Stored(ChainFormats.CHAIN.decode(bytes), version);
    }

    /** For a {@link #replace}. */
    public CompletableFuture<Stored> fetch(long logId) {
        return fetch(store, logId);
    }

    private CompletableFuture<Stored> fetch(Znodes session, long logId) {
        return get(session, path(logId), ChainStore::decode)
                .thenCompose(found -> found.isPresent()
                        ? CompletableFuture.completedFuture(remember(logId, found.get()))
                        : fetchRemovals(session)
                                .thenApply(known -> known.logs().hasLog(logId)
                                        ? new Stored(Chain.REMOVED, ABSENT)
                                        : remember(logId, new Stored(Chain.UNWRITTEN, ABSENT))));
    }

    private CompletableFuture<Removals> fetchRemovals() {
        return fetchRemovals(store);
    }

    private CompletableFuture<Removals> fetchRemovals(Znodes session) {
        return get(
                        session,
                        folder,
                        (bytes, version) -> new Removals(
                                bytes.length == 0 ? RemovedLogs.NONE : ChainFormats.REMOVED_LOGS.decode(bytes),
                                version))
                .thenApply(found -> {
                    found.ifPresent(read -> removals.updateAndGet(old -> read.version() >= old.version() ? read : old));
                    newest.keySet().removeIf(removed()::hasLog);
                    return removals();
                });
    }

    private Removals removals() {
        return Objects.requireNonNull(removals.get());
    }

    private <T> CompletableFuture<Optional<T>> get(String node, BiFunction<byte[], Integer, T> decode) {
        return get(store, node, decode);
    }

    private <T> CompletableFuture<Optional<T>> get(Znodes session, String node, BiFunction<byte[], Integer, T> decode) {
        return timed(session.get(node))
                .thenApply(found -> found.map(data -> decode.apply(data.bytes(), data.version())));
    }

    private Stored remember(long logId, Stored stored) {
        return newest.merge(logId, stored, (old, now) -> now.version() > old.version() ? now : old);
    }

    private CompletableFuture<Code> write(long logId, Chain chain, int expectedVersion, List<Op> checks) {
        byte[] bytes = ChainFormats.CHAIN.encode(chain);
        if (expectedVersion == ABSENT) {
            // Never creates the root: in a wiped store, a log must not pass for one that was never written.
            return createChain(logId, chain, bytes)
                    .thenCompose(code -> code == Code.NONODE
                            ? create(folder, new byte[0]).thenCompose(ignored -> createChain(logId, chain, bytes))
                            : CompletableFuture.completedFuture(code));
        }
        Op set = Op.setData(path(logId), bytes, expectedVersion);
        return send(logId, new Stored(chain, expectedVersion + 1), checks, set);
    }

    /** A writer that slept until its chain was closed, spent and removed must not begin it again. */
    private CompletableFuture<Code> createChain(long logId, Chain chain, byte[] bytes) {
        Removals known = removals();
        return known.logs().hasLog(logId)
                ? CompletableFuture.completedFuture(Code.BADVERSION)
                : send(
                        logId,
                        new Stored(chain, 0),
                        List.of(Op.check(folder, known.version())),
                        store.creation(path(logId), bytes));
    }

    /** An answer that comes after the timeout still counts. */
    private CompletableFuture<Code> send(long logId, Stored result, List<Op> checks, Op edit) {
        List<Op> edits = Stream.concat(checks.stream(), Stream.of(edit)).toList();
        return timed(store.transact(edits).whenComplete((code, failure) -> {
            if (code == Code.OK) {
                remember(logId, result);
            }
        }));
    }

    private CompletableFuture<Code> create(String path, byte[] bytes) {
        return transact(store.creation(path, bytes));
    }

    private CompletableFuture<Code> transact(Op... edits) {
        return timed(store.transact(List.of(edits)));
    }

    private String path(long logId) {
        return folder + "/" + logId;
    }

    <T> CompletableFuture<T> timed(CompletableFuture<T> call) {
        return scheduler.withTimeout(call, TIMEOUT_MILLIS);
    }
}
