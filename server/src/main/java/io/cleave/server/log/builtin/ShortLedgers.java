package io.cleave.server.log.builtin;

import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the sign of a disk that was copied before the store was: a ledger that went on afterwards, and has ended since. A
 * ledger that is missing altogether is no sign, since a disk that was copied later may have dropped it.
 */
final class ShortLedgers {
    private ShortLedgers() {}

    static Optional<String> first(List<Chain> chains, int node, Entries disk) throws IOException {
        Set<Long> held = disk.ledgers();
        for (Chain chain : chains) {
            for (Ledger ledger : chain.ledgers()) {
                long last = ledger.copyOn(node).map(Copy::whole).orElse(0L) - 1;
                if (!ledger.isOpen()
                        && last >= ledger.first()
                        && held.contains(ledger.id())
                        && lacks(disk, ledger, last)) {
                    return Optional.of("entry %d of ledger %d".formatted(last, ledger.id()));
                }
            }
        }
        return Optional.empty();
    }

    private static boolean lacks(Entries disk, Ledger ledger, long entry) throws IOException {
        try {
            Optional<ByteBuf> found = disk.read(ledger.id(), entry);
            found.ifPresent(ByteBuf::release);
            return found.isEmpty();
        } catch (DamageException forRepair) {
            return false;
        }
    }
}
