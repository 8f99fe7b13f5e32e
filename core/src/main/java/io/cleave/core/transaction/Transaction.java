package io.cleave.core.transaction;

import io.cleave.core.ring.Participant;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One transaction as its coordinator lists it. */
public final class Transaction {
    static final int MAX_PARTICIPANTS = 10_000;

    /** A transactor is checkpointed and copied whole, so two transactions must fit in one log entry with room to spare. */
    private static final int MAX_NAME_BYTES = 128 * MAX_PARTICIPANTS;

    /** With the 8-byte references that ZGC uses, and with what waits in the courier. */
    private static final int BASE_HEAP_BYTES = 256;

    private static final int HEAP_BYTES_PER_PARTICIPANT = 256;

    private final TransactorChange.Begin beginning;
    private final Map<Long, Participant> participants = new LinkedHashMap<>();
    private int nameBytes;

    Transaction(TransactorChange.Begin beginning) {
        this.beginning = beginning;
    }

    public long producer() {
        return beginning.producer();
    }

    public long serial() {
        return beginning.serial();
    }

    public Collection<Participant> participants() {
        return Collections.unmodifiableCollection(participants.values());
    }

    TransactorChange.Begin beginning() {
        return beginning;
    }

    boolean lists(long participant) {
        return participants.containsKey(participant);
    }

    static boolean fits(@Nullable Transaction open, List<Participant> more) {
        int count = more.size() + (open == null ? 0 : open.participants.size());
        long bytes = more.stream().mapToLong(Transaction::nameBytesOf).sum() + (open == null ? 0 : open.nameBytes);
        return count <= MAX_PARTICIPANTS && bytes <= MAX_NAME_BYTES;
    }

    void add(Participant participant) {
        participants.put(participant.hash(), participant);
        nameBytes += nameBytesOf(participant);
    }

    int heapBytes() {
        return BASE_HEAP_BYTES + nameBytes + participants.size() * HEAP_BYTES_PER_PARTICIPANT;
    }

    private static int nameBytesOf(Participant participant) {
        return participant.name().getBytes(StandardCharsets.UTF_8).length;
    }
}
