package io.cleave.server.kafka.fetch;

import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.BatchPass;
import io.cleave.core.topic.BatchPlace;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads records for a poll's topics until its response is full. It looks up where each topic's {@link Shares share} lies, and
 * reads all of them in one pass in log order. That favours the topics that are furthest behind, so others have a {@link Turn}
 * of their own.
 */
final class RecordReader {
    /** In the order in which they are read. */
    enum Turn {
        /** No other turn has had room for its next batch. One such topic begins the response, where any size fits. */
        STARVED,
        /** Its reader keeps up with it. */
        CURRENT,
        /** Its reader has had nothing of it for too long. */
        URGENT,
        BEHIND,
        /** Its last read failed, and another may take seconds to fail too. */
        DOUBTFUL
    }

    private static final int FIRST_WAVE = 16;
    private static final int LARGEST_WAVE = 4096;

    /** On slow storage a response is cut short after about this long, or its reader would take the node for dead. */
    private static final long TIME_BUDGET_NANOS = Duration.ofSeconds(2).toNanos();

    /** A large response is sent as it is once its reader has waited so long, unless finding its batches took longer. */
    private static final long AWAITED_NANOS = Duration.ofMillis(25).toNanos();

    private static final int LARGE_BYTES = 2 << 20;

    /** Reads that were made together fail together, so hearing of this many takes no longer than of one. */
    private static final int LATE_FAILURES = 8;

    /** Of topics that can only be read onto the heap. Each brings a whole batch, however small its share. */
    private static final int LARGEST_COPYING_WAVE = 64;

    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final LogReader logs;
    private final Clock clock;
    private final Executor thread;
    private final FetchedBytes memory;
    private final int maxBytes;
    private final long startedAtNanos;
    private final List<PollResult> expired = new ArrayList<>();
    private final List<Taker> atALoss = new ArrayList<>();

    private volatile long awaitedFromNanos;
    private long locatedAtNanos;
    private long timedFromNanos;
    private int limitBytes;
    private int keptBeforeTurn;
    private int adoptedBytes;
    private int keptBytes;
    private long wastedBytes;
    private int lateFailures;
    private boolean full;

    RecordReader(LogReader logs, Clock clock, Executor thread, FetchedBytes memory, int maxBytes) {
        this.logs = logs;
        this.clock = clock;
        this.thread = thread;
        this.memory = memory;
        this.maxBytes = maxBytes;
        startedAtNanos = clock.nanos();
        awaitedFromNanos = startedAtNanos;
        timedFromNanos = startedAtNanos;
    }

    /** Completes on the given thread, or at once. A topic that can't be read gets its own error. */
    CompletableFuture<Void> read(List<PollResult> backlogs) {
        return read(backlogs, DONE);
    }

    /** The same, for a caller that isn't on the given thread. Only this call touches the topics' cursors. */
    CompletableFuture<Void> readElsewhere(List<PollResult> backlogs) {
        awaitedFromNanos = startedAtNanos + TIME_BUDGET_NANOS;
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<Void> read = read(backlogs, start);
        thread.execute(() -> start.complete(null));
        return read;
    }

    /** The fetch has come for which it was told to {@link #readElsewhere}. */
    void isAwaited() {
        awaitedFromNanos = clock.nanos();
    }

    private CompletableFuture<Void> read(List<PollResult> backlogs, CompletableFuture<Void> start) {
        Map<Turn, List<PollResult>> turns = new EnumMap<>(Turn.class);
        double wantedWithoutSession =
                backlogs.isEmpty() || backlogs.get(0).cursor().session().id() != 0
                        ? 0
                        : backlogs.stream().mapToDouble(Shares::mostBytesOf).sum();
        boolean isTightWithoutSession = wantedWithoutSession > maxBytes;
        boolean isWide = backlogs.size() > Shares.FEW_TOPICS;
        // Without a session, only a backlog's size says that its reader keeps up. A large response may be cut short
        // although all would fit.
        boolean lightGoFirst = wantedWithoutSession > Math.min(maxBytes, LARGE_BYTES)
                && (!isWide || Shares.lightBytesOf(backlogs) < maxBytes / 2.0);
        PollResult leader = longestStarved(backlogs);
        for (PollResult topic : backlogs) {
            keptBytes += topic.bytes();
            if (!topic.hasAdopted()) {
                Turn turn = topic.cursor().turn(startedAtNanos);
                if (topic.equals(leader)) {
                    turn = Turn.STARVED;
                } else if (lightGoFirst && Shares.isLight(topic)) {
                    turn = Turn.CURRENT;
                } else if (isTightWithoutSession && turns.isEmpty()) {
                    // Such clients put each topic first in turn.
                    turn = Turn.URGENT;
                }
                turns.computeIfAbsent(turn, absent -> new ArrayList<>()).add(topic);
            }
        }
        adoptedBytes = keptBytes;
        // One topic among many lies thinly in the log, so much of it would be slow to read.
        boolean isAlone = turns.getOrDefault(Turn.URGENT, List.of()).size() == 1;
        boolean urgentIsThin = isTightWithoutSession && isWide && isAlone;
        CompletableFuture<Void> all = start;
        for (Map.Entry<Turn, List<PollResult>> turn : turns.entrySet()) {
            boolean leavesRoom = turns.keySet().stream()
                    .anyMatch(other -> other.compareTo(turn.getKey()) > 0 && other != Turn.DOUBTFUL);
            boolean isThin = turn.getKey() == Turn.STARVED || (turn.getKey() == Turn.URGENT && urgentIsThin);
            int part = isThin ? Shares.FEW_TOPICS : 2;
            all = all.thenCompose(before -> takeTurn(
                            turn.getKey(),
                            turn.getValue(),
                            leavesRoom ? keptBytes + (maxBytes - keptBytes) / part : maxBytes))
                    .thenCompose(taken -> readPastLosses());
        }
        return all.thenCompose(read -> findAborts(backlogs))
                .thenCompose(read -> after(
                        allOf(expired.stream()
                                .map(topic -> topic.findStart(logs))
                                .toList()),
                        () -> DONE));
    }

