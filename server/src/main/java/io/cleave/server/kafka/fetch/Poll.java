package io.cleave.server.kafka.fetch;

import io.cleave.common.SystemClock;
import io.cleave.core.Bugs;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RequestMetrics;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One fetch: it looks at the topics that are due, sleeps until there is something to tell, reads, and answers. */
final class Poll {
    /** Keeps each turn on the node's thread short. */
    private static final int TOPICS_PER_LOOK = 1024;

    /** The more topics share a pass over the log, the fewer passes their reader needs to catch up. */
    private static final int TOPICS_WHEN_BEHIND = 8192;

    /** A log that has since stalled is then found out by this poll, and not only by the next. */
    private static final long RECENT_PROOF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int FEW_SESSIONS = 16;

    private final FetchApi api;
    private final KafkaRequest request;
    private final Session session;
    private final PollReport report;
    private final EventExecutor timer;
    private final Executor thread;
    private final Runnable finished;
    private final boolean incremental;
    private final FetchMode mode;
    private final int maxBytes;
    private final int hopedBytes;
    private final int askedBytes;
    private final Appetite appetite;
    private final ReadAhead ahead;
    private final PassedOver passedOver;
    private final FetchedBytes fetched = new FetchedBytes(ByteBufAllocator.DEFAULT);
    private final int minBytes;
    private final long waitNanos;

    /** Whether its reader comes here as soon as a former owner has refused it. Any other backs off first, and keeps its whole wait. */
    private final boolean turnsAtOnce;

    private final Map<SessionCursor, PollResult> findings = new LinkedHashMap<>();

    /** Null unless its reader is one of a crowd that keeps up. */
    private final @Nullable LiveTurns turns;

    private @Nullable Future<?> timeout;
    private @Nullable NextResponse prepared;
    private MemoryPool pool;
    private int taken;
    private int reservedBytes;
    private long backlogBytes;
    private boolean worthAnswering;
    private boolean outOfTime;
    private boolean looked;
    private boolean measured;
    private boolean tookAllDue;
    private boolean provedOwner;

    Poll(
            PollReport report,
            FetchRequestData asked,
            Appetite appetite,
            ReadAhead ahead,
            PassedOver passedOver,
            Executor thread,
            EventExecutor timer,
            Runnable finished) {
        this.report = report;
        api = report.api();
        request = report.request();
        pool = api.responses();
        session = report.session();
        mode = report.mode();
        this.timer = timer;
        this.thread = task -> request.on(thread, () -> takeStep(task));
        this.finished = finished;
        incremental = asked.sessionEpoch() > 0;
        this.appetite = appetite;
        boolean isInCrowd = mode == FetchMode.LIVE && api.watches().sessions() > FEW_SESSIONS;
        turns = isInCrowd && incremental ? api.watches().turnsOn(timer) : null;
        this.ahead = ahead;
        this.passedOver = passedOver;
        askedBytes = Math.max(0, Math.min(asked.maxBytes(), request.memory().responseBytesPerSecond()));
        maxBytes = Math.min(askedBytes, api.limits().fetchBytes());
        hopedBytes = Math.min(askedBytes, appetite.bytesFor(request.arrivedAtNanos()));
        minBytes = Math.max(1, Math.min(asked.minBytes(), maxBytes));
        long askedNanos = TimeUnit.MILLISECONDS.toNanos(FetchMessages.waitMillis(asked));
        waitNanos =
                mode == FetchMode.LIVE ? api.watches().alignedWait(request.arrivedAtNanos(), askedNanos) : askedNanos;
        turnsAtOnce = mode == FetchMode.STOCK && request.client().takesLeadersFromFetches();
        worthAnswering = report.holdsRefusals();
    }

    void start() {
        takeStep(this::advanceInTurn);
    }

    /** A reader that cut its wait short has topics to add. */
    private void advanceInTurn() {
        if (turns == null || outOfTime || !session.mayHaveDue() || turns.isFree()) {
            advance();
        } else {
            turns.await(() -> request.guarded(() -> takeStep(this::advance)));
        }
    }

    private void takeStep(Runnable step) {
        long began = System.nanoTime();
        orFinish(step);
        if (turns != null) {
            turns.workedSince(began);
        }
    }

    /** Ends the wait: time is up, or another request is waiting behind this one. */
    void hurry() {
        outOfTime = true;
        session.wake();
    }

    private void advance() {
        long began = request.arrivedAtNanos();
        long allowedNanos = turnsAtOnce ? api.watches().waitOfStockReader(began, waitNanos) : waitNanos;
        long nanosLeft = began + allowedNanos - System.nanoTime();
        worthAnswering |= backlogBytes >= (outOfTime || nanosLeft <= 0 ? 1 : minBytes);
        List<SessionCursor> due = worthAnswering && coversEnough() ? List.of() : takeDue();
        if (!due.isEmpty()) {
            attend(due);
        } else if (!worthAnswering && !outOfTime && nanosLeft > 0) {
            measureOrSleep(nanosLeft);
        } else if (!worthAnswering
                && !looked
                && session.size() > 0
                && (nanosLeft <= 0 || mode != FetchMode.LIVE)
                && !isProvedByAWrite()) {
            // Silence tells a reader that nothing has changed, which a deposed owner mustn't go on saying.
            // A live reader that cut the wait short has topics to add, and learns nothing from this answer.
            look(session.anyTopic());
        } else {
            read();
        }
    }

