package io.cleave.server.log.bookkeeper;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.meta.AbstractZkLedgerManager;
import org.apache.bookkeeper.meta.CleanupLedgerManager;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.util.BookKeeperConstants;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Tells whether a stock bookie may have restarted since a ledger was created. A bookie registers in ZooKeeper at each
 * start, before it answers anybody, and ZooKeeper numbers all creations in one order.
 */
final class BookieRestarts {
    private BookieRestarts() {}

    /**
     * Ask once the bookie has answered. It never fails: when in doubt, it says no.
     *
     * @param root the path of BookKeeper's metadata
     */
    static CompletableFuture<Boolean> hasRunSinceCreationOf(
            BookKeeper client, String root, BookieId bookie, long ledgerId) {
        if (!(client.getMetadataClientDriver() instanceof ZKMetadataDriverBase driver)
                || !(client.getLedgerManager() instanceof CleanupLedgerManager manager)
                || !(manager.getUnderlying() instanceof AbstractZkLedgerManager paths)) {
            return CompletableFuture.completedFuture(false);
        }
        ZooKeeper store = driver.getZk();
        String registration = root + "/" + BookKeeperConstants.AVAILABLE_NODE + "/" + bookie;

        // A member that lags could still show the registration of the bookie's earlier run.
        CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
        store.sync(root, (code, path, context) -> caughtUp.complete(code == KeeperException.Code.OK.intValue()), null);
        return caughtUp.thenCompose(current -> creationOf(store, registration)
                .thenCombine(
                        creationOf(store, paths.getLedgerPath(ledgerId)),
                        (registered, created) -> current
                                && registered.isPresent()
                                && created.isPresent()
                                && registered.get() < created.get()));
    }

    private static CompletableFuture<Optional<Long>> creationOf(ZooKeeper store, String path) {
        CompletableFuture<Optional<Long>> created = new CompletableFuture<>();
        store.exists(
                path,
                false,
                (code, same, context, stat) ->
                        created.complete(Optional.ofNullable(stat).map(Stat::getCzxid)),
                null);
        return created;
    }
}
