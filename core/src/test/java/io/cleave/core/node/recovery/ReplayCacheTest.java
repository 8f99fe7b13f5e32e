package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Topic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayCacheTest implements Clock, Logs, WholeEntries {
    private static final Incarnation WRITER = new Incarnation(0, 1);
    private static final int TOPICS = 50;

    private final List<byte[]> entries = new ArrayList<>();
    private final List<CompletableFuture<byte[]>> unanswered = new ArrayList<>();
    private Duration now = Duration.ZERO;
    private int readsLeft;
    private boolean disksAreSlow;
    private boolean bookiesKnow = true;

    @SuppressWarnings("NullAway") // Nothing here is sent or watched.
    private final ReplayCache cache = new ReplayCache(
            new NodeEnvironment(null, this, this, new Random(1), Runnable::run, Runnable::run, null, event -> {}),
            () -> List.of(HashRange.ALL),
            writer -> Long.MAX_VALUE,
            0);

    @BeforeEach
    void writeTheLog() {
        OwnLog log = ListWriter.log(WRITER.logId(), entries);
        for (int topic = 0; topic < TOPICS; topic++) {
            ItemCodec.write(
                    Topic.created("t" + topic), log.stamp(), FormatLevel.newest(), log.begin(RecordKind.TOPICS));
            log.end();
            log.flushEntry();
        }
    }

    @Test
    @SuppressWarnings("NullAway") // The first assertion rules it out.
    void aReplayGoesOnFromWhereAReadFailed() {
        Replay whole = null;
        for (int attempt = 0; attempt < 10 && whole == null; attempt++) {
            readsLeft = 10;
            now = now.plusSeconds(1);
            whole = cache.replayOf(WRITER, HashRange.ALL);
        }

        assertThat(whole).isNotNull();
        assertThat(whole.topicCount()).isEqualTo(TOPICS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewFollowerReadsGentlyUntilItsWriterIsInTrouble(boolean evicted) {
        disksAreSlow = true;
        readsLeft = 1;
        cache.standBy(WRITER, List.of(HashRange.ALL), () -> {});
        assertThat(unanswered).hasSize(ReadWindow.NARROWEST);

        if (evicted) {
            cache.fetch(WRITER, HashRange.ALL);
        } else {
            cache.readAhead(WRITER, List.of(HashRange.ALL));
        }
        unanswered.remove(0).complete(entries.get(0));
        assertThat(unanswered).hasSize(entries.size() - 1);
    }

    @Test
    void aFollowersReplayIsKeptAfterAReadThatTookLong() {
        disksAreSlow = true;
        readsLeft = 1;
        cache.standBy(WRITER, List.of(HashRange.ALL), () -> {});
        now = now.plusSeconds(10);
        for (int entry = 0; entry < entries.size(); entry++) {
            unanswered.get(entry).complete(entries.get(entry));
        }
        long replayed = cache.bytesReplayed(WRITER);

        cache.release(false);

        assertThat(cache.bytesReplayed(WRITER)).isPositive().isEqualTo(replayed);
    }

    /** An idle writer's only entry, or one before an empty ledger, carries no word that it is durable. */
    @Test
    void aDestinationCatchesUpByItsSourcesWordWhenTheBookiesKnowOfNothing() {
        bookiesKnow = false;
        readsLeft = Integer.MAX_VALUE;

        assertThat(cache.follow(WRITER, HashRange.ALL, ReplayCache.Need.SOON, entries.size(), false)
                        .isCaughtUp())
                .isTrue();
    }

    @Test
    void aReplayThatNoRangeNeedsAnyMoreStopsReading() {
        disksAreSlow = true;
        readsLeft = 1;
        cache.follow(WRITER, HashRange.ALL, ReplayCache.Need.SOON, 0, false);
        now = now.plusSeconds(1);
        cache.release(false);

        unanswered.get(0).complete(entries.get(0));

        assertThat(unanswered).hasSize(ReadWindow.NARROWEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverloadedFollowerBreaksItsReadOffUnlessItHasBeenWarned(boolean isWarned) {
        disksAreSlow = true;
        readsLeft = 1;
        cache.standBy(WRITER, List.of(HashRange.ALL), () -> {});
        if (isWarned) {
            cache.readAhead(WRITER, List.of(HashRange.ALL));
        }

        cache.rest(WRITER);
        unanswered.get(0).complete(entries.get(0));

        assertThat(cache.bytesReplayed(WRITER)).isEqualTo(isWarned ? entries.get(0).length : 0);
    }

    @Test
    void aFollowerThatHasRestedStillInheritsEverything() {
        disksAreSlow = true;
        readsLeft = 1;
        cache.standBy(WRITER, List.of(HashRange.ALL), () -> {});
        unanswered.get(0).complete(entries.get(0));
        cache.rest(WRITER);
        unanswered.get(1).complete(entries.get(1));

        readsLeft = Integer.MAX_VALUE;

        assertThat(cache.replayOf(WRITER, HashRange.ALL))
                .extracting(Replay::topicCount)
                .isEqualTo((long) TOPICS);
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        if (disksAreSlow && readsLeft == 0) {
            CompletableFuture<byte[]> read = new CompletableFuture<>();
            unanswered.add(read);
            return read;
        }
        return readsLeft-- > 0
                ? CompletableFuture.completedFuture(entries.get((int) entry))
                : CompletableFuture.failedFuture(new IOException("no copy came in time"));
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        return CompletableFuture.completedFuture((long) entries.size());
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return bookiesKnow ? close(logId) : CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public Writer open(long logId, Listener listener) {
        throw new UnsupportedOperationException();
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
