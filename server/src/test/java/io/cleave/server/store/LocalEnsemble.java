package io.cleave.server.store;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.store.member.EmbeddedStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.persistence.FilePadding;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** A real store for tests, on a loopback address of its own. Members are numbered from 1. */
public final class LocalEnsemble implements AutoCloseable {
    private static final int FIRST_PORT = 12_100;

    private final Path folder;
    private final int size;
    private final String host = "127.%d.%d.%d".formatted(octet(), octet(), octet());
    private final Map<Integer, EmbeddedStore> running = new TreeMap<>();
    private final List<StoreSession> sessions = new CopyOnWriteArrayList<>();

    /** Starts nothing. */
    public LocalEnsemble(Path folder, int size) {
        this.folder = folder;
        this.size = size;
        // As in a server. An earlier test may have loaded ZooKeeper's 64 MiB, with which each write begins a new log.
        FilePadding.setPreallocSize(1 << 20);
    }

    public static LocalEnsemble found(Path folder, int size) {
        LocalEnsemble ensemble = new LocalEnsemble(folder, size);
        IntStream.rangeClosed(1, size).forEach(id -> ensemble.start(id, true));
        ensemble.awaitServing();
        return ensemble;
    }

    public String host() {
        return host;
    }

    public Address address(int id) {
        return new Address(host, FIRST_PORT + 4 * id);
    }

    /** The value of {@code store.members}. */
    public String members() {
        return IntStream.rangeClosed(1, size)
                .mapToObj(id -> address(id).toString())
                .collect(Collectors.joining(","));
    }

    /** Closed with the ensemble. */
    public StoreSession connect() {
        return connect(Map.of());
    }

    public StoreSession connect(Map<String, String> settings) {
        Map<String, String> all = new HashMap<>(Map.of("store.members", members()));
        all.putAll(settings);
        StoreSession session = new StoreSession(new Config(all));
        sessions.add(session);
        await().until(session::isConnected);
        return session;
    }

    public Path folderOf(int id) {
        return folder.resolve("member" + id);
    }

    /** A member's usual configuration, with some settings changed. */
    public Config configOf(int id, Map<String, String> changes) {
        Map<String, String> all = new HashMap<>(Map.of(
                "store.members",
                members(),
                "store.id",
                "" + id,
                "data.dir",
                folderOf(id).toString()));
        all.putAll(changes);
        return new Config(all);
    }

    public void start(int id, boolean founding) {
        start(id, founding, Map.of());
    }

    public void start(int id, boolean founding, Map<String, String> changes) {
        running.put(id, EmbeddedStore.start(configOf(id, changes), founding));
    }

    public EmbeddedStore member(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    public void start(int... ids) {
        Arrays.stream(ids).forEach(id -> start(id, false));
    }

    public void stop(int... ids) {
        Arrays.stream(ids).mapToObj(running::remove).toList().parallelStream()
                .forEach(member -> Objects.requireNonNull(member).close());
    }

    /** As on SIGTERM, where {@link #stop} is as good as a kill. */
    public void leave(int id) {
        Objects.requireNonNull(running.remove(id)).leave();
    }

    public void stopAll() {
        stop(running.keySet().stream().mapToInt(id -> id).toArray());
    }

    public List<Integer> running() {
        return List.copyOf(running.keySet());
    }

    public int leader() {
        return running.entrySet().stream()
                .filter(each -> each.getValue().isLeader())
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    public boolean anyServes() {
        return running.values().stream().anyMatch(EmbeddedStore::isServing);
    }

    public void awaitServing() {
        await().until(() -> running.values().stream().allMatch(EmbeddedStore::isServing));
    }

    public static ConditionFactory await() {
        return Awaitility.await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(60));
    }

    private static int octet() {
        return ThreadLocalRandom.current().nextInt(2, 250);
    }

    @Override
    public void close() {
        List<Thread> closing =
                sessions.stream().map(session -> new Thread(session::close)).toList();
        closing.forEach(Thread::start);
        await().until(() -> closing.stream().noneMatch(Thread::isAlive));
        stopAll();
    }
}
