package io.cleave.server.kafka.fetch;

import io.cleave.common.Tags;
import io.cleave.core.access.Permission;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One connection's fetches, one at a time, and its sessions. A session ends with its connection; the protocol has
 * clients start a new one when told so. All of it belongs to one thread.
 */
public final class Fetcher {
    private static final int MAX_SESSIONS = 4;
    private static final int NO_SESSION = 0;
    private static final int OPENING_EPOCH = 0;

    private final FetchApi api;
    private final Executor thread;
    private final EventExecutor timer;
    private final Appetite appetite;
    private final ReadAhead ahead;
    private final PassedOver passedOver = new PassedOver();

    /** Least recently used first. */
    private final Map<Integer, Session> sessions = new LinkedHashMap<>(MAX_SESSIONS, 1, true);

    /** Bounded by the requests that a connection may have open. */
    private final Queue<KafkaRequest> waiting = new ArrayDeque<>();

    private @Nullable Poll current;
    private boolean authorizing;
    private boolean hurriedWhileAuthorizing;
    private boolean ended;

    /** @param timer the same thread */
    public Fetcher(FetchApi api, Executor thread, EventExecutor timer) {
        this.timer = timer;
        this.api = api;
        this.thread = thread;
        appetite = new Appetite(api.limits().fetchBytes());
        ahead = new ReadAhead(api, timer);
    }

    public void handle(KafkaRequest request) {
        hurry();
        waiting.add(request);
        startNext();
    }

    /** Responses go out in order, so a sleeping fetch would hold up any request behind it. */
    public void hurry() {
        hurriedWhileAuthorizing |= authorizing;
        if (current != null) {
            current.hurry();
        }
    }

    public void end() {
        ended = true;
        hurry();
        startNext();
    }

    private void startNext() {
        while (current == null && !authorizing && !waiting.isEmpty()) {
            KafkaRequest request = waiting.remove();
            request.guarded(ended ? request::answerNothing : () -> start(request));
        }
        if (ended && current == null && !authorizing) {
            List.copyOf(sessions.keySet()).forEach(this::closeSession);
            ahead.drop();
        }
    }

    private void start(KafkaRequest request) {
        FetchRequestData asked = request.parse(new FetchRequestData());
        Entries.hold(request, asked.topics(), topic -> topic.partitions());
        if (!request.access().isLimited()) {
            start(request, asked, Refusal::of);
            return;
        }
        // The whole request is kept until its names are authorized.
        request.memory().holdEntries(asked.forgottenTopicsData().size());
        List<PartitionRef> partitions = new ArrayList<>();
        FetchMessages.forEachAsked(asked, (partition, place) -> partitions.add(partition));
        var decided = api.authorizer().decide(request, Permission.READ, partitions);
        authorizing = true;
        hurriedWhileAuthorizing = false;
        var unused = decided.thenAccept(decisions -> request.on(thread, () -> {
                    authorizing = false;
                    request.guarded(() -> {
                        if (decisions.isComplete()) {
                            start(request, asked, decisions::refusalOf);
                        } else {
                            // An error for one partition would leave it out of the session, and its reader wouldn't
                            // name it
                            // again.
                            endSession(request, asked, Errors.FETCH_SESSION_ID_NOT_FOUND);
                        }
                    });
                    startNext();
                }))
                .exceptionally(request::fail);
    }

    private void start(
            KafkaRequest request, FetchRequestData asked, Function<PartitionRef, @Nullable Refusal> refusals) {
        if (asked.sessionEpoch() <= OPENING_EPOCH) {
            closeSession(asked.sessionId());
            poll(request, asked, openSession(asked), refusals);
            return;
        }
        Session session = sessions.get(asked.sessionId());
        if (session == null
                || outgrowsNode(session, asked)
                || session.readsCommitted() != FetchMessages.readsCommitted(asked)) {
            endSession(request, asked, Errors.FETCH_SESSION_ID_NOT_FOUND);
        } else if (!session.suits(FetchMessages.usesIds(request))) {
            endSession(request, asked, Errors.FETCH_SESSION_TOPIC_ID_ERROR);
        } else if (session.advanceTo(asked.sessionEpoch())) {
            poll(request, asked, session, refusals);
        } else {
            endSession(request, asked, Errors.INVALID_FETCH_SESSION_EPOCH);
        }
    }

    private void poll(
            KafkaRequest request,
            FetchRequestData asked,
            Session session,
            Function<PartitionRef, @Nullable Refusal> refusals) {
        FetchResponseData response = new FetchResponseData().setSessionId(session.id());
        FetchMode mode = FetchMode.of(request, asked, session);
        FetchMessages.forEachForgotten(asked, session::forget);
        FetchMessages.forEachAsked(asked, (partition, place) -> {
            Refusal refusal = refusals.apply(partition);
            if (refusal == null) {
                session.follow(partition, place.fetchOffset(), place.partitionMaxBytes());
                if (mode.isForGateway()) {
                    // It may have thrown away the last answer about a topic that it names again.
                    session.reportAgain(partition);
                }
            } else {
                FetchMessages.add(response, partition, PollResult.refusal(partition.index(), refusal.error()));
            }
        });
        Poll poll = new Poll(
                new PollReport(api, request, session, mode, knowsTransactions(request, asked), response),
                asked,
                appetite,
                ahead,
                passedOver,
                thread,
                timer,
                () -> finished(session));
        current = poll;
        if (!waiting.isEmpty() || hurriedWhileAuthorizing) {
            poll.hurry();
        }
        poll.start();
    }

    private static boolean knowsTransactions(KafkaRequest request, FetchRequestData asked) {
        return request.tags().ringVersion().isEmpty()
                || FetchMessages.readsCommitted(asked)
                || asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.READS_UNCOMMITTED);
    }

    private void finished(Session session) {
        if (session.id() == NO_SESSION) {
            session.close();
        }
        current = null;
        startNext();
    }

    /** When the node has no room, the client is left to name all of its topics every time. */
    private Session openSession(FetchRequestData asked) {
        if (asked.sessionEpoch() != OPENING_EPOCH || !hasRoomFor(FetchMessages.partitionCount(asked))) {
            return new Session(NO_SESSION, false, FetchMessages.readsCommitted(asked), api.watches(), thread);
        }
        if (sessions.size() == MAX_SESSIONS) {
            closeSession(sessions.keySet().iterator().next());
        }
        int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
        closeSession(id);
        boolean live = asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.LIVE);
        Session session = new Session(id, live, FetchMessages.readsCommitted(asked), api.watches(), thread);
        if (asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.LIVE && field.size() > 0)) {
            session.moveByItself();
        }
        sessions.put(id, session);
        return session;
    }

    private boolean outgrowsNode(Session session, FetchRequestData asked) {
        if (hasRoomFor(FetchMessages.partitionCount(asked))) {
            return false;
        }
        List<PartitionRef> named = new ArrayList<>();
        FetchMessages.forEachAsked(asked, (partition, place) -> named.add(partition));
        return !named.stream().allMatch(session::follows);
    }

    private boolean hasRoomFor(int topics) {
        return api.watches().cursors() + topics <= api.limits().sessionTopics();
    }

    private void endSession(KafkaRequest request, FetchRequestData asked, Errors error) {
        closeSession(asked.sessionId());
        request.answer(new FetchResponseData().setErrorCode(error.code()));
    }

    private void closeSession(int id) {
        Session session = sessions.remove(id);
        if (session != null) {
            session.close();
        }
    }
}
