package io.cleave.server.kafka.fetch;

import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.wire.Request;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One fetch: it looks at the topics that are due, sleeps until there is something to tell, reads, and answers. */
final class Poll {
    /** Keeps each turn on the node's thread short. */
    private static final int TOPICS_PER_LOOK = 1024;

    private static final int MAX_WAIT_MS = 20_000;

    private final FetchApi api;
    private final Request request;
    private final Session session;
    private final FetchResponseData response;
    private final EventExecutor timer;
    private final Executor thread;
    private final Runnable finished;
    private final boolean incremental;
    private final int maxBytes;
    private final long waitNanos;
    private final Map<Cursor, Finding> findings = new LinkedHashMap<>();

    private @Nullable Future<?> timeout;
    private int reservedBytes;
    private boolean worthAnswering;
    private boolean outOfTime;
    private boolean looked;

    /** @param response already holds the topics that were refused for their names */
    Poll(
            FetchApi api,
            Request request,
            FetchRequestData asked,
            Session session,
            FetchResponseData response,
            EventExecutor thread,
            Runnable finished) {
        this.api = api;
        this.request = request;
        this.session = session;
        this.response = response;
        this.timer = thread;
        this.thread = task -> request.on(thread, () -> orFinish(task));
        this.finished = finished;
        incremental = asked.sessionEpoch() > 0;
        maxBytes = Math.max(0, Math.min(asked.maxBytes(), api.limits().fetchBytes()));
        waitNanos = asked.minBytes() <= 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(Math.min(asked.maxWaitMs(), MAX_WAIT_MS));
        worthAnswering = !response.responses().isEmpty();
    }

    void start() {
        orFinish(this::advance);
    }

    /** Ends the wait: time is up, or another request is waiting behind this one. */
    void hurry() {
        outOfTime = true;
        session.wake();
    }

    private void advance() {
        boolean coversEnough = incremental || session.isLive() || findings.size() >= session.size();
        List<Cursor> due = worthAnswering && coversEnough ? List.of() : session.takeDue(TOPICS_PER_LOOK);
        long nanosLeft = request.arrivedAtNanos() + waitNanos - System.nanoTime();
        if (!due.isEmpty()) {
            attend(due);
        } else if (!worthAnswering && !outOfTime && nanosLeft > 0) {
            sleep(nanosLeft);
        } else if (!worthAnswering && !looked && session.size() > 0 && (nanosLeft <= 0 || !session.isLive())) {
            // Silence tells a reader that nothing has changed, which a deposed owner mustn't go on saying.
            // A live reader that cut the wait short has topics to add, and learns nothing from this answer.
            look(session.anyTopic());
        } else {
            read();
        }
    }

    private void attend(List<Cursor> due) {
        List<Cursor> unknown = new ArrayList<>();
        for (Cursor cursor : due) {
            TopicView unread = cursor.unread();
            if (unread == null) {
                unknown.add(cursor);
            } else {
                findings.put(cursor, new Finding(cursor, unread));
                worthAnswering = true;
            }
        }
        if (unknown.isEmpty()) {
            advance();
        } else {
            look(unknown);
        }
    }

    private void sleep(long nanos) {
        if (timeout == null) {
            timeout = timer.schedule(this::hurry, nanos, TimeUnit.NANOSECONDS);
        }
        session.sleep(() -> thread.execute(this::advance));
    }

    private void look(List<Cursor> cursors) {
        looked = true;
        List<String> topics = new ArrayList<>(cursors.size());
        for (Cursor cursor : cursors) {
            topics.add(cursor.topic());
        }
        api.broker()
                .look(
                        request.ring(),
                        request.arrivedAtNanos(),
                        topics,
                        sightings -> thread.execute(() -> seen(cursors, sightings)));
    }

    private void seen(List<Cursor> cursors, List<Sighting> sightings) {
        for (int i = 0; i < cursors.size(); i++) {
            Cursor cursor = cursors.get(i);
            Finding finding = new Finding(cursor, sightings.get(i));
            if (cursor.isNews(finding)) {
                findings.put(cursor, finding);
                worthAnswering |= finding.hasBacklog() || finding.error() != Errors.NONE;
            } else {
                cursor.reported(finding);
            }
        }
        advance();
    }

    private void read() {
        List<Finding> backlogs = new ArrayList<>();
        for (Finding finding : findings.values()) {
            if (finding.hasBacklog()) {
                backlogs.add(finding);
            }
        }
        if (backlogs.isEmpty()) {
            answer();
            return;
        }
        Reading reading = new Reading(api.logs(), thread, backlogs, maxBytes, this::answer);
        reservedBytes = maxBytes;
        if (api.responses().take(maxBytes, () -> thread.execute(reading::run))) {
            reading.run();
        }
    }

    private void answer() {
        boolean redirected = anyIsElsewhere() && api.ringUpdates().attach(request, response);
        for (Finding finding : findings.values()) {
            finding.cursor().reported(finding);
            // A live reader moves its topics by the new ring, and hundreds of refusals would only delay that.
            if (!(redirected && session.isLive() && finding.isElsewhere())) {
                response.responses()
                        .add(new FetchableTopicResponse()
                                .setTopic(finding.cursor().topic())
                                .setPartitions(List.of(finding.describe(request.version()))));
            }
        }
        requeue(false);
        requeue(true);
        if (session.isLive()) {
            api.takers().attach(response);
        }
        request.answer(response);
        finish();
    }

    private boolean anyIsElsewhere() {
        for (Finding finding : findings.values()) {
            if (finding.isElsewhere()) {
                return true;
            }
        }
        return false;
    }

    /** Topics that didn't fit into this response go ahead of those that did. */
    private void requeue(boolean served) {
        for (Finding finding : findings.values()) {
            if (finding.hasRecords() == served) {
                session.enqueue(finding.cursor());
            }
        }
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
        api.responses().giveBack(reservedBytes);
        reservedBytes = 0;
        finished.run();
    }
}
