package io.cleave.core.node.feed;

import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.ring.Address;
import io.cleave.core.topic.Topic;
import java.util.stream.Stream;

/** An incarnation's work at both ends of families' feeds. */
public final class Feeds {
    private final Feeders feeders;
    private final FeedPartitions partitions;

    public Feeds(OwnerState state, NodeEnvironment environment, RequestHandler handler, TopicStore store) {
        FeedSite site = new FeedSite(state, environment, handler, store);
        feeders = new Feeders(site);
        partitions = new FeedPartitions(site);
    }

    public void receive(Address from, Fed message) {
        if (message instanceof Fed.Offers offers) {
            partitions.receive(from, offers);
        } else {
            feeders.receive(from, (Fed.Receipts) message);
        }
    }

    public void receive(Carried.Replies answer) {
        feeders.receive(answer);
        partitions.receive(answer);
    }

    public void lookAfter(Topic topic) {
        partitions.lookAfter(topic);
    }

    public void tableChanged() {
        feeders.tableChanged();
        partitions.tableChanged();
    }

    /** What holds a feed up here, in words for an operator. */
    public Stream<String> trouble(long nowNanos) {
        return Stream.concat(feeders.trouble(nowNanos), partitions.trouble(nowNanos).stream());
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        return Math.min(feeders.step(nowNanos), partitions.step(nowNanos));
    }
}
