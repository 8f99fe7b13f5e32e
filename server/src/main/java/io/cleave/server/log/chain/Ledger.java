package io.cleave.server.log.chain;

import io.cleave.core.ring.Address;
import io.cleave.core.rollback.PossibleHolders;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a log from {@code first} up to {@code end}, and the bookies that hold them. A bookie knows an entry by
 * its number in the log, and entry n has the same bytes in whichever ledger it turns up. Until the end is known the
 * ledger is open, and its copies are the fixed ensemble that the writer uses.
 *
 * @param ageMs it ended at least this long ago, as counted by {@code LedgerAges}
 * @param externalId with the BookKeeper engine, BookKeeper's id for it. BookKeeper then tracks the copies, so it lists none
 * @param beganAt after it joined its chain, and before it was written to. Earlier builds recorded no version, or nothing
 * @param endedAt after the writer left it, or when its log began to be closed
 */
public record Ledger(
        long id,
        long first,
        long end,
        List<Copy> copies,
        long ageMs,
        long externalId,
        StoreMoment beganAt,
        StoreMoment endedAt,
        Holes holes,
        @Nullable Upload upload) {
    public static final long UNKNOWN = -1;
    public static final int COPIES = 3;
    public static final int SERIALS = 1 << 15;

    private static final int VERSION_SHIFT = 31;

    /** Marks the ledger of a pack's log, whose tier takes the upper bits of the serial. The store's versions never reach it. */
    private static final long OF_PACKS = 1L << 62;

    private static final int SERIALS_OF_PACKS = 1 << 7;

    private static final int ENTRIES_PER_STRIPE = 64;

    /** One of the built-in engine's. */
    public Ledger(long id, long first, long end, List<Copy> copies, long ageMs) {
        this(id, first, end, copies, ageMs, 0);
    }

    public Ledger(long id, long first, long end, List<Copy> copies, long ageMs, long externalId) {
        this(id, first, end, copies, ageMs, externalId, StoreMoment.UNKNOWN, StoreMoment.UNKNOWN, Holes.NONE, null);
    }

    /**
     * Ids grow with the table version that the writer saw, which lets a bookie tell the ledgers that began after it
     * started from those that it may have forgotten. Only a node's live incarnation makes ids, so none is used twice.
     */
    public static long id(long tableVersion, int writer, int serial) {
        return tableVersion << VERSION_SHIFT | (long) writer * SERIALS | serial;
    }

    /** For any tier. It needs format level 8 unless that is none. */
    public static long id(long tableVersion, int writer, int tier, int serial) {
        return tier == PackTiers.NONE
                ? id(tableVersion, writer, serial)
                : OF_PACKS | id(tableVersion, writer, tier * SERIALS_OF_PACKS + serial);
    }

    /** How many ledgers a log of that tier can begin at one version of the table. */
    public static int serials(int tier) {
        return tier == PackTiers.NONE ? SERIALS : SERIALS_OF_PACKS;
    }

    public static long tableVersion(long id) {
        return (id & ~OF_PACKS) >>> VERSION_SHIFT;
    }

    public static int tier(long id) {
        return id < OF_PACKS ? PackTiers.NONE : (int) (id % SERIALS / SERIALS_OF_PACKS);
    }

    /** As {@link PackTiers#seriesOf} says of its log. Ids can be compared only within a series. */
    public static int series(long id) {
        return PackTiers.series(writer(id), tier(id));
    }

    /** Its log is the last of the series whose id is no higher than this. */
    static long latestLogOf(long id) {
        return PackTiers.logId(new Incarnation(writer(id), tableVersion(id)), tier(id));
    }

    public static int writer(long id) {
        return (int) (id / SERIALS & Incarnation.MAX_NODE_ID);
    }

    public static Ledger on(long id, List<Integer> ensemble) {
        List<Copy> copies = ensemble.stream()
                .map(node -> new Copy(node, 0, tableVersion(id), 0, Address.ANY_DISK))
                .toList();
        return new Ledger(id, UNKNOWN, UNKNOWN, copies, 0);
    }

    /** This open ledger, on other nodes than the chain has it on. */
    public Ledger foundOn(List<Integer> ensemble) {
        return new Ledger(id, first, end, on(id, ensemble).copies, ageMs, externalId, beganAt, endedAt, holes, upload);
    }

    /** Binds a new ledger to the disks that its nodes have now. */
    public Ledger onDisksOf(Table table) {
        return withEachCopy(copy -> copy.onDisk(
                Objects.requireNonNull(table.member(copy.node())).info().disk()));
    }

    /** This new ledger, with a node whose bookie makes no entry durable. A closer may still store copies there. */
    public Ledger withStandby(int node) {
        return withEachCopy(copy -> copy.node() == node ? copy.wholeBelow(Copy.STANDBY) : copy);
    }

    /** To forget a standby is always safe for a closer, which then only needs more answers. */
    public Ledger withoutStandby() {
        return withEachCopy(copy -> copy.whole() == Copy.STANDBY ? copy.wholeBelow(0) : copy);
    }

    /** The nodes of an open ledger whose word its writer counts. */
    public List<Integer> countedNodes() {
        return copies.stream()
                .filter(copy -> copy.whole() != Copy.STANDBY)
                .map(Copy::node)
                .toList();
    }

    public boolean hasStandby() {
        return countedNodes().size() < copies.size();
    }

    private Ledger withEachCopy(UnaryOperator<Copy> change) {
        return new Ledger(
                id,
                first,
                end,
                copies.stream().map(change).toList(),
                ageMs,
                externalId,
                beganAt,
                endedAt,
                holes,
                upload);
    }

    /** Two, except in a cluster of one node. */
    public static int quorum(int ensembleSize) {
        return Math.min(2, ensembleSize);
    }

    public List<Integer> nodes() {
        return copies.stream().map(Copy::node).toList();
    }

    /** Where repair may have put it, in a history that the store has lost. */
    public List<Integer> otherLiveNodes(Table table) {
        return table.members().stream()
                .filter(member -> member.live() && copyOn(member.id()).isEmpty())
                .map(Member::id)
                .toList();
    }

    public boolean isOpen() {
        return end == UNKNOWN;
    }

    boolean mayHold(long entry) {
        return entry >= first && (isOpen() || entry < end);
    }

    public Ledger startingAt(long entry) {
        return new Ledger(id, entry, end, copies, ageMs, externalId, beganAt, endedAt, holes, upload);
    }

    /** Takes, for each place in the ensemble, the entry below which that bookie is known to have everything. */
    public Ledger endingAt(long entry, IntToLongFunction wholeAt) {
        List<Copy> known = new ArrayList<>();
        for (Copy copy : copies) {
            long whole = Math.max(first, Math.min(entry, wholeAt.applyAsLong(known.size())));
            known.add(new Copy(copy.node(), whole, copy.asOf(), 0, copy.disk()));
        }
        return new Ledger(id, first, entry, List.copyOf(known), 0, externalId, beganAt, endedAt, holes, upload);
    }

    public boolean isUploaded() {
        return upload != null;
    }

    /** For an ended ledger without holes. */
    public Ledger movedTo(Upload object) {
        return new Ledger(id, first, end, List.of(), ageMs, externalId, beganAt, endedAt, holes, object);
    }

    /** Repair may not know yet that it has been uploaded, and then finds its copies gone. */
    public Ledger withHole(Holes.Run gone) {
        return isUploaded()
                ? this
                : new Ledger(id, first, end, copies, ageMs, externalId, beganAt, endedAt, holes.with(gone), upload);
    }

    /** For an uploaded one, whose operator has given those entries up. */
    public Ledger withLostObjects(Holes lost) {
        Holes all = holes;
        for (Holes.Run run : lost.runs()) {
            all = all.with(run);
        }
        return new Ledger(id, first, end, copies, ageMs, externalId, beganAt, endedAt, all, upload);
    }

    public boolean hasLostObjects() {
        return isUploaded() && !holes.isEmpty();
    }

    public Ledger withEnding(StoreMoment moment) {
        return new Ledger(id, first, end, copies, ageMs, externalId, beganAt, moment, holes, upload);
    }

    public Ledger withBeginning(StoreMoment moment) {
        return new Ledger(id, first, end, copies, ageMs, externalId, moment, endedAt, holes, upload);
    }

    /** Of an ended ledger, without the entries before this one. */
    Ledger keepingFrom(long entry) {
        List<Copy> shorter = copies.stream()
                .map(copy -> copy.wholeBelow(Math.max(entry, copy.whole())))
                .toList();
        return new Ledger(id, entry, end, shorter, ageMs, externalId, beganAt, endedAt, holes, upload);
    }

    public Ledger agedAtLeast(long millis) {
        return isOpen() || millis <= ageMs
                ? this
                : new Ledger(id, first, end, copies, millis, externalId, beganAt, endedAt, holes, upload);
    }

    /** The first, second or third choice. Neighbouring entries go to the same bookie, whose disk has read ahead. */
    public Copy copyToRead(long entry, int choice) {
        return copies.get((int) ((entry / ENTRIES_PER_STRIPE + choice) % copies.size()));
    }

    /** If the writer has failed: whether the copy is on its node, in its zone, or on a node that has been evicted. */
    public boolean mayBeDownToo(Copy copy, Table table) {
        String zone = table.zoneOf(writer(id));
        Member holder = table.member(copy.node());
        return copy.node() == writer(id)
                || (holder != null && !holder.live())
                || (!zone.isEmpty() && zone.equals(table.zoneOf(copy.node())));
    }

    public Optional<Copy> copyOn(int node) {
        return copies.stream().filter(copy -> copy.node() == node).findFirst();
    }

    /** Whoever describes the copy may not know yet that the size limit has taken the ledger's first entries. */
    public Ledger with(Copy copy) {
        if (isUploaded()) {
            return this;
        }
        Copy fitted = isOpen() ? copy : copy.wholeBelow(Math.max(first, copy.whole()));
        List<Copy> all = Stream.concat(without(copy.node()).copies.stream(), Stream.of(fitted))
                .toList();
        return new Ledger(id, first, end, all, ageMs, externalId, beganAt, endedAt, holes, upload);
    }

    /**
     * The copy of a node that repair has filled up to that entry. It goes on naming a replaced disk until it is whole again, which is
     * how others know that repair is due. It also keeps that disk's date, by which an accepted loss covers it.
     */
    public Copy afterRepair(Member target, long whole, long tableVersion) {
        Optional<Copy> before = copyOn(target.id());
        // The check after a restart reads no entry, which is no scrub.
        long scrubbedAt = before.map(Copy::scrubbedAtAgeMs).orElse(ageMs);
        return before.filter(copy -> whole < end && copy.disk() != target.info().disk())
                .map(copy -> copy.wholeBelow(whole))
                .orElse(new Copy(
                        target.id(),
                        whole,
                        tableVersion,
                        scrubbedAt,
                        target.info().disk()));
    }

    /** Whether an operator has accepted the loss of a disk that repair has not made up for. */
    public boolean isWrittenOff(Table table) {
        return copies.stream().anyMatch(copy -> copy.isGivenUp(table));
    }

    /**
     * The nodes that must deny an entry before it counts as gone. Once disks are given up, those that are drained and off must too.
     * A drain deletes nothing, and the table can't tell a node that was scrapped from one that is restarting.
     */
    public BitSet possibleHolders(Table table) {
        BitSet nodes = PossibleHolders.among(table.members());
        if (isWrittenOff(table)) {
            table.members().forEach(member -> nodes.set(member.id()));
        }
        return nodes;
    }

    /**
     * Whether it has ended, and the node is draining and had it only on a disk that was given up. The drain then doesn't wait for it.
     * From level 6 on it does, since repair can end that, and the chain may not know what the new disk holds.
     */
    public boolean doesWithout(int node, Table table) {
        Member member = table.member(node);
        return !isOpen()
                && member != null
                && member.draining()
                && table.formatLevel() < FormatLevel.SIXTH
                && copyOn(node).filter(copy -> copy.isGivenUp(table)).isPresent();
    }

    /** Whether so many of its disks have been replaced that an entry may have been on those alone. */
    public boolean hasLostItsDisks(Table table) {
        return !isUploaded()
                && copies.stream().filter(copy -> copy.isReplaced(table)).count() >= quorum(copies.size());
    }

    /** Of an ended ledger: whether the object store, or a disk that a live node still has, holds all of it. */
    public boolean hasWholeCopyInReach(Table table) {
        return isUploaded()
                || (holes.isEmpty()
                        && copies.stream().anyMatch(copy -> {
                            Member member = table.member(copy.node());
                            return copy.whole() == end && member != null && member.live() && !copy.isReplaced(table);
                        }));
    }

    /** Whether repair may need its replaced disks, since it has ended and no other is known to hold all of it. */
    public boolean mayNeedReplacedDisks(Table table) {
        return !isOpen()
                && hasLostItsDisks(table)
                && copies.stream().allMatch(copy -> copy.whole() < end || copy.isReplaced(table));
    }

    /** Whether it is a pack's, and can't be closed without replaced disks. No failover waits for that, so nothing else would say so. */
    public boolean isPackAwaitingDisks(Table table) {
        return isOpen() && tier(id) != PackTiers.NONE && hasLostItsDisks(table);
    }

    /** The nodes whose disks for it were replaced and not given up, and so may still come back. */
    public List<Integer> awaitedDisks(Table table) {
        return copies.stream()
                .filter(copy -> copy.isReplaced(table) && !copy.isGivenUp(table))
                .map(Copy::node)
                .sorted()
                .toList();
    }

    public boolean vouchesFor(int node, long entry) {
        return copyOn(node).filter(copy -> entry < copy.whole()).isPresent();
    }

    /** Takes back what was known of a copy, so that repair goes through all of it. */
    public Ledger doubting(int node) {
        return doubting(node, first);
    }

    /** Takes back what was known of a copy from one entry on, or all of it while the ledger is open. */
    public Ledger doubting(int node, long from) {
        return copyOn(node)
                .map(copy -> with(copy.wholeBelow(isOpen() ? Copy.DAMAGED : Math.min(from, copy.whole()))))
                .orElse(this);
    }

    /** The nodes that have reported damage to this open ledger. */
    public List<Integer> damagedOn() {
        return copies.stream().filter(Copy::isDamagedWhileOpen).map(Copy::node).toList();
    }

    public Ledger scrubbedOn(int node) {
        return copyOn(node).map(copy -> with(copy.scrubbedAt(ageMs))).orElse(this);
    }

    public long unscrubbedMs(Copy copy) {
        return ageMs - copy.scrubbedAtAgeMs();
    }

    public Ledger without(int node) {
        return new Ledger(
                id,
                first,
                end,
                copies.stream().filter(copy -> copy.node() != node).toList(),
                ageMs,
                externalId,
                beganAt,
                endedAt,
                holes,
                upload);
    }
}