    /** A log that is being written gives the proof that a look would, and the node's thread can sleep on. */
    private boolean isProvedByAWrite() {
        long provedAt = api.broker().provedOwnerAtNanos();
        return (mode == FetchMode.LIVE || mode == FetchMode.STOCK)
                && provedAt > request.arrivedAtNanos()
                && System.nanoTime() - provedAt < RECENT_PROOF_NANOS;
    }

    /** Whether it may answer without looking at the other topics that are due. */
    private boolean coversEnough() {
        return switch (mode) {
            case LIVE -> !isFarBehind();
            case CHECK -> tookAllDue || taken >= session.size();
            case STOCK, GATEWAY -> (incremental && !isFarBehind()) || findings.size() >= session.size();
        };
    }

    private boolean isFarBehind() {
        return hopedBytes > maxBytes && !tookAllDue && taken < TOPICS_WHEN_BEHIND;
    }

    private List<SessionCursor> takeDue() {
        List<SessionCursor> due = session.takeDue(TOPICS_PER_LOOK);
        taken += due.size();
        tookAllDue |= !session.hasMoreDue();
        return due;
    }

    private void attend(List<SessionCursor> due) {
        List<SessionCursor> unknown = new ArrayList<>();
        for (SessionCursor cursor : due) {
            TopicView unread = cursor.unread();
            if (unread == null) {
                unknown.add(cursor);
            } else {
                findings.put(cursor, new PollResult(cursor, unread));
                worthAnswering = true;
            }
        }
        if (unknown.isEmpty()) {
            advance();
        } else {
            look(unknown);
        }
    }

    /** An estimate goes by a topic's average record, so it may be far too low to keep a reader waiting on. */
    private void measureOrSleep(long nanos) {
        List<PollResult> trials = measured || backlogBytes == 0
                ? List.of()
                : findings.values().stream()
                        .filter(PollResult::hasEstimatedBacklog)
                        .map(PollResult::trial)
                        .toList();
        measured = true;
        if (trials.isEmpty()) {
            sleep(nanos);
        } else {
            reserveThen(() -> measure(trials));
        }
    }

    private void measure(List<PollResult> trials) {
        FetchedBytes scratch = new FetchedBytes(ByteBufAllocator.DEFAULT);
        var unused = new RecordReader(api.logs(), SystemClock.INSTANCE, thread, scratch, reservedBytes)
                .read(trials)
                .whenComplete(Bugs.guarded((read, failure) -> thread.execute(() -> {
                    scratch.close();
                    giveReservedBack();
                    trials.forEach(trial ->
                            Objects.requireNonNull(findings.get(trial.cursor())).measureBy(trial));
                    backlogBytes = findings.values().stream()
                            .mapToLong(PollResult::backlogBytes)
                            .sum();
                    advance();
                })));
    }

    private void reserveThen(Runnable reading) {
        // A fetch that names thousands of partitions would otherwise spend most of its turns on their names.
        reservedBytes = api.responses().isMostlyFree()
                ? maxBytes
                : (int) Math.min(
                        maxBytes, Math.max(8L * request.size(), appetite.bytesWhenShort(request.arrivedAtNanos())));
        long expectedBytes = 0;
        for (PollResult finding : findings.values()) {
            expectedBytes += finding.backlogBytes();
        }
        pool = request.memory().forRecords(api.responses(), expectedBytes);
        if (appetite.isProvedQuick(request.arrivedAtNanos())) {
            pool = pool.forQuickReader();
        }
        if (pool.take(reservedBytes, () -> thread.execute(reading))) {
            reading.run();
        }
    }

    private void sleep(long nanos) {
        if (timeout == null) {
            timeout = timer.schedule(Bugs.guarded(this::hurry), nanos, TimeUnit.NANOSECONDS);
        }
        session.sleep(() -> thread.execute(this::advanceInTurn));
    }

    private void look(List<SessionCursor> cursors) {
        looked = true;
        List<PartitionRef> topics = new ArrayList<>(cursors.size());
        for (SessionCursor cursor : cursors) {
            topics.add(cursor.partition());
        }
        api.broker()
                .readState(
                        request.tags().route(),
                        request.arrivedAtNanos(),
                        topics,
                        results -> thread.execute(() -> seen(cursors, results)));
    }

