package io.cleave.server.peer;

import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** Bounds the messages that wait for the I/O thread, in number and in size. Thread-safe. */
final class SendQueueLimit {
    private static final int MAX_MESSAGES = 16_384;

    /** For a topic, a partition or a member in a list. */
    private static final long BYTES_PER_ENTRY = 128;

    private final Semaphore places = new Semaphore(MAX_MESSAGES);
    private final AtomicLong bytes = new AtomicLong();

    /**
     * About what a large message keeps in memory, since nothing is encoded before its turn. It is 0 for a small one, so heartbeats
     * always pass, and for news of the table and relayed appends, which their senders keep and limit anyway.
     */
    static long weightOf(Message message) {
        long weight = payloadBytesOf(message) + BYTES_PER_ENTRY * entriesOf(message);
        return weight <= Backlog.ALLOWANCE_BYTES ? 0 : weight;
    }

    /** If it says no, the message must be dropped, as any may be. The last one that is admitted may be of any size. */
    boolean admit(long weight) {
        if (!places.tryAcquire()) {
            return false;
        }
        if (weight > 0 && bytes.getAndAdd(weight) >= Backlog.MAX_BYTES) {
            release(weight);
            return false;
        }
        return true;
    }

    void release(long weight) {
        if (weight > 0) {
            bytes.addAndGet(-weight);
        }
        places.release();
    }

    private static long payloadBytesOf(Message message) {
        if (message instanceof Handover.Chunk chunk) {
            return (long) chunk.topics().length + chunk.changes().length;
        } else if (message instanceof Carried.Errands carried) {
            return sum(carried.errands(), errand -> sum(errand.pieces(), piece -> piece.batch().length));
        } else if (message instanceof Fed.Offers offers) {
            return sum(offers.errands(), offer -> offer.batch().length);
        } else if (message instanceof Directory.Described group) {
            return sum(group.members(), member -> (long) member.subscription().length + member.assignment().length);
        }
        return message instanceof Directory.Detour detour ? detour.message().length : 0;
    }

    private static int entriesOf(Message message) {
        if (message instanceof Directory.Manage manage) {
            return manage.orders().size();
        } else if (message instanceof Directory.Managed managed) {
            return managed.results().size();
        } else if (message instanceof Directory.Listed listed) {
            return listed.topics().size();
        } else if (message instanceof Directory.GroupsListed listed) {
            return listed.groups().size();
        } else if (message instanceof Directory.PassedFetch fetch) {
            return fetch.keys().size();
        } else if (message instanceof Directory.PassedChange change) {
            return change.committed().size() + change.deleted().size();
        }
        return message instanceof Directory.FetchAnswer answer
                ? answer.offsets().size()
                : 0;
    }

    private static <T> long sum(List<T> parts, ToLongFunction<T> bytesOf) {
        long sum = 0;
        for (T part : parts) {
            sum += BYTES_PER_ENTRY + bytesOf.applyAsLong(part);
        }
        return sum;
    }
}
