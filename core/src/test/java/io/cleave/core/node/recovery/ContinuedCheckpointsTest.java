package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The rules for checkpoints that a simulated run seldom or never needs. */
class ContinuedCheckpointsTest implements Clock {
    private static final Incarnation SELF = new Incarnation(0, 1);
    private static final Incarnation OTHER = new Incarnation(1, 1);
    private static final Duration HOUR = Duration.ofHours(1);

    private final List<byte[]> entries = new ArrayList<>();
    private final OwnerState state = new OwnerState(SELF, ListWriter.log(1, entries));
    private Duration now = Duration.ZERO;
    private final Checkpointer checkpointer =
            new Checkpointer(state, this, new NodeSettings(Duration.ZERO, 8 << 10, HOUR, 16));
    private Table table = Table.UNSEEDED;

    @Test
    void aSealedTopicForgetsNoProducer() {
        handOver(SELF, OTHER).seal();
        Topic topic = Topic.created("orders");
        Append append = new Append(topic.name(), topic.hash(), 7, 0, 0, 1, 0, ByteBuffer.allocate(1));
        topic.store(append, state.log, wallMillis());
        state.topics.put(topic, state.log.stamp());

        for (int hour = 1; hour <= 30; hour++) {
            now = now.plus(HOUR);
            checkpointer.cutEntry();
        }

        assertThat(Objects.requireNonNull(state.topics.get(topic.hash())).answerWithoutStoring(append))
                .isEqualTo(new Appended(Outcome.OK, 0));
    }

    @Test
    void aTopicThatForgetsAProducerBeforeItsSealIsPulledAgain() {
        handOver(SELF, OTHER);
        Topic topic = Topic.created("orders");
        Append append = new Append(topic.name(), topic.hash(), 7, 0, 0, 1, 0, ByteBuffer.allocate(1));
        topic.store(append, state.log, wallMillis());
        state.topics.put(topic, state.log.stamp());
        checkpointer.cutEntry();
        long pulledAt = state.log.stamp();

        for (int hour = 1; hour <= 30; hour++) {
            now = now.plus(HOUR);
            checkpointer.cutEntry();
        }

        assertThat(Objects.requireNonNull(state.topics.get(topic.hash())).answerWithoutStoring(append))
                .isNotEqualTo(new Appended(Outcome.OK, 0));
        assertThat(state.topics.stampOf(topic.hash())).isGreaterThanOrEqualTo(pulledAt);
    }

    @Test
    void noReplayStartsAfterAContinuationUntilACheckpointHasWrittenItsRange() {
        LocalPartition local = handOver(OTHER, SELF);
        for (int i = 0; i < 3000; i++) {
            state.topics.put(Topic.created("topic-" + i), 1);
        }
        for (int i = 0; i < 20; i++) {
            writeEntry();
        }
        long begun = entries.size();
        AtomicBoolean isWhole = new AtomicBoolean();
        state.continuations.begin(
                local,
                new Continuation(0, local.partition().epoch(), HashRange.ALL, 0, 1, 1, begun),
                () -> isWhole.set(true));
        local.taken();

        while (!isWhole.get()) {
            assertThat(replayStart()).isLessThanOrEqualTo(begun);
            assertThat(entries).hasSizeLessThan(10_000);
            writeEntry();
        }
        assertThat(replayStart()).isGreaterThan(begun);
        assertThat(local.hasUnsettledAdoption()).isTrue();
    }

    @Test
    void aReplayThatBrokeOffBeforeItsCheckpointEndedReachesNothing() {
        for (int i = 0; i < 3000; i++) {
            state.topics.put(Topic.created("topic-" + i), 1);
        }
        do {
            now = now.plus(HOUR);
            checkpointer.cutEntry();
        } while (replayStart() == 0);
        int start = (int) replayStart();

        Replay replay = new Replay(1, HashRanges.ALL);
        for (int entry = start; entry < entries.size(); entry++) {
            assertThat(replay.reaches(start + 1L)).isFalse();
            replay.apply(entry, entries.get(entry));
        }
        assertThat(entries).hasSizeGreaterThan(start + 1);
        assertThat(replay.reaches(start + 1L)).isTrue();
    }

    private void writeEntry() {
        now = now.plusSeconds(1);
        state.log.begin(RecordKind.APPEND).raw(ByteBuffer.allocate(4096));
        state.log.end();
        checkpointer.cutEntry();
    }

    private long replayStart() {
        return EntryHeader.read(new ByteReader(entries.get(entries.size() - 1))).replayFrom();
    }

    private LocalPartition handOver(Incarnation source, Incarnation destination) {
        commit(new Change.Seed("test", 1), new Change.RaiseFormatLevel(FormatLevel.SEVENTH));
        for (Incarnation owner : List.of(source, destination)) {
            commit(new Change.PutPartition(table.partitionOf(0).passedTo(owner, table.ringVersion() + 1)));
        }
        state.follow(table, nanos());
        return state.partitions().get(0);
    }

    private void commit(Change... changes) {
        table = table.apply(
                new Commit(table.version() + 1, table.ringVersion() + 1, 0, 0, 0, "", "", List.of(changes)));
    }

    @Override
    public long nanos() {
        return now.toNanos();
    }

    @Override
    public long wallMillis() {
        return now.toMillis();
    }
}
