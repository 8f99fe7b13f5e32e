package io.cleave.core.node.serve;

import io.cleave.core.lifecycle.Tickets;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.Family;
import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicRetention;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Deletes the members that have been empty for as long as their family allows. A carrier's record goes with a member that has
 * promised to take it, and nobody has asked for that here. So a member goes only once each of its carriers' partitions has
 * forgotten its standing promise and finished with all that it had been promised, and any new promise keeps the member.
 */
public final class EmptyMembers {
    /** The patrol finds the others again. */
    private static final int MAX_WAITING = 1 << 15;

    /** A member that hasn't promised anything since it was found to be due. */
    private static final class Leaver {
        final Topic topic;
        int unanswered;

        Leaver(Topic topic) {
            this.topic = topic;
            topic.pin();
        }
    }

    private final OwnerState state;
    private final TopicStore store;
    private final Tickets tickets;
    private final Recalls recalls;
    private final Map<Long, Leaver> leavers = new HashMap<>();

    /** By the hash of a carrier's partition that is being asked: those that have come too late for that question. */
    private final Map<Long, Set<Leaver>> nextToAsk = new HashMap<>();

    private final Set<Leaver> free = new LinkedHashSet<>();

    public EmptyMembers(OwnerState state, TopicStore store, TopicOrderHandler orders, Recalls recalls) {
        this.state = state;
        this.store = store;
        this.recalls = recalls;
        tickets = orders.tickets;
    }

    /** For any topic that is served here. */
    public void lookAt(Topic topic) {
        if (!isDue(topic) || leavers.size() >= MAX_WAITING || leavers.containsKey(topic.hash())) {
            return;
        }
        if (CarrierMarks.hasUnknownCarriers(topic)) {
            return;
        }
        Leaver leaver = new Leaver(topic);
        leavers.put(topic.hash(), leaver);
        List<Long> hashes = CarrierMarks.carriersOf(topic);
        leaver.unanswered = hashes.size();
        BooleanSupplier isLeaving = () -> leavers.get(topic.hash()) == leaver;
        hashes.forEach(hash -> recalls.revoke(hash, topic.name(), isLeaving, () -> ask(hash, leaver)));
        if (hashes.isEmpty()) {
            free.add(leaver);
        }
    }

    /** A carrier may be about to get a promise for this hash. */
    void isAsked(long hash) {
        Leaver leaver = leavers.isEmpty() ? null : leavers.remove(hash);
        if (leaver != null) {
            nextToAsk.values().forEach(waiting -> waiting.remove(leaver));
        }
    }

    /** Says whether it has more to do at once. */
    public boolean step(int maxDeletions, long nowNanos) {
        for (int i = 0; i < maxDeletions && !free.isEmpty(); i++) {
            Leaver leaver = free.iterator().next();
            free.remove(leaver);
            if (leavers.remove(leaver.topic.hash(), leaver) && mayGo(leaver.topic, nowNanos)) {
                tickets.deleted(leaver.topic.hash());
                store.replaceWith(leaver.topic.tombstone());
            }
        }
        return !free.isEmpty();
    }

    private boolean isDue(Topic topic) {
        long limitMs = topic.mayHaveRecords() ? Family.Members.UNSET : store.keeping.emptyLifeMsOf(topic);
        return limitMs != Family.Members.UNSET && TopicRetention.hasBeenEmptyFor(topic, limitMs);
    }

    /** A topic that has been with another owner meanwhile is another object. */
    private boolean mayGo(Topic topic, long nowNanos) {
        if (!topic.equals(state.served(topic.hash()))
                || !isDue(topic)
                || store.keeping.retentionMayHaveChanged()
                || state.log.isOutOfSpace()
                || !topic.openTransactions().isEmpty()) {
            return false;
        }
        state.unfed.lookAt(topic, nowNanos);
        return !state.unfed.owes(topic);
    }

    private void ask(long carrierHash, Leaver leaver) {
        Set<Leaver> next = nextToAsk.get(carrierHash);
        if (next == null) {
            askFor(carrierHash, Set.of(leaver));
        } else {
            next.add(leaver);
        }
    }

    private void askFor(long carrierHash, Set<Leaver> waiting) {
        nextToAsk.put(carrierHash, new LinkedHashSet<>());
        recalls.recall(carrierHash, () -> {
            for (Leaver leaver : waiting) {
                if (--leaver.unanswered == 0) {
                    free.add(leaver);
                }
            }
            Set<Leaver> next = Objects.requireNonNull(nextToAsk.remove(carrierHash));
            if (!next.isEmpty()) {
                askFor(carrierHash, next);
            }
        });
    }
}
