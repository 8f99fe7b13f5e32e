package io.cleave.core.group;

import io.cleave.core.group.roster.Assignor;
import io.cleave.core.group.roster.Hold.Stage;
import io.cleave.core.group.roster.Roster;
import io.cleave.core.group.roster.RosterChange;
import io.cleave.core.group.roster.Seat;
import io.cleave.core.group.roster.SharedTopic;
import io.cleave.core.group.roster.SharedTopic.Slot;
import io.cleave.core.ring.TopicId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes partitions from their holders to their targets. The target isn't stored: that of a stable group is what its members hold.
 *
 * <pre>
 * FREE    -> OFFERED   its target sends a heartbeat
 * OFFERED -> TAKEN     the holder says that it reads it
 * TAKEN   -> REVOKED   it has another target; the holder's epoch rises
 * REVOKED -> FREE      the holder says, in that epoch or a later one, that it doesn't read it
 * </pre>
 *
 * A member that is about to begin reading a partition also says that it doesn't read it. So one that is only offered stays, unless its
 * topic has been deleted, or the member has ceased to subscribe to it and has had ample time to begin.
 */
final class Reconciler {
    /** A group is assigned again no sooner than this for each of its names and partitions, which leaves the thread to others. */
    private static final long REST_NANOS_EACH = 20_000;

    private final GroupEditor editor;
    private final Roster roster;
    private final Map<Integer, List<Slot>> sharesBySeat = new HashMap<>();

    /** The seats that don't hold exactly their shares. */
    private final Set<Integer> unsettled = new HashSet<>();

    private Map<Slot, Integer> target = new HashMap<>();
    private boolean isOutdated;
    private long restsUntilNanos;

    Reconciler(GroupEditor editor) {
        this.editor = editor;
        roster = editor.group.roster();
        restsUntilNanos = editor.nowNanos;
        isOutdated = editor.group.state() != GroupState.STABLE;
        for (Seat seat : roster.seats()) {
            sharesBySeat.put(seat.number(), List.copyOf(roster.heldBy(seat)));
            roster.heldBy(seat).forEach(slot -> target.put(slot, seat.number()));
        }
    }

    /** Members or topics have changed. */
    void outdate() {
        isOutdated = true;
    }

    boolean isSettled() {
        return !isOutdated && unsettled.isEmpty();
    }

    List<Slot> shareOf(Seat seat) {
        return sharesBySeat.getOrDefault(seat.number(), List.of());
    }

    /** Says whether a topic that had ended has gone, so that its name is free for its next life. */
    boolean assignIfDue(Assignor assignor) {
        if (!isOutdated || editor.nowNanos - restsUntilNanos < 0) {
            return false;
        }
        isOutdated = false;
        restsUntilNanos = editor.nowNanos + roster.size() * REST_NANOS_EACH;
        target = assignor.targetFor(roster);
        sharesBySeat.clear();
        unsettled.clear();
        target.forEach((slot, seat) ->
                sharesBySeat.computeIfAbsent(seat, number -> new ArrayList<>()).add(slot));
        for (Seat seat : roster.seats()) {
            if (seat.presence() != Seat.Presence.ACTIVE) {
                move(seat, surplusOf(seat), Stage.FREE);
            }
            note(seat);
        }
        return removeUnwantedTopics();
    }

    /**
     * For an active member that knows its latest epoch. Returns where its partitions go next.
     *
     * @param owned null if the member hasn't said
     * @param hasHadTime for all that it has been offered
     */
    Map<Slot, Stage> stepsFor(Seat seat, @Nullable Map<TopicId, Set<Integer>> owned, boolean hasHadTime) {
        Map<Slot, Stage> steps = new LinkedHashMap<>();
        boolean mayMove = !isOutdated && unsettled.contains(seat.number());
        if (owned == null && !mayMove) {
            return steps;
        }
        for (Slot slot : roster.heldBy(seat)) {
            boolean isRead = owned != null
                    && owned.getOrDefault(slot.topic().id(), Set.of()).contains(slot.index());
            Stage stage = slot.hold().stage() == Stage.OFFERED && isRead
                    ? Stage.TAKEN
                    : slot.hold().stage();
            if (stage == Stage.REVOKED) {
                stage = owned != null && !isRead ? Stage.FREE : stage;
            } else if (mayMove
                    && !isFor(seat, slot)
                    && (stage == Stage.TAKEN || willNotBegin(seat, slot.topic(), hasHadTime))) {
                stage = Stage.REVOKED;
            }
            if (stage != slot.hold().stage()) {
                steps.put(slot, stage);
            }
        }
        if (mayMove) {
            shareOf(seat).stream()
                    .filter(slot -> slot.hold().stage() == Stage.FREE)
                    .forEach(slot -> steps.put(slot, Stage.OFFERED));
        }
        return steps;
    }

    /** @param seat in the epoch that the steps lead to */
    void take(Seat seat, Map<Slot, Stage> steps) {
        if (!steps.isEmpty()) {
            editor.apply(RosterChange.Move.of(seat, steps));
            note(seat);
            isOutdated |= steps.entrySet().stream()
                    .anyMatch(step -> step.getValue() == Stage.FREE && !target.containsKey(step.getKey()));
        }
    }

    void move(Seat seat, Stream<Slot> slots, Stage stage) {
        Map<Slot, Stage> steps = new LinkedHashMap<>();
        slots.forEach(slot -> steps.put(slot, stage));
        if (!steps.isEmpty()) {
            editor.apply(RosterChange.Move.of(seat, steps));
        }
    }

    /** Whether others wait for the member to say what it reads. */
    boolean awaits(Seat seat) {
        return unsettled.contains(seat.number()) && surplusOf(seat).findAny().isPresent();
    }

    private Stream<Slot> surplusOf(Seat seat) {
        return roster.heldBy(seat).stream().filter(slot -> !slot.hold().isAssigned() || !isFor(seat, slot));
    }

    private void note(Seat seat) {
        if (roster.heldBy(seat).size() == shareOf(seat).size()
                && surplusOf(seat).findAny().isEmpty()) {
            unsettled.remove(seat.number());
        } else {
            unsettled.add(seat.number());
        }
    }

    private boolean isFor(Seat seat, Slot slot) {
        return target.getOrDefault(slot, 0) == seat.number();
    }

    /** Java's consumer can't find such a topic by its id, and so never confirms it. */
    private boolean willNotBegin(Seat seat, SharedTopic topic, boolean hasHadTime) {
        return topic.hasEnded() || (hasHadTime && !roster.isWanted(topic.name(), seat.subscription()));
    }

    private boolean removeUnwantedTopics() {
        List<Integer> ofNewMembers = roster.seats().stream()
                .filter(seat -> seat.presence() == Seat.Presence.NEW)
                .map(Seat::subscription)
                .distinct()
                .toList();
        List<SharedTopic> unwanted = roster.topics().stream()
                .filter(topic -> topic.slots().stream()
                        .allMatch(slot -> slot.hold().stage() == Stage.FREE && !target.containsKey(slot)))
                .filter(topic -> topic.hasEnded()
                        || ofNewMembers.stream().noneMatch(number -> roster.isWanted(topic.name(), number)))
                .toList();
        unwanted.forEach(topic -> editor.apply(new RosterChange.RemoveTopic(topic.name())));
        return unwanted.stream().anyMatch(SharedTopic::hasEnded);
    }
}
