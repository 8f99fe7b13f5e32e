package io.cleave.server.log.builtin.space;

import com.google.common.collect.Sets;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.builtin.repair.CopyMover;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.loss.Losses;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees room on this node's disk while the lease holder asks for that, by moving copies to an emptier one. A file mixes
 * the ledgers of its time, so it moves all those of one file, deletes that, and goes on with the file before it. The newest
 * go first, since the oldest will soon expire.
 *
 * <p>After faults, every file may have a ledger that the other disk holds already. A nearly full disk then moves those that can go,
 * and packs the rest. A disk that is filling also deletes its {@link SurplusCopies} without being asked.
 */
public final class DiskShedder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskShedder.class);
    private static final Duration IDLE = Duration.ofSeconds(1);
    private static final Duration UNTIL_IT_IS_SEEN = Duration.ofMillis(1500);
    private static final long NEWS_LASTS_NANOS = TimeUnit.MILLISECONDS.toNanos(3 * Control.Shed.REPEATED_EVERY_MS);

    private static final long LEAST_TIDYING_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Disks fill together, and the store has to answer them all. */
    private static final long TIDYING_GAP_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(100);

    private record Order(int taker, long lackingBytes, long roomBytes, long atNanos) {}

    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final Entries store;
    private final DiskWitness witness;
    private final CopyMover mover;
    private final SurplusCopies surplus;
    private final Scheduler scheduler;
    private final AtomicReference<@Nullable Order> wanted = new AtomicReference<>();
    private volatile @Nullable Order fruitless;
    private Scheduler.Task task = () -> {};

    /** An earlier order may stem from what the disk held before the last moves, and another disk may have its turn by now. */
    private long seenAtNanos;

    private long tidiedAtNanos;

    public DiskShedder(
            int node,
            Supplier<Table> tables,
            ChainStore chains,
            LocalBookie host,
            Losses losses,
            CopyMover mover,
            Scheduler scheduler) {
        this.tables = tables;
        this.chains = chains;
        this.mover = mover;
        this.scheduler = scheduler;
        seenAtNanos = scheduler.nanos();
        bookie = host.bookie();
        store = bookie.store();
        witness = new DiskWitness(node, store, losses);
        surplus = new SurplusCopies(chains, bookie, witness, mover, scheduler);
        tidiedAtNanos = scheduler.nanos();
    }

    public void start() {
        task = scheduler.repeat("log-shed", IDLE, this::round);
    }

    /** As {@code Logs.shed}. Any thread may call it. */
    public boolean shed(int taker, long lackingBytes, long roomBytes) {
        Order last = fruitless;
        if (last != null && last.taker() == taker && isRecent(last)) {
            return false;
        }
        wanted.set(new Order(taker, lackingBytes, roomBytes > 0 ? roomBytes : lackingBytes, scheduler.nanos()));
        return true;
    }

    @Override
    public void close() {
        task.stop();
    }

    /** An order is good for the moves of one file, so the lease holder sees what they did before there are more. */
    private Duration round() throws InterruptedException {
        Order order = wanted.getAndSet(null);
        if (order != null && isRecent(order) && order.atNanos() - seenAtNanos >= 0) {
            if (!tryToShed(order)) {
                fruitless = new Order(order.taker(), 0, 0, scheduler.nanos());
            }
            seenAtNanos = scheduler.nanos() + UNTIL_IT_IS_SEEN.toNanos();
        }
        tidyIfDue();
        return IDLE;
    }

    private void tidyIfDue() throws InterruptedException {
        Table table = tables.get();
        long gapNanos = Math.max(LEAST_TIDYING_GAP_NANOS, table.members().size() * TIDYING_GAP_NANOS_PER_MEMBER);
        DiskUsage disk = bookie.space().usage();
        // Somewhat before it is nearly full, since another disk that is may need the room.
        boolean wantsRoom = disk.level() != DiskUsage.Level.OK || disk.spareBytes() < disk.recordBytes() / 4;
        if (wantsRoom && table.formatLevel() >= FormatLevel.THIRD && scheduler.nanos() - tidiedAtNanos >= gapNanos) {
            try {
                ChainLookup lookup = newLookup();
                surplus.forgetAbandoned(lookup, table);
                surplus.freeFiles(lookup);
            } catch (IOException | ExecutionException | TimeoutException e) {
                LOG.debug("surplus copies stay for now", e);
            }
            tidiedAtNanos = scheduler.nanos();
        }
    }

    private boolean isPressed() {
        return bookie.space().usage().level() != DiskUsage.Level.OK;
    }

    private ChainLookup newLookup() throws InterruptedException, ExecutionException, TimeoutException {
        return new ChainLookup(scheduler.await(chains.logIds()), chains, scheduler);
    }

    private Map<FileId, Set<Long>> filesNewestFirst() throws IOException {
        Map<FileId, Set<Long>> files =
                new TreeMap<>(Comparator.comparingLong(FileId::number).reversed());
        files.putAll(store.filesUntouchedFor(Duration.ZERO));
        return files;
    }

    private boolean tryToShed(Order order) throws InterruptedException {
        try {
            if (shedNewest(order)) {
                return true;
            }
            store.beginAnotherFile();
            return shedNewest(order) || (isPressed() && shedPartOfAFile(order));
        } catch (IOException | ExecutionException | TimeoutException e) {
            LOG.warn("no copies move to node {} for now: {}", order.taker(), e.toString());
            return false;
        }
    }

    /** Files that need no move, because an earlier one's ledgers filled them too, go on the way. Says whether it got anywhere. */
    private boolean shedNewest(Order order)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ChainLookup lookup = newLookup();
        Map<FileId, Set<Long>> newestFirst = filesNewestFirst();
        Map<Long, Long> ledgerBytes = new HashMap<>();
        boolean freed = false;
        boolean moved = false;
        for (Map.Entry<FileId, Set<Long>> file : newestFirst.entrySet()) {
            boolean canGo = canAllGo(file.getValue(), order.taker(), lookup);
            List<Ledger> needed = canGo ? stillNeeded(file.getValue(), lookup) : List.of();
            if (moved && (!canGo || !needed.isEmpty())) {
                break;
            }
            // Moves that fill the taker before the file is empty would leave both disks full.
            if (!needed.isEmpty() && bytesOf(needed, newestFirst, ledgerBytes) > order.roomBytes()) {
                continue;
            }
            for (Ledger ledger : needed) {
                moved = move(ledger, order, lookup);
                if (!moved) {
                    return false;
                }
            }
            freed |= canGo && empty(file.getKey(), file.getValue(), lookup);
        }
        return moved || freed;
    }

    /** Of the newest file that would then be worth packing. Says whether anything has moved. */
    private boolean shedPartOfAFile(Order order)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        ChainLookup lookup = newLookup();
        Map<FileId, Set<Long>> newestFirst = filesNewestFirst();
        Map<Long, Long> ledgerBytes = new HashMap<>();
        for (Map.Entry<FileId, Set<Long>> file : newestFirst.entrySet()) {
            List<Ledger> going = new ArrayList<>();
            for (Ledger ledger : stillNeeded(file.getValue(), lookup)) {
                going.add(ledger);
                if (!canAllGo(Set.of(ledger.id()), order.taker(), lookup)
                        || bytesOf(going, newestFirst, ledgerBytes) > order.roomBytes()) {
                    going.remove(ledger);
                }
            }
            if (!going.isEmpty() && surplus.wouldPackWithout(going, file.getKey(), file.getValue(), lookup)) {
                for (Ledger ledger : going) {
                    if (!move(ledger, order, lookup)) {
                        return false;
                    }
                    surplus.forget(ledger.id(), lookup);
                }
                surplus.freeFiles(lookup);
                return true;
            }
        }
        return false;
    }

    /** @param known by ledger, what has been added up already */
    private long bytesOf(List<Ledger> ledgers, Map<FileId, Set<Long>> files, Map<Long, Long> known) throws IOException {
        long bytes = 0;
        for (Ledger ledger : ledgers) {
            if (!known.containsKey(ledger.id())) {
                known.put(ledger.id(), bytesOf(ledger.id(), files));
            }
            bytes += known.getOrDefault(ledger.id(), 0L);
        }
        return bytes;
    }

    private long bytesOf(long ledgerId, Map<FileId, Set<Long>> files) throws IOException {
        long bytes = 0;
        for (Map.Entry<FileId, Set<Long>> file : files.entrySet()) {
            if (file.getValue().contains(ledgerId)) {
                bytes += store.stretchesIn(file.getKey(), Integer.MAX_VALUE).stream()
                        .filter(stretch -> stretch.ledgerId() == ledgerId)
                        .mapToLong(Stretch::bytes)
                        .sum();
            }
        }
        return bytes;
    }

    private List<Ledger> stillNeeded(Set<Long> ledgerIds, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Ledger> needed = new ArrayList<>();
        for (long ledgerId : ledgerIds) {
            lookup.ledger(ledgerId).filter(ledger -> !mover.isSurplus(ledger)).ifPresent(needed::add);
        }
        return needed;
    }

    /** A file of which the index knows nothing is left to its age, and so is a ledger that the store doesn't mention. */
    private boolean canAllGo(Set<Long> ledgerIds, int taker, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        for (long ledgerId : ledgerIds) {
            boolean canGo = lookup.hasExpired(ledgerId)
                    || lookup.ledger(ledgerId)
                            .filter(ledger -> mover.isSurplus(ledger) || mover.canMove(ledger, taker))
                            .isPresent();
            if (!canGo || witness.showsALoss(ledgerId, lookup, tables.get())) {
                return false;
            }
        }
        return !ledgerIds.isEmpty();
    }

    private boolean move(Ledger ledger, Order order, ChainLookup lookup)
            throws InterruptedException, ExecutionException, TimeoutException {
        boolean moved =
                mover.move(lookup.logOf(ledger.id()).orElseThrow(), ledger, order.taker(), order.lackingBytes());
        if (moved) {
            LOG.info(
                    "this node's copy of ledger {} has moved to node {}, whose disk is emptier",
                    ledger.id(),
                    order.taker());
        }
        return moved;
    }

    private boolean empty(FileId file, Set<Long> ledgerIds, ChainLookup lookup)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        for (long ledgerId : Sets.intersection(ledgerIds, store.ledgers())) {
            surplus.forget(ledgerId, lookup);
        }
        boolean empty = store.stretchesIn(file, Integer.MAX_VALUE).isEmpty();
        if (empty) {
            store.delete(file);
        }
        return empty;
    }

    private boolean isRecent(Order order) {
        return scheduler.nanos() - order.atNanos() < NEWS_LASTS_NANOS;
    }
}
