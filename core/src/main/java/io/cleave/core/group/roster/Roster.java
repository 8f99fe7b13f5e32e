package io.cleave.core.group.roster;

import io.cleave.core.Invariant;
import io.cleave.core.group.roster.Hold.Stage;
import io.cleave.core.group.roster.SharedTopic.Slot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The members of one group, their subscriptions, the topics that those have been found to mean, and each partition's holder. */
public final class Roster {
    // With the 8-byte references that ZGC uses, and with what the group's coordinator keeps beside each.
    private static final int HEAP_BYTES_PER_SEAT = 640;
    private static final int HEAP_BYTES_PER_NAME = 128;
    private static final int HEAP_BYTES_PER_TOPIC = 288;
    private static final int HEAP_BYTES_PER_PARTITION = 256;

    private static final class Interest {
        final Subscription subscription;
        final Set<String> matches = new LinkedHashSet<>();
        int seats;

        Interest(Subscription subscription) {
            this.subscription = subscription;
        }
    }

    private final Map<Integer, Seat> seats = new LinkedHashMap<>();
    private final Map<String, Seat> seatsByMember = new HashMap<>();
    private final Map<Integer, Interest> interests = new LinkedHashMap<>();
    private final Map<String, SharedTopic> topics = new LinkedHashMap<>();
    private final Map<Integer, Set<Slot>> heldBySeat = new HashMap<>();
    private int storedBytes;
    private int names;
    private int partitions;

    public boolean isEmpty() {
        return seats.isEmpty();
    }

    public Collection<Seat> seats() {
        return Collections.unmodifiableCollection(seats.values());
    }

    public @Nullable Seat seatOf(String memberId) {
        return seatsByMember.get(memberId);
    }

    /** By number. */
    public Map<Integer, Subscription> subscriptions() {
        Map<Integer, Subscription> all = new LinkedHashMap<>();
        interests.forEach((number, interest) -> all.put(number, interest.subscription));
        return all;
    }

    public Subscription subscriptionOf(Seat seat) {
        return interest(seat.subscription()).subscription;
    }

    /** The topics that a subscription's pattern has been found to match. */
    public Set<String> matchesOf(int subscription) {
        return Collections.unmodifiableSet(interest(subscription).matches);
    }

    public boolean isWanted(String topic, int subscription) {
        Interest interest = interest(subscription);
        return interest.matches.contains(topic) || interest.subscription.names(topic);
    }

    public Collection<SharedTopic> topics() {
        return Collections.unmodifiableCollection(topics.values());
    }

    public @Nullable SharedTopic topic(String name) {
        return topics.get(name);
    }

    public Hold holdOn(String topic, int partition) {
        SharedTopic found = topics.get(topic);
        return found == null || partition < 0 || partition >= found.slots().size()
                ? Hold.NONE
                : found.slots().get(partition).hold;
    }

    /** In any stage. */
    public Collection<Slot> heldBy(Seat seat) {
        return Collections.unmodifiableCollection(heldBySeat.getOrDefault(seat.number(), Set.of()));
    }

    /** How many names and partitions it has, which is what going through it costs. */
    public int size() {
        return names + partitions;
    }

    /** The most that {@link #asChanges} takes, whoever holds what. */
    public int storedBytes() {
        return storedBytes;
    }

    public int heapBytes() {
        return storedBytes
                + seats.size() * HEAP_BYTES_PER_SEAT
                + names * HEAP_BYTES_PER_NAME
                + topics.size() * HEAP_BYTES_PER_TOPIC
                + partitions * HEAP_BYTES_PER_PARTITION;
    }

    /** The changes that would build it. */
    public List<RosterChange> asChanges() {
        List<RosterChange> changes = new ArrayList<>();
        interests.forEach((number, interest) -> {
            changes.add(new RosterChange.PutSubscription(number, interest.subscription));
            changes.add(new RosterChange.Match(number, List.copyOf(interest.matches), List.of()));
        });
        seats.values().forEach(seat -> changes.add(new RosterChange.PutSeat(seat)));
        for (SharedTopic topic : topics.values()) {
            List<Hold> holds = topic.slots().stream().map(Slot::hold).toList();
            changes.add(new RosterChange.PutTopic(topic.name(), topic.id().life(), topic.hasEnded, holds));
        }
        return changes;
    }

