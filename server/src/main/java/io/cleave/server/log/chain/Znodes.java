package io.cleave.server.log.chain;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;

/**
 * The calls that the log makes to ZooKeeper. A read may be stale, though never older than what its session has already
 * seen. A future may never complete, and a write that fails or is never answered may still take effect.
 */
public interface Znodes {
    /** @param writtenAtMs by the store's clock */
    record Data(byte[] bytes, int version, long writeOrder, long writtenAtMs) {
        public Data(byte[] bytes, int version, long writeOrder) {
            this(bytes, version, writeOrder, 0);
        }
    }

    /**
     * @param isCurrent false once the node may have changed. It knows of every change that an answer to a later call could show
     */
    record Watched(Optional<Data> data, BooleanSupplier isCurrent) {}

    /** The path under which this cluster keeps everything. */
    String root();

    /** Calls that stay in the present session, and so fail rather than go on in a later one. */
    Znodes inOneSession();

    /** Empty if there is no such node. */
    CompletableFuture<Optional<Data>> get(String path);

    /** As {@link #get}, and has the store say when the node next changes. */
    CompletableFuture<Watched> watch(String path);

    /** Names, in no order. Empty if there is no such node. */
    CompletableFuture<List<String>> children(String path);

    /** Writes an existing node, and gives the time of that write by the store's clock. */
    CompletableFuture<Long> touch(String path);

    /** All of the edits, or none. */
    CompletableFuture<Code> transact(List<Op> edits);

    /** An edit that creates a node with the cluster's access rights. */
    Op creation(String path, byte[] bytes);
}
