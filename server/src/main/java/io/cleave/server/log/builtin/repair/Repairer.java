package io.cleave.server.log.builtin.repair;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.pace.Deadline;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Holes;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores missing copies, on a thread of its own. Every node has one, for its own logs past and present and for a
 * share of absent nodes' logs. Progress is kept in the chains, so any node can carry on where another stopped.
 */
public final class Repairer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
    private static final Duration IDLE = Duration.ofMillis(500);
    private static final long RESCAN_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** Every node rescans when one comes or goes, and the store has to answer them all. */
    private static final long RESCAN_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(10);

    /** After a full restart every copy is checked, and each check is a write to the store, which the failovers would wait behind. */
    private static final int MANY_FAILOVERS = 10;

    private static final long RESTART_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int CLAIM_ATTEMPTS = 10;

    private record Job(long logId, Ledger ledger, RepairPlan.Step step) {}

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final CopyFiller filler;
    private final HoleFinder holes;
    private final Absences absences;
    private final Deadline deadline;
    private final Random random;
    private final Scheduler scheduler;
    private final long startedAt;
    private final Set<Long> complainedOf = new HashSet<>();
    private List<Long> kept = List.of();
    private Table scannedWith = Table.UNSEEDED;
    private long scannedAt;
    private Scheduler.Task task = () -> {};
    private Table lastSeen = Table.UNSEEDED;

    /** The last round found nothing to do with this table and these chains. */
    private @Nullable Table soundAt;

    private List<Chain> soundChains = List.of();
    private LongFunction<CompletableFuture<Long>> packCloser = logId -> CompletableFuture.completedFuture(0L);
    private CompletableFuture<?> closing = CompletableFuture.completedFuture(null);

    private volatile long backlogEntries;

    public Repairer(
            int self,
            Supplier<Table> tables,
            ChainStore chains,
            CopyFiller filler,
            Absences absences,
            Deadline deadline,
            Scheduler scheduler) {
        this.self = self;
        this.tables = tables;
        this.chains = chains;
        this.filler = filler;
        holes = new HoleFinder(chains, filler.bookies, scheduler);
        this.absences = absences;
        this.deadline = deadline;
        this.scheduler = scheduler;
        random = scheduler.newRandom();
        startedAt = scheduler.nanos();
        scannedAt = startedAt;
    }

    /** No heir needs an evicted writer's packs closed, but only ended ledgers are repaired. */
    public Repairer closePacksWith(LongFunction<CompletableFuture<Long>> closer) {
        packCloser = closer;
        return this;
    }

    public void start() {
        task = scheduler.repeat("log-repair", Duration.ZERO, () -> workOnce() ? Duration.ZERO : IDLE);
    }

    public long bytesDone() {
        return filler.bytesDone();
    }

    /** As of the start of the current round, which gives each ledger a few seconds. */
    public long backlogEntries() {
        return backlogEntries;
    }

    @Override
    public void close() {
        task.stop();
    }

    /** Takes a step for each of the ledgers with the fewest sound copies that can be helped. Says if any was taken. */
    private boolean workOnce() throws InterruptedException {
        Table table = tables.get();
        if (isChurning(table)) {
            return false;
        }
        closeEvictedPacks(table);
        if (table == soundAt
                && scheduler.nanos() - scannedAt < RESCAN_NANOS
                && keptChains().equals(soundChains)) {
            return false;
        }
        RepairPlan plan =
                new RepairPlan(table, absences.lost(table, scheduler.nanos()), absences.refusing(scheduler.nanos()));
        try {
            rescanIfDue(table);
        } catch (ExecutionException | TimeoutException storeAway) {
            return false;
        }
        Map<Integer, List<Job>> bySoundCopies = new TreeMap<>();
        soundChains = keptChains();
        for (long logId : kept) {
            for (Ledger ledger : chains.remembered(logId).ledgers()) {
                plan.next(ledger, random)
                        .ifPresent(step -> bySoundCopies
                                .computeIfAbsent(RepairPlan.soundCopies(ledger, table), copies -> new ArrayList<>())
                                .add(new Job(logId, ledger, step)));
            }
        }
        // Only an absence can bring work by lasting.
        boolean sound = bySoundCopies.isEmpty() && table.hasSameNodesAs(scannedWith) && !absences.any();
        soundAt = sound ? table : null;
        backlogEntries = bySoundCopies.values().stream()
                .flatMap(List::stream)
                .mapToLong(job -> RepairPlan.entriesToCopy(job.ledger(), job.step(), table))
                .sum();
        filler.need(deadline.entriesPerSecond(backlogEntries, scheduler.nanos()));
        for (List<Job> jobs : bySoundCopies.values()) {
            boolean progress = false;
            for (Job job : jobs) {
                if (!tables.get().members().equals(table.members())) {
                    return true;
                }
                progress |= attempt(job, plan, table);
            }
            if (progress) {
                return true;
            }
        }
        return false;
    }

    /** It doesn't wait, since a pack whose disks are away mustn't hold up the repair of others. */
    private void closeEvictedPacks(Table table) {
        if (closing.isDone()) {
            closing = CompletableFuture.allOf(kept.stream()
                    .filter(logId -> PackTiers.isPack(logId) && table.hasEvicted(logId))
                    // The failover goes first.
                    .filter(logId -> table.isBuried(Incarnation.ofLog(logId)))
                    .map(packCloser::apply)
                    .toArray(CompletableFuture<?>[]::new));
        }
    }

    private List<Chain> keptChains() {
        return kept.stream().map(chains::remembered).toList();
    }

    /** While many nodes come and go, as in a full restart, the store and the bookies are better left to failover. */
    private boolean isChurning(Table table) {
        boolean changed = !table.hasSameNodesAs(lastSeen);
        lastSeen = table;
        long now = scheduler.nanos();
        return (changed && now - scannedAt < RESCAN_NANOS)
                || (table.evicted().size() >= MANY_FAILOVERS && now - startedAt < RESTART_NANOS);
    }

    /** Other nodes change these chains mostly when they close them, which shows in the table. */
    private void rescanIfDue(Table table) throws InterruptedException, ExecutionException, TimeoutException {
        long gapNanos = table.hasSameNodesAs(scannedWith)
                ? RESCAN_NANOS
                : Math.min(RESCAN_NANOS, scannedWith.members().size() * RESCAN_NANOS_PER_MEMBER);
        if (scheduler.nanos() - scannedAt < gapNanos) {
            return;
        }
        List<Integer> live =
                table.members().stream().filter(Member::live).map(Member::id).toList();
        List<Long> logIds = new ArrayList<>();
        if (live.contains(self)) {
            Incarnation own = Objects.requireNonNull(table.member(self)).incarnation();
            Stream.concat(Stream.of(own.logId()), scheduler.await(chains.logIds()).stream())
                    .distinct()
                    .filter(logId -> RepairPlan.keeperOf(logId, live) == self)
                    .forEach(logIds::add);
        }
        for (long logId : logIds) {
            scheduler.await(chains.read(logId));
        }
        kept = logIds;
        scannedWith = table;
        scannedAt = scheduler.nanos();
    }

    private boolean attempt(Job job, RepairPlan plan, Table table) throws InterruptedException {
        try {
            if (job.step() instanceof RepairPlan.Step.Fill fill) {
                return fillOrNoteHole(job, fill.node(), plan, table);
            }
            // Only if nobody has changed the copies since, or two repairers could each forget a different one.
            change(
                    job,
                    ledger -> ledger.copies().equals(job.ledger().copies())
                            ? ledger.without(job.step().node())
                            : ledger);
            return true;
        } catch (ExecutionException | TimeoutException e) {
            if (complainedOf.add(job.ledger().id())) {
                LOG.warn(
                        "can't repair ledger {} yet: {}",
                        job.ledger().id(),
                        Objects.requireNonNullElse(e.getCause(), e).toString());
            }
            return false;
        }
    }

    private boolean fillOrNoteHole(Job job, int node, RepairPlan plan, Table table)
            throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return fill(job, node, plan, table);
        } catch (CopyFiller.EntryIsGone gone) {
            Holes.Run hole = holes.holeAt(gone, job.ledger(), table).orElseThrow(() -> gone);
            // Another repairer may have given the ledger to a node that wasn't asked.
            Chain after = change(
                    job, ledger -> job.ledger().nodes().containsAll(ledger.nodes()) ? ledger.withHole(hole) : ledger);
            if (after.holeAt(hole.from()).isEmpty()) {
                throw gone;
            }
            LOG.warn(
                    "log {} goes on without its entries {} to {}, which {}",
                    PackTiers.nameOf(job.logId()),
                    hole.from(),
                    hole.to() - 1,
                    hole.isReclaimed() ? "had expired before the restore" : "an operator has given up");
            return true;
        }
    }

    private boolean fill(Job job, int node, RepairPlan plan, Table table)
            throws InterruptedException, ExecutionException, TimeoutException {
        Member target = Objects.requireNonNull(table.member(node));
        OptionalLong start = filler.startingPoint(job.ledger(), target);
        boolean vanished = start.isPresent() && job.ledger().vouchesFor(node, start.getAsLong());
        int home = vanished ? plan.homeForVanishedCopy(job.ledger(), node, random) : node;
        if (home != node) {
            target = Objects.requireNonNull(table.member(home));
            start = filler.startingPoint(job.ledger(), target);
        }
        Optional<Copy> filled = start.isEmpty()
                ? Optional.empty()
                : filler.fill(job.logId(), job.ledger(), target, start.getAsLong(), table);
        if (filled.isEmpty() || !claim(job, filled.get(), target)) {
            absences.refused(target.id(), scheduler.nanos());
            return false;
        }
        absences.accepted(target.id());
        if (filled.get().whole() == job.ledger().end()) {
            complainedOf.remove(job.ledger().id());
            LOG.info(
                    "node {} has all of ledger {} of log {}",
                    target.id(),
                    job.ledger().id(),
                    PackTiers.nameOf(job.logId()));
        }
        return true;
    }

    /**
     * Records a copy, unless its bookie denies having it. The bookie is asked between the chain's read and its write, so a
     * report of damage either comes after this claim or makes it ask again.
     */
    private boolean claim(Job job, Copy filled, Member target)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 0; attempt < CLAIM_ATTEMPTS; attempt++) {
            ChainStore.Stored before = scheduler.await(chains.fetch(job.logId()));
            if (!filler.stillHolds(filled, job.ledger(), target)) {
                return false;
            }
            Chain after = before.chain().repair(job.ledger().id(), ledger -> ledger.with(filled));
            if (after.equals(before.chain()) || scheduler.await(chains.replace(job.logId(), before, after))) {
                return true;
            }
        }
        throw new TimeoutException("its chain keeps changing");
    }

    private Chain change(Job job, UnaryOperator<Ledger> change)
            throws InterruptedException, ExecutionException, TimeoutException {
        return scheduler.await(
                chains.update(job.logId(), chain -> chain.repair(job.ledger().id(), change)));
    }
}
