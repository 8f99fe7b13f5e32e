package io.cleave.server.log.upkeep;

import static io.cleave.server.log.upkeep.Blocking.await;

import io.cleave.core.table.Incarnation;
import io.cleave.server.log.bookie.BookieHost;
import io.cleave.server.log.bookie.DistrustingBookie;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.disk.EntryStore;
import io.cleave.server.log.disk.FileId;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;

/**
 * Deletes from this node's bookie what the store says has expired. It asks about whatever the disk holds, so a bookie
 * that was away, or came back with an old disk, needs nobody to tell it. What the store doesn't mention stays.
 */
public final class DiskSweeper {
    private final Retention retention;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final EntryStore store;
    private long fileBegunAtNanos = System.nanoTime();

    public DiskSweeper(Retention retention, ChainStore chains, BookieHost host) {
        this.retention = retention;
        this.chains = chains;
        bookie = host.bookie();
        store = bookie.store();
    }

    /** Blocks. */
    void sweep(List<Long> logIds) throws IOException, InterruptedException, ExecutionException, TimeoutException {
        if (System.nanoTime() - fileBegunAtNanos >= retention.grain().toNanos()) {
            fileBegunAtNanos = System.nanoTime();
            store.beginAnotherFile();
        }
        Set<Long> indexed = store.ledgers();
        Map<FileId, Set<Long>> oldFiles = store.filesUntouchedFor(retention.age());
        Set<Long> held = new HashSet<>(indexed);
        oldFiles.values().forEach(held::addAll);

        Set<Long> expired = expiredAmong(held, logIds);
        for (long ledgerId : indexed) {
            if (expired.contains(ledgerId)) {
                bookie.delete(ledgerId);
            }
        }
        for (Map.Entry<FileId, Set<Long>> file : oldFiles.entrySet()) {
            if (expired.containsAll(file.getValue())) {
                store.delete(file.getKey());
            }
        }
    }

    private Set<Long> expiredAmong(Set<Long> ledgerIds, List<Long> logIds)
            throws InterruptedException, ExecutionException, TimeoutException {
        Map<Integer, TreeSet<Long>> logsByNode = logIds.stream()
                .collect(Collectors.groupingBy(
                        logId -> Incarnation.ofLog(logId).node(), Collectors.toCollection(TreeSet::new)));
        Map<Long, Chain> read = new HashMap<>();
        Set<Long> expired = new HashSet<>();
        for (long ledgerId : ledgerIds) {
            int writer = Ledger.writer(ledgerId);
            // Should the ledger's true log be missing, this is an earlier one, and that has dropped no such id.
            Long logId = logsByNode
                    .getOrDefault(writer, new TreeSet<>())
                    .floor(new Incarnation(writer, Ledger.tableVersion(ledgerId)).logId());
            if (logId != null && !read.containsKey(logId)) {
                read.put(logId, await(chains.read(logId)));
            }
            if (chains.removed().hasLedger(ledgerId)
                    || read.getOrDefault(logId, Chain.UNWRITTEN).hasDropped(ledgerId)) {
                expired.add(ledgerId);
            }
        }
        return expired;
    }
}
