package io.cleave.core.node.feed;

import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.ring.Address;
import io.cleave.core.topic.Outcome;
import java.util.List;
import java.util.function.Consumer;

/** What both ends of a feed use of the incarnation that they work in. */
record FeedSite(OwnerState state, NodeEnvironment environment, RequestHandler handler, TopicStore store) {
    static final Carried.Reply ASK_AGAIN = Carried.Reply.of(Outcome.NOT_OWNER);

    long nanos() {
        return environment.clock().nanos();
    }

    boolean maySweep() {
        return !state.log.isOutOfSpace() && !handler.isStalled();
    }

    long lossVersion() {
        return state.firstSettingsVersion();
    }

    Consumer<List<Carried.Reply>> answerTo(Address sender, long id) {
        return replies -> environment
                .network()
                .send(sender, new Carried.Replies(id, state.table().ringVersion(), replies));
    }
}
