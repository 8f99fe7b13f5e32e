package io.cleave.server.coordinator;

import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.ProcessContext;
import io.cleave.server.admin.AdminServer;
import io.cleave.server.admin.Candidate;
import io.cleave.server.config.Setting;
import io.cleave.server.log.upkeep.CopyReport;
import io.cleave.server.store.Lease;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.TableReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A candidate for the lease: one thread that campaigns, serves a {@link Term} when it wins, and campaigns again. */
public final class CoordinatorRole implements Candidate, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorRole.class);
    private static final Duration LOOK_AGAIN = Duration.ofSeconds(5);
    private static final Duration AFTER_STORE_ERROR = Duration.ofMillis(50);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);
    private static final Duration STAND_ASIDE = Duration.ofSeconds(1);
    private static final Duration SHUTDOWN = Duration.ofSeconds(2);

    private final ProcessContext process;
    private final Lease lease;
    private final Takeover takeover;
    private final AdminServer admin;
    private final Thread thread = new Thread(this::run, "coordinator");
    private volatile @Nullable Term term;
    private volatile boolean closed;

    /** Whether its last term ended because it heard too few nodes. If so, every other candidate goes first. */
    private boolean madeWay;

    private CoordinatorRole(ProcessContext process) {
        this.process = process;
        lease = new Lease(process.store(), process.peers().self().toString());
        takeover = new Takeover(process);
        admin = AdminServer.start(
                process.config().address(Setting.ADMIN_PORT),
                this,
                process.config().keys());
    }

    public static CoordinatorRole start(ProcessContext process) {
        CoordinatorRole role = new CoordinatorRole(process);
        process.peers().on(Control.class, role::receive);
        process.peers()
                .onVanished(
                        () -> role.term != null, peer -> role.whileLeading(coordinator -> coordinator.vanished(peer)));
        role.thread.start();
        return role;
    }

    @Override
    public Table table() {
        Term serving = term;
        Table heard = process.tables().current();
        return serving != null && serving.table().version() > heard.version() ? serving.table() : heard;
    }

    @Override
    public boolean whileLeading(Consumer<Coordinator> task) {
        Term serving = term;
        return serving != null && serving.submit(task);
    }

    @Override
    public CompletableFuture<CopyReport> copies() {
        Term serving = term;
        return serving != null
                ? serving.copies()
                : CompletableFuture.failedFuture(new IllegalStateException("no lease"));
    }

    @Override
    public long committedVersion() {
        return new TableReader(process.store()).newestVersion();
    }

    @Override
    public List<Commit> commitsAfter(long version, int limit) {
        TableReader reader = new TableReader(process.store());
        long forgotten = Math.min(limit, Math.max(0, reader.oldestCommit() - 1 - version));
        return reader.commitsAfter(version + forgotten, (int) (limit - forgotten));
    }

    private void receive(Address from, Control message) {
        Term serving = term;
        if (serving != null) {
            serving.receive(from, message);
        }
    }

    private void run() {
        try {
            while (!closed) {
                Thread.sleep(campaignOnce().toMillis());
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns how long to wait before the next attempt. */
    private Duration campaignOnce() throws InterruptedException {
        try {
            if (!process.store().isConnected()) {
                return AFTER_STORE_ERROR;
            }
            if (lease.awaitFree(LOOK_AGAIN)) {
                takeover.checkFitToLead();
                Thread.sleep(headStartForOthersMs() + (madeWay ? STAND_ASIDE.toMillis() : 0));
                OptionalLong fence = lease.take();
                if (fence.isPresent()) {
                    serve(fence.getAsLong());
                }
            }
            return Duration.ZERO;
        } catch (StoreException e) {
            LOG.debug("can't campaign", e);
            return AFTER_STORE_ERROR;
        } catch (Takeover.Unfit e) {
            LOG.error("{}", e.getMessage());
            return LOOK_AGAIN;
        } catch (RuntimeException e) {
            // Everything that a coordinator knows is in the table, so a fresh start is always safe.
            LOG.error("gave up the lease after an internal error", e);
            return AFTER_FAILURE;
        }
    }

    /**
     * Spreads the candidates a millisecond apart, so that nearly all of them find the lease taken and write nothing.
     */
    private long headStartForOthersMs() {
        int rivals = Math.max(
                process.config().number(Setting.FOUNDING_NODES),
                table().members().size());
        return ThreadLocalRandom.current().nextInt(rivals + 1);
    }

    private void serve(long fence) throws InterruptedException {
        try {
            Optional<Table> table = takeover.lead(fence);
            if (table.isPresent()) {
                LOG.info(
                        "holds the lease with fence {}, from table version {}",
                        fence,
                        table.get().version());
                try (Term serving = new Term(process, lease, table.get())) {
                    term = serving;
                    madeWay = serving.serve(madeWay);
                }
            }
        } finally {
            term = null;
            LOG.info("stepped down from fence {}", fence);
            if (process.store().isConnected()) {
                lease.release(fence);
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        admin.close();
        thread.interrupt();
        try {
            thread.join(SHUTDOWN.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
