package io.cleave.core.node.serve;

import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.lifecycle.Tickets;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Carried;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Serves carriers' errands for the topics that they write to. */
public final class MemberHandler {
    private static final Carried.Reply OK = Carried.Reply.of(Outcome.OK);
    private static final Carried.Reply ASK_AGAIN = Carried.Reply.of(Outcome.NOT_OWNER);

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final RequestHandler handler;
    private final TopicStore store;
    private final Tickets tickets;
    private final PromiseRevoker revoker;
    private final EmptyMembers empties;
    private final ErrandServer<Carried.Errand, Carried.Reply> errands;

    public MemberHandler(
            OwnerState state,
            NodeEnvironment environment,
            RequestHandler handler,
            TopicStore store,
            TopicOrderHandler orders,
            EmptyMembers empties) {
        this.empties = empties;
        this.state = state;
        this.environment = environment;
        this.handler = handler;
        this.store = store;
        tickets = orders.tickets;
        revoker = orders.revoker;
        errands = new ErrandServer<>(handler, environment.clock(), Carried.Errand::hash, ASK_AGAIN, this::serve);
    }

    public void receive(Address from, Carried.Errands message) {
        errands.receive(
                message.errands(),
                replies -> environment
                        .network()
                        .send(
                                from,
                                new Carried.Replies(message.id(), state.table().ringVersion(), replies)));
    }

    private Carried.Reply serve(Carried.Errand errand, LocalPartition local) {
        PartitionRef member = new PartitionRef(errand.member(), 0, errand.hash(), TopicId.ANY_LIFE);
        Topic topic = store.find(member);
        if (topic != null && topic.partitioning().deleting()) {
            return errand.pieces().isEmpty() ? ASK_AGAIN : OK;
        }
        return errand.pieces().isEmpty()
                ? promise(errand, member, topic, local.servingEpoch())
                : take(errand, topic, local);
    }

    private Carried.Reply promise(Carried.Errand errand, PartitionRef member, @Nullable Topic found, long epoch) {
        empties.isAsked(member.hash());
        if (predatesALoss(errand)) {
            // A new mark would make the pieces that were promised before the loss pass for repeats.
            return ASK_AGAIN;
        }
        if (state.unfed.holdsBack(member.topic())) {
            return Carried.Reply.of(Outcome.FEED_LAGS);
        }
        Outcome obstacle = found == null ? obstacleToCreating(member) : obstacleIn(found, errand);
        if (obstacle == Outcome.OK && state.log.isOutOfSpace()) {
            return Carried.Reply.of(Outcome.DISK_FULL);
        }
        if (obstacle != Outcome.OK) {
            return Carried.Reply.of(obstacle);
        }
        if (found != null && CarrierMarks.of(found, errand.stream()) != CarrierMarks.NONE) {
            return promiseOf(found);
        }
        if (!tickets.canJudge(errand.ticket(), epoch)
                || tickets.isOlderThanDeletion(errand.ticket(), epoch, member.hash())) {
            return new Carried.Reply(Outcome.NEEDS_TICKET, tickets.issue(epoch));
        }
        Outcome admitted = found == null ? store.admit(member, 1) : Outcome.OK;
        if (admitted != Outcome.OK) {
            return Carried.Reply.of(admitted);
        }
        Topic topic = found == null ? store.newLife(member) : found;
        // No carrier exists below this level, though this node's table may lag.
        state.log.raiseFormatLevel(FormatLevel.THIRD);
        CarrierMarks.begin(topic, errand.stream(), errand.mark());
        store.replaceWith(topic);
        return promiseOf(topic);
    }

    /** Below level 8, the member may get an owner that wouldn't revoke it. */
    private Carried.Reply promiseOf(Topic member) {
        return state.log.formatLevel() < FormatLevel.EIGHTH || revoker.isRevoking(member.hash())
                ? OK
                : new Carried.Reply(Outcome.OK, Math.min(member.settings().maxMessageBytes(), Integer.MAX_VALUE));
    }

    private Outcome obstacleToCreating(PartitionRef member) {
        if (store.twinOf(member) != null) {
            return Outcome.NAME_COLLIDES;
        }
        if (ReservedNames.include(member.topic(), state.table())) {
            return Outcome.NO_MEMBER;
        }
        return store.hasRoomForTopic() ? Outcome.OK : Outcome.TOO_MANY_TOPICS;
    }

    private Outcome obstacleIn(Topic topic, Carried.Errand errand) {
        if (!topic.settings().mayBeMember()) {
            return Outcome.NO_MEMBER;
        }
        if (errand.bytes() > topic.settings().maxMessageBytes()) {
            return Outcome.TOO_LARGE;
        }
        if (CarrierMarks.of(topic, errand.stream()) != CarrierMarks.NONE) {
            return Outcome.OK;
        }
        if (CarrierMarks.areFull(topic)) {
            return Outcome.TOO_MANY_TOPICS;
        }
        return store.hasRoomForPromisedPartition() ? Outcome.OK : Outcome.TOO_MANY_PRODUCERS;
    }

    private boolean predatesALoss(Carried.Errand errand) {
        return errand.lossVersion() >= 0 && errand.lossVersion() < state.firstSettingsVersion();
    }

    /** Without a mark, the life that gave the promise has been deleted, and the pieces go with it. After a loss it may have been lost instead. */
    private Carried.Reply take(Carried.Errand errand, @Nullable Topic topic, LocalPartition local) {
        if (predatesALoss(errand) && (topic == null || CarrierMarks.of(topic, errand.stream()) == CarrierMarks.NONE)) {
            return Carried.Reply.of(Outcome.NO_SUCH_TOPIC);
        }
        if (topic != null && CarrierMarks.of(topic, errand.stream()) < errand.mark()) {
            return ASK_AGAIN;
        }
        for (Carried.Piece piece : errand.pieces()) {
            if (topic == null || piece.offset() < CarrierMarks.of(topic, errand.stream())) {
                continue;
            }
            if (state.log.isOutOfSpace()) {
                return Carried.Reply.of(Outcome.DISK_FULL);
            }
            // No entry ends between the mark and its batch.
            CarrierMarks.raise(topic, errand.stream(), piece.offset() + 1, state.log);
            Appended stored = handler.add(
                    Append.copied(topic.ref(), piece.records(), piece.maxTimestamp(), piece.batch()), topic, local);
            boolean isFed = stored.addedByCopies() > 0;
            if (isFed && stored.appendTime() == Appended.NO_TIME) {
                state.unfed.keepInHand(topic, new StoredBatch(stored.offset(), piece.records(), piece.batch()));
            }
        }
        return state.unfed.holdsBack(errand.member()) ? Carried.Reply.TAKEN_BUT_CROWDED : OK;
    }
}
