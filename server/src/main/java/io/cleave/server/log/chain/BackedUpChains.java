package io.cleave.server.log.chain;

import io.cleave.server.store.Backup;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Compares the chains in two backups of one epoch. Logs move to new ledgers without a commit, so the tables can't tell. */
public final class BackedUpChains {
    private static final String FOLDER = "/logs";

    private final Map<Long, Long> lastLedgers = new TreeMap<>();
    private RemovedLogs removed = RemovedLogs.NONE;

    private BackedUpChains(Backup backup) {
        for (Backup.Znode znode : backup.others()) {
            if (znode.path().startsWith(FOLDER + "/")) {
                lastLedgers.put(
                        Long.valueOf(znode.path().substring(FOLDER.length() + 1)),
                        ChainFormats.CHAIN.decode(znode.data()).lastLedgerId());
            } else if (znode.path().equals(FOLDER) && znode.data().length > 0) {
                removed = ChainFormats.REMOVED_LOGS.decode(znode.data());
            }
        }
    }

    /** A ledger that had joined a log by the time of {@code previous}, and that {@code next} has never heard of. */
    public static OptionalLong forgottenLedger(Backup previous, Backup next) {
        BackedUpChains now = new BackedUpChains(next);
        return new BackedUpChains(previous)
                .lastLedgers.entrySet().stream()
                        .filter(log -> !now.removed.hasLog(log.getKey())
                                && now.lastLedgers.getOrDefault(log.getKey(), 0L) < log.getValue())
                        .mapToLong(Map.Entry::getValue)
                        .findFirst();
    }
}
