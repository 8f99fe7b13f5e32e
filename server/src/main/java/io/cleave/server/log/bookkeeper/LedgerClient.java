package io.cleave.server.log.bookkeeper;

import com.google.common.base.Throwables;
import io.cleave.core.Bugs;
import io.cleave.core.table.Incarnation;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.api.CreateBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.LedgersIterator;
import org.apache.bookkeeper.client.api.ListLedgersResult;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.util.BookKeeperConstants;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One BookKeeper client, which connects in the background. Any thread may use it.
 *
 * <p>Each ledger's password names the cluster and the ledger. It is no secret. It makes BookKeeper refuse to read or fence
 * somebody else's ledger that has the same number, as one could have if the metadata URI were changed.
 */
public final class LedgerClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerClient.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FIRST_ANSWER = Duration.ofMillis(200);
    private static final Duration RECONNECT_PAUSE = Duration.ofMillis(500);
    private static final Duration REFRESH_PAUSE = Duration.ofSeconds(5);
    private static final String CLUSTER_KEY = "cleave.cluster";
    private static final String LEDGER_KEY = "cleave.ledger";

    /** The bookies that are registered just now. */
    record Bookies(Set<BookieId> writable, Set<BookieId> readable) {}

    private final ClientConfiguration settings;
    private final String uri;
    private final Supplier<String> clusterId;
    private final CompletableFuture<BookKeeper> connected = new CompletableFuture<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicLong ownNumbers = new AtomicLong(new SecureRandom().nextLong(1L << 61, 1L << 62));
    private final BookieConnections connections = new BookieConnections();
    private final IntervalLimiter complaints = new IntervalLimiter(Duration.ofSeconds(10));

    public LedgerClient(Config config, Supplier<String> clusterId) {
        this.clusterId = clusterId;
        settings = ClientSettings.of(config);
        uri = config.text(Setting.BOOKKEEPER_URI);
        Thread connecting = new Thread(this::connect, "bookkeeper-connect");
        connecting.setDaemon(true);
        connecting.start();
    }

    /** Whether BookKeeper's metadata store answers. */
    public boolean isConnected() {
        return connected.isDone()
                && !connected.isCompletedExceptionally()
                && connected.join().isDriverMetadataServiceAvailable().getNow(false);
    }

    String uri() {
        return uri;
    }

    /**
     * @param ledgerId Cleave's own id for the new ledger
     * @param afterLoss whether the store has ever gone back. BookKeeper's counter may have gone back with it, while the
     *     bookies still hold ledgers with its next numbers, so the number then comes from far beyond that counter
     */
    CompletableFuture<WriteHandle> create(long logId, long ledgerId, boolean afterLoss) {
        return call("create a ledger", client -> {
            CreateBuilder creation = creation(client, logId, ledgerId);
            return afterLoss
                    ? creation.makeAdv()
                            .withLedgerId(ownNumbers.incrementAndGet())
                            .execute()
                            .thenApply(WriteHandle.class::cast)
                    : creation.execute();
        });
    }

    private CreateBuilder creation(BookKeeper client, long logId, long ledgerId) {
        return client.newCreateLedgerOp()
                .withEnsembleSize(Ledger.COPIES)
                .withWriteQuorumSize(Ledger.COPIES)
                .withAckQuorumSize(Ledger.quorum(Ledger.COPIES))
                .withDigestType(DigestType.CRC32C)
                .withPassword(password(ledgerId))
                .withCustomMetadata(Map.of(
                        "application",
                        bytes("cleave"),
                        CLUSTER_KEY,
                        bytes(clusterId.get()),
                        "cleave.log",
                        bytes(Incarnation.ofLog(logId).toString()),
                        LedgerEnd.UNCHECKED_KEY,
                        bytes(""),
                        LEDGER_KEY,
                        bytes(Long.toString(ledgerId))));
    }

    /** Connects to a new ledger's bookies first, so that its first entries needn't wait for another note. */
    CompletableFuture<WriterNote> firstNote(WriteHandle handle, long ledgerId) {
        String what = "note the bookies of ledger " + handle.getId();
        WriterNote note = new WriterNote(
                handle,
                connections,
                () -> call(what, client -> new LedgerEnd(client.getLedgerManager(), handle.getId()).noteBookies()));
        return call(what, client -> {
                    StockBookies bookies = new StockBookies(client, settings, handle.getId(), password(ledgerId));
                    return CompletableFuture.allOf(handle.getLedgerMetadata().getEnsembleAt(0).stream()
                                    .map(bookie -> bookies.read(bookie, StockBookies.LAST))
                                    .toArray(CompletableFuture<?>[]::new))
                            .exceptionally(unanswered -> null)
                            .completeOnTimeout(null, FIRST_ANSWER.toMillis(), TimeUnit.MILLISECONDS);
                })
                .thenCompose(asked -> note.renew())
                .thenApply(written -> note);
    }

    /** Doesn't disturb its writer. The handle follows the ledger's metadata until it is closed. */
    CompletableFuture<ReadHandle> open(Ledger ledger) {
        return call("open ledger " + ledger.externalId(), client -> open(client, ledger, false));
    }

    /** For a ledger that has been opened. */
    StockBookies bookiesOf(Ledger ledger) {
        return new StockBookies(connected.join(), settings, ledger.externalId(), password(ledger.id()));
    }

    /** Fences and closes a ledger, unless it is closed already, and says how many entries it has. */
    CompletableFuture<Long> recover(Ledger ledger) {
        return recover(ledger, Long.MAX_VALUE);
    }

    /** @param acknowledged no more entries than this were ever acknowledged, as only its writer can know */
    CompletableFuture<Long> recover(Ledger ledger, long acknowledged) {
        return call("recover ledger " + ledger.externalId(), client -> {
            LedgerEnd end = new LedgerEnd(client.getLedgerManager(), ledger.externalId());
            return spreadLastEntries(client, ledger, end, acknowledged)
                    .thenCompose(leastEntries -> open(client, ledger, true).thenCompose(handle -> {
                        // If two clients close a ledger at once, only the metadata says whose end counts.
                        var unused = handle.closeAsync();
                        return end.settle(leastEntries);
                    }));
        });
    }

    CompletableFuture<LedgerMetadata> metadata(long externalId) {
        return call("describe ledger " + externalId, client -> client.getLedgerMetadata(externalId));
    }

    /** Cleave's id for a ledger that this cluster made. Empty for anybody else's. */
    OptionalLong ownId(LedgerMetadata metadata) {
        Map<String, byte[]> labels = metadata.getCustomMetadata();
        String cluster = clusterId.get();
        return !cluster.isEmpty() && cluster.equals(text(labels.get(CLUSTER_KEY)))
                ? OptionalLong.of(Long.parseLong(text(labels.get(LEDGER_KEY))))
                : OptionalLong.empty();
    }

    CompletableFuture<Void> delete(long externalId) {
        return call(
                "delete ledger " + externalId,
                client -> client.newDeleteLedgerOp().withLedgerId(externalId).execute());
    }

    /** What BookKeeper's cluster was given when it was made, and empty if it was made without. */
    CompletableFuture<String> instanceId() {
        return call("say which cluster it is", client -> {
            CompletableFuture<String> id = new CompletableFuture<>();
            if (!(client.getMetadataClientDriver() instanceof ZKMetadataDriverBase driver)) {
                return CompletableFuture.completedFuture("");
            }
            driver.getZk()
                    .getData(
                            ZKMetadataDriverBase.resolveZkLedgersRootPath(settings) + "/"
                                    + BookKeeperConstants.INSTANCEID,
                            false,
                            (code, path, context, data, stat) -> {
                                Code result = Code.get(code);
                                if (result == Code.OK || result == Code.NONODE) {
                                    id.complete(text(data));
                                } else {
                                    id.completeExceptionally(KeeperException.create(result, path));
                                }
                            },
                            null);
            return id;
        });
    }

    /** Whether any ledger is this cluster's. It may go through everybody's, on a thread of its own. */
    CompletableFuture<Boolean> hasOwnLedger() {
        CompletableFuture<Boolean> found = new CompletableFuture<>();
        Runnable search = () -> {
            try {
                forEachLedger(id -> {
                    if (!found.isDone() && isOwn(id)) {
                        found.complete(true);
                    }
                });
                found.complete(false);
            } catch (IOException e) {
                found.completeExceptionally(e);
            }
        };
        Thread searching = new Thread(search, "bookkeeper-search");
        searching.setDaemon(true);
        searching.start();
        return found;
    }

    private boolean isOwn(long externalId) {
        try {
            return ownId(metadata(externalId).join()).isPresent();
        } catch (CompletionException e) {
            if (isNoSuchLedger(e)) {
                return false;
            }
            throw e;
        }
    }

    /** Goes through everybody's ledgers. Blocks. */
    void forEachLedger(LongConsumer action) throws IOException {
        try (ListLedgersResult listing = client().newListLedgersOp().execute().join()) {
            for (LedgersIterator ledgers = listing.iterator(); ledgers.hasNext(); ) {
                action.accept(ledgers.next());
            }
        } catch (Exception e) {
            throw new IOException("BookKeeper can't list its ledgers: " + e, e);
        }
    }

    /** Blocks. */
    Bookies bookies() throws IOException {
        BookKeeperAdmin admin = new BookKeeperAdmin(client());
        try {
            Set<BookieId> writable = Set.copyOf(admin.getAvailableBookies());
            Set<BookieId> readable = new HashSet<>(admin.getReadOnlyBookies());
            readable.addAll(writable);
            return new Bookies(writable, readable);
        } catch (BKException e) {
            throw new IOException(e);
        }
    }

    static boolean isNoSuchLedger(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .anyMatch(BKException.BKNoSuchLedgerExistsOnMetadataServerException.class::isInstance);
    }

    @Override
    public void close() {
        closed.countDown();
        if (!connected.completeExceptionally(new IOException("the client is closed"))
                && !connected.isCompletedExceptionally()) {
            close(connected.join());
        }
    }

    /** Somebody else's ledger is left alone, and opening it then fails. */
    private CompletableFuture<Long> spreadLastEntries(
            BookKeeper client, Ledger ledger, LedgerEnd end, long acknowledged) {
        byte[] password = password(ledger.id());
        return client.getLedgerMetadata(ledger.externalId())
                .thenCompose(metadata -> !LedgerEnd.isSettled(metadata)
                                && !(metadata.isClosed() && metadata.getLastEntryId() + 1 >= acknowledged)
                                && Arrays.equals(metadata.getPassword(), password)
                        ? end.beginRecovery()
                                .thenCompose(last -> LastEntries.spread(
                                        new StockBookies(client, settings, ledger.externalId(), password), last))
                        : CompletableFuture.completedFuture(0L));
    }

    private CompletableFuture<ReadHandle> open(BookKeeper client, Ledger ledger, boolean withRecovery) {
        return client.newOpenLedgerOp()
                .withLedgerId(ledger.externalId())
                .withRecovery(withRecovery)
                .withDigestType(DigestType.CRC32C)
                .withPassword(password(ledger.id()))
                .execute();
    }

    private <T> CompletableFuture<T> call(String what, Function<BookKeeper, CompletableFuture<T>> operation) {
        return connected
                .thenCompose(operation)
                .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new IOException(
                        "BookKeeper at %s can't %s: %s".formatted(uri, what, explain(failure)), failure)));
    }

    private String explain(Throwable failure) {
        Throwable cause = Throwables.getRootCause(failure);
        if (!isConnected()) {
            return "its metadata store doesn't answer";
        } else if (cause instanceof BKException.BKNotEnoughBookiesException) {
            return "fewer than " + Ledger.COPIES + " bookies are writable";
        } else if (cause instanceof BKException.BKUnauthorizedAccessException || isNoSuchLedger(cause)) {
            return "it has no such ledger of this cluster's. Is " + Setting.BOOKKEEPER_URI.key() + " right?";
        }
        return cause.toString();
    }

    private BookKeeper client() throws IOException {
        if (!connected.isDone() || connected.isCompletedExceptionally()) {
            throw new IOException("there is no connection to " + uri);
        }
        return connected.join();
    }

    /** Once it has connected, BookKeeper's client renews its session by itself. */
    private void connect() {
        try {
            while (!connected.isDone()) {
                try {
                    BookKeeper client = BookKeeper.forConfig(settings)
                            .statsLogger(connections)
                            .build();
                    if (connected.complete(client)) {
                        refreshAddresses(client);
                    } else {
                        close(client);
                    }
                } catch (IOException | BKException | RuntimeException e) {
                    if (complaints.isDue()) {
                        LOG.warn(
                                "can't reach a BookKeeper cluster at {}, and keeps trying: {}",
                                uri,
                                Throwables.getRootCause(e).toString());
                    }
                    Thread.sleep(RECONNECT_PAUSE.toMillis());
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** The client reads a bookie's address when it lists the bookies, and by itself never repeats a read that has failed. */
    private void refreshAddresses(BookKeeper client) throws InterruptedException {
        RegistrationClient bookies = client.getMetadataClientDriver().getRegistrationClient();
        while (!closed.await(REFRESH_PAUSE.toMillis(), TimeUnit.MILLISECONDS)) {
            if (isConnected()) {
                var unused = bookies.getWritableBookies()
                        .thenCompose(listed -> bookies.getReadOnlyBookies())
                        .exceptionally(Bugs::report);
            }
        }
    }

    private static void close(BookKeeper client) {
        try {
            client.close();
        } catch (BKException e) {
            LOG.debug("BookKeeper's client didn't close cleanly", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private byte[] password(long ledgerId) {
        return bytes(clusterId.get() + "/" + ledgerId);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "" : new String(bytes, StandardCharsets.UTF_8);
    }
}
