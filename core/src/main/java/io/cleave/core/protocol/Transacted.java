package io.cleave.core.protocol;

import io.cleave.core.ring.Participant;
import java.util.List;

/**
 * What a transaction's coordinator and its participants say to each other. They name a transaction by its producer and its
 * serial, which is positive and rises within one producer's id. Each errand's hash is that of the item which it is for.
 */
public sealed interface Transacted extends Message {
    /**
     * A participant asks for the serial of the producer's open transaction, before it stores anything of it.
     *
     * @param adds whether it is added to the transaction, as under KIP-890. Otherwise the client must have added it.
     */
    record Enlist(String transactionalId, long hash, long producer, int epoch, Participant participant, boolean adds) {}

    /** A durable decision. It is confirmed once the participant durably has nothing of that transaction open. */
    record End(long hash, long producer, long serial, boolean commits) {}

    /** Asks whether an {@link End} is still to come for what the participant with that hash has open. */
    record Inquiry(long hash, long producer, long serial, long participant) {}

    record Enlists(long id, List<Enlist> errands) implements Transacted {}

    record Ends(long id, List<End> errands) implements Transacted {}

    record Inquiries(long id, List<Inquiry> errands) implements Transacted {}

    enum Verdict {
        OK,
        /** The item isn't served by this node, or can't decide yet. */
        ASK_AGAIN,
        /** The producer's epoch isn't the present one. */
        FENCED,
        /** The transactional id doesn't exist, or has another producer. */
        UNKNOWN_PRODUCER,
        /** No open or unfinished transaction of the producer lists the participant. */
        UNLISTED,
        TOO_MANY_PARTICIPANTS,
        DISK_FULL
    }

    /** @param serial what an {@link Enlist} is granted, and otherwise 0 */
    record Reply(Verdict verdict, long serial) {
        public static Reply of(Verdict verdict) {
            return new Reply(verdict, 0);
        }
    }

    /** @param ringVersion the answering node's, by which a sender with old routes knows that it is behind */
    record Replies(long id, long ringVersion, List<Reply> replies) implements Transacted {}
}
