package io.cleave.server.log.chain;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.server.log.time.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads chains before any reader needs them, so that reads go on while the store is away. A topic's records may lie in
 * any log, and only its index says which. So the nodes share all chains out among them ({@link Followers}) and lend them
 * to each other ({@link BorrowedChains}). A node also follows its own logs, and those that its partitions are coming from.
 *
 * <p>A topic's records come to lie in another node's log only when its partition moves, so that is when the chains that
 * weren't closed are read again. All are read again after a failover, which settles {@link Doubts}. It asks for one at a time.
 */
public final class ChainFollower {
    private static final Logger LOG = LoggerFactory.getLogger(ChainFollower.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration LONGEST_REST = Duration.ofSeconds(5);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    /** Repair and expiry change closed chains too. */
    private static final long REREAD_NANOS = Duration.ofMinutes(15).toNanos();

    /** All nodes see a failover at once, and the store should serve that first. So each waits for up to this long. */
    private static final long DELAY_NANOS_PER_MEMBER = Duration.ofMillis(10).toNanos();

    /** What an engine needs besides the chains, to read without the store. */
    public interface Preparation {
        /** It may block, and is called again soon if it fails. */
        void prepare(List<Chain> chains) throws InterruptedException, ExecutionException, TimeoutException;
    }

    /** It changes at each step by which a partition comes to this node. */
    private record Holdings(long logId, List<Partition> partitions, List<Long> incomingSplits) {}

    /** @param logs were read when the store had the table's {@code version}, or a later one */
    private record Pass(Table table, long version, Set<Long> logs) {}

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final Scheduler scheduler;
    private final @Nullable Preparation preparation;
    private final double patience;
    private final Semaphore news = new Semaphore(0);
    private final Set<Long> unread = new LinkedHashSet<>();
    private List<Long> followed = List.of();
    private boolean followsAll;
    private Table seen = Table.UNSEEDED;
    private @Nullable Holdings holdings;
    private long passDueAtNanos;
    private long doubtsAtPass;
    private boolean passCoversAll;
    private Pass begun = new Pass(Table.UNSEEDED, 0, Set.of());
    private volatile Pass finished = begun;
    private long preparedOwnLedger;
    private boolean prepared;
    private volatile Scheduler.Task task = () -> {};

    private ChainFollower(
            int self,
            Supplier<Table> tables,
            ChainStore chains,
            Scheduler scheduler,
            @Nullable Preparation preparation) {
        this.self = self;
        this.tables = tables;
        this.chains = chains;
        this.scheduler = scheduler;
        this.preparation = preparation;
        patience = scheduler.newRandom().nextDouble();
        passDueAtNanos = scheduler.nanos() + REREAD_NANOS;
    }

    public static ChainFollower start(int self, Supplier<Table> tables, ChainStore chains, Scheduler scheduler) {
        return new ChainFollower(self, tables, chains, scheduler, null).start();
    }

    /** For an engine that can read a ledger only if it has prepared for that, so that a borrowed chain is of no use. */
    public static ChainFollower startOnEveryChain(
            int self, Supplier<Table> tables, ChainStore chains, Scheduler scheduler, Preparation preparation) {
        return new ChainFollower(self, tables, chains, scheduler, preparation).start();
    }

    private ChainFollower start() {
        chains.doubts().onRaise(news::release);
        task = scheduler.repeat("log-chains", Duration.ZERO, this::round);
        return this;
    }

    /** Whether it has been through its chains since a node last came or went. */
    public boolean hasCaughtUp() {
        Pass pass = finished;
        return pass.table().version() > 0 && pass.table().hasSameNodesAs(tables.get());
    }

    /** The newest version of the table whose buried logs were all closed before this chain was last read, or 0. */
    public long currentAt(long logId) {
        Pass pass = finished;
        Table now = tables.get();
        if (!pass.logs().contains(logId)) {
            return 0;
        }
        return pass.version() >= pass.table().version() && pass.table().hasSameNodesAs(now)
                ? Math.max(pass.version(), now.version())
                : pass.version();
    }

    /** It otherwise looks at the table only every few seconds. */
    public void tableChanged() {
        news.release();
    }

    public void stop() {
        task.stop();
    }

    private Duration round() throws InterruptedException {
        long doubts = chains.doubts().raised();
        Table table = tables.get();
        Member member = table.member(self);
        if (member == null) {
            return CHECK_INTERVAL;
        }
        if (table != seen || doubts != doubtsAtPass) {
            chains.borrowed().notice(self, table, doubts);
        }
        try {
            if (table != seen) {
                notice(table, member);
            }
            if (isPassDue(table)) {
                beginPass(table, member);
            }
            readUnread();
            if (passCoversAll) {
                chains.doubts().settleForAll(doubtsAtPass);
            }
            prepareIfDue(member.incarnation().logId());
            finished = begun;
            return preparation == null ? rest() : CHECK_INTERVAL;
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("can't get ready to read without the store yet", e);
            return RETRY_PAUSE;
        }
    }

    /** Blocks until something has changed or a pass is due. News that keeps coming is then left to gather for a moment. */
    private Duration rest() throws InterruptedException {
        long nanos = Math.min(LONGEST_REST.toNanos(), passDueAtNanos - scheduler.nanos());
        boolean changed = news.tryAcquire(nanos, TimeUnit.NANOSECONDS);
        news.drainPermits();
        return changed ? CHECK_INTERVAL.dividedBy(2) : Duration.ZERO;
    }

    private void notice(Table table, Member member) throws InterruptedException, ExecutionException, TimeoutException {
        Holdings now = holdingsIn(table, member.incarnation().logId());
        if (!now.equals(holdings)) {
            list(table, member);
            followed.stream()
                    .filter(logId -> chains.remembered(logId).state() != Chain.State.CLOSED)
                    .forEach(unread::add);
        }
        for (Split split : table.splits()) {
            long source = split.source().logId();
            if (seen.split(split.id())
                            .filter(was -> was.phase() == split.phase())
                            .isEmpty()
                    && (isComingHere(split) || Followers.include(member, source, table))) {
                unread.add(source);
            }
        }
        if (!table.hasSameNodesAs(seen)) {
            passWithinDelay(table);
        }
        seen = table;
        holdings = now;
    }

    private boolean isPassDue(Table table) {
        if (chains.doubts().raised() != doubtsAtPass) {
            passWithinDelay(table);
        }
        return scheduler.nanos() - passDueAtNanos >= 0;
    }

    private void passWithinDelay(Table table) {
        long others = Math.max(0, table.members().size() - Followers.NODES);
        long due = scheduler.nanos() + (long) (patience * others * DELAY_NANOS_PER_MEMBER);
        passDueAtNanos += Math.min(0, due - passDueAtNanos);
    }

    private void beginPass(Table table, Member member)
            throws InterruptedException, ExecutionException, TimeoutException {
        long doubts = chains.doubts().raised();
        long version = scheduler.await(chains.tableVersion());
        list(table, member);
        scheduler.await(chains.readRemoved());
        unread.addAll(followed);
        doubtsAtPass = doubts;
        passCoversAll = followsAll;
        begun = new Pass(table, version, Set.copyOf(followed));
        passDueAtNanos = scheduler.nanos() + REREAD_NANOS;
    }

    /** The newest first, since most readers are near the end. */
    private void list(Table table, Member member) throws InterruptedException, ExecutionException, TimeoutException {
        List<Long> logIds = scheduler.await(chains.logIds());
        Set<Long> sources = new HashSet<>();
        for (Partition partition : ownPartitions(table)) {
            partition.lineage().forEach(tenure -> sources.add(tenure.holder().logId()));
        }
        followed = logIds.stream()
                .filter(logId -> preparation != null
                        || Incarnation.ofLog(logId).node() == self
                        || sources.contains(logId)
                        || Followers.include(member, logId, table))
                .sorted(Comparator.comparing(PackTiers::isPack).thenComparing(Comparator.reverseOrder()))
                .toList();
        followsAll = followed.size() == logIds.size();
        prepared = false;
    }

    private Holdings holdingsIn(Table table, long ownLog) {
        return new Holdings(
                ownLog,
                ownPartitions(table),
                table.openSplits().stream()
                        .filter(this::isComingHere)
                        .map(Split::id)
                        .toList());
    }

    private List<Partition> ownPartitions(Table table) {
        return table.partitions().stream()
                .filter(partition -> partition.owner().node() == self)
                .toList();
    }

    private boolean isComingHere(Split split) {
        return split.moving().stream().anyMatch(child -> child.destination().node() == self);
    }

    /** One that can't be read goes to the back, and so holds up no other. */
    private void readUnread() throws InterruptedException, ExecutionException, TimeoutException {
        while (!unread.isEmpty()) {
            long logId = unread.iterator().next();
            unread.remove(logId);
            unread.add(logId);
            long doubts = chains.doubts().raised();
            scheduler.await(chains.read(logId));
            chains.doubts().settle(logId, doubts);
            unread.remove(logId);
        }
    }

    private void prepareIfDue(long ownLog) throws InterruptedException, ExecutionException, TimeoutException {
        long ownLedger = chains.remembered(ownLog).lastLedgerId();
        if (preparation != null && (!prepared || ownLedger != preparedOwnLedger)) {
            preparation.prepare(
                    Stream.concat(Stream.of(ownLog), followed.stream().sorted())
                            .distinct()
                            .map(chains::remembered)
                            .toList());
            prepared = true;
            preparedOwnLedger = ownLedger;
        }
    }
}
