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

    /**
     * From a node that has refused a producer's addition, to the id's owner: the producer is done with its last transaction. It isn't
     * answered or repeated. Without it, an abort of the new one is refused as if it were about the last.
     *
     * @param ringVersion the sender's, in which it isn't the owner
     * @param server with {@code beganAt}, the connection that the addition came over, as in {@code ClientConnection}
     */
    record Begun(long hash, long ringVersion, long producer, int epoch, long server, long beganAt)
            implements Transacted {}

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
