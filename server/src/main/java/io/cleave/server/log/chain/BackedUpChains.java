package io.cleave.server.log.chain;

import io.cleave.core.log.BackupMark;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.store.Backup;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The chains in a backup. Logs move to new ledgers without a commit, so its table can't tell what they hold. */
public final class BackedUpChains {
    private static final String FOLDER = "/logs";

    private final Map<Long, Chain> chains = new TreeMap<>();
    private RemovedLogs removed = RemovedLogs.NONE;

    private BackedUpChains(Backup backup) {
        for (Backup.Znode znode : backup.others()) {
            if (znode.path().startsWith(FOLDER + "/")) {
                chains.put(
                        Long.valueOf(znode.path().substring(FOLDER.length() + 1)),
                        ChainFormats.CHAIN.decode(znode.data()));
            } else if (znode.path().equals(FOLDER) && znode.data().length > 0) {
                removed = ChainFormats.REMOVED_LOGS.decode(znode.data());
            }
        }
    }

    /** A ledger that had joined a log by the time of {@code previous}, and that {@code next} has never heard of. */
    public static OptionalLong forgottenLedger(Backup previous, Backup next) {
        BackedUpChains now = new BackedUpChains(next);
        return new BackedUpChains(previous)
                .chains.entrySet().stream()
                        .filter(log -> !now.removed.hasLog(log.getKey())
                                && now.chains
                                                .getOrDefault(log.getKey(), Chain.UNWRITTEN)
                                                .lastLedgerId()
                                        < log.getValue().lastLedgerId())
                        .mapToLong(log -> log.getValue().lastLedgerId())
                        .findFirst();
    }

    public static List<BackupMark.Replayed> replaysOf(Backup backup) {
        Table table = new Table(backup.table());
        return new BackedUpChains(backup)
                .chains.entrySet().stream()
                        .filter(log -> PackTiers.mayReplay(log.getKey(), table))
                        .map(log -> replayOf(log.getKey(), log.getValue()))
                        .toList();
    }

    public static BackupMark.Replayed replayOf(long logId, Chain chain) {
        long firstLedgerId = chain.ledgers().stream()
                .filter(ledger -> ledger.isOpen() || ledger.end() > chain.replayFrom())
                .mapToLong(Ledger::id)
                .findFirst()
                .orElse(0);
        return new BackupMark.Replayed(logId, chain.replayFrom(), firstLedgerId, chain.lastLedgerId());
    }
}