    /** For a member that has gone, and may have had no seat. */
    public void remove(String memberId) {
        Seat seat = seatsByMember.get(memberId);
        if (seat != null) {
            List.copyOf(heldBy(seat)).forEach(slot -> hold(slot, Hold.NONE));
            heldBySeat.remove(seat.number());
            seats.remove(seat.number());
            forget(seat);
        }
    }

    void put(Seat seat) {
        interest(seat.subscription()).seats++;
        Seat earlier = seats.put(seat.number(), seat);
        if (earlier != null) {
            forget(earlier);
        }
        seatsByMember.put(seat.memberId(), seat);
        storedBytes += Seat.storedBytes(seat.memberId());
    }

    void put(int number, Subscription subscription) {
        interests.put(number, new Interest(subscription));
        storedBytes += subscription.storedBytes();
        names += subscription.names().size();
    }

    void match(RosterChange.Match change) {
        Set<String> matches = interest(change.subscription()).matches;
        change.added().stream().filter(matches::add).forEach(name -> count(name, 1));
        change.removed().stream().filter(matches::remove).forEach(name -> count(name, -1));
    }

    void put(RosterChange.PutTopic change) {
        SharedTopic topic = topics.computeIfAbsent(change.name(), name -> {
            storedBytes += SharedTopic.storedBytes(name, 0);
            return new SharedTopic(name, change.life());
        });
        Invariant.check(topic.id().life() == change.life(), "a group shares out two lives of one topic");
        int before = topic.slots().size();
        topic.hasEnded = change.hasEnded();
        topic.growTo(change.holds().size());
        for (int index = before; index < change.holds().size(); index++) {
            hold(topic.slots().get(index), change.holds().get(index));
            partitions++;
            storedBytes += Hold.MAX_BYTES;
        }
    }

    void removeTopic(String name) {
        SharedTopic topic = Objects.requireNonNull(topics.remove(name));
        partitions -= topic.slots().size();
        storedBytes -= SharedTopic.storedBytes(name, topic.slots().size());
    }

    void move(RosterChange.Move move) {
        move.stages().forEach((name, stages) -> {
            List<Slot> slots = Objects.requireNonNull(topics.get(name)).slots();
            stages.forEach((index, stage) -> {
                Hold before = slots.get(index).hold;
                boolean wasFree = before.stage() == Stage.FREE;
                Invariant.check(wasFree || before.seat() == move.seat(), "a partition would have two holders");
                Hold after = new Hold(stage, move.seat(), wasFree ? move.epoch() : before.since());
                hold(slots.get(index), stage == Stage.FREE ? Hold.NONE : after);
            });
        });
    }

    private void hold(Slot slot, Hold hold) {
        if (hold.stage() != Stage.FREE) {
            heldBySeat
                    .computeIfAbsent(hold.seat(), seat -> new LinkedHashSet<>())
                    .add(slot);
        } else if (slot.hold.stage() != Stage.FREE) {
            Objects.requireNonNull(heldBySeat.get(slot.hold.seat())).remove(slot);
        }
        slot.hold = hold;
    }

    private void forget(Seat seat) {
        seatsByMember.remove(seat.memberId());
        storedBytes -= Seat.storedBytes(seat.memberId());
        Interest interest = interest(seat.subscription());
        if (--interest.seats == 0) {
            interests.remove(seat.subscription());
            interest.matches.forEach(name -> count(name, -1));
            storedBytes -= interest.subscription.storedBytes();
            names -= interest.subscription.names().size();
        }
    }

    private void count(String match, int times) {
        names += times;
        storedBytes += times * Subscription.bytesOf(match);
    }

    private Interest interest(int number) {
        return Objects.requireNonNull(interests.get(number));
    }
}