    private static @Nullable PollResult longestStarved(List<PollResult> topics) {
        PollResult longest = null;
        for (PollResult topic : topics) {
            if (topic.cursor().isStarved()
                    && !topic.hasAdopted()
                    && (longest == null
                            || topic.cursor().passedOverAtNanos()
                                            - longest.cursor().passedOverAtNanos()
                                    < 0)) {
                longest = topic;
            }
        }
        return longest;
    }

    /** One batch takes each of these readers past the records that were given up. */
    private CompletableFuture<Void> readPastLosses() {
        if (atALoss.isEmpty()) {
            return DONE;
        }
        List<Taker> takers = List.copyOf(atALoss);
        atALoss.clear();
        return after(allOf(takers.stream().map(Taker::passLoss).toList()), () -> DONE);
    }

    private CompletableFuture<Void> findAborts(List<PollResult> topics) {
        return after(
                allOf(topics.stream()
                        .filter(PollResult::needsAborts)
                        .map(topic ->
                                topic.findAborts(logs).thenApply(found -> true).exceptionally(new Taker(topic)::failed))
                        .toList()),
                () -> DONE);
    }

    private CompletableFuture<Void> takeTurn(Turn turn, List<PollResult> topics, int limit) {
        limitBytes = limit;
        keptBeforeTurn = keptBytes;
        timedFromNanos = startedAtNanos;
        full = keptBytes > 0 && (keptBytes >= limit || isLate());
        if (full) {
            return DONE;
        }
        List<PollResult> chosen = Shares.whoseTurnItIs(topics, limit - keptBytes);
        // With smaller shares there is room for all of them, so log order passes none over again.
        int sharedBytes = (limit - keptBytes) / (turn == Turn.URGENT && limit < maxBytes ? 2 : 1);
        return locate(chosen, new Shares(chosen, sharedBytes), new ArrayList<>());
    }

    private CompletableFuture<Void> locate(
            List<PollResult> topics, Shares shares, List<CompletableFuture<List<BatchPlace>>> places) {
        int from = places.size();
        int wave = Math.min(topics.size() - from, from == 0 ? FIRST_WAVE : topicsThatFitInTime(from));
        if (wave <= 0) {
            return readLocated(topics, shares, places);
        }
        for (PollResult topic : topics.subList(from, from + wave)) {
            places.add(topic.locate(logs, shares.recordsToLocate(topic), shares.batchesToLocate(topic)));
        }
        return after(allOf(places.subList(from, from + wave)), () -> locate(topics, shares, places));
    }

    /** At the pace so far, leaving half of the time for their batches. */
    private int topicsThatFitInTime(int located) {
        long spent = Math.max(1, clock.nanos() - startedAtNanos);
        return (int) Math.min(LARGEST_WAVE, located * (TIME_BUDGET_NANOS / 2 - spent) / spent);
    }

    private CompletableFuture<Void> readLocated(
            List<PollResult> topics, Shares shares, List<CompletableFuture<List<BatchPlace>>> places) {
        locatedAtNanos = clock.nanos();
        List<BatchPass.Run> runs = new ArrayList<>(places.size());
        List<Taker> copied = new ArrayList<>();
        for (int i = 0; i < places.size(); i++) {
            PollResult topic = topics.get(i);
            Taker taker = new Taker(topic);
            var unused = places.get(i).whenComplete(Bugs.guarded((found, failure) -> {
                if (failure != null) {
                    taker.failed(failure);
                } else if (found.isEmpty()) {
                    copied.add(taker);
                } else {
                    runs.add(new BatchPass.Run(found, topic.bytesPerRecord(), topic.maxBytes(), taker));
                }
            }));
        }
        return copy(copied, shares, FIRST_WAVE).thenCompose(done -> {
            CompletableFuture<Void> pass =
                    full ? DONE : BatchPass.read(logs, firstThatFit(runs), limitBytes - keptBytes);
            return after(pass, () -> pass);
        });
    }