    private void seen(List<SessionCursor> cursors, List<TopicStateResult> results) {
        for (int i = 0; i < cursors.size(); i++) {
            SessionCursor cursor = cursors.get(i);
            PollResult finding = new PollResult(cursor, results.get(i));
            provedOwner |= finding.view() != null || finding.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION;
            if (cursor.isNews(finding)) {
                PollResult earlier = findings.put(cursor, finding);
                if (earlier != null) {
                    finding.follow(earlier);
                }
                backlogBytes += finding.backlogBytes() - (earlier == null ? 0 : earlier.backlogBytes());
                worthAnswering |= finding.error() != Errors.NONE || cursor.owesLife();
            } else {
                cursor.reported(finding);
            }
        }
        advance();
    }

    private void read() {
        List<PollResult> backlogs = new ArrayList<>();
        for (PollResult finding : findings.values()) {
            // The read of a reader that is behind the start gives it its error.
            if (finding.hasBacklog() && (mode != FetchMode.CHECK || finding.isBehindStart(api.lowWatermarks()))) {
                backlogs.add(finding);
            }
        }
        if (backlogs.isEmpty()) {
            send();
            finish();
            return;
        }
        long startNanos = System.nanoTime();
        if (session.id() == 0) {
            passedOver.remind(backlogs);
        }
        reserveThen(() -> adoptThenRead(backlogs, startNanos));
    }

    private void adoptThenRead(List<PollResult> backlogs, long startNanos) {
        NextResponse next = ahead.takeFor(backlogs);
        if (next == null) {
            readReserved(backlogs, startNanos);
            return;
        }
        prepared = next;
        Executor onThread = next.read().isDone() ? this::guarded : thread;
        var unused = next.read()
                .whenComplete(Bugs.guarded((read, failure) -> onThread.execute(() -> {
                    ahead.wasOfUse(next.giveTo(backlogs, askedBytes));
                    readReserved(backlogs, startNanos);
                })));
    }

    private void readReserved(List<PollResult> backlogs, long startNanos) {
        int adoptedBytes = PollResult.bytesOf(backlogs);
        if (adoptedBytes == 0
                && hopedBytes > maxBytes
                && pool.isMostlyFree()
                && pool.tryTake(hopedBytes - reservedBytes)) {
            reservedBytes = hopedBytes;
        }
        int limitBytes = Math.min(askedBytes, adoptedBytes + reservedBytes);
        if (isAllRecent(backlogs, limitBytes, startNanos)) {
            answerWith(backlogs, limitBytes, startNanos);
            return;
        }
        // A starved topic must begin the response, and those that are further behind keep half of the room.
        if (backlogs.stream().noneMatch(topic -> topic.cursor().isStarved())) {
            takeRecent(backlogs, (limitBytes - adoptedBytes) / 2);
        }
        var unused = new RecordReader(api.logs(), SystemClock.INSTANCE, thread, fetched, limitBytes)
                .read(backlogs)
                .whenComplete(Bugs.guarded((read, failure) -> guarded(() -> {
                    if (failure != null) {
                        throw new CompletionException(failure);
                    }
                    answerWith(backlogs, limitBytes, startNanos);
                })));
    }

    /** Without a session the request's order decides who is served, which only the log's reader knows how to do. */
    private boolean isAllRecent(List<PollResult> backlogs, int limitBytes, long nowNanos) {
        if (session.id() == 0) {
            return false;
        }
        boolean all = true;
        for (PollResult topic : backlogs) {
            all &= !topic.hasAdopted();
            topic.findRecent(api.watches().recent, limitBytes / 2, nowNanos);
            all &= topic.hasAdopted();
        }
        return all;
    }

    private void takeRecent(List<PollResult> backlogs, int roomBytes) {
        int left = roomBytes;
        for (PollResult topic : backlogs) {
            left = topic.takeRecent(left);
        }
        RequestMetrics.SHARED_BYTES.add(roomBytes - left);
    }

    private void answerWith(List<PollResult> backlogs, int limitBytes, long startNanos) {
        takeRecent(backlogs, limitBytes - PollResult.bytesOf(backlogs));
        long now = System.nanoTime();
        RequestMetrics.READS.recordShared(now - startNanos);
        appetite.answered(PollResult.bytesOf(backlogs), Appetite.isQuick(now - startNanos), now);
        send();
        release();
        if (session.id() == 0) {
            passedOver.note(backlogs);
        }
        // The rest of the next response is for topics that have news by then.
        ahead.answered(backlogs, request.arrivedAtNanos(), Math.min(hopedBytes, askedBytes - askedBytes / 8), pool);
        finish();
    }

    private void send() {
        report.send(findings.values(), incremental, tookAllDue && provedOwner);
    }

    private void guarded(Runnable step) {
        request.guarded(() -> orFinish(step));
    }

    private void orFinish(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            finish();
            throw e;
        }
    }

    private void finish() {
        if (timeout != null) {
            timeout.cancel(false);
        }
        release();
        finished.run();
    }

    private void release() {
        fetched.close();
        if (prepared != null) {
            prepared.close();
        }
        giveReservedBack();
    }

    private void giveReservedBack() {
        pool.giveBack(reservedBytes);
        reservedBytes = 0;
    }
}
