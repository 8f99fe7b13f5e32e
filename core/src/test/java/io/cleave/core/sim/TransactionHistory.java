package io.cleave.core.sim;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.log.LogReader;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.topic.AbortedRanges;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What producers were told of their transactions, and what coordinators, readers and groups have shown of them. */
final class TransactionHistory {
    /** The batch with that index among those of a transaction. */
    record Write(long producer, int transaction, int index) {
        ByteBuffer encode() {
            return ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
                    .putInt(transaction)
                    .putInt(index)
                    .putLong(producer)
                    .flip();
        }

        /** Null for a marker. */
        static @Nullable Write in(StoredBatch batch) {
            ByteBuffer bytes = ByteBuffer.wrap(batch.batch());
            return bytes.remaining() == Long.BYTES + 2 * Integer.BYTES
                    ? new Write(bytes.getLong(2 * Integer.BYTES), bytes.getInt(), bytes.getInt())
                    : null;
        }
    }

    static final class Story {
        final int number;
        final String transactionalId;
        final Map<Write, String> topicsOfWrites = new LinkedHashMap<>();
        boolean hasOffsets;
        boolean mayCommit;

        /** Null until anybody has learned it. */
        @Nullable
        Boolean isCommitted;

        Story(int number, String transactionalId) {
            this.number = number;
            this.transactionalId = transactionalId;
        }

        /** One that is its alone, and one that every transaction of its id overwrites. */
        Map<OffsetKey, CommittedOffset> offsets() {
            Map<OffsetKey, CommittedOffset> offsets = new LinkedHashMap<>();
            offsets.put(new OffsetKey("own", number), new CommittedOffset(number, -1, "", 1));
            offsets.put(new OffsetKey(transactionalId, 0), new CommittedOffset(number, -1, "", 1));
            return offsets;
        }
    }

    private final World world;
    private final List<Story> stories = new ArrayList<>();
    private final Map<List<Long>, Boolean> decisions = new HashMap<>();
    private final Map<String, Long> stableOffsets = new HashMap<>();

    TransactionHistory(Cluster cluster) {
        world = cluster.world;
        cluster.wire.tap(packet -> {
            if (packet.message() instanceof Transacted.Ends ends) {
                ends.errands().forEach(this::decided);
            }
        });
    }

    Story begin(String transactionalId) {
        Story story = new Story(stories.size(), transactionalId);
        stories.add(story);
        return story;
    }

    long committed() {
        return stories.stream()
                .filter(story -> Boolean.TRUE.equals(story.isCommitted))
                .count();
    }

    void learn(Story story, boolean isCommitted, String witness) {
        world.require(
                !isCommitted || story.mayCommit,
                () -> "%s has transaction %d as committed, but no producer with the id asked for that"
                        .formatted(witness, story.number));
        world.require(
                story.isCommitted == null || story.isCommitted == isCommitted,
                () -> "%s has transaction %d as %s, unlike an earlier witness"
                        .formatted(witness, story.number, isCommitted ? "committed" : "aborted"));
        story.isCommitted = isCommitted;
    }

    long knownStableOffset(String topic) {
        return stableOffsets.getOrDefault(topic, 0L);
    }

    /** Reads as a committed reader does, in pieces, and returns what it is given. */
    Set<Write> read(String topic, TopicView view, long from, LogReader logs) {
        stableOffsets.merge(topic, view.stable(), Math::max);
        Set<Write> given = new HashSet<>();
        for (long next = from; next < view.stable(); ) {
            List<StoredBatch> run = view.read(logs, next, world.random.nextInt(1, 400)).join().stream()
                    .filter(batch -> batch.offset() < view.stable())
                    .toList();
            long to = run.get(run.size() - 1).end();
            AbortedRanges aborted =
                    new AbortedRanges(view.abortsIn(logs, next, to).join());
            for (StoredBatch batch : run) {
                Write write = Write.in(batch);
                if (write != null) {
                    boolean isCommitted = !aborted.include(write.producer(), batch.offset());
                    learn(stories.get(write.transaction()), isCommitted, topic + " at " + batch.offset());
                    world.require(!isCommitted || given.add(write), () -> topic + " has " + write + " twice");
                }
            }
            next = to;
        }
        return given;
    }

    void fetched(Map<OffsetKey, CommittedOffset> offsets) {
        offsets.values().forEach(offset -> learn(stories.get((int) offset.offset()), true, "the group"));
    }

    /** Once every transaction has ended, and everything has been read and fetched. */
    void requireWhole(Map<String, Set<Write>> byTopic, Map<OffsetKey, CommittedOffset> offsets) {
        Map<OffsetKey, CommittedOffset> expected = new HashMap<>();
        for (Story story : stories) {
            if (Boolean.TRUE.equals(story.isCommitted)) {
                story.topicsOfWrites.forEach((write, topic) -> world.require(
                        byTopic.getOrDefault(topic, Set.of()).contains(write),
                        () -> write + " is committed, but not in " + topic));
                expected.putAll(story.hasOffsets ? story.offsets() : Map.of());
            }
        }
        expected.forEach((key, offset) -> world.require(
                offset.equals(offsets.get(key)),
                () -> "the group has %s for %s, and not %s".formatted(offsets.get(key), key, offset)));
    }

    private void decided(Transacted.End end) {
        Boolean earlier = decisions.put(List.of(end.producer(), end.serial()), end.commits());
        world.require(earlier == null || earlier == end.commits(), () -> end + " contradicts an earlier decision");
    }
}
