package io.cleave.server.log.bookkeeper;

import io.cleave.server.config.Setting;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Keeps all of a cluster's ledgers in one BookKeeper cluster. The first writer records that cluster's instance id in the
 * store, and every other compares it before it makes a ledger, since nobody else could read one that was made elsewhere.
 */
final class InstanceCheck {
    private final ChainStore chains;
    private final LedgerClient client;
    private final Consumer<ConfigException> onMismatch;
    private volatile boolean passed;

    InstanceCheck(ChainStore chains, LedgerClient client, Consumer<ConfigException> onMismatch) {
        this.chains = chains;
        this.client = client;
        this.onMismatch = onMismatch;
    }

    boolean hasPassed() {
        return passed;
    }

    /** Fails if the client's BookKeeper is another, or if it can't tell yet. */
    CompletableFuture<Void> pass() {
        if (passed) {
            return CompletableFuture.completedFuture(null);
        }
        return client.instanceId()
                .thenCompose(own -> recordedOr(own).thenCompose(recorded -> {
                    passed = recorded.equals(own);
                    return passed
                            ? CompletableFuture.completedFuture(null)
                            : mismatch("its instance id is '%s', and theirs is '%s'".formatted(own, recorded));
                }));
    }

    private CompletableFuture<String> recordedOr(String own) {
        return chains.bookKeeper()
                .thenCompose(recorded -> recorded.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> holdsEarlierLedgers()
                                .thenCompose(holds -> chains.recordBookKeeper(own))
                                .thenCompose(written -> chains.bookKeeper())
                                .thenCompose(now -> now.map(CompletableFuture::completedFuture)
                                        .orElseGet(() -> CompletableFuture.failedFuture(new IOException(
                                                "the store didn't record BookKeeper's instance id"))))));
    }

    /** Earlier builds recorded no id, so their ledgers have to show which cluster it is. */
    private CompletableFuture<Void> holdsEarlierLedgers() {
        return chains.readAll()
                .thenCompose(
                        all -> all.stream().allMatch(chain -> chain.ledgers().isEmpty())
                                ? CompletableFuture.completedFuture(true)
                                : client.hasOwnLedger())
                .thenCompose(
                        holds -> holds ? CompletableFuture.completedFuture(null) : mismatch("it has none of them"));
    }

    private CompletableFuture<Void> mismatch(String why) {
        ConfigException wrong = new ConfigException(
                "%s is %s, which is not the BookKeeper cluster that has this cluster's ledgers: %s. Correct the URI"
                        .formatted(Setting.BOOKKEEPER_URI.key(), client.uri(), why));
        onMismatch.accept(wrong);
        return CompletableFuture.failedFuture(wrong);
    }
}
