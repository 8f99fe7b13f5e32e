package io.cleave.core.group.roster;

import io.cleave.core.group.roster.SharedTopic.Slot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeSet;

/**
 * One run of {@link Assignor#UNIFORM}. Members keep what they have, free partitions go to those who have fewest, and then those who have
 * most give to any other reader that has two fewer.
 */
final class EvenShares {
    /** One is enough if all members want the same topics. */
    private static final int MAX_ROUNDS = 8;

    private static final Comparator<Member> BY_LOAD =
            Comparator.<Member>comparingInt(member -> member.load).thenComparingInt(member -> member.seat);

    /** The members that have one subscription. */
    private static final class Pool {
        final NavigableSet<Member> members = new TreeSet<>(BY_LOAD);
    }

    private static final class Member {
        final int seat;
        final Pool pool;
        int load;

        Member(int seat, Pool pool) {
            this.seat = seat;
            this.pool = pool;
        }
    }

    private final Map<Integer, Pool> pools = new HashMap<>();
    private final Map<Integer, Member> members = new HashMap<>();
    private final Map<Slot, Integer> target = new LinkedHashMap<>();

    /** The pools that read the topics which are being dealt with, by their idlest members. */
    private final NavigableSet<Pool> readers =
            new TreeSet<>(Comparator.comparing(pool -> pool.members.first(), BY_LOAD));

    EvenShares(Map<Integer, List<Seat>> seatsBySubscription) {
        seatsBySubscription.forEach((subscription, seats) -> {
            Pool pool = new Pool();
            pools.put(subscription, pool);
            for (Seat seat : seats) {
                Member member = new Member(seat.number(), pool);
                members.put(seat.number(), member);
                pool.members.add(member);
            }
        });
    }

    Map<Slot, Integer> of(Map<List<Integer>, List<SharedTopic>> topics) {
        // Topics with few readers leave little choice, so they come first.
        Map<List<Integer>, List<Slot>> slots = new LinkedHashMap<>();
        topics.entrySet().stream()
                .sorted(Comparator.comparingInt(each -> each.getKey().size()))
                .forEach(each -> slots.put(
                        each.getKey(),
                        each.getValue().stream()
                                .flatMap(topic -> topic.slots().stream())
                                .toList()));
        slots.forEach(this::keep);
        slots.forEach(this::place);
        boolean hasMoved = true;
        for (int round = 0; hasMoved && round < MAX_ROUNDS; round++) {
            hasMoved = false;
            for (var each : slots.entrySet()) {
                hasMoved |= level(each.getKey(), each.getValue());
            }
        }
        return target;
    }

    private void keep(List<Integer> subscriptions, List<Slot> slots) {
        turnTo(subscriptions);
        for (Slot slot : slots) {
            Member holder = slot.hold().isAssigned() ? members.get(slot.hold().seat()) : null;
            if (holder != null && readers.contains(holder.pool)) {
                give(slot, holder);
            }
        }
    }

    private void place(List<Integer> subscriptions, List<Slot> slots) {
        turnTo(subscriptions);
        slots.stream().filter(slot -> !target.containsKey(slot)).forEach(slot -> give(slot, idlest()));
    }

    private boolean level(List<Integer> subscriptions, List<Slot> slots) {
        turnTo(subscriptions);
        Map<Member, List<Slot>> shares = new LinkedHashMap<>();
        for (Slot slot : slots) {
            shares.computeIfAbsent(Objects.requireNonNull(members.get(target.get(slot))), member -> new ArrayList<>())
                    .add(slot);
        }
        // A member gives from the end: first what it doesn't hold yet, and then a part of each topic.
        shares.forEach((member, share) -> share.sort(
                Comparator.<Slot, Boolean>comparing(slot -> slot.hold().seat() != member.seat)
                        .thenComparingDouble(slot ->
                                (slot.index() + 0.5) / slot.topic().slots().size())));
        PriorityQueue<Member> givers = new PriorityQueue<>(BY_LOAD.reversed());
        givers.addAll(shares.keySet());
        boolean hasMoved = false;
        while (!givers.isEmpty() && givers.element().load > idlest().load + 1) {
            Member giver = givers.remove();
            Member taker = idlest();
            List<Slot> share = Objects.requireNonNull(shares.get(giver));
            // Its load is about to change, and it has too little to give in this round.
            if (shares.remove(taker) != null) {
                givers.remove(taker);
            }
            addLoad(giver, -1);
            give(share.remove(share.size() - 1), taker);
            if (!share.isEmpty()) {
                givers.add(giver);
            }
            hasMoved = true;
        }
        return hasMoved;
    }

    private void turnTo(List<Integer> subscriptions) {
        readers.clear();
        subscriptions.forEach(number -> readers.add(Objects.requireNonNull(pools.get(number))));
    }

    private Member idlest() {
        return readers.first().members.first();
    }

    private void give(Slot slot, Member member) {
        target.put(slot, member.seat);
        addLoad(member, 1);
    }

    private void addLoad(Member member, int change) {
        readers.remove(member.pool);
        member.pool.members.remove(member);
        member.load += change;
        member.pool.members.add(member);
        readers.add(member.pool);
    }
}
