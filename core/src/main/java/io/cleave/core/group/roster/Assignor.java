package io.cleave.core.group.roster;

import io.cleave.core.group.roster.SharedTopic.Slot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Says who should hold each partition. The names are those that Kafka's clients give as {@code group.remote.assignor}. */
public enum Assignor {
    /** Members get as many partitions as each other, and as few as possible change hands. */
    UNIFORM {
        @Override
        Map<Slot, Integer> assign(Map<Integer, List<Seat>> seats, Map<List<Integer>, List<SharedTopic>> topics) {
            return new EvenShares(seats).of(topics);
        }
    },

    /** Each topic is cut into runs, so that a member gets the same partitions of topics that have the same size and readers. */
    RANGE {
        @Override
        Map<Slot, Integer> assign(Map<Integer, List<Seat>> seats, Map<List<Integer>, List<SharedTopic>> topics) {
            Map<Slot, Integer> target = new LinkedHashMap<>();
            topics.forEach((subscriptions, alike) -> {
                int most = alike.stream()
                        .mapToInt(topic -> topic.slots().size())
                        .max()
                        .orElse(0);
                List<Seat> readers = subscriptions.stream()
                        .flatMap(each ->
                                seats.getOrDefault(each, List.of()).stream().limit(most))
                        .sorted(Comparator.comparingInt(Seat::number))
                        .toList();
                for (SharedTopic topic : alike) {
                    long runs = Math.min(readers.size(), topic.slots().size());
                    for (Slot slot : topic.slots()) {
                        int run = (int) (slot.index() * runs / topic.slots().size());
                        target.put(slot, readers.get(run).number());
                    }
                }
            });
            return target;
        }
    };

    public static Optional<Assignor> named(String name) {
        return Arrays.stream(values()).filter(each -> each.label().equals(name)).findFirst();
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** A seat's number for each partition that some member wants, other than a new one. */
    public Map<Slot, Integer> targetFor(Roster roster) {
        Map<Integer, List<Seat>> seats = new LinkedHashMap<>();
        roster.seats().stream()
                .filter(seat -> seat.presence() != Seat.Presence.NEW)
                .sorted(Comparator.comparingInt(Seat::number))
                .forEach(seat -> seats.computeIfAbsent(seat.subscription(), number -> new ArrayList<>())
                        .add(seat));
        Map<String, List<Integer>> readers = new HashMap<>();
        seats.forEach((number, alike) -> Stream.concat(
                        roster.subscriptionOf(alike.get(0)).names().stream(), roster.matchesOf(number).stream())
                .distinct()
                .forEach(topic -> readers.computeIfAbsent(topic, name -> new ArrayList<>(1))
                        .add(number)));
        Map<List<Integer>, List<SharedTopic>> topics = new LinkedHashMap<>();
        for (SharedTopic topic : roster.topics()) {
            List<Integer> subscriptions = readers.get(topic.name());
            if (subscriptions != null && !topic.hasEnded()) {
                topics.computeIfAbsent(subscriptions, key -> new ArrayList<>()).add(topic);
            }
        }
        return assign(seats, topics);
    }

    /**
     * @param seats by subscription, in the order of their numbers
     * @param topics by the subscriptions that want them
     */
    abstract Map<Slot, Integer> assign(Map<Integer, List<Seat>> seats, Map<List<Integer>, List<SharedTopic>> topics);
}
