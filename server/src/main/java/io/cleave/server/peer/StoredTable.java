package io.cleave.server.peer;

import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.verify.StoreVerifier;
import java.util.List;
import java.util.Optional;

/**
 * The store as a feed's source. Only the whole table says which cluster it is, so that is read first. From then on it
 * reads commits, which cost a node and the store far less when hundreds of nodes lose their coordinator at once.
 */
public final class StoredTable implements TableFeed.Source {
    private static final int MAX_COMMITS = 1024;

    private final TableReader reader;
    private final ClusterIdentity identity;
    private final StoreVerifier verifier;

    /** When the table that was seen to be this cluster's was created, or -1. */
    private long oursCreatedAtMs = -1;

    public StoredTable(TableReader reader, ClusterIdentity identity, StoreVerifier verifier) {
        this.verifier = verifier;
        this.reader = reader;
        this.identity = identity;
    }

    @Override
    public Optional<Table> newerThan(long version) {
        if (reader.version() <= version) {
            return Optional.empty();
        }
        long createdAtMs = reader.createdAtMs();
        Optional<Table> table = reader.load();
        String ours = identity.clusterId();
        if (table.filter(loaded -> loaded.clusterId().equals(ours)).isPresent()) {
            oursCreatedAtMs = createdAtMs;
        }
        return table;
    }

    @Override
    public List<Commit> commitsAfter(long version) {
        if (oursCreatedAtMs < 0 || version == 0) {
            return List.of();
        }
        List<Commit> commits = reader.commitsAfter(version, MAX_COMMITS);
        return commits.isEmpty() || reader.createdAtMs() == oursCreatedAtMs ? commits : List.of();
    }

    @Override
    public Table forLogins(Table table) {
        return verifier.forLogins(table);
    }

    @Override
    public boolean isTrusted() {
        return verifier.awaitChecked();
    }

    @Override
    public void remember(Table table) throws InterruptedException {
        verifier.remember(table);
    }
}
