package io.cleave.core.node.state;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/**
 * Keeps an incarnation's latest {@link Transfer}s where every replay of its log meets them. They matter only if the
 * store loses the commits that ordered them: see journal/store-rollback.md.
 */
public final class TransferLog {
    /** Bounds what they add to each checkpoint, at about 40 KiB. Earlier ones are found in earlier checkpoints. */
    public static final int MAX_KEPT = 1024;

    private final OwnLog log;
    private final Deque<Transfer> latest = new ArrayDeque<>();

    TransferLog(OwnLog log) {
        this.log = log;
    }

    /** The range's last records are in entries that have been cut, because the destination waited for them. */
    void givenAway(HashRange range, Table table) {
        add(new Transfer(range, table.tableEpoch(), table.ringVersion(), log.entriesCut(), null));
    }

    public void adopted(Partition partition, Transfer.Adoption adoption, Table table) {
        add(new Transfer(partition.range(), table.tableEpoch(), partition.epoch(), log.entriesCut(), adoption));
    }

    /** For the start of a checkpoint, since a replay may begin there. */
    public void repeat() {
        if (!latest.isEmpty()) {
            write(latest);
        }
    }

    private void add(Transfer transfer) {
        if (latest.size() == MAX_KEPT) {
            latest.removeFirst();
        }
        latest.add(transfer);
        write(List.of(transfer));
    }

    private void write(Collection<Transfer> transfers) {
        ByteWriter out = log.begin(RecordKind.TRANSFERS);
        transfers.forEach(transfer -> transfer.writeTo(out));
        log.end();
    }
}
