package io.cleave.server.log.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A log's ledgers in order, as the store keeps them. The last is open while the log is written; so is the one before it
 * during a roll, from when the writer joins a new ledger until it records where it switched.
 *
 * <p>Every change may be applied twice, since the store's answer can be lost. The writer's changes do nothing once the
 * chain is closing, so a closer knows every ledger that can ever hold an acknowledged entry.
 *
 * @param end the number of entries, once closed
 * @param lastLedgerId of the last ledger that ever joined, so that one that has left can't join again
 * @param replayFrom no heir will replay anything before this entry. It outlives the writer, so that a dead log's older
 *     ledgers can expire even if no heir can write
 * @param releaseWanted the size limit waits to drop the entries below this, so the writer should end the ledgers that
 *     hold them, and checkpoint past them
 */
public record Chain(
        State state, List<Ledger> ledgers, long end, long lastLedgerId, long replayFrom, long releaseWanted) {
    public static final Chain UNWRITTEN = new Chain(State.WRITING, List.of(), Ledger.UNKNOWN, 0, 0);

    /** Stands for a chain that has been removed from the store. It must never pass for an empty or an unwritten log. */
    public static final Chain REMOVED = new Chain(State.CLOSED, List.of(), Long.MAX_VALUE, 0, 0);

    /** The store refuses a node of a mebibyte. With these two bounds a chain fits, whatever numbers it holds. */
    public static final int MAX_LEDGERS = 2048;

    static final int MAX_COPIES = 2 * Ledger.COPIES * MAX_LEDGERS;

    public enum State {
        WRITING,
        CLOSING,
        CLOSED
    }

    public Chain(State state, List<Ledger> ledgers, long end, long lastLedgerId, long replayFrom) {
        this(state, ledgers, end, lastLedgerId, replayFrom, 0);
    }

    /** A full chain begins to close instead. Its node then joins the cluster again with a new log, as after a crash. */
    public Chain join(Ledger next) {
        if (state != State.WRITING || next.id() <= lastLedgerId) {
            return this;
        }
        if (!hasRoomForLedger()) {
            return closing();
        }
        Ledger joined = ledgers.isEmpty() ? next.startingAt(0) : next;
        return new Chain(
                state,
                Stream.concat(ledgers.stream(), Stream.of(joined)).toList(),
                end,
                next.id(),
                replayFrom,
                releaseWanted);
    }

    public boolean hasRoomForLedger() {
        return ledgers.size() < MAX_LEDGERS && copyCount() + Ledger.COPIES <= MAX_COPIES;
    }

    public Chain checkpointed(long entry) {
        return entry > replayFrom ? new Chain(state, ledgers, end, lastLedgerId, entry, releaseWanted) : this;
    }

    public Chain wantingRelease(long entry) {
        return state == State.WRITING && entry > releaseWanted
                ? new Chain(state, ledgers, end, lastLedgerId, replayFrom, entry)
                : this;
    }

    /** Records that the writer is about to begin the last ledger. */
    public Chain beginningAt(StoreMoment moment) {
        return state == State.WRITING
                ? withEach(ledger -> ledger.id() == lastLedgerId ? ledger.withBeginning(moment) : ledger)
                : this;
    }

    /** Records that the writer has left {@code ended} for the last ledger. */
    public Chain switchFrom(Ledger ended) {
        List<Ledger> open = openLedgers();
        if (state != State.WRITING || open.size() < 2 || open.get(0).id() != ended.id()) {
            return this;
        }
        return new Chain(
                state,
                replaceOpen(List.of(ended, open.get(1).startingAt(ended.end()))),
                end,
                lastLedgerId,
                replayFrom,
                releaseWanted);
    }

    public Chain closing() {
        return state == State.WRITING
                ? new Chain(State.CLOSING, ledgers, end, lastLedgerId, replayFrom, releaseWanted)
                : this;
    }

    /** Takes the open ledgers with their ends found. The first closer to get here decides. */
    public Chain closed(List<Ledger> recovered) {
        if (state == State.CLOSED) {
            return this;
        }
        long entries =
                recovered.isEmpty() ? 0 : recovered.get(recovered.size() - 1).end();
        return new Chain(State.CLOSED, replaceOpen(recovered), entries, lastLedgerId, replayFrom, releaseWanted);
    }

    /** Changes which copies an ended ledger has. */
    public Chain repair(long ledgerId, UnaryOperator<Ledger> change) {
        Chain repaired = withEach(each -> each.id() == ledgerId ? change.apply(each) : each);
        return repaired.copyCount() <= MAX_COPIES ? repaired : this;
    }

    public Chain withEach(UnaryOperator<Ledger> change) {
        return new Chain(state, ledgers.stream().map(change).toList(), end, lastLedgerId, replayFrom, releaseWanted);
    }

    /**
     * Drops the oldest ledgers, as long as they are unwanted and hold no entry that a replay or an owner needs.
     *
     * @param mayBeReplayed as {@code Table.mayReplay} says of the log's writer
     * @param released as {@code Rounds.droppableBelow} says of the log
     */
    public Chain expire(Predicate<Ledger> unwanted, boolean mayBeReplayed, long released) {
        long neededFrom = neededFrom(mayBeReplayed, released);
        List<Ledger> kept = ledgers.stream()
                .dropWhile(ledger -> !ledger.isOpen() && unwanted.test(ledger) && ledger.end() <= neededFrom)
                .toList();
        return new Chain(state, kept, end, lastLedgerId, replayFrom, releaseWanted);
    }

    /** As {@link #expire}, but it also drops the front of an ended ledger that goes on beyond the entry. */
    public Chain dropBelow(long entry, boolean mayBeReplayed, long released) {
        long keptFrom = Math.min(entry, neededFrom(mayBeReplayed, released));
        return expire(ledger -> ledger.end() <= keptFrom, mayBeReplayed, released)
                .withEach(ledger ->
                        !ledger.isOpen() && ledger.first() < keptFrom ? ledger.keepingFrom(keptFrom) : ledger);
    }

    public long firstKept() {
        return ledgers.isEmpty() ? Math.max(0, end) : ledgers.get(0).first();
    }

    /** Of a ledger that this log's writer began. An old chain can only say no too often. */
    public boolean hasDropped(long ledgerId) {
        return ledgers.isEmpty()
                ? ledgerId <= lastLedgerId
                : ledgerId < ledgers.get(0).id();
    }

    public boolean isSpent() {
        return state == State.CLOSED && ledgers.isEmpty();
    }

    public Optional<Ledger> ledger(long id) {
        return ledgers.stream().filter(ledger -> ledger.id() == id).findFirst();
    }

    public List<Ledger> openLedgers() {
        return ledgers.stream().filter(Ledger::isOpen).toList();
    }

    /**
     * Where to look for an entry. Open ledgers are only a guess, because the chain may have grown since it was read.
     */
    public List<Ledger> holding(long entry) {
        List<Ledger> found = new ArrayList<>(2);
        for (int i = ledgers.size() - 1; i >= 0; i--) {
            Ledger ledger = ledgers.get(i);
            if (ledger.mayHold(entry)) {
                found.add(ledger);
            }
            if (ledger.first() != Ledger.UNKNOWN && ledger.first() <= entry) {
                break;
            }
        }
        return found;
    }

    /** The ledger that holds the entry, if that is in the object store. */
    public Optional<Ledger> uploaded(long entry) {
        return holding(entry).stream().filter(Ledger::isUploaded).findFirst();
    }

    public Optional<Holes.Run> holeAt(long entry) {
        return holding(entry).stream()
                .flatMap(ledger -> ledger.holes().at(entry).stream())
                .findFirst();
    }

    private long neededFrom(boolean mayBeReplayed, long released) {
        return mayBeReplayed ? Math.min(replayFrom, released) : released;
    }

    /** A hole counts as a copy, and takes less room than one. */
    private int copyCount() {
        return ledgers.stream()
                .mapToInt(
                        ledger -> ledger.copies().size() + ledger.holes().runs().size())
                .sum();
    }

    private List<Ledger> replaceOpen(List<Ledger> replacements) {
        return Stream.concat(
                        ledgers.stream().filter(ledger -> !ledger.isOpen()),
                        replacements.stream()
                                .filter(ledger -> ledger.first() != ledger.end())
                                .map(this::withWhatIsStored))
                .toList();
    }

    /** A writer keeps neither when its ledger began, nor what a bookie has lost of what it was given. */
    private Ledger withWhatIsStored(Ledger replacement) {
        Ledger stored = ledger(replacement.id()).orElse(replacement);
        Ledger merged = replacement.withBeginning(stored.beganAt());
        for (int node : stored.damagedOn()) {
            merged = merged.doubting(node);
        }
        return merged;
    }
}
