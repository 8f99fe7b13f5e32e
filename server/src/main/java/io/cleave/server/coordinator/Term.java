package io.cleave.server.coordinator;

import io.cleave.common.SystemClock;
import io.cleave.core.Bugs;
import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Decision;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.admin.Candidate.Standing;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.health.ClusterSymptoms;
import io.cleave.server.health.SymptomCollector;
import io.cleave.server.log.CoordinatorLogs;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.store.Lease;
import io.cleave.server.store.SnapshotWriter;
import io.cleave.server.store.StoreTrust;
import io.cleave.server.store.TableWriter;
import io.cleave.server.store.health.MemberHealth;
import io.cleave.server.store.health.MemberMonitor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One holding of the lease: drives a {@link Coordinator} under one fence, on the caller's thread.
 *
 * <p>No check made here could stop a stale write, since a pause may come right after it. So a holder with reason to
 * think itself deposed does what one without any would: it sends its next write and its next message, and lets the
 * store and the nodes refuse them. The fence is thereby put to work at every change of holder, not only in rare races.
 */
final class Term implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Term.class);
    private static final Duration TICK = Duration.ofMillis(20);
    /** Heartbeats come by the thousand each second, and deciding once for each would fill a core. */
    private static final Duration MIN_ROUND = Duration.ofMillis(1);

    private static final Duration WAIT_FOR_STORE = Duration.ofSeconds(10);
    private static final Duration WAIT_FOR_NODES = Duration.ofSeconds(1);

    private final ProcessContext process;
    private final Lease lease;
    private final long fence;
    private final Inbox inbox = new Inbox();
    private final CommitWriter writer;
    private final FenceChecks fenceChecks;
    private final CoordinatorLogs logs;
    private final MemberMonitor storeMembers;
    private final SymptomCollector symptoms;
    private final Coordinator coordinator;
    private final CopyWatch copyWatch;
    private final AtomicInteger checksWithoutTurn = new AtomicInteger();
    private volatile Table table;
    private volatile boolean inDoubt;
    private boolean writing;
    private boolean rejected;
    private boolean refusedByNode;

    Term(ProcessContext process, Lease lease, Table first) {
        this.process = process;
        this.lease = lease;
        table = first;
        fence = first.leader().fence();
        writer = new CommitWriter(
                process.store(),
                process.identity().marks(),
                fence,
                Math.max(SnapshotWriter.SNAPSHOT_EVERY, process.config().number(Setting.HISTORY)));
        fenceChecks = new FenceChecks(writer::checkFence, inbox);
        logs = process.logEngine().forCoordinator(process.store(), this::table);
        coordinator = new Coordinator(
                settings(process.config()), first, SystemClock.INSTANCE, new Random(), this::send, logs, inbox);
        copyWatch = new CopyWatch(
                SystemClock.INSTANCE, () -> copies(coordinator.overview().laggingByWriter()), inbox);
        coordinator.onFalseSuspicion(node -> LOG.info("suspected {}, which has been heard again", node));
        storeMembers = new MemberMonitor(process.config());
        symptoms = new SymptomCollector(SystemClock.INSTANCE, process.config().number(Setting.COORDINATORS));
    }

    Table table() {
        return table;
    }

    /** Called on any thread. */
    CompletableFuture<ExpiryForecast> forecastExpiry(Duration age) {
        return logs.forecastExpiry(age);
    }

    CompletableFuture<List<LedgerExtent>> extents() {
        return logs.extents();
    }

    CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter) {
        return logs.copies(laggingByWriter);
    }

    /** Called on any thread. */
    List<MemberHealth> storeMembers() {
        return storeMembers.members();
    }

    /** Called on any thread. */
    List<MemberHealth> storeMembersAfresh() {
        return storeMembers.membersAfresh();
    }

    /** Called on any thread. */
    void vanished(Address peer) {
        symptoms.vanished(peer);
        submit(unused -> coordinator.vanished(peer));
    }

    /** Counts the calls, on any thread, since the coordinator's thread last finished a turn. */
    int checkProgress() {
        return checksWithoutTurn.getAndIncrement();
    }

    /** Lets another candidate in, without the coordinator's thread. It blocks until the store answers or fails. */
    void abandon() {
        inDoubt = true;
        lease.release(fence);
    }

    /** Called on any thread. */
    ClusterSymptoms symptoms() {
        return symptoms.summarize(table);
    }

    /** Called on any thread. */
    boolean submit(Consumer<Coordinator> task) {
        return !inDoubt && inbox.offer(() -> task.accept(coordinator));
    }

    /** Called on any thread. */
    boolean submitAfterCheck(BiConsumer<Coordinator, Standing> task) {
        return submit(unused -> {
            if (writer.canCheckFence()) {
                fenceChecks.ask(standing -> task.accept(coordinator, standing));
            } else {
                task.accept(coordinator, Standing.UNKNOWN);
            }
        });
    }

    /** Called on any thread. */
    void receive(Address from, Control message) {
        symptoms.receive(from, message);
        inbox.offer(() -> {
            if (message instanceof Control.StaleFence refusal) {
                refused(from, refusal);
            } else {
                coordinator.receive(from, message);
            }
        });
    }

    /** Returns false when the lease is lost, and true when it should be given up because too few nodes are heard. */
    boolean serve(boolean madeWayBefore) throws InterruptedException {
        tellEveryNode();
        // A node that died along with the last holder has no connection to this one that could close.
        table.members().stream()
                .filter(Member::live)
                .forEach(member -> process.peers().checkListening(member.info().peer()));
        writer.committed(table);
        while (!rejected
                && !inDoubt
                && !refusedByNode
                && !lease.hasLapsed()
                && process.store().trust().refusal().isEmpty()
                && process.tables().current().leader().fence() <= fence) {
            takeTurn();
            // Time without a store doesn't count against nodes or splits.
            if (process.store().isConnected() && process.store().trust().isAtLeast(StoreTrust.Level.CONFIRMED)) {
                coordinator.tick();
                copyWatch.tick(!table.evicted().isEmpty());
                if (!writing && coordinator.shouldMakeWay(madeWayBefore)) {
                    LOG.warn("hears too few nodes to repair anything, and offers the lease to another coordinator");
                    return true;
                }
                if (!writing) {
                    coordinator.decide().ifPresent(this::write);
                }
            }
            LockSupport.parkNanos(MIN_ROUND.toNanos());
        }
        inDoubt = true;
        if (process.store().trust().refusal().isEmpty()) {
            putFenceToTheTest();
        }
        return false;
    }

    private void putFenceToTheTest() throws InterruptedException {
        LOG.warn("may have lost the lease with fence {}; the store will say", fence);
        // A write that is under way may turn out to have landed before the lease was lost, which proves nothing.
        runUntil(() -> !writing, WAIT_FOR_STORE);
        if (!writing && !rejected) {
            Commit empty = Takeover.next(table, table.leader(), "checked its fence", List.of());
            write(empty, table.apply(empty), () -> {});
            runUntil(() -> !writing, WAIT_FOR_STORE);
        }
        if (rejected && !refusedByNode) {
            tellEveryNode();
            runUntil(() -> refusedByNode, WAIT_FOR_NODES);
        }
    }

    private void write(Decision decision) {
        write(decision.commit(), decision.after(), () -> coordinator.landed(decision));
    }

    private void write(Commit commit, Table after, Runnable onLanding) {
        writing = true;
        CompletableFuture<TableWriter.Verdict> verdict = writer.write(commit, after);
        verdict.whenComplete(Bugs.guarded((result, failure) -> inbox.execute(() -> {
            writing = false;
            rejected = verdict.join() != TableWriter.Verdict.COMMITTED;
            if (!rejected) {
                LOG.info("committed version {}, ring {}: {}", commit.version(), commit.ringVersion(), commit.why());
                table = after;
                process.tables().publish(after, commit);
                onLanding.run();
                writer.committed(after);
            }
        })));
    }

    /** A holder that can't reach the store falls silent, which sends the nodes looking for its successor. */
    private void send(Address to, Message message) {
        if (process.store().isConnected()) {
            process.peers()
                    .send(
                            to,
                            message instanceof Control.LookAt look
                                    ? look.withWholeCopies(copyWatch.wholeCopies())
                                    : message);
        }
    }

    private void tellEveryNode() {
        Control.LookAt notice = new Control.LookAt(
                fence,
                table.version(),
                process.config().duration(Setting.NODE_TIMEOUT).toMillis(),
                0,
                List.of());
        table.members().forEach(member -> send(member.info().peer(), notice));
    }

    private void refused(Address node, Control.StaleFence refusal) {
        if (refusal.refused() == fence && !refusedByNode) {
            refusedByNode = true;
            LOG.warn(
                    "a message with fence {} was refused by node {}, which has seen fence {}",
                    fence,
                    node,
                    refusal.seen());
        }
    }

    private void takeTurn() throws InterruptedException {
        inbox.runArrived(TICK);
        checksWithoutTurn.set(0);
    }

    private void runUntil(BooleanSupplier done, Duration limit) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!done.getAsBoolean() && System.nanoTime() - deadline < 0) {
            takeTurn();
        }
    }

    static CoordinatorSettings settings(Config config) {
        return new CoordinatorSettings(
                config.duration(Setting.NODE_TIMEOUT),
                config.duration(Setting.GRACE),
                config.duration(Setting.SPLIT_DEADLINE),
                config.number(Setting.FOUNDING_NODES),
                config.number(Setting.HOT_ABOVE),
                config.number(Setting.FOLLOW_ABOVE),
                config.number(Setting.FOLLOW_ABOVE) == 0 ? 0 : CoordinatorSettings.USUAL_FOLLOW_TOPICS,
                config.number(Setting.RELIEF_ABOVE),
                config.number(Setting.RELAY_ABOVE),
                config.number(Setting.RELIEF_ABOVE) == 0 ? 0 : CoordinatorSettings.USUAL_LEAST_OWNERS);
    }

    @Override
    public void close() {
        try (storeMembers;
                logs;
                writer) {
            fenceChecks.close();
            inbox.close();
            coordinator.resign();
        }
    }
}
