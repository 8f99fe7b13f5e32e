package io.cleave.core.node.feed;

import io.cleave.core.log.OwnLog;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.courier.HeapShares;
import io.cleave.core.node.serve.ErrandServer;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.ring.Address;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** An incarnation's work for the partitions of feeds that it serves. */
final class FeedPartitions {
    private static final Courier.Kind<Fed.Receipt, Carried.Reply> RECEIPTS =
            new Courier.Kind<>(2, Fed.Receipt::hash, receipt -> 0, Fed.Receipts::new, FeedSite.ASK_AGAIN::equals);

    /** Beyond it, offers wait at their senders. */
    private static final long MAX_LOG_BACKLOG_BYTES = 4 << 20;

    /** Of the disks' reserve, each time that they are full. Members are nearly always a little ahead, and their deletions wait for that. */
    private static final long BYTES_ON_FULL_DISKS = 2 << 20;

    private final FeedSite site;
    private final Courier<Fed.Receipt, Carried.Reply> courier;
    private final ErrandServer<Fed.Offer, Carried.Reply> offers;

    /** A partition that has left and come back is another object. */
    private final Map<Topic, FeedPartition> busy = new LinkedHashMap<>();

    /** The offers of a feed that has no room wait at their senders. */
    private final HeapShares heap = HeapShares.ofFeeds(48 << 20);

    private long bytesOnFullDisks;

    FeedPartitions(FeedSite site) {
        this.site = site;
        courier = new Courier<>(RECEIPTS, site.state(), site.environment());
        offers = new ErrandServer<>(
                site.handler(), site.environment().clock(), Fed.Offer::hash, FeedSite.ASK_AGAIN, this::serve);
    }

    void receive(Address from, Fed.Offers message) {
        offers.receive(message.errands(), site.answerTo(from, message.id()));
    }

    void receive(Carried.Replies answer) {
        courier.receive(answer.id(), answer.replies());
    }

    /** For any topic that is served here. It sends an earlier owner's receipts even if no offer comes. */
    void lookAfter(Topic topic) {
        CarrierCursor cursor = topic.cursor();
        if (cursor != null
                && cursor.deliveredTo() < topic.end()
                && topic.settings().isFeed()) {
            workFor(topic);
        }
    }

    void tableChanged() {
        courier.tableChanged();
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        long wakeAt = Long.MAX_VALUE;
        heap.clear();
        bytesOnFullDisks = site.state().log.isOutOfSpace() ? bytesOnFullDisks : 0;
        if (!busy.isEmpty()) {
            busy.values().removeIf(partition -> partition.isVoid() || partition.isIdle());
            busy.values().forEach(partition -> heap.add(partition.name(), partition.heapBytes()));
            for (FeedPartition partition : busy.values()) {
                wakeAt = Math.min(wakeAt, partition.step(nowNanos, heap.hasRoomFor(partition.name())));
            }
        }
        return Math.min(wakeAt, courier.step(nowNanos));
    }

    Optional<String> trouble(long nowNanos) {
        return busy.values().stream()
                .flatMap(partition -> partition.trouble(nowNanos).stream())
                .findFirst()
                .or(() -> courier.trouble(nowNanos, receipt -> "a feed's receipts"));
    }

    private Carried.Reply serve(Fed.Offer offer, LocalPartition local) {
        Topic topic = site.state().served(offer.hash());
        if (topic == null
                || topic.ref().life() != offer.life()
                || !topic.settings().isFeed()) {
            return Carried.Reply.of(Outcome.NO_SUCH_TOPIC);
        }
        OwnLog log = site.state().log;
        if (offer.lossVersion() != site.lossVersion()
                || bytesOnFullDisks >= BYTES_ON_FULL_DISKS
                || log.backlogBytes() > MAX_LOG_BACKLOG_BYTES
                || !heap.hasRoomFor(topic.name())) {
            return FeedSite.ASK_AGAIN;
        }
        CarrierCursor cursor = topic.cursor();
        if (cursor == null || cursor.lossVersion() != offer.lossVersion()) {
            // What it knows of members' offsets from before a loss could make a new record pass for a repeat.
            topic.moveCursor(new CarrierCursor(0, offer.lossVersion(), topic.end()));
            site.store().replaceWith(topic);
            busy.remove(topic);
        }
        Carried.Reply reply = workFor(topic).judge(offer, local);
        bytesOnFullDisks += log.isOutOfSpace() && reply.outcome() == Outcome.OK ? offer.batch().length : 0;
        return reply;
    }

    private FeedPartition workFor(Topic feed) {
        return busy.computeIfAbsent(feed, topic -> new FeedPartition(topic, site, courier));
    }
}
