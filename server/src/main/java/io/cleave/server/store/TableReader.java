package io.cleave.server.store;

import io.cleave.core.format.Formats;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed table. Every method blocks for a bounded time, and throws {@link StoreException} if the store is
 * out of reach. An answer may be stale unless this session has just written, so it never proves that a table is absent.
 */
public final class TableReader {
    private static final int COMMITS_AT_ONCE = 256;
    private static final int LOAD_ATTEMPTS = 3;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private record Term(long firstVersion, int id) {}

    private final StoreSession session;
    private final Layout layout;
    private final Semaphore changed = new Semaphore(0);
    // One object, so that the client keeps one registration however often it is asked to watch.
    private final Watcher onChange = event -> changed.release();

    public TableReader(StoreSession session) {
        this.session = session;
        this.layout = new Layout(session.root());
    }

    /** The table's version, 0 before seeding. */
    public long version() {
        return versionOf(session.call(client -> client.exists(layout.table(), false)));
    }

    /** Like {@link #version}, once this session's store member has caught up with the leader. */
    public long newestVersion() {
        return session.call(client -> {
            client.sync(layout.table());
            return versionOf(client.exists(layout.table(), false));
        });
    }

    /** Tells this table from one that is seeded or restored in its place later. 0 before seeding. */
    public long createdAtMs() {
        Stat table = session.call(client -> client.exists(layout.table(), false));
        return table == null ? 0 : table.getCtime();
    }

    /** The newest snapshot with the commits after it applied, or nothing before seeding. */
    public Optional<Table> load() {
        for (int attempt = 0; attempt < LOAD_ATTEMPTS; attempt++) {
            long version = version();
            if (version == 0) {
                return Optional.empty();
            }
            Optional<Table> table = snapshot().flatMap(snapshot -> replay(snapshot, version));
            if (table.isPresent()) {
                return table;
            }
        }
        throw new StoreException("a part of the table under " + layout.table() + " is missing");
    }

    /**
     * Consecutive commits from {@code version + 1}. Empty if there are none yet, or if the history no longer has it.
     */
    public List<Commit> commitsAfter(long version, int limit) {
        long last = Math.min(version(), version + limit);
        List<Commit> commits = new ArrayList<>();
        for (long first = version + 1; first <= last; first += COMMITS_AT_ONCE) {
            List<String> paths = LongStream.rangeClosed(first, Math.min(last, first + COMMITS_AT_ONCE - 1))
                    .mapToObj(layout::commit)
                    .toList();
            List<byte[]> found = readWhilePresent(paths);
            found.forEach(bytes -> commits.add(Formats.COMMIT.decode(bytes)));
            if (found.size() < paths.size()) {
                break;
            }
        }
        return commits;
    }

    /**
     * Returns true as soon as the table is newer than {@code version}, or false after {@code timeout}. One caller at a
     * time.
     */
    public boolean awaitAfter(long version, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        return session.call(client -> {
            do {
                changed.drainPermits();
                if (versionOf(client.exists(layout.table(), onChange)) > version) {
                    return true;
                }
            } while (changed.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS));
            return false;
        });
    }

    /** The history as it is now, for marks that were made before this session last {@linkplain StoreSession#catchUp caught up}. */
    public TableMark.History history(long tableEpoch) {
        long newest = version();
        return new TableMark.History() {
            @Override
            public long tableEpoch() {
                return tableEpoch;
            }

            @Override
            public long version() {
                return newest;
            }

            @Override
            public OptionalLong commitIdAt(long version) {
                return readWhilePresent(List.of(layout.commit(version))).stream()
                        .mapToLong(bytes -> Formats.COMMIT.decode(bytes).id())
                        .findFirst();
            }

            @Override
            public OptionalInt termAt(long version) {
                return termsNewestFirst().stream()
                        .filter(term -> term.firstVersion() <= version)
                        .findFirst()
                        .map(term -> OptionalInt.of(term.id()))
                        .orElse(OptionalInt.empty());
            }
        };
    }

    private List<Term> termsNewestFirst() {
        return session.children(layout.terms()).stream()
                .map(name -> name.split("_", 2))
                .map(parts -> new Term(Long.parseLong(parts[0]), Integer.parseInt(parts[1])))
                .sorted(Comparator.comparingLong(Term::firstVersion).reversed())
                .toList();
    }

    /** The history begins here. */
    public long oldestCommit() {
        return archive().oldestCommit();
    }

    Layout.Archive archive() {
        return StoreFormats.ARCHIVE.decode(session.call(client -> client.getData(layout.archive(), false, null)));
    }

    /** Empty if a newer snapshot replaced it while it was being read. */
    private Optional<Table> snapshot() {
        Layout.Archive archive = archive();
        if (archive.snapshot() == 0) {
            return Optional.of(Table.UNSEEDED);
        }
        List<byte[]> chunks = readWhilePresent(IntStream.range(0, archive.chunks())
                .mapToObj(index -> layout.chunk(archive.snapshot(), index))
                .toList());
        if (chunks.size() < archive.chunks()) {
            return Optional.empty();
        }
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        chunks.forEach(whole::writeBytes);
        return Optional.of(new Table(Formats.SNAPSHOT.decode(whole.toByteArray())));
    }

    private Optional<Table> replay(Table snapshot, long through) {
        Table table = snapshot;
        while (table.version() < through) {
            List<Commit> commits = commitsAfter(table.version(), COMMITS_AT_ONCE);
            if (commits.isEmpty()) {
                return Optional.empty();
            }
            for (Commit commit : commits) {
                table = table.apply(commit);
            }
        }
        return Optional.of(table);
    }

    /** Asks for all at once, to pay for one round trip, and keeps those before the first that is missing. */
    private List<byte[]> readWhilePresent(List<String> paths) {
        return session.call(client -> {
            List<byte[]> found = new ArrayList<>();
            for (var answer : paths.stream().map(path -> read(client, path)).toList()) {
                try {
                    found.add(answer.get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
                } catch (ExecutionException | TimeoutException e) {
                    if (e.getCause() instanceof KeeperException.NoNodeException) {
                        break;
                    }
                    throw new StoreException(e);
                }
            }
            return found;
        });
    }

    private static CompletableFuture<byte[]> read(ZooKeeper client, String path) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        client.getData(
                path,
                false,
                (code, at, context, data, stat) -> {
                    if (code == KeeperException.Code.OK.intValue()) {
                        answer.complete(data);
                    } else {
                        answer.completeExceptionally(KeeperException.create(KeeperException.Code.get(code), path));
                    }
                },
                null);
        return answer;
    }

    private static long versionOf(@Nullable Stat table) {
        return table == null ? 0 : table.getVersion();
    }
}
