package io.cleave.server.kafka.fetch;

import io.cleave.common.CheckTags;
import io.cleave.common.SystemClock;
import io.cleave.common.Tags;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RequestMetrics;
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
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/** One fetch: it looks at the topics that are due, sleeps until there is something to tell, reads, and answers. */
final class Poll {
    /** Keeps each turn on the node's thread short. */
    private static final int TOPICS_PER_LOOK = 1024;

    private static final int MAX_WAIT_MS = 20_000;

    private final FetchApi api;
    private final KafkaRequest request;
    private final Session session;
    private final FetchResponseData response;
    private final EventExecutor timer;
    private final Executor thread;
    private final Runnable finished;
    private final boolean incremental;
    private final boolean checkOnly;
    private final int maxBytes;
    private final int minBytes;
    private final long waitNanos;
    private final Map<SessionCursor, PollResult> findings = new LinkedHashMap<>();

    private @Nullable Future<?> timeout;
    private int taken;
    private int reservedBytes;
    private long backlogBytes;
    private boolean worthAnswering;
    private boolean outOfTime;
    private boolean looked;
    private boolean tookAllDue;
    private boolean provedOwner;

    /** @param response already holds the topics that were refused for their names */
    Poll(
            FetchApi api,
            KafkaRequest request,
            FetchRequestData asked,
            Session session,
            FetchResponseData response,
            Executor thread,
            EventExecutor timer,
            Runnable finished) {
        this.api = api;
        this.request = request;
        this.session = session;
        this.response = response;
        this.timer = timer;
        this.thread = task -> request.on(thread, () -> orFinish(task));
        this.finished = finished;
        incremental = asked.sessionEpoch() > 0;
        checkOnly = CheckTags.isCheckOnly(asked.unknownTaggedFields());
        maxBytes = Math.max(0, Math.min(asked.maxBytes(), api.limits().fetchBytes()));
        minBytes = Math.max(1, Math.min(asked.minBytes(), maxBytes));
        waitNanos = asked.minBytes() <= 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(Math.min(asked.maxWaitMs(), MAX_WAIT_MS));
        worthAnswering = !response.responses().isEmpty();
    }

    /** A gateway tells its readers where the topics end that an answer leaves out. */
    static boolean isForGateway(KafkaRequest request, Session session) {
        return request.tags().ringVersion().isPresent() && !session.isLive();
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
        long nanosLeft = request.arrivedAtNanos() + waitNanos - System.nanoTime();
        worthAnswering |= backlogBytes >= (outOfTime || nanosLeft <= 0 ? 1 : minBytes);
        boolean coversEnough = checkOnly
                ? tookAllDue || taken >= session.size()
                : incremental || session.isLive() || findings.size() >= session.size();
        List<SessionCursor> due = worthAnswering && coversEnough ? List.of() : takeDue();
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

    private void sleep(long nanos) {
        if (timeout == null) {
            timeout = timer.schedule(this::hurry, nanos, TimeUnit.NANOSECONDS);
        }
        session.sleep(() -> thread.execute(this::advance));
    }

    private void look(List<SessionCursor> cursors) {
        looked = true;
        List<PartitionRef> topics = new ArrayList<>(cursors.size());
        for (SessionCursor cursor : cursors) {
            topics.add(cursor.partition());
        }
        api.broker()
                .readState(
                        request.tags().ring(),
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
            if (finding.hasBacklog() && (!checkOnly || finding.isBehindStart(api.lowWatermarks()))) {
                backlogs.add(finding);
            }
        }
        if (backlogs.isEmpty()) {
            answer();
            return;
        }
        long startNanos = System.nanoTime();
        RecordReader reading = new RecordReader(api.logs(), SystemClock.INSTANCE, thread, backlogs, maxBytes, () -> {
            RequestMetrics.READS.recordShared(System.nanoTime() - startNanos);
            answer();
        });
        reservedBytes = maxBytes;
        if (request.memory().shareOf(api.responses()).take(maxBytes, () -> thread.execute(reading::run))) {
            reading.run();
        }
    }

    private void answer() {
        boolean redirected = anyIsElsewhere() && api.ringUpdates().attach(request, response);
        for (PollResult finding : findings.values()) {
            finding.cursor().reported(finding);
            if (!session.isLive()) {
                finding.findStart(api.lowWatermarks());
            }
            RequestMetrics.FETCH_ERRORS.count(finding.error().code());
            // A live reader moves its topics by the new ring, and hundreds of refusals would only delay that.
            if (!(redirected && session.isLive() && finding.isElsewhere())) {
                FetchMessages.add(response, finding.cursor().partition(), describe(finding));
            }
        }
        requeue(false);
        requeue(true);
        if (session.isLive()) {
            api.destinations().attach(response);
        }
        if (session.id() != 0 && isForGateway(request, session) && !(tookAllDue && provedOwner)) {
            response.unknownTaggedFields().add(new RawTaggedField(Tags.PARTIAL_FETCH, new byte[0]));
        }
        request.answer(FetchMessages.groupedByTopic(response));
        finish();
    }

    private PartitionData describe(PollResult finding) {
        PartitionData data = finding.describe(request.version());
        TopicView view = finding.view();
        // The life confirms the records that a gateway holds, so it isn't given for deleted ones that there was no time
        // to read.
        boolean confirms = finding.hasBacklog()
                && isForGateway(request, session)
                && (finding.hasRecords() || !finding.isBehindStart(api.lowWatermarks()));
        if (view != null && (confirms || session.isLive())) {
            data.unknownTaggedFields().add(CheckTags.ofLife(view.life()));
        }
        return data;
    }

    private boolean anyIsElsewhere() {
        for (PollResult finding : findings.values()) {
            if (finding.isElsewhere()) {
                return true;
            }
        }
        return false;
    }

    /** Topics that didn't fit into this response go ahead of those that did. */
    private void requeue(boolean served) {
        for (PollResult finding : findings.values()) {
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
        request.memory().shareOf(api.responses()).giveBack(reservedBytes);
        reservedBytes = 0;
        finished.run();
    }
}
