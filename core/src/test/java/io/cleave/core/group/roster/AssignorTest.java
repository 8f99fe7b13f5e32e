package io.cleave.core.group.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.roster.Hold.Stage;
import io.cleave.core.group.roster.SharedTopic.Slot;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignorTest {
    private final Roster roster = new Roster();
    private int numbers;

    @Test
    void aNewcomerTakesItsShareOfEachTopicAndNothingElseMoves() {
        List<String> topics = List.of(topic("a", 12), topic("b", 12));
        seat(topics);
        seat(topics);
        settle(Assignor.UNIFORM.targetFor(roster));
        Seat newcomer = seat(topics);

        Map<Slot, Integer> target = Assignor.UNIFORM.targetFor(roster);

        assertThat(target.keySet().stream()
                        .filter(slot -> !Integer.valueOf(slot.hold().seat()).equals(target.get(slot)))
                        .peek(slot -> assertThat(target.get(slot)).isEqualTo(newcomer.number()))
                        .collect(Collectors.groupingBy(slot -> slot.topic().name(), Collectors.counting())))
                .isEqualTo(Map.of("a", 4L, "b", 4L));
    }

    @Test
    void whateverTheSubscriptionsNoPartitionCouldGoToAReaderWithTwoFewer() {
        Random random = new Random(1);
        List<String> topics = IntStream.range(0, 8)
                .mapToObj(i -> topic("t" + i, random.nextInt(1, 30)))
                .toList();
        for (int step = 0; step < 300; step++) {
            if (roster.seats().size() > random.nextInt(12)) {
                roster.remove(List.copyOf(roster.seats())
                        .get(random.nextInt(roster.seats().size()))
                        .memberId());
            } else {
                seat(topics.stream().filter(topic -> random.nextBoolean()).toList());
            }

            Map<Slot, Integer> target = Assignor.UNIFORM.targetFor(roster);

            roster.topics().stream().flatMap(topic -> topic.slots().stream()).forEach(slot -> {
                List<Integer> readers = roster.seats().stream()
                        .filter(seat -> roster.isWanted(slot.topic().name(), seat.subscription()))
                        .map(Seat::number)
                        .toList();
                assertThat(readers.isEmpty() ? !target.containsKey(slot) : readers.contains(target.get(slot)))
                        .isTrue();
                readers.forEach(reader -> assertThat(Collections.frequency(target.values(), reader) + 1)
                        .isGreaterThanOrEqualTo(Collections.frequency(target.values(), target.get(slot))));
            });
            settle(target);
            assertThat(Assignor.UNIFORM.targetFor(roster)).isEqualTo(target);
        }
    }

    @Test
    void rangesKeepTheSamePartitionsOfTwoTopicsTogether() {
        List<String> topics = List.of(topic("a", 7), topic("b", 7));
        List<Integer> seats =
                IntStream.range(0, 3).mapToObj(i -> seat(topics).number()).toList();

        Map<Slot, Integer> target = Assignor.RANGE.targetFor(roster);

        assertThat(roster.topics())
                .allSatisfy(topic -> assertThat(topic.slots().stream().map(slot -> seats.indexOf(target.get(slot))))
                        .containsExactly(0, 0, 0, 1, 1, 2, 2));
    }

    private String topic(String name, int partitions) {
        RosterChange.PutTopic.of(name, 1, partitions).applyTo(roster);
        return name;
    }

    private Seat seat(List<String> topics) {
        Subscription subscription = new Subscription(topics, "", List.of());
        int number = ++numbers;
        int shared = roster.subscriptions().entrySet().stream()
                .filter(each -> each.getValue().equals(subscription))
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(number);
        if (shared == number) {
            roster.put(number, subscription);
        }
        Seat seat = new Seat(number, "member-" + number, Seat.Presence.ACTIVE, number, 0, shared);
        roster.put(seat);
        return seat;
    }

    private void settle(Map<Slot, Integer> target) {
        for (Seat seat : roster.seats()) {
            List.copyOf(roster.heldBy(seat))
                    .forEach(slot -> roster.move(RosterChange.Move.of(seat, Map.of(slot, Stage.FREE))));
        }
        for (Seat seat : roster.seats()) {
            target.forEach((slot, number) -> {
                if (number == seat.number()) {
                    roster.move(RosterChange.Move.of(seat, Map.of(slot, Stage.TAKEN)));
                }
            });
        }
    }
}
