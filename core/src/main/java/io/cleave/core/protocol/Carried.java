package io.cleave.core.protocol;

import io.cleave.core.topic.Outcome;
import java.util.List;

/** What a carrier's owner and its members' owners say to each other. {@code docs/internals/carriers.md} has the steps. */
public sealed interface Carried extends Message {
    /** One member's records from the carrier's batch at that offset, as a batch without a producer. */
    @SuppressWarnings("ArrayRecordComponent")
    record Piece(long offset, int records, long maxTimestamp, byte[] batch) {}

    /**
     * With pieces, it delivers them. Without, it asks whether the member would take a piece of so many bytes.
     *
     * @param stream names one carrier partition's offsets
     * @param lossVersion as of the stream's start, or -1 from a build that doesn't say
     * @param ticket from the member's owner, or 0. With one, the member is created if need be, and given the mark.
     * @param mark with pieces, the member must have it already, or earlier pieces are still on their way. That needs format level 8
     */
    record Errand(
            String member,
            long hash,
            long stream,
            long lossVersion,
            int bytes,
            long ticket,
            long mark,
            List<Piece> pieces) {}

    record Errands(long id, List<Errand> errands) implements Carried {}

    /**
     * Asks a carrier's partition whether it has delivered or refused every batch that had asked for promises when it first answered.
     * If not, the reply is {@link Outcome#PENDING}, and its ticket is the bound to ask about next. It needs format level 7.
     *
     * @param bound no such batch can end after this offset. It is {@link Long#MAX_VALUE} at first
     * @param revoked the member whose standing promise it is to forget first, or nothing
     */
    record Recall(long hash, long bound, String revoked) {}

    record Recalls(long id, List<Recall> recalls) implements Carried {}

    /** @param ticket if a question is answered OK, the largest part for which the promise stands until it is revoked, or 0 */
    record Reply(Outcome outcome, long ticket) {
        /** The pieces are taken, but their owner would refuse more, so no standing promise is to be relied on. */
        public static final Reply TAKEN_BUT_CROWDED = new Reply(Outcome.OK, -1);

        public static Reply of(Outcome outcome) {
            return new Reply(outcome, 0);
        }
    }

    /** @param ringVersion the answering node's, by which a sender with old routes knows that it is behind */
    record Replies(long id, long ringVersion, List<Reply> replies) implements Carried {}
}
