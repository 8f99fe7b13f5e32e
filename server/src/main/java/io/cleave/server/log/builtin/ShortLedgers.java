package io.cleave.server.log.builtin;

import io.cleave.core.table.Member;
import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the sign of a disk that was copied before the store was: the store counts on an entry that hadn't arrived yet. A
 * disk that was copied later may have dropped a whole ledger, but then it shows that it had come further.
 */
final class ShortLedgers {
    private final Member self;
    private final Entries disk;
    private final Set<Long> held;
    private final Set<Long> begun;
    private final Map<Long, StoreMoment> beginnings = new HashMap<>();
    private final Map<Integer, Long> lastOfSeries = new HashMap<>();

    /** @param marked the last ledgers that began on this disk, which it may have dropped since */
    static Optional<String> first(List<Chain> chains, Member self, Entries disk, List<Long> marked) throws IOException {
        ShortLedgers search = new ShortLedgers(chains, self, disk, marked);
        for (Chain chain : chains) {
            for (Ledger ledger : chain.ledgers()) {
                long needed = search.lastNeeded(chain, ledger);
                if (needed != Ledger.UNKNOWN && search.isShort(chain, ledger, needed)) {
                    return Optional.of("entry %d of ledger %d".formatted(needed, ledger.id()));
                }
            }
        }
        return Optional.empty();
    }

    /** The original's chains, before the fork evicted their writers and began to close them. */
    static List<Chain> asAtFork(List<Chain> chains, long forkBeganAt, List<Integer> liveAtFork) {
        List<Chain> original = chains.stream()
                .filter(chain -> Ledger.tableVersion(chain.lastLedgerId()) < forkBeganAt)
                .toList();
        Map<Integer, Long> newest = new HashMap<>();
        original.forEach(chain -> newest.merge(Ledger.series(chain.lastLedgerId()), chain.lastLedgerId(), Math::max));
        // A node's own series has its number, so this leaves out packs.
        newest.keySet().retainAll(liveAtFork);
        return original.stream()
                .map(chain -> chain.state() == Chain.State.CLOSING && newest.containsValue(chain.lastLedgerId())
                        ? new Chain(
                                Chain.State.WRITING,
                                chain.ledgers(),
                                chain.end(),
                                chain.lastLedgerId(),
                                chain.replayFrom())
                        : chain)
                .toList();
    }

    private ShortLedgers(List<Chain> chains, Member self, Entries disk, List<Long> marked) throws IOException {
        this.self = self;
        this.disk = disk;
        held = disk.ledgers();
        begun = new HashSet<>(held);
        begun.addAll(marked);
        for (Chain chain : chains) {
            lastOfSeries.merge(Ledger.series(chain.lastLedgerId()), chain.lastLedgerId(), Math::max);
            chain.ledgers().forEach(ledger -> beginnings.put(ledger.id(), ledger.beganAt()));
        }
    }

    /** Of an open ledger the store knows only that a checkpoint lies in it, after the ledgers before it may have expired. */
    private long lastNeeded(Chain chain, Ledger ledger) {
        Copy copy = ledger.copyOn(self.id()).orElse(null);
        if (copy == null || copy.isDamagedWhileOpen() || ledger.first() == Ledger.UNKNOWN) {
            return Ledger.UNKNOWN;
        }
        // A writer goes on without a node that is down, or that has restarted.
        boolean isWritten = chain.state() == Chain.State.WRITING
                && chain.lastLedgerId() == ledger.id()
                && self.live()
                && !copy.predates(self);
        long checkpoint = isWritten && chain.replayFrom() > 0 ? chain.replayFrom() : Ledger.UNKNOWN;
        long last = ledger.isOpen() ? checkpoint : copy.whole() - 1;
        return last >= ledger.first() ? last : Ledger.UNKNOWN;
    }

    private boolean isShort(Chain chain, Ledger ledger, long needed) throws IOException {
        if (held.contains(ledger.id())) {
            return lacks(ledger, needed);
        }
        // A log is closed only after a commit, which the disk has seen. Repair puts copies beside whole ones.
        Copy copy = ledger.copyOn(self.id()).orElseThrow();
        return chain.state() == Chain.State.WRITING
                && copy.disk() == self.info().disk()
                && copy.asOf() == Ledger.tableVersion(ledger.id())
                && begun.stream().noneMatch(other -> showsItHasPassed(other, ledger));
    }

    /** Whether the other ledger is that one, or began after that one had ended, or after the store was copied. */
    private boolean showsItHasPassed(long other, Ledger ledger) {
        if (Ledger.series(other) == Ledger.series(ledger.id())) {
            return other >= ledger.id();
        }
        return other > lastOfSeries.getOrDefault(Ledger.series(other), Long.MAX_VALUE)
                || (!ledger.endedAt().equals(StoreMoment.UNKNOWN)
                        && beginnings.getOrDefault(other, StoreMoment.UNKNOWN).isAfter(ledger.endedAt()));
    }

    private boolean lacks(Ledger ledger, long entry) throws IOException {
        try {
            Optional<ByteBuf> found = disk.read(ledger.id(), entry);
            found.ifPresent(ByteBuf::release);
            return found.isEmpty();
        } catch (DamageException forRepair) {
            return false;
        }
    }
}
