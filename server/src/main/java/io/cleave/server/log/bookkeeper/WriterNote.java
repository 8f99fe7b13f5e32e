package io.cleave.server.log.bookkeeper;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.jspecify.annotations.Nullable;

/**
 * A writer's note of its bookies in the ledger's metadata, without which it counts nothing as durable. It tells a failover
 * whom to ask, whatever auto-recovery does later. It is written again after each new connection to one of them, which may have
 * restarted from an older disk and forgotten a fence. That succeeds only while the ledger is open.
 */
final class WriterNote {
    private record Bookies(LedgerEnd.Fragment fragment, long connections) {}

    private final WriteHandle handle;
    private final BookieConnections connections;
    private final Supplier<CompletableFuture<LedgerEnd.Fragment>> write;
    private volatile @Nullable Bookies noted;

    WriterNote(
            WriteHandle handle, BookieConnections connections, Supplier<CompletableFuture<LedgerEnd.Fragment>> write) {
        this.handle = handle;
        this.connections = connections;
        this.write = write;
    }

    boolean isCurrent() {
        return present().equals(noted);
    }

    /** Once it succeeds, all that BookKeeper had confirmed before the call is durable. One call at a time. */
    CompletableFuture<Void> renew() {
        Bookies before = present();
        return write.get().thenAccept(written -> noted = written.equals(before.fragment()) ? before : null);
    }

    private Bookies present() {
        LedgerEnd.Fragment last = LedgerEnd.lastFragment(handle.getLedgerMetadata());
        return new Bookies(last, connections.madeTo(last.ensemble()));
    }
}
