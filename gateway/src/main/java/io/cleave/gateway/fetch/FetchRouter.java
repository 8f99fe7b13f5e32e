package io.cleave.gateway.fetch;

import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Backoff;
import io.cleave.client.internal.transport.Transport;
import io.cleave.common.CheckTags;
import io.cleave.core.Clock;
import io.cleave.server.kafka.fetch.Appetite;
import io.cleave.server.kafka.fetch.FetchMessages;
import io.cleave.server.kafka.fetch.FetchWindow;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves one connection's fetches, one at a time. While a fetch is open it keeps a long poll at each owner of the
 * reader's topics, and it answers as soon as any of them has something, so a stalled owner delays only its own topics.
 *
 * <p>An answer to an earlier fetch's poll is too old to be served as it is. The next fetch asks that owner to confirm it, in a
 * poll without records, and waits a moment for that, or else the quickest owner would be the only one that is ever read.
 *
 * <p>A fetch that is due also waits a moment for the owners whose {@link QuietEnds} its reader needs.
 *
 * <p>While memory is full, late records aren't held, and a fetch that has records waits for nobody. An owner that has been passed
 * over in either way gets a turn: a later fetch asks only that owner at first, and so holds nothing while it waits.
 */
public final class FetchRouter implements Activity {
    private static final int NO_SESSION = 0;
    private static final int OPENING_EPOCH = 0;

    /** A frozen owner is suspected only when a poll is overdue, so polls are short. */
    private static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** How long a fetch may be kept past its wait, for an owner that hasn't been heard since the fetch began. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** While results fall short of a fetch's min_bytes, each poll brings them again, so polls are this far apart. */
    private static final long REREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long UNCLAIMED_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MAX_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MIN_POLL_BYTES = 64 << 10;

    private final Transport transport;
    private final Clock clock;
    private final FetchMemory memory;
    private final MemoryPool responses;
    private final Executor thread;
    private final Subscription subscription;
    private final Appetite appetite;

    /** Bounded by the requests that a connection may have open. */
    private final Queue<KafkaRequest> waiting = new ArrayDeque<>();

    private @Nullable OpenFetch current;
    private int sessionId = NO_SESSION;
    private int nextEpoch;
    private long lastAnsweredNanos;

    /** What the open fetch may bring beyond the usual size. It is taken from the memory for responses while the owners are asked. */
    private int extraBytes;

    /** @param thread the one that polls this activity */
    public FetchRouter(Transport transport, Clock clock, FetchMemory memory, MemoryPool responses, Executor thread) {
        this.transport = transport;
        this.clock = clock;
        this.memory = memory;
        this.responses = responses;
        this.thread = thread;
        subscription = new Subscription(transport, clock, memory);
        appetite = new Appetite(memory.maxResponseBytes());
    }

    public void handle(KafkaRequest request) {
        hurry();
        waiting.add(request);
    }

    /** Responses go out in order, so a waiting fetch would hold up any request behind it. */
    public void hurry() {
        startNext();
        if (current != null) {
            current.deadlineNanos = Math.min(current.deadlineNanos, clock.nanos() - GRACE_NANOS);
        }
    }

    @Override
    public long poll() {
        for (startNext(); current != null && !current.isAnswering; startNext()) {
            long now = clock.nanos();
            long next = subscription.wakeRested(now);
            boolean mayWait = subscription.ready().isEmpty() || memory.hasRoomForResults();
            boolean isDue = isDue(current, now);
            long endsUntil = isDue && mayWait ? awaitEnds(current, now) : Long.MIN_VALUE;
            long awaitedUntil = Math.max(endsUntil, awaitNews(current, now));
            boolean awaits = now < awaitedUntil && mayWait;
            if (awaits || !isDue) {
                long due = now < current.deadlineNanos ? current.deadlineNanos : current.deadlineNanos + GRACE_NANOS;
                long limit = awaits ? awaitedUntil : due;
                return Math.min(Math.min(next, limit), pollOwners(current, isDue, now));
            }
            for (OwnerSession session : subscription.sessions()) {
                if (now < session.awaitedUntilNanos) {
                    session.awaitedUntilNanos = Long.MIN_VALUE;
                    session.passOver(now);
                }
            }
            answerInTurn(current);
        }
        if (current != null || !subscription.hasHeld()) {
            return NEVER;
        }
        if (clock.nanos() - lastAnsweredNanos >= UNCLAIMED_NANOS) {
            subscription.dropResults();
            return NEVER;
        }
        return lastAnsweredNanos + UNCLAIMED_NANOS;
    }

