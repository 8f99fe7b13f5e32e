package io.cleave.server.log.chain;

import io.cleave.core.bytes.Codec;
import io.cleave.server.store.StoreSession;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/** Keeps each log's {@link Chain} in the store, and remembers the newest that it has seen. Safe for any thread. */
public final class ChainStore {
    /** Format 1 had dates where this has ages. */
    private static final int FORMAT = 2;

    private static final int ABSENT = -1;
    private static final int ATTEMPTS = 10;
    private static final long TIMEOUT_MILLIS = 2_000;

    private record Stored(Chain chain, int version) {}

    /** The store's clock, and every log whose chain was written before that was read. */
    public record Survey(long storeMillis, List<Long> logIds) {}

    private record Removals(RemovedLogs logs, int version) {}

    private final StoreSession store;
    private final String folder;
    private final Map<Long, Stored> newest = new ConcurrentHashMap<>();
    private final AtomicReference<Removals> removals = new AtomicReference<>(new Removals(RemovedLogs.NONE, 0));

    public ChainStore(StoreSession store) {
        this.store = store;
        this.folder = store.root() + "/logs";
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

    public CompletableFuture<Chain> read(long logId) {
        return fetch(logId).thenApply(Stored::chain);
    }

    /** Applies a change by compare-and-set, and gives the result. If this fails, the change may still land. */
    public CompletableFuture<Chain> update(long logId, UnaryOperator<Chain> change) {
        return update(logId, change, ATTEMPTS);
    }

    public CompletableFuture<List<Chain>> readAll() {
        return logIds().thenCompose(ids -> {
            List<CompletableFuture<Chain>> reads = ids.stream().map(this::read).toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .thenApply(
                            done -> reads.stream().map(CompletableFuture::join).toList());
        });
    }

    public CompletableFuture<List<Long>> logIds() {
        return logIds(store.current());
    }

    /** Reads can be stale, but not those that follow a write in the same session. The write also tells the time. */
    public CompletableFuture<Survey> survey() {
        ZooKeeper session = store.current();
        String clock = store.root() + "/clock";
        CompletableFuture<Long> millis = answer();
        return create(clock, new byte[0]).thenCompose(created -> {
            session.setData(
                    clock,
                    new byte[0],
                    -1,
                    (code, path, context, stat) -> {
                        if (Code.get(code) == Code.OK) {
                            millis.complete(stat.getMtime());
                        } else {
                            millis.completeExceptionally(KeeperException.create(Code.get(code), path));
                        }
                    },
                    null);
            return millis.thenCompose(
                    now -> logIds(session).thenCombine(fetchRemovals(), (ids, ignored) -> new Survey(now, ids)));
        });
    }

    /** Removes a spent chain, whose node has no older log left. Says whether that worked. */
    public CompletableFuture<Boolean> remove(long logId, Chain spent) {
        Removals before = removals();
        byte[] after = Codec.encode(RemovedLogs.class, before.logs().with(logId, spent));
        return transact(Op.setData(folder, after, before.version()), Op.delete(path(logId), -1))
                .thenCompose(code -> fetchRemovals().thenApply(ignored -> code == Code.OK));
    }

    private CompletableFuture<List<Long>> logIds(ZooKeeper session) {
        CompletableFuture<List<Long>> ids = answer();
        session.getChildren(
                folder,
                false,
                (code, path, context, names) -> {
                    switch (Code.get(code)) {
                        case OK ->
                            ids.complete(
                                    names.stream().map(Long::valueOf).sorted().toList());
                        case NONODE -> ids.complete(List.of());
                        default -> ids.completeExceptionally(KeeperException.create(Code.get(code), path));
                    }
                },
                null);
        return ids;
    }

    private CompletableFuture<Chain> update(long logId, UnaryOperator<Chain> change, int attemptsLeft) {
        return fetch(logId).thenCompose(before -> {
            Chain after = change.apply(before.chain());
            if (after.equals(before.chain())) {
                return CompletableFuture.completedFuture(after);
            }
            return write(logId, after, before.version()).thenCompose(code -> {
                if (code == Code.OK) {
                    remember(logId, new Stored(after, before.version() + 1));
                    return CompletableFuture.completedFuture(after);
                }
                boolean lostRace = code == Code.BADVERSION || code == Code.NODEEXISTS;
                return lostRace && attemptsLeft > 1
                        ? update(logId, change, attemptsLeft - 1)
                        : CompletableFuture.<Chain>failedFuture(KeeperException.create(code, path(logId)));
            });
        });
    }

    private CompletableFuture<Stored> fetch(long logId) {
        return get(path(logId), (bytes, version) -> new Stored(Codec.decode(Chain.class, FORMAT, bytes), version))
                .thenCompose(found -> found.isPresent()
                        ? CompletableFuture.completedFuture(remember(logId, found.get()))
                        : fetchRemovals()
                                .thenApply(known -> known.logs().hasLog(logId)
                                        ? new Stored(Chain.REMOVED, ABSENT)
                                        : remember(logId, new Stored(Chain.UNWRITTEN, ABSENT))));
    }

    private CompletableFuture<Removals> fetchRemovals() {
        return get(
                        folder,
                        (bytes, version) -> new Removals(
                                bytes.length == 0 ? RemovedLogs.NONE : Codec.decode(RemovedLogs.class, bytes), version))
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
        CompletableFuture<Supplier<Optional<T>>> found = answer();
        store.current()
                .getData(
                        node,
                        false,
                        (code, path, context, bytes, stat) -> {
                            switch (Code.get(code)) {
                                case OK -> found.complete(() -> Optional.of(decode.apply(bytes, stat.getVersion())));
                                case NONODE -> found.complete(Optional::empty);
                                default -> found.completeExceptionally(KeeperException.create(Code.get(code), path));
                            }
                        },
                        null);
        return found.thenApply(Supplier::get);
    }

    private Stored remember(long logId, Stored stored) {
        return newest.merge(logId, stored, (old, now) -> now.version() > old.version() ? now : old);
    }

    private CompletableFuture<Code> write(long logId, Chain chain, int expectedVersion) {
        byte[] bytes = Codec.encode(Chain.class, FORMAT, chain);
        if (expectedVersion == ABSENT) {
            // Never creates the root: in a wiped store, a log must not pass for one that was never written.
            return createChain(logId, bytes)
                    .thenCompose(code -> code == Code.NONODE
                            ? create(folder, new byte[0]).thenCompose(ignored -> createChain(logId, bytes))
                            : CompletableFuture.completedFuture(code));
        }
        CompletableFuture<Code> result = answer();
        store.current()
                .setData(
                        path(logId),
                        bytes,
                        expectedVersion,
                        (code, path, context, stat) -> result.complete(Code.get(code)),
                        null);
        return result;
    }

    /** A writer that slept until its chain was closed, spent and removed must not begin it again. */
    private CompletableFuture<Code> createChain(long logId, byte[] bytes) {
        Removals known = removals();
        return known.logs().hasLog(logId)
                ? CompletableFuture.completedFuture(Code.BADVERSION)
                : transact(Op.check(folder, known.version()), creation(path(logId), bytes));
    }

    private CompletableFuture<Code> create(String path, byte[] bytes) {
        return transact(creation(path, bytes));
    }

    private Op creation(String path, byte[] bytes) {
        return Op.create(path, bytes, store.acl(), CreateMode.PERSISTENT);
    }

    private CompletableFuture<Code> transact(Op... edits) {
        CompletableFuture<Code> result = answer();
        store.current().multi(List.of(edits), (code, path, context, results) -> result.complete(Code.get(code)), null);
        return result;
    }

    private String path(long logId) {
        return folder + "/" + logId;
    }

    private static <T> CompletableFuture<T> answer() {
        return new CompletableFuture<T>().orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
