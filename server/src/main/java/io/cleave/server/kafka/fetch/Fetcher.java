package io.cleave.server.kafka.fetch;

import io.cleave.client.wire.Tags;
import io.cleave.server.kafka.api.Refusal;
import io.cleave.server.kafka.wire.Request;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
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
    private final EventExecutor thread;

    /** Least recently used first. */
    private final Map<Integer, Session> sessions = new LinkedHashMap<>(MAX_SESSIONS, 1, true);

    /** Bounded by the requests that a connection may have open. */
    private final Queue<Request> waiting = new ArrayDeque<>();

    private @Nullable Poll current;
    private boolean ended;

    public Fetcher(FetchApi api, EventExecutor thread) {
        this.api = api;
        this.thread = thread;
    }

    public void handle(Request request) {
        hurry();
        waiting.add(request);
        startNext();
    }

    /** Responses go out in order, so a sleeping fetch would hold up any request behind it. */
    public void hurry() {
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
        while (current == null && !waiting.isEmpty()) {
            Request request = waiting.remove();
            request.guarded(ended ? request::answerNothing : () -> start(request));
        }
        if (ended && current == null) {
            List.copyOf(sessions.keySet()).forEach(this::closeSession);
        }
    }

    private void start(Request request) {
        FetchRequestData asked = request.parse(new FetchRequestData());
        if (asked.sessionEpoch() <= OPENING_EPOCH) {
            closeSession(asked.sessionId());
            poll(request, asked, openSession(asked));
            return;
        }
        Session session = sessions.get(asked.sessionId());
        if (session == null || outgrowsNode(session, asked)) {
            endSession(request, asked, Errors.FETCH_SESSION_ID_NOT_FOUND);
        } else if (session.advanceTo(asked.sessionEpoch())) {
            poll(request, asked, session);
        } else {
            endSession(request, asked, Errors.INVALID_FETCH_SESSION_EPOCH);
        }
    }

    private void poll(Request request, FetchRequestData asked, Session session) {
        FetchResponseData response = new FetchResponseData().setSessionId(session.id());
        asked.forgottenTopicsData().stream()
                .filter(topic -> topic.partitions().contains(0))
                .forEach(topic -> session.forget(topic.topic()));
        for (FetchTopic topic : asked.topics()) {
            for (FetchPartition partition : topic.partitions()) {
                Refusal refusal = Refusal.ofName(topic.topic(), partition.partition());
                if (refusal == null) {
                    session.follow(topic.topic(), partition.fetchOffset(), partition.partitionMaxBytes());
                } else {
                    response.responses()
                            .add(new FetchableTopicResponse()
                                    .setTopic(topic.topic())
                                    .setPartitions(List.of(Finding.refusal(partition.partition(), refusal.error()))));
                }
            }
        }
        Poll poll = new Poll(api, request, asked, session, response, thread, () -> finished(session));
        current = poll;
        if (!waiting.isEmpty()) {
            poll.hurry();
        }
        poll.start();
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
        if (asked.sessionEpoch() != OPENING_EPOCH || !hasRoomFor(asked.topics().size())) {
            return new Session(NO_SESSION, false, api.watches(), thread);
        }
        if (sessions.size() == MAX_SESSIONS) {
            closeSession(sessions.keySet().iterator().next());
        }
        int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
        closeSession(id);
        boolean live = asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.LIVE);
        Session session = new Session(id, live, api.watches(), thread);
        sessions.put(id, session);
        return session;
    }

    private boolean outgrowsNode(Session session, FetchRequestData asked) {
        return !hasRoomFor(asked.topics().size())
                && asked.topics().stream().anyMatch(topic -> !session.follows(topic.topic()));
    }

    private boolean hasRoomFor(int topics) {
        return api.watches().cursors() + topics <= api.limits().sessionTopics();
    }

    private void endSession(Request request, FetchRequestData asked, Errors error) {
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
