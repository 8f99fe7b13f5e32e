package io.cleave.core.node.serve;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicTransactions;

/** Ends transactions in the topics and groups that this incarnation serves. Full disks take that too. */
public final class ParticipantHandler {
    private static final Transacted.Reply OK = Transacted.Reply.of(Transacted.Verdict.OK);
    private static final Transacted.Reply ASK_AGAIN = Transacted.Reply.of(Transacted.Verdict.ASK_AGAIN);

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final ErrandServer<Transacted.End, Transacted.Reply> ends;
    private final TopicStore store;
    private final GroupRequestHandler groups;
    private final Grants grants;

    public ParticipantHandler(
            OwnerState state,
            NodeEnvironment environment,
            RequestHandler handler,
            TopicStore store,
            GroupRequestHandler groups,
            Grants grants) {
        this.state = state;
        this.environment = environment;

        this.store = store;
        this.groups = groups;
        this.grants = grants;
        ends = new ErrandServer<>(handler, environment.clock(), Transacted.End::hash, ASK_AGAIN, (end, local) -> {
            end(end);
            return OK;
        });
    }

    public void receive(Address from, Transacted.Ends message) {
        ends.receive(
                message.errands(),
                replies -> environment
                        .network()
                        .send(
                                from,
                                new Transacted.Replies(
                                        message.id(), state.table().ringVersion(), replies)));
    }

    /** For a hash that is served here. It changes nothing unless exactly that transaction is open there. */
    public void end(Transacted.End end) {
        RingItem item = state.topics.item(end.hash());
        TransactionRef open = item == null ? null : item.openTransactionOf(end.producer());
        if (open != null && open.serial() == end.serial()) {
            if (item instanceof Topic topic) {
                TopicTransactions.end(
                        topic,
                        end.producer(),
                        end.commits(),
                        environment.batches(),
                        state.log,
                        environment.clock().wallMillis());
                store.changed(topic);
            } else {
                groups.endTransaction(end);
            }
        }
        grants.ended(end);
    }
}
