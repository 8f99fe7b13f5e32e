package io.cleave.core.group.roster;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.roster.Hold.Stage;
import io.cleave.core.group.roster.SharedTopic.Slot;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One step in a {@link Roster}. Its first byte is among those of a group's changes. */
public sealed interface RosterChange {
    int PUT_SEAT = 20;
    int PUT_SUBSCRIPTION = 21;
    int MATCH = 22;
    int PUT_TOPIC = 23;
    int REMOVE_TOPIC = 24;
    int MOVE = 25;

    void writeTo(ByteWriter out);

    void applyTo(Roster roster);

    static RosterChange read(int kind, ByteReader in) {
        return switch (kind) {
            case PUT_SEAT -> new PutSeat(Seat.read(in));
            case PUT_SUBSCRIPTION -> new PutSubscription((int) in.varint(), Subscription.read(in));
            case MATCH -> new Match((int) in.varint(), Subscription.readStrings(in), Subscription.readStrings(in));
            case PUT_TOPIC ->
                new PutTopic(
                        in.string(),
                        in.int64(),
                        in.int8() != 0,
                        Stream.generate(() -> Hold.read(in)).limit(in.count()).toList());
            case REMOVE_TOPIC -> new RemoveTopic(in.string());
            case MOVE -> Move.read(in);
            default -> throw new MalformedException("a change to a group of unknown kind " + kind);
        };
    }

    /** A seat goes with its member, and frees what it holds. */
    record PutSeat(Seat seat) implements RosterChange {
        @Override
        public void writeTo(ByteWriter out) {
            seat.writeTo(out.int8(PUT_SEAT));
        }

        @Override
        public void applyTo(Roster roster) {
            roster.put(seat);
        }
    }

    /** A seat must name it next. It goes with the last seat that does. */
    record PutSubscription(int number, Subscription subscription) implements RosterChange {
        @Override
        public void writeTo(ByteWriter out) {
            subscription.writeTo(out.int8(PUT_SUBSCRIPTION).varint(number));
        }

        @Override
        public void applyTo(Roster roster) {
            roster.put(number, subscription);
        }
    }

    /** Topics that have begun or ceased to match a subscription's pattern. */
    record Match(int subscription, List<String> added, List<String> removed) implements RosterChange {
        @Override
        public void writeTo(ByteWriter out) {
            Subscription.writeStrings(out.int8(MATCH).varint(subscription), added);
            Subscription.writeStrings(out, removed);
        }

        @Override
        public void applyTo(Roster roster) {
            roster.match(this);
        }
    }

    /** @param holds one for each partition. Those of partitions that the roster has already are ignored. */
    record PutTopic(String name, long life, boolean hasEnded, List<Hold> holds) implements RosterChange {
        public static PutTopic of(String name, long life, int partitions) {
            return new PutTopic(name, life, false, Collections.nCopies(partitions, Hold.NONE));
        }

        public static PutTopic ending(SharedTopic topic) {
            return new PutTopic(topic.name(), topic.id().life(), true, List.of());
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(PUT_TOPIC).string(name).int64(life).int8(hasEnded ? 1 : 0).varint(holds.size());
            holds.forEach(hold -> hold.writeTo(out));
        }

        @Override
        public void applyTo(Roster roster) {
            roster.put(this);
        }
    }

    record RemoveTopic(String name) implements RosterChange {
        @Override
        public void writeTo(ByteWriter out) {
            out.int8(REMOVE_TOPIC).string(name);
        }

        @Override
        public void applyTo(Roster roster) {
            roster.removeTopic(name);
        }
    }

    /**
     * Takes partitions that are free, or that one seat holds, to other stages.
     *
     * @param epoch since which the seat has those that were free
     * @param stages by topic and index
     */
    record Move(int seat, int epoch, Map<String, Map<Integer, Stage>> stages) implements RosterChange {
        public static Move of(Seat seat, Map<Slot, Stage> slots) {
            Map<String, Map<Integer, Stage>> stages = new LinkedHashMap<>();
            slots.forEach((slot, stage) -> stages.computeIfAbsent(slot.topic().name(), name -> new LinkedHashMap<>())
                    .put(slot.index(), stage));
            return new Move(seat.number(), seat.epoch(), stages);
        }

        private static Move read(ByteReader in) {
            Move move = new Move((int) in.varint(), (int) in.varint(), new LinkedHashMap<>());
            for (int topics = in.count(); topics > 0; topics--) {
                Map<Integer, Stage> ofTopic = new LinkedHashMap<>();
                move.stages.put(in.string(), ofTopic);
                for (int partitions = in.count(); partitions > 0; partitions--) {
                    ofTopic.put((int) in.varint(), Stage.read(in));
                }
            }
            return move;
        }

        @Override
        public void writeTo(ByteWriter out) {
            out.int8(MOVE).varint(seat).varint(epoch).varint(stages.size());
            stages.forEach((topic, ofTopic) -> {
                out.string(topic).varint(ofTopic.size());
                ofTopic.forEach((index, stage) -> out.varint(index).int8(stage.ordinal()));
            });
        }

        @Override
        public void applyTo(Roster roster) {
            roster.move(this);
        }
    }
}
