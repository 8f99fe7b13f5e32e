package io.cleave.core.group.roster;

import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** One life of a topic, whose partitions a group shares out. The next life waits until nobody holds any of this one's. */
public final class SharedTopic {
    /** One of its partitions. It is compared by identity. */
    public final class Slot {
        private final int index;
        Hold hold = Hold.NONE;

        private Slot(int index) {
            this.index = index;
        }

        public SharedTopic topic() {
            return SharedTopic.this;
        }

        public int index() {
            return index;
        }

        public Hold hold() {
            return hold;
        }
    }

    private final String name;
    private final TopicId id;
    private final List<Slot> slots = new ArrayList<>(1);
    boolean hasEnded;

    SharedTopic(String name, long life) {
        this.name = name;
        id = new TopicId(TopicNames.hash(name), life);
    }

    /** The most that one takes in a roster. */
    public static int storedBytes(String name, int partitions) {
        return 2 + Long.BYTES + Subscription.NUMBER_BYTES + Subscription.bytesOf(name) + partitions * Hold.MAX_BYTES;
    }

    public String name() {
        return name;
    }

    public TopicId id() {
        return id;
    }

    public List<Slot> slots() {
        return Collections.unmodifiableList(slots);
    }

    /** Whether it has been deleted. */
    public boolean hasEnded() {
        return hasEnded;
    }

    void growTo(int partitions) {
        while (slots.size() < partitions) {
            slots.add(new Slot(slots.size()));
        }
    }
}
