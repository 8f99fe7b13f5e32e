package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.format.Formats;
import io.cleave.core.ring.Address;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.SimulatedNetwork;
import io.cleave.core.sim.World;
import io.cleave.core.table.Commit;
import io.cleave.server.log.chain.Znodes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.proto.CheckVersionRequest;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.jspecify.annotations.Nullable;

/** The znodes under the chains. A session's calls stay in order, its reads may be stale, and any call may be lost. */
final class FakeZooKeeper {
    private static final String ROOT = "/cleave";
    private static final int ANY_VERSION = -1;

    /** What a znode held from one write on: null if that write deleted it. */
    private record Revision(
            long zxid, Znodes.@Nullable Data data, @Nullable Revision previous) {}

    private final World world;
    private final SimulatedNetwork wire;
    private final NavigableMap<String, Revision> znodes = new TreeMap<>();
    private final Map<Host, Long> mishaps = new HashMap<>();
    private Consumer<String> onWrite = path -> {};
    private long zxid;

    FakeZooKeeper(World world, SimulatedNetwork wire) {
        this.world = world;
        this.wire = wire;
        put(ROOT, new Znodes.Data(new byte[0], 0, zxid));
    }

    /** Tells the observer each path that a transaction has changed, once all of it is done. */
    void onWrite(Consumer<String> observer) {
        onWrite = observer;
    }

    /** The table itself is in the core's stand-in. The log looks only at its version and its commits. */
    void tableCommitted(Commit commit) {
        zxid++;
        put(ROOT + "/table", new Znodes.Data(new byte[0], (int) commit.version(), zxid));
        put(ROOT + "/table/commits/" + commit.version(), new Znodes.Data(Formats.COMMIT.encode(commit), 0, zxid));
    }

    /** How many of the host's calls have been lost, or given a stale answer. */
    long mishapsOf(Host host) {
        return mishaps.getOrDefault(host, 0L);
    }

    Znodes sessionOf(SimulatedProcess process) {
        return new RemoteSession(process);
    }

    /** Answers at once and is never stale, for the checks. */
    Znodes instant() {
        return new Session() {
            @Override
            <T> CompletableFuture<T> call(boolean writes, LongFunction<T> operation) {
                return CompletableFuture.completedFuture(operation.apply(zxid));
            }
        };
    }

    private Znodes.@Nullable Data dataAt(String path, long asOf) {
        Revision revision = znodes.get(path);
        while (revision != null && revision.zxid() > asOf) {
            revision = revision.previous();
        }
        return revision == null ? null : revision.data();
    }

    private void put(String path, Znodes.@Nullable Data data) {
        znodes.put(path, new Revision(zxid, data, znodes.get(path)));
    }

    private Code commit(List<Op> edits) {
        Map<String, Znodes.@Nullable Data> changed = new LinkedHashMap<>();
        for (Op edit : edits) {
            Code code = stage(edit, changed);
            if (code != Code.OK) {
                return code;
            }
        }
        zxid++;
        changed.forEach(this::put);
        changed.keySet().forEach(onWrite);
        return Code.OK;
    }

    private Code stage(Op edit, Map<String, Znodes.@Nullable Data> changed) {
        String path = edit.getPath();
        Znodes.Data old = changed.containsKey(path) ? changed.get(path) : dataAt(path, zxid);
        Object request = edit.toRequestRecord();
        if (request instanceof CreateRequest create) {
            String parent = path.substring(0, path.lastIndexOf('/'));
            if (dataAt(parent, zxid) == null && changed.get(parent) == null) {
                return Code.NONODE;
            }
            changed.put(path, new Znodes.Data(create.getData(), 0, zxid + 1));
            return old == null ? Code.OK : Code.NODEEXISTS;
        }
        if (old == null) {
            return Code.NONODE;
        }
        int expected;
        if (request instanceof SetDataRequest set) {
            expected = set.getVersion();
            changed.put(path, new Znodes.Data(set.getData(), old.version() + 1, zxid + 1));
        } else if (request instanceof DeleteRequest delete) {
            expected = delete.getVersion();
            changed.put(path, null);
        } else {
            expected = ((CheckVersionRequest) request).getVersion();
        }
        return expected == ANY_VERSION || expected == old.version() ? Code.OK : Code.BADVERSION;
    }

    private abstract class Session implements Znodes {
        /** @param operation is given the last write that it may see */
        abstract <T> CompletableFuture<T> call(boolean writes, LongFunction<T> operation);

        @Override
        public String root() {
            return ROOT;
        }

        @Override
        public Znodes inOneSession() {
            return this;
        }

        @Override
        public CompletableFuture<Optional<Data>> get(String path) {
            return call(false, asOf -> Optional.ofNullable(dataAt(path, asOf)));
        }

        @Override
        public CompletableFuture<Watched> watch(String path) {
            return get(path)
                    .thenApply(data -> new Watched(
                            data, () -> data.isPresent() && data.get().equals(dataAt(path, zxid))));
        }

        @Override
        public CompletableFuture<List<String>> children(String path) {
            String prefix = path + "/";
            return call(
                    false,
                    asOf -> znodes.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                            .filter(child -> dataAt(child, asOf) != null)
                            .map(child -> child.substring(prefix.length()))
                            .toList());
        }

        @Override
        public CompletableFuture<Long> touch(String path) {
            return call(true, asOf -> {
                zxid++;
                put(path, new Znodes.Data(new byte[0], 0, zxid));
                return world.now() / MS;
            });
        }

        @Override
        public CompletableFuture<Code> transact(List<Op> edits) {
            return call(true, asOf -> commit(edits));
        }

        @Override
        public Op creation(String path, byte[] bytes) {
            return Op.create(path, bytes, List.of(), CreateMode.PERSISTENT);
        }
    }

    private final class RemoteSession extends Session {
        private final SimulatedProcess process;
        private final InOrder requests = new InOrder(world);
        private final InOrder answers = new InOrder(world);
        private long seen;

        RemoteSession(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        <T> CompletableFuture<T> call(boolean writes, LongFunction<T> operation) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            Address caller = process.host.address();
            if (arrives(caller, SimulatedNetwork.STORE, answer)) {
                requests.after(wire.latency(), () -> {
                    boolean stale = !writes && world.chance(wire.background().failing());
                    seen = stale ? Math.max(seen, zxid - world.random.nextInt(8)) : zxid;
                    mishaps.merge(process.host, seen < zxid ? 1L : 0L, Long::sum);
                    T result = operation.apply(seen);
                    seen = writes ? zxid : seen;
                    if (arrives(SimulatedNetwork.STORE, caller, answer)) {
                        answers.after(wire.latency(), () -> process.run(() -> answer.complete(result)));
                    }
                });
            }
            return answer;
        }

        /** The caller may hear of a loss, or be left to its own timeout. */
        private boolean arrives(Address from, Address to, CompletableFuture<?> answer) {
            if (wire.reaches(from, to) && !world.chance(wire.background().failing() / 8)) {
                return true;
            }
            mishaps.merge(process.host, 1L, Long::sum);
            if (world.chance(0.7)) {
                process.after(
                        world.between(MS, SECOND),
                        () -> answer.completeExceptionally(new KeeperException.ConnectionLossException()));
            }
            return false;
        }
    }
}