    @Override
    public void ringChanged() {
        subscription.ringChanged();
    }

    @Override
    public void close() {
        giveExtraBack();
        if (current != null) {
            current.request.answerNothing();
            current = null;
        }
        waiting.forEach(KafkaRequest::answerNothing);
        waiting.clear();
        subscription.keepOnly(Set.of());
    }

    private void startNext() {
        while (current == null && !waiting.isEmpty()) {
            KafkaRequest request = waiting.remove();
            request.guarded(() -> start(request));
        }
    }

    private void start(KafkaRequest request) {
        FetchRequestData asked = request.parse(new FetchRequestData());
        int named = FetchMessages.partitionCount(asked, memory.maxTopicsInAFetch());
        boolean incremental = asked.sessionEpoch() > OPENING_EPOCH;
        boolean fits = incremental
                ? named <= memory.roomForTopics() || subscription.countNew(asked) <= memory.roomForTopics()
                : named - subscription.cursors().size() <= memory.roomForTopics();
        if (!fits || FetchMessages.readsCommitted(asked) != subscription.readsCommitted()) {
            subscription.setReadsCommitted(FetchMessages.readsCommitted(asked));
            sessionId = NO_SESSION;
            subscription.keepOnly(Set.of());
        }
        if (!incremental) {
            boolean opens = asked.sessionEpoch() == OPENING_EPOCH && fits && memory.hasRoomForTopics();
            sessionId = opens ? ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE) : NO_SESSION;
        } else if (sessionId == NO_SESSION || asked.sessionId() != sessionId || asked.sessionEpoch() != nextEpoch) {
            boolean known = sessionId != NO_SESSION && asked.sessionId() == sessionId;
            Errors error = known ? Errors.INVALID_FETCH_SESSION_EPOCH : Errors.FETCH_SESSION_ID_NOT_FOUND;
            request.answer(new FetchResponseData().setErrorCode(error.code()));
            return;
        } else if (!subscription.suits(FetchMessages.usesIds(request))) {
            request.answer(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code()));
            return;
        }
        nextEpoch = asked.sessionEpoch() % Integer.MAX_VALUE + 1;
        OpenFetch fetch = new OpenFetch(request, asked, sessionId, reserveResponse(), clock.nanos());
        fetch.subscribe(
                asked, subscription, fits ? FetchWindow.WHOLE : FetchWindow.somewhereIn(named, memory.roomForTopics()));
        fetch.turn = subscription.sessions().stream()
                .filter(session -> session.isPassedOver() && !session.isEmpty() && !transport.isThrottled(session.node))
                .min(Comparator.comparingLong(session -> session.passedOverAtNanos))
                .orElse(null);
        current = fetch;
    }

    private int reserveResponse() {
        giveExtraBack();
        if (!responses.isMostlyFree()) {
            return appetite.bytesWhenShort(clock.nanos());
        }
        int hoped = appetite.bytesFor(clock.nanos()) - memory.maxResponseBytes();
        if (hoped > 0 && memory.isMostlyFree() && responses.tryTake(hoped)) {
            extraBytes = hoped;
        }
        return memory.maxResponseBytes() + extraBytes;
    }

    private void giveExtraBack() {
        responses.giveBack(extraBytes);
        extraBytes = 0;
    }

    /** Returns until when the fetch waits for the owners that have news. One that has stalled holds up a single fetch. */
    private long awaitNews(OpenFetch fetch, long now) {
        OwnerSession turn = fetch.turn;
        if (turn != null) {
            if ((turn.isPassedOver() || turn.hasNews) && turn.answeredAtNanos < fetch.startedAtNanos) {
                turn.passedOverAtNanos = NEVER;
                await(turn, subscription.hasHeld(turn), now);
            }
            if (now < turn.awaitedUntilNanos && !turn.isEmpty()) {
                return turn.awaitedUntilNanos;
            }
            fetch.turn = null;
        }
        long until = Long.MIN_VALUE;
        for (OwnerSession session : subscription.sessions()) {
            // A check would sit out the pause that a quota has imposed, so it is sent after that.
            if (session.hasNews
                    && session.answeredAtNanos < fetch.startedAtNanos
                    && !transport.isThrottled(session.node)) {
                await(session, true, now);
            }
            until = Math.max(until, session.awaitedUntilNanos);
        }
        return until;
    }

    /** Returns until when the fetch waits for partitions that are between owners. Their new owners are then asked too. */
    private long awaitEnds(OpenFetch fetch, long now) {
        if (fetch.endsAwaitedUntilNanos == NEVER) {
            fetch.endsAwaitedUntilNanos = now + SILENCE_TIMEOUT_NANOS;
        } else if (now >= fetch.endsAwaitedUntilNanos || !fetch.lacksAPartitionThatMayCome(subscription)) {
            return Long.MIN_VALUE;
        }
        for (OwnerSession session : fetch.ownersOwingEnds(subscription)) {
            if (!transport.isThrottled(session.node)) {
                await(session, true, now);
            }
        }
        return subscription.hasResting() && fetch.lacksAPartitionThatMayCome(subscription)
                ? fetch.endsAwaitedUntilNanos
                : Long.MIN_VALUE;
    }

    private static void await(OwnerSession session, boolean onlyCheck, long now) {
        session.hasNews = false;
        session.isResponsive = false;
        session.checksNext = onlyCheck;
        long expected = onlyCheck ? session.slownessNanos : session.readNanos;
        session.awaitedUntilNanos = now + Math.min(MAX_PATIENCE_NANOS, SILENCE_TIMEOUT_NANOS + 2 * expected);
    }

    private boolean isDue(OpenFetch fetch, long now) {
        if (fetch.hasRefusals() || now >= fetch.deadlineNanos + GRACE_NANOS) {
            return true;
        }
        if (!subscription.ready().isEmpty()) {
            return now >= fetch.deadlineNanos
                    || fetch.isSatisfiedBy(subscription.ready())
                    || !memory.hasRoomForResults();
        }
        return now >= fetch.deadlineNanos
                && subscription.sessions().stream().allMatch(session -> isHeard(session, fetch))
                && !subscription.hasResting();
    }

    private static boolean isHeard(OwnerSession session, OpenFetch fetch) {
        return session.isEmpty()
                || (session.confirmedAtNanos >= fetch.startedAtNanos
                        && !session.hasChanges()
                        && !session.wasOnlyChecked);
    }

    /**
     * Returns when to look again if no event comes first.
     *
     * @param onlyAwaited the fetch has enough, so other owners would only send their records again
     */
    private long pollOwners(OpenFetch fetch, boolean onlyAwaited, long now) {
        Collection<OwnerSession> sessions = subscription.sessions();
        OwnerSession turn = fetch.turn;
        long waitNanos = turn != null ? 0 : Math.max(0, Math.min(MAX_POLL_NANOS, fetch.deadlineNanos - now));
        int maxBytes =
                Math.min(fetch.maxBytes, Math.max(MIN_POLL_BYTES, fetch.maxBytes / Math.max(1, sessions.size())));
        // While every owner has less than its share, they have too little between them.
        int minBytes = Math.max(1, fetch.minBytes / Math.max(1, sessions.size()));
        long next = NEVER;
        for (OwnerSession session : turn == null ? sessions : Set.of(turn)) {
            boolean isAwaited = now < session.awaitedUntilNanos;
            if (!isAwaited
                    && (onlyAwaited || session.isEmpty() || (session.hasNews && transport.isThrottled(session.node)))) {
                continue;
            }
            if (session.isPolling) {
                boolean isOutdated = session.hasChanges()
                        || (isAwaited && session.isLongPoll)
                        || ((isAwaited || waitNanos == 0) && session.sentAtNanos < fetch.startedAtNanos);
                if (isOutdated && !session.isHurried && transport.isReady(session.node)) {
                    // Any request behind a poll makes the node end it.
                    session.isHurried = true;
                    transport.send(
                            session.node, new ApiVersionsRequestData(), SILENCE_TIMEOUT_NANOS, Transport.Reply.IGNORED);
                }
            } else if (!session.checksNext
                    && !subscription.ready().isEmpty()
                    && session.sentAtNanos >= fetch.startedAtNanos
                    && now < session.sentAtNanos + REREAD_NANOS) {
                next = Math.min(next, session.sentAtNanos + REREAD_NANOS);
            } else if (now < session.notBeforeNanos) {
                next = Math.min(next, session.notBeforeNanos);
            } else if ((waitNanos > 0 || session.checksNext || !isHeard(session, fetch))
                    && transport.isReady(session.node)) {
                send(session, session.checksNext ? 0 : waitNanos, minBytes, maxBytes, now);
            }
        }
        return next;
    }

    private void send(OwnerSession session, long waitNanos, int minBytes, int maxBytes, long now) {
        long ringVersion = transport.ring().version();
        int waitMillis = (int) TimeUnit.NANOSECONDS.toMillis(waitNanos + TimeUnit.MILLISECONDS.toNanos(1) - 1);
        FetchRequestData request = session.nextRequest(waitMillis, minBytes, maxBytes);
        if (subscription.readsCommitted()) {
            request.setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
        } else {
            request.unknownTaggedFields().add(CheckTags.readsUncommitted());
        }
        boolean isCheck = session.checksNext;
        if (isCheck) {
            request.unknownTaggedFields().add(CheckTags.checkOnly());
        }
        session.checksNext = false;
        session.isPolling = true;
        session.isLongPoll = waitNanos > 0;
        session.isHurried = false;
        session.sentAtNanos = now;
        transport.send(session.node, request, waitNanos + SILENCE_TIMEOUT_NANOS, new Transport.Reply() {
            @Override
            public void answered(ApiMessage message) {
                FetchResponseData response = (FetchResponseData) message;
                if (response.errorCode() != Errors.NONE.code()) {
                    lost();
                    return;
                }
                session.isPolling = false;
                session.isResponsive = true;
                session.wasOnlyChecked = isCheck;
                session.retries = 0;
                if (isCheck) {
                    session.slownessNanos = clock.nanos() - now;
                } else {
                    session.readNanos = clock.nanos() - now;
                    session.readsSlowly = session.readNanos > SILENCE_TIMEOUT_NANOS;
                }
                session.accepted(response);
                boolean isFresh = current != null && !current.isAnswering && now >= current.startedAtNanos;
                if (isFresh) {
                    session.checksNext = false;
                    session.passedOverAtNanos = NEVER;
                    session.awaitedUntilNanos = Long.MIN_VALUE;
                }
                session.hasNews = false;
                subscription.take(session, response, ringVersion, isFresh);
            }

            @Override
            public void lost() {
                session.isPolling = false;
                session.awaitedUntilNanos = Long.MIN_VALUE;
                session.reset();
                session.notBeforeNanos = clock.nanos() + Backoff.nanos(session.retries++);
            }
        });
    }

    /** Waits while the gateway's memory is full of responses that readers haven't taken. */
    private void answerInTurn(OpenFetch fetch) {
        fetch.isAnswering = true;
        giveExtraBack();
        MemoryPool usual = fetch.request.memory().forRecords(responses, readyBytes());
        MemoryPool pool = appetite.isProvedQuick(fetch.startedAtNanos) ? usual.forQuickReader() : usual;
        if (pool.take(fetch.maxBytes, () -> thread.execute(() -> answer(fetch, pool)))) {
            answer(fetch, pool);
        } else if (!memory.hasRoomForResults()) {
            subscription.dropResults();
        }
    }

    private long readyBytes() {
        return subscription.ready().stream()
                .mapToLong(ReaderCursor::resultBytes)
                .sum();
    }

    private void answer(OpenFetch fetch, MemoryPool pool) {
        if (fetch.equals(current)) {
            current = null;
            // A response seldom waits for more than one owner's share.
            long bytes = readyBytes();
            boolean isLarge = bytes >= MIN_POLL_BYTES / 2;
            appetite.answered(isLarge ? bytes * subscription.sessions().size() : bytes, isLarge, clock.nanos());
            fetch.request.guarded(() -> fetch.request.answer(fetch.respond(subscription)));
            subscription.holdResults();
            lastAnsweredNanos = clock.nanos();
            if (!memory.hasRoomForTopics()) {
                sessionId = NO_SESSION;
                subscription.keepOnly(Set.of());
            }
        }
        // By way of the connection's thread, which has charged the budget for the response by then.
        fetch.request.onIoThread(() -> pool.giveBack(fetch.maxBytes));
    }
}