    /** Without room for a batch of each topic, those that were asked for first or have waited longest are served, as on Kafka. */
    private List<BatchPass.Run> firstThatFit(List<BatchPass.Run> runs) {
        double room = limitBytes - keptBytes;
        for (int i = 0; i < runs.size(); i++) {
            double bytes = runs.get(i).places().get(0).records() * runs.get(i).bytesPerRecord();
            if (i > 0 && bytes / 2 > room) {
                return runs.subList(0, i);
            }
            room -= bytes;
        }
        return runs;
    }

    private CompletableFuture<Void> copy(List<Taker> takers, Shares shares, int most) {
        if (takers.isEmpty() || full) {
            return DONE;
        }
        int wave = Math.min(most, takers.size());
        return after(
                allOf(takers.subList(0, wave).stream()
                        .map(taker -> taker.copy((int) shares.bytesOf(taker.topic)))
                        .toList()),
                () -> copy(takers.subList(wave, takers.size()), shares, LARGEST_COPYING_WAVE));
    }

    private boolean isLate() {
        long now = clock.nanos();
        return now - timedFromNanos > TIME_BUDGET_NANOS
                || (keptBytes - adoptedBytes >= LARGE_BYTES
                        && now - awaitedFromNanos > AWAITED_NANOS
                        && now - locatedAtNanos > locatedAtNanos - startedAtNanos);
    }

    /** However the first ends. */
    private CompletableFuture<Void> after(CompletableFuture<?> first, Supplier<CompletableFuture<Void>> next) {
        return first.isDone()
                ? next.get()
                : first.handle((result, failure) -> true).thenComposeAsync(ended -> next.get(), thread);
    }

    private static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }

    /** Keeps one topic's batches until one doesn't fit. Those of several topics may come at once, so it locks their reader. */
    private final class Taker implements BatchPass.Receiver {
        private final PollResult topic;
        private long expectedBytes;
        private boolean closed;
        private boolean isPassingLoss;

        Taker(PollResult topic) {
            this.topic = topic;
        }

        CompletableFuture<Boolean> passLoss() {
            isPassingLoss = true;
            closed = false;
            return copy(1);
        }

        CompletableFuture<Boolean> copy(int bytes) {

            return topic.copy(logs, bytes)
                    .thenApply(batches -> {
                        for (StoredBatch stored : batches) {
                            keep(stored.offset(), stored.records(), ByteBuffer.wrap(stored.batch()));
                        }
                        return true;
                    })
                    .exceptionally(this::failed);
        }

        @Override
        public void expect(long bytes) {
            expectedBytes = bytes;
        }

        @Override
        public boolean accept(AppendRecord header, ByteBuffer batch) {
            return keep(header.offset(), header.records(), batch);
        }

        @Override
        public boolean hasTime() {
            synchronized (RecordReader.this) {
                return keptBytes == keptBeforeTurn || clock.nanos() - locatedAtNanos < TIME_BUDGET_NANOS / 2;
            }
        }

        @Override
        public boolean failed(Throwable cause) {
            synchronized (RecordReader.this) {
                closed = true;
                if (Expired.caused(cause)) {
                    expired.add(topic);
                } else {
                    if (LostEntryException.costsRecords(cause)) {
                        // After a restore it may have expired, which the topic's start shows.
                        expired.add(topic);
                    }
                    if (LostEntryException.caused(cause) && !topic.hasRecords() && !isPassingLoss) {
                        atALoss.add(this);
                    } else {
                        topic.unreadable();
                    }
                    full |= isLate() && ++lateFailures >= LATE_FAILURES;
                }
                return !full;
            }
        }

        private boolean keep(long offset, int records, ByteBuffer batch) {
            long start = Objects.requireNonNull(topic.view()).deletedBefore();
            if (offset >= start) {
                return keepWhole(offset, records, batch);
            }
            try {
                return DeletedRecords.removedFrom(offset, records, batch, start).stream()
                        .allMatch(rest -> keepWhole(rest.offset(), rest.records(), ByteBuffer.wrap(rest.batch())));
            } catch (BatchFormat.GrowsTooLarge e) {
                return failed(e);
            }
        }

        /** A response's first batch is sent whatever its size, or a reader could be stuck in front of it. */
        private boolean keepWhole(long offset, int records, ByteBuffer batch) {
            synchronized (RecordReader.this) {
                int size = batch.remaining();
                closed |= offset >= topic.end() || (topic.hasRecords() && topic.bytes() + size > topic.maxBytes());
                if (closed) {
                    wastedBytes += size;
                    full |= wastedBytes > keptBytes;
                } else if (keptBytes > 0 && keptBytes + size > limitBytes) {
                    closed = true;
                    full = true;
                    if (keptBeforeTurn + size > limitBytes) {
                        topic.nextBatchIsTooLarge();
                    }
                } else {
                    if (keptBytes == keptBeforeTurn) {
                        // The order may have waited long for a link. The rest of it is on its way, and would be sent
                        // again.
                        timedFromNanos = clock.nanos();
                    }
                    keptBytes += size;
                    topic.keep(offset, records, batch, memory, expectedBytes);
                    full |= isLate();
                }
                return !full;
            }
        }
    }
}
