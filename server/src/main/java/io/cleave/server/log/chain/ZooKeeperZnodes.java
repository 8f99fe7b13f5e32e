package io.cleave.server.log.chain;

import io.cleave.server.store.StoreSession;
import io.cleave.server.store.StoreTrust.Level;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;

/** Turns ZooKeeper's callbacks into futures. Reads wait until the store is checked, and writes until it is confirmed. */
final class ZooKeeperZnodes implements Znodes {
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
        return ask(
                toRead,
                (session, found) -> session.getData(
                        node,
                        false,
                        (code, path, context, bytes, stat) -> {
                            switch (Code.get(code)) {
                                case OK ->
                                    found.complete(Optional.of(new Data(bytes, stat.getVersion(), stat.getMzxid())));
                                case NONODE -> found.complete(Optional.empty());
                                default -> found.completeExceptionally(KeeperException.create(Code.get(code), path));
                            }
                        },
                        null));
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
    public CompletableFuture<Code> set(String node, byte[] bytes, int expectedVersion) {
        return ask(
                Level.CONFIRMED,
                (session, result) -> session.setData(
                        node,
                        bytes,
                        expectedVersion,
                        (code, path, context, stat) -> result.complete(Code.get(code)),
                        null));
    }

    @Override
    public CompletableFuture<Long> touch(String node) {
        return ask(
                Level.CONFIRMED,
                (session, millis) -> session.setData(
                        node,
                        new byte[0],
                        -1,
                        (code, path, context, stat) -> {
                            if (Code.get(code) == Code.OK) {
                                millis.complete(stat.getMtime());
                            } else {
                                millis.completeExceptionally(KeeperException.create(Code.get(code), path));
                            }
                        },
                        null));
    }

    @Override
    public CompletableFuture<Code> transact(List<Op> edits) {
        return ask(
                Level.CONFIRMED,
                (session, result) ->
                        session.multi(edits, (code, path, context, results) -> result.complete(Code.get(code)), null));
    }

    @Override
    public Op creation(String path, byte[] bytes) {
        return Op.create(path, bytes, store.acl(), CreateMode.PERSISTENT);
    }

    private <T> CompletableFuture<T> ask(Level needed, BiConsumer<ZooKeeper, CompletableFuture<T>> request) {
        return store.trust()
                .reached(needed)
                .thenCompose(ignored -> store.verify(sessions.get()))
                .thenCompose(session -> {
                    CompletableFuture<T> answer = new CompletableFuture<>();
                    request.accept(session, answer);
                    return answer;
                });
    }
}
