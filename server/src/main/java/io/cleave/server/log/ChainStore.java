package io.cleave.server.log;

import io.cleave.core.bytes.Codec;
import io.cleave.server.store.StoreSession;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;

/** Keeps each log's {@link Chain} in the store, and remembers the newest that it has seen. Safe for any thread. */
final class ChainStore {
    private static final int ABSENT = -1;
    private static final int ATTEMPTS = 10;
    private static final long TIMEOUT_MILLIS = 2_000;

    private record Stored(Chain chain, int version) {}

    private final StoreSession store;
    private final String folder;
    private final Map<Long, Stored> newest = new ConcurrentHashMap<>();

    ChainStore(StoreSession store) {
        this.store = store;
        this.folder = store.root() + "/logs";
    }

    /** Possibly out of date, and empty if the chain was never read. */
    Chain remembered(long logId) {
        Stored stored = newest.get(logId);
        return stored == null ? Chain.UNWRITTEN : stored.chain();
    }

    CompletableFuture<Chain> read(long logId) {
        return fetch(logId).thenApply(Stored::chain);
    }

    /** Applies a change by compare-and-set, and gives the result. If this fails, the change may still land. */
    CompletableFuture<Chain> update(long logId, UnaryOperator<Chain> change) {
        return update(logId, change, ATTEMPTS);
    }

    CompletableFuture<List<Chain>> readAll() {
        return logIds().thenCompose(ids -> {
            List<CompletableFuture<Chain>> reads = ids.stream().map(this::read).toList();
            return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                    .thenApply(
                            done -> reads.stream().map(CompletableFuture::join).toList());
        });
    }

    CompletableFuture<List<Long>> logIds() {
        CompletableFuture<List<Long>> ids = answer();
        store.current()
                .getChildren(
                        folder,
                        false,
                        (code, path, context, names) -> {
                            switch (Code.get(code)) {
                                case OK ->
                                    ids.complete(names.stream()
                                            .map(Long::valueOf)
                                            .sorted()
                                            .toList());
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
        CompletableFuture<Supplier<Stored>> found = answer();
        store.current()
                .getData(
                        path(logId),
                        false,
                        (code, path, context, bytes, stat) -> {
                            switch (Code.get(code)) {
                                case OK ->
                                    found.complete(
                                            () -> new Stored(Codec.decode(Chain.class, bytes), stat.getVersion()));
                                case NONODE -> found.complete(() -> new Stored(Chain.UNWRITTEN, ABSENT));
                                default -> found.completeExceptionally(KeeperException.create(Code.get(code), path));
                            }
                        },
                        null);
        return found.thenApply(decoder -> remember(logId, decoder.get()));
    }

    private Stored remember(long logId, Stored stored) {
        return newest.merge(logId, stored, (old, now) -> now.version() > old.version() ? now : old);
    }

    private CompletableFuture<Code> write(long logId, Chain chain, int expectedVersion) {
        byte[] bytes = Codec.encode(Chain.class, chain);
        if (expectedVersion == ABSENT) {
            // Never creates the root: in a wiped store, a log must not pass for one that was never written.
            return create(path(logId), bytes)
                    .thenCompose(code -> code == Code.NONODE
                            ? create(folder, new byte[0]).thenCompose(ignored -> create(path(logId), bytes))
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

    private CompletableFuture<Code> create(String path, byte[] bytes) {
        CompletableFuture<Code> result = answer();
        store.current()
                .create(
                        path,
                        bytes,
                        store.acl(),
                        CreateMode.PERSISTENT,
                        (code, asked, context, name) -> result.complete(Code.get(code)),
                        null);
        return result;
    }

    private String path(long logId) {
        return folder + "/" + logId;
    }

    private static <T> CompletableFuture<T> answer() {
        return new CompletableFuture<T>().orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
