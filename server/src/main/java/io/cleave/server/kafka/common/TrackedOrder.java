package io.cleave.server.kafka.common;

import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;

/** An order, and the latest that is known of its fate. */
final class TrackedOrder {
    TopicOrder order;
    TopicResult result = TopicResult.NOT_OWNER;

    /** Whether an attempt or a copy that went unanswered may have been carried out, or may yet be. */
    boolean inDoubt;

    /** Whether an owner has said that it is being carried out, or will be looked at again. */
    boolean wasPending;

    TrackedOrder(TopicOrder order) {
        this.order = order.wantingTicket();
    }

    boolean hasFirstTicket() {
        return order.token() == TopicOrder.WANTS_TICKET && result.outcome() == Outcome.NEEDS_TICKET;
    }

    boolean isOpen() {
        return !result.isDecided() && !wouldCountTwice();
    }

    /** An edit that may have been made with one ticket is never made with another. */
    private boolean wouldCountTwice() {
        return order.action() == TopicAction.CONFIGURE
                && result.outcome() == Outcome.NEEDS_TICKET
                && result.token() != order.token()
                && (inDoubt || wasPending);
    }

    /** A refusal is true only of the last attempt. To a deletion, "no such topic" is no refusal. */
    TopicResult resultOfAllAttempts() {
        boolean deniesAnEffect =
                result.isDecided() && result.outcome() != Outcome.OK && order.action() != TopicAction.DELETE;
        return inDoubt && deniesAnEffect ? TopicResult.UNKNOWN : resultOfLastAttempt();
    }

    TopicResult resultOfLastAttempt() {
        boolean onlyAskedForTicket = order.token() == TopicOrder.WANTS_TICKET && result.outcome() == Outcome.UNKNOWN;
        if (onlyAskedForTicket || result.outcome() == Outcome.NOT_OWNER || result.outcome() == Outcome.NEEDS_TICKET) {
            return inDoubt || wasPending ? TopicResult.UNKNOWN : TopicResult.NOT_OWNER;
        }
        return result;
    }

    /** Only one copy's answer is heard. An owner whose log has stalled refuses the second while the first waits. */
    void sentAgain() {
        inDoubt |= order.isChangeForClient();
    }

    void prepareNextAttempt() {
        inDoubt |= order.isChangeForClient() && result.outcome() == Outcome.UNKNOWN;
        wasPending |= order.isChangeForClient() && result.outcome() == Outcome.PENDING;
        if (result.outcome() == Outcome.NEEDS_TICKET) {
            order = order.withTicketFrom(result);
        }
    }
}
