package io.cleave.server.log.chain;

import io.cleave.server.store.Fence;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust.Level;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/** Turns ZooKeeper's callbacks into futures. Reads wait until the store is checked, and writes until it is confirmed. */
final class ZooKeeperZnodes implements Znodes {
    private static final int ATTEMPTS = 3;

    private final StoreSession store;
    private final Supplier<ZooKeeper> sessions;
    private final Level toRead;

    static Znodes onceTrusted(StoreSession store) {
        return new ZooKeeperZnodes(store, store::current, Level.CHECKED);
    }

    static Znodes unchecked(StoreSession store) {
        return new ZooKeeperZnodes(store, store::current, Level.REFUSED);
    }

    private ZooKeeperZnodes(StoreSession store, Supplier<ZooKeeper> sessions, Level toRead) {
        this.toRead = toRead;
        this.store = store;
        this.sessions = sessions;
    }

    @Override
    public String root() {
        return store.root();
    }

    @Override
    public Znodes inOneSession() {
        ZooKeeper session = sessions.get();
        return new ZooKeeperZnodes(store, () -> session, toRead);
    }

    @Override
    public CompletableFuture<Optional<Data>> get(String node) {
        return ask(toRead, (session, found) -> read(session, node, null, found));
    }

    /** A watch outlasts a lost connection, and then fires for what it has missed, but it ends with its session. */
    @Override
    public CompletableFuture<Watched> watch(String node) {
        AtomicReference<ZooKeeper> unchangedIn = new AtomicReference<>();
        Watcher watcher = event -> {
            if (event.getType() != Watcher.Event.EventType.None) {
                unchangedIn.set(null);
            }
        };
        return this.<Optional<Data>>ask(toRead, (session, found) -> {
                    unchangedIn.set(session);
                    read(session, node, watcher, found);
                })
                .thenApply(data -> new Watched(
                        data, () -> data.isPresent() && sessions.get().equals(unchangedIn.get())));
    }

    private static void read(
            ZooKeeper session, String node, @Nullable Watcher watcher, CompletableFuture<Optional<Data>> found) {
        session.getData(
                node,
                watcher,
                (code, path, context, bytes, stat) -> {
                    switch (Code.get(code)) {
                        case OK ->
                            found.complete(
                                    Optional.of(new Data(bytes, stat.getVersion(), stat.getMzxid(), stat.getMtime())));
                        case NONODE -> found.complete(Optional.empty());
                        default -> found.completeExceptionally(KeeperException.create(Code.get(code), path));
                    }
                },
                null);
    }

    @Override
    public CompletableFuture<List<String>> children(String node) {
        return ask(
                toRead,
                (session, found) -> session.getChildren(
                        node,
                        false,
                        (code, path, context, names) -> {
                            switch (Code.get(code)) {
                                case OK -> found.complete(names);
                                case NONODE -> found.complete(List.of());
                                default -> found.completeExceptionally(KeeperException.create(Code.get(code), path));
                            }
                        },
                        null));
    }

    @Override
    public CompletableFuture<Long> touch(String node) {
        return write(List.of(Op.setData(node, new byte[0], -1)), ATTEMPTS)
                .thenCompose(answer -> answer.code() == Code.OK
                        ? CompletableFuture.completedFuture(
                                ((OpResult.SetDataResult) answer.ofEdits().get(0))
                                        .getStat()
                                        .getMtime())
                        : CompletableFuture.failedFuture(KeeperException.create(answer.code(), node)));
    }

    @Override
    public CompletableFuture<Code> transact(List<Op> edits) {
        return write(edits, ATTEMPTS).thenApply(Fence.Answer::code);
    }

    @Override
    public Op creation(String path, byte[] bytes) {
        return store.creation(path, bytes);
    }

    /** The store's record also changes for harmless reasons, so a write that it fences out waits for another check. */
    private CompletableFuture<Fence.Answer> write(List<Op> edits, int attemptsLeft) {
        return this.<Fence.Answer>ask(
                        Level.CONFIRMED,
                        (session, result) -> Fence.ofCheckedRecord(store).send(session, edits, result::complete))
                .thenCompose(answer -> {
                    if (answer.outcome() != Fence.Outcome.FENCED_OUT || attemptsLeft == 1) {
                        return CompletableFuture.completedFuture(answer);
                    }
                    store.trust().doubt();
                    return write(edits, attemptsLeft - 1);
                });
    }

    private <T> CompletableFuture<T> ask(Level needed, BiConsumer<ZooKeeper, CompletableFuture<T>> request) {
        return store.trust()
                .reached(needed)
                .thenCompose(ignored -> store.verify(sessions.get()))
                .thenCompose(session -> {
                    if (!store.trust().isAtLeast(needed)) {
                        // The session may be a newer one than was checked.
                        return ask(needed, request);
                    }
                    CompletableFuture<T> answer = new CompletableFuture<>();
                    request.accept(session, answer);
                    return store.awaiting(answer);
                });
    }
}
