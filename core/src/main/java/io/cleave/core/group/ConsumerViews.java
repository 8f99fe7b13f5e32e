package io.cleave.core.group;

import io.cleave.core.group.GroupResponse.ConsumerDescription;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.roster.Roster;
import io.cleave.core.group.roster.Seat;
import io.cleave.core.group.roster.SharedTopic.Slot;
import io.cleave.core.group.roster.Subscription;
import io.cleave.core.topic.TopicInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Describes a group of the consumer protocol.
 *
 * @param shares what each member is to hold
 */
record ConsumerViews(Group group, Function<Seat, List<Slot>> shares) {
    ConsumerDescription describe() {
        Roster roster = group.roster();
        Map<Integer, Subscription> shown = roster.subscriptions();
        shown.replaceAll((number, whole) -> whole.storedBytes() <= ShownSubscriptions.MAX_BYTES_EACH
                ? whole
                : new Subscription(List.of(), whole.pattern(), List.of()));
        List<ConsumerDescription.Member> members = roster.seats().stream()
                .map(seat -> new ConsumerDescription.Member(
                        memberOf(seat),
                        seat.presence() == Seat.Presence.AWAY ? ConsumerBeat.LEAVE_FOR_A_WHILE : seat.epoch(),
                        Objects.requireNonNull(shown.get(seat.subscription())),
                        byTopic(assignedTo(seat)),
                        byTopic(shares.apply(seat).stream())))
                .toList();
        return new ConsumerDescription(
                GroupError.NONE,
                group.state(),
                group.phase().generation(),
                group.phase().protocol(),
                members);
    }

    /** As members of the classic protocol, for the tools that know no other. */
    List<Subscriber> asClassicMembers() {
        Map<Integer, Bytes> subscriptions = new HashMap<>();
        group.roster()
                .subscriptions()
                .forEach((number, each) -> subscriptions.put(number, ConsumerTopics.subscriptionOf(each.names())));
        List<Subscriber> members = new ArrayList<>();
        for (Seat seat : group.roster().seats()) {
            members.add(new Subscriber(
                    memberOf(seat).withAssignment(ConsumerTopics.assignmentOf(byTopic(assignedTo(seat)))),
                    Objects.requireNonNull(subscriptions.get(seat.subscription()))));
        }
        return members;
    }

    private GroupMember memberOf(Seat seat) {
        return Objects.requireNonNull(group.member(seat.memberId()));
    }

    private Stream<Slot> assignedTo(Seat seat) {
        return group.roster().heldBy(seat).stream().filter(slot -> slot.hold().isAssigned());
    }

    private static Map<TopicInfo, List<Integer>> byTopic(Stream<Slot> slots) {
        return slots.collect(Collectors.groupingBy(
                slot -> new TopicInfo(
                        slot.topic().name(),
                        slot.topic().id().life(),
                        slot.topic().slots().size()),
                LinkedHashMap::new,
                Collectors.mapping(Slot::index, Collectors.toList())));
    }
}
