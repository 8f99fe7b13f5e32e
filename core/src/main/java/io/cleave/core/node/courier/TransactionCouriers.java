package io.cleave.core.node.courier;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Transacted;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/** Takes what transactions' coordinators and participants have to say to each other. */
public final class TransactionCouriers {
    public final Courier<Transacted.Enlist, Transacted.Reply> enlists;
    public final Courier<Transacted.End, Transacted.Reply> ends;
    public final Courier<Transacted.Inquiry, Transacted.Reply> inquiries;

    public TransactionCouriers(OwnerState state, NodeEnvironment environment) {
        enlists = new Courier<>(kind(0, Transacted.Enlist::hash, Transacted.Enlists::new), state, environment);
        ends = new Courier<>(kind(1, Transacted.End::hash, Transacted.Ends::new), state, environment);
        inquiries = new Courier<>(kind(2, Transacted.Inquiry::hash, Transacted.Inquiries::new), state, environment);
    }

    public void tableChanged() {
        enlists.tableChanged();
        ends.tableChanged();
        inquiries.tableChanged();
    }

    /** Each takes only the replies to its own messages. */
    public void receive(Transacted.Replies answer) {
        enlists.receive(answer.id(), answer.replies());
        ends.receive(answer.id(), answer.replies());
        inquiries.receive(answer.id(), answer.replies());
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        // A participant needs one transaction's end before it can use the next one's grant.
        return Math.min(ends.step(nowNanos), Math.min(enlists.step(nowNanos), inquiries.step(nowNanos)));
    }

    private static <E> Courier.Kind<E, Transacted.Reply> kind(
            int lane, ToLongFunction<E> hash, BiFunction<Long, List<E>, Message> message) {
        return new Courier.Kind<>(
                lane, hash, errand -> 0, message, reply -> reply.verdict() == Transacted.Verdict.ASK_AGAIN);
    }
}
