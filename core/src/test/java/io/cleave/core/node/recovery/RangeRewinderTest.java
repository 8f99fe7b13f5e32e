package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.Expired;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.node.state.TransferLog;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Tenure;
import io.cleave.core.topic.Topic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A writer had three topics since ring version 5, and gave two away in table epoch 0, at ring versions 6 and 7. */
class RangeRewinderTest implements Clock, WholeEntries {
    private static final Incarnation WRITER = new Incarnation(0, 1);

    private final List<byte[]> entries = new ArrayList<>();
    private final OwnLog log = ListWriter.log(WRITER.logId(), entries);
    private final Queue<Exception> readFailures = new ArrayDeque<>();
    private final List<String> events = new ArrayList<>();
    private final Replayer replayer = new Replayer(this, Runnable::run);
    private final RangeRewinder rewinder = new RangeRewinder(replayer, this, Runnable::run, events::add);
    private long unreadable = -1;
    private Duration now = Duration.ZERO;

    @Test
    void findsEachTopicThatWasGivenAway() {
        assertThat(topicsFound(replayOfTheLog(), 5, 1)).containsExactlyInAnyOrder("kept", "first", "second");
    }

    @Test
    void findsATopicThatWasGivenAwayBeforeAllThatACheckpointRepeats() {
        List<Transfer> all = new ArrayList<>(List.of(new Transfer(rangeOf("first"), 0, 6, 1, null)));
        checkpoint(List.of(), "kept", "first");
        while (all.size() < 3 * TransferLog.MAX_KEPT) {
            checkpoint(all.subList(Math.max(0, all.size() - TransferLog.MAX_KEPT), all.size()), "kept");
            for (int i = 0; i < 100; i++) {
                all.add(new Transfer(rangeOf("other"), 0, 6 + all.size(), entries.size(), null));
            }
        }
        Replay whole = replayer.advance(new Replay(WRITER.logId(), HashRanges.ALL), entries.size())
                .join();

        assertThat(topicsFound(whole, 5, 1)).containsExactlyInAnyOrder("kept", "first");
    }

    @Test
    void leavesAloneWhatWasGivenAwayBeforeTheTenure() {
        assertThat(topicsFound(replayOfTheLog(), 6, 1)).containsExactlyInAnyOrder("kept", "second");
    }

    @Test
    void doesNothingWithinOneEpoch() {
        assertThat(topicsFound(replayOfTheLog(), 5, 0)).containsExactly("kept");
    }

    @Test
    void triesAgainAfterAReadHasFailed() {
        Replay whole = replayOfTheLog();
        readFailures.add(new IOException("too few bookies"));

        assertThat(topicsFound(whole, 5, 1)).containsExactlyInAnyOrder("kept", "first", "second");
    }

    @Test
    void goesOnWithoutWhatHasExpiredAndSaysSo() {
        Replay whole = replayOfTheLog();
        readFailures.add(new Expired(WRITER.logId(), 0));

        assertThat(topicsFound(whole, 5, 1)).containsExactlyInAnyOrder("kept", "second");
        assertThat(events).first().asString().startsWith("goes on without");
    }

    @Test
    void aRangeThatCannotBeReadHoldsUpNoOther() {
        Replay whole = replayOfTheLog();
        Tenure tenure = new Tenure(WRITER, 5);
        unreadable = 0;
        Queue<Runnable> mailbox = new ArrayDeque<>();
        RangeRewinder rewinder = new RangeRewinder(replayer, this, mailbox::add, events::add);
        boolean found = false;
        for (int step = 0; step < 1000 && !found; step++) {
            rewinder.rewind(whole, tenure, rangeOf("first"), 1);
            found = rewinder.rewind(whole, tenure, rangeOf("second"), 1);
            Optional.ofNullable(mailbox.poll()).ifPresent(Runnable::run);
            now = now.plusMillis(100);
        }
        assertThat(found).as("after %d events", events.size()).isTrue();
    }

    private Replay replayOfTheLog() {
        Transfer first = new Transfer(rangeOf("first"), 0, 6, 1, null);
        Transfer second = new Transfer(rangeOf("second"), 0, 7, 2, null);
        checkpoint(List.of(), "kept", "first", "second");
        checkpoint(List.of(first), "kept", "second");
        checkpoint(List.of(first, second), "kept");
        return replayer.advance(new Replay(WRITER.logId(), HashRanges.ALL), entries.size())
                .join();
    }

    private void checkpoint(List<Transfer> transfers, String... topics) {
        for (Transfer transfer : transfers) {
            transfer.writeTo(log.begin(RecordKind.TRANSFERS));
            log.end();
        }
        for (String topic : topics) {
            ItemCodec.write(Topic.created(topic), log.stamp(), FormatLevel.newest(), log.begin(RecordKind.TOPICS));
            log.end();
        }
        log.replayMayStartAt(log.entriesCut());
        log.flushEntry();
    }

    private List<String> topicsFound(Replay whole, long heldSince, long tableEpoch) {
        for (int asked = 1;
                !rewinder.rewind(whole, new Tenure(WRITER, heldSince), HashRange.ALL, tableEpoch);
                asked++) {
            assertThat(asked).isLessThan(10);
            now = now.plusSeconds(1);
        }
        return Stream.of("kept", "first", "second")
                .filter(topic -> whole.takeTopics(rangeOf(topic)).count(HashRange.ALL) > 0)
                .toList();
    }

    private static HashRange rangeOf(String topic) {
        long hash = Topic.created(topic).hash();
        return new HashRange(hash, hash);
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        if (entry == unreadable) {
            return CompletableFuture.failedFuture(new IOException("no bookie has it"));
        }
        return readFailures.isEmpty()
                ? CompletableFuture.completedFuture(entries.get((int) entry))
                : CompletableFuture.failedFuture(readFailures.remove());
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
