package io.cleave.core.transaction;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionalIds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A transactional id's stored state: all that moves when its coordinator changes. Only a {@link TransactorChange} alters it. */
public final class Transactor implements RingItem {
    public static final int KNOWN_FLAGS = ItemFlags.DELETED;

    /** With the 8-byte references that ZGC uses, and with what its coordinator keeps beside it. */
    private static final int BASE_HEAP_BYTES = 1024;

    public record Decision(Transaction transaction, boolean commits) {}

    private final String id;
    private final long hash;
    private final boolean deleted;

    TransactorChange.Session session = new TransactorChange.Session(0, 0, ClientConnection.NOBODY);
    ClientConnection connection = ClientConnection.NOBODY;
    ProducerEpoch producer = ProducerEpoch.NONE;
    ProducerEpoch previous = ProducerEpoch.NONE;
    TransactorChange.LastEnd lastEnd = TransactorChange.LastEnd.NONE;
    long lastSerial;
    long ageMs;

    @Nullable
    Transaction open;

    /** Decided, but not known to be stored by every participant. */
    @Nullable
    Decision unfinished;

    private Transactor(String id, long hash, boolean deleted) {
        this.id = id;
        this.hash = hash;
        this.deleted = deleted;
    }

    /** It has no producer yet. */
    public static Transactor created(String id) {
        return new Transactor(id, TransactionalIds.hash(id), false);
    }

    /** Reads what {@link #writeBody} wrote. */
    public static Transactor read(long hash, String id, int flags, ByteReader in) {
        Transactor transactor = new Transactor(id, hash, (flags & ItemFlags.DELETED) != 0);
        for (int left = in.count(); left > 0; left--) {
            TransactorChange.read(in).applyTo(transactor);
        }
        return transactor;
    }

    public Transactor tombstone() {
        return new Transactor(id, hash, true);
    }

    /** Whether a decision on that transaction is still to be sent to that participant. */
    public boolean lists(long producerId, long serial, long participant) {
        return Stream.of(open, unfinished == null ? null : unfinished.transaction())
                .anyMatch(each -> each != null
                        && each.producer() == producerId
                        && each.serial() == serial
                        && each.lists(participant));
    }

    /** @param withPartitions false for a list, which may be of very many */
    public TransactorView view(boolean withPartitions) {
        Transaction shown = open != null || unfinished == null ? open : unfinished.transaction();
        return new TransactorView(
                TransactionError.NONE,
                id,
                state(),
                producer,
                session.timeoutMs(),
                shown == null ? -1 : shown.beginning().wallMillis(),
                shown == null || !withPartitions
                        ? List.of()
                        : shown.participants().stream()
                                .filter(each -> !each.isGroup())
                                .toList());
    }

    @Override
    public long hash() {
        return hash;
    }

    @Override
    public String name() {
        return id;
    }

    @Override
    public boolean isDeleted() {
        return deleted;
    }

    @Override
    public int heapBytes() {
        return BASE_HEAP_BYTES
                + 2 * id.length()
                + (open == null ? 0 : open.heapBytes())
                + (unfinished == null ? 0 : unfinished.transaction().heapBytes());
    }

    @Override
    public int flags(int formatLevel) {
        return deleted ? ItemFlags.DELETED : 0;
    }

    /** It is written as the changes that would build it. */
    @Override
    public void writeBody(ByteWriter out, int flags, int formatLevel) {
        List<TransactorChange> changes = deleted ? List.of() : asChanges();
        out.varint(changes.size());
        changes.forEach(change -> change.writeTo(out));
    }

    Transaction requireOpen() {
        if (open == null) {
            throw new MalformedException("a change to the transactional id '" + id + "' needs an open transaction");
        }
        return open;
    }

    private List<TransactorChange> asChanges() {
        List<TransactorChange> changes = new ArrayList<>(List.of(
                session,
                new TransactorChange.Reconnect(connection),
                new TransactorChange.Epoch(producer, previous, lastSerial),
                lastEnd));
        if (unfinished != null) {
            addOpeningOf(unfinished.transaction(), changes);
            changes.add(new TransactorChange.Decide(unfinished.commits()));
        }
        if (open != null) {
            addOpeningOf(open, changes);
        }
        changes.add(new TransactorChange.Age(ageMs));
        return changes;
    }

    private static void addOpeningOf(Transaction transaction, List<TransactorChange> changes) {
        changes.add(transaction.beginning());
        transaction.participants().forEach(participant -> changes.add(new TransactorChange.Add(participant)));
    }

    private TransactorView.State state() {
        if (open != null) {
            return TransactorView.State.ONGOING;
        }
        if (unfinished != null) {
            return unfinished.commits() ? TransactorView.State.PREPARE_COMMIT : TransactorView.State.PREPARE_ABORT;
        }
        if (lastEnd.equals(TransactorChange.LastEnd.NONE)) {
            return TransactorView.State.EMPTY;
        }
        return lastEnd.ending() == TransactorChange.Ending.COMMITTED
                ? TransactorView.State.COMPLETE_COMMIT
                : TransactorView.State.COMPLETE_ABORT;
    }
}
