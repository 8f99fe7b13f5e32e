package io.cleave.server.peer;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFeedTest {
    private static final TableFeed.Source STORE_AWAY = version -> {
        throw new IOException("no store");
    };

    @TempDir
    Path folder;

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    private record Process(TableFeed feed, ClusterIdentity identity, Address address) {}

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void withoutTheStoreTheTableComesFromAPeerAndTheFolderIsStampedFirst() throws IOException {
        Process informed = start(version -> Optional.of(seeded("ours")), "");
        Process cutOff = start(STORE_AWAY, informed.address().toString());
        List<String> stamps = new CopyOnWriteArrayList<>();

        cutOff.feed()
                .onChange(table ->
                        stamps.add(table.version() + ":" + cutOff.identity().clusterId()));

        await().until(() -> stamps.contains("1:ours"));
    }

    @Test
    void aRefreshReadsTheStoreAgainButNeverTakesAnotherClustersTable() throws IOException {
        AtomicReference<Table> stored = new AtomicReference<>(seeded("ours"));
        AtomicInteger reads = new AtomicInteger();
        TableFeed feed = start(
                        version -> {
                            reads.incrementAndGet();
                            return Optional.ofNullable(stored.get());
                        },
                        "")
                .feed();
        await().until(() -> feed.current().version() == 1);

        stored.set(next(next(seeded("theirs"))));
        int readsBefore = reads.get();
        refreshUntil(feed, () -> reads.get() > readsBefore + 1);
        stored.set(next(seeded("ours")));
        refreshUntil(feed, () -> feed.current().version() > 1);

        assertThat(feed.current().snapshot()).isEqualTo(next(seeded("ours")).snapshot());
    }

    private static void refreshUntil(TableFeed feed, Supplier<Boolean> done) {
        await().until(() -> {
            feed.refresh();
            return done.get();
        });
    }

    private static Table seeded(String clusterId) {
        return Table.UNSEEDED.apply(new Commit(1, 1, 1, 1, 0, "", "", List.of(new Change.Seed(clusterId, 4))));
    }

    private static Table next(Table table) {
        return table.apply(new Commit(table.version() + 1, 1, 1, 1, 0, "", "", List.of()));
    }

    private Process start(TableFeed.Source store, String contacts) throws IOException {
        Address address = new Address("127.0.0.1", Ports.claim());
        ClusterIdentity identity = ClusterIdentity.open(Files.createTempDirectory(folder, "process"));
        Peers peers = new Peers(address, identity, Optional.empty());
        TableFeed feed = TableFeed.start(new Config(Map.of("cluster.peers", contacts)), peers, store, identity);
        List.of(identity, peers, feed).forEach(opened::push);
        return new Process(feed, identity, address);
    }
}
