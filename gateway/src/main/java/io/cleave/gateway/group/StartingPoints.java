package io.cleave.gateway.group;

import io.cleave.core.Clock;
import io.cleave.core.group.Beginnings;
import io.cleave.core.group.OffsetKey;
import io.cleave.gateway.api.ListOffsetsCall;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * Has a group remember where one connection's member began at a partition's end. kafkajs and Sarama commit only after a record, so
 * after a rejoin they would begin at the new end, and skip what lies between.
 *
 * <p>It shows the connection's requests to {@link Beginnings}, and stores what that concludes in the member's name. No other
 * connection's request counts. For the query thread.
 */
public final class StartingPoints {
    private static final int BYTES_PER_PARTITION = 192;

    /** A member that hasn't begun by then has gone elsewhere. */
    private static final Duration KEPT = Duration.ofMinutes(5);

    private final MemoryPool memory;
    private final Clock clock;
    private final Forwarder forwarder;
    private Beginnings beginnings = new Beginnings();
    private long heldBytes;
    private long notedAtNanos;

    /** Whose offsets the beginnings are about. */
    private String group = "";

    /** Null until the connection has carried a member's request. Sarama may have synced at a former home. */
    private @Nullable Membership member;

    /** Then a question or a fetch could be either's. */
    private boolean servesSeveralGroups;

    private boolean isStoring;

    /** After a refusal only the member's next request leads to another try, so that fetches don't each cost one. */
    private boolean wasRefused;

    public StartingPoints(MemoryPool memory, Clock clock, Forwarder forwarder) {
        this.memory = memory;
        this.clock = clock;
        this.forwarder = forwarder;
    }

    void synced(Membership sender) {
        forget();
        recognise(sender);
    }

    /** For a heartbeat or a commit, before it is passed on. */
    void heardFrom(Membership sender) {
        recognise(sender);
        store(beginnings.dueInSessionAt(clock.nanos()), () -> {});
    }

    void fetchedOffsets(String asked, RawMessage response) {
        if (servesSeveralGroups || (member != null && !member.group().equals(asked))) {
            return;
        }
        turnTo(asked);
        for (var topic : response.parse(new OffsetFetchResponseData()).topics()) {
            for (var partition : topic.partitions()) {
                var key = new OffsetKey(topic.name(), partition.partitionIndex());
                if (partition.errorCode() == Errors.NONE.code() && partition.committedOffset() < 0) {
                    expect(key);
                } else {
                    beginnings.toldOffset(key);
                }
            }
        }
    }

    /** @param answer lets the client know. One that begins wherever it is told the end is gets that only once it is stored. */
    public void told(KafkaRequest request, List<ListOffsetsCall.Question> questions, Runnable answer) {
        forgetIfOver();
        for (var question : questions) {
            var key = new OffsetKey(question.topic(), question.asked().partitionIndex());
            if (question.answer().errorCode() != Errors.NONE.code()) {
                continue;
            }
            if (question.asked().timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
                beginnings.toldEnd(key, question.answer().offset());
            } else if (question.asked().timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                beginnings.toldStart(key, question.answer().offset());
            }
        }
        store(request.client().asksOnlyForWhereItBegins() ? beginnings.endsTold() : Map.of(), answer);
    }

    public void fetched(KafkaRequest request) {
        forgetIfOver();
        if (beginnings.isEmpty()) {
            return;
        }
        for (var topic : request.parse(new FetchRequestData()).topics()) {
            for (var asked : topic.partitions()) {
                beginnings.fetched(new OffsetKey(topic.topic(), asked.partition()), asked.fetchOffset(), clock.nanos());
            }
        }
        if (!isStoring && !wasRefused) {
            store(beginnings.dueAtOnce(), () -> {});
        }
    }

    public void forget() {
        memory.giveBack(heldBytes);
        heldBytes = 0;
        beginnings = beginnings.next();
    }

    private void forgetIfOver() {
        if (heldBytes > 0 && (beginnings.isEmpty() || clock.nanos() - notedAtNanos > KEPT.toNanos())) {
            forget();
        }
    }

    private void recognise(Membership sender) {
        servesSeveralGroups |= member != null && !member.group().equals(sender.group());
        turnTo(sender.group());
        forgetIfOver();
        member = sender;
        wasRefused = false;
    }

    private void turnTo(String other) {
        if (!other.equals(group)) {
            forget();
            group = other;
        }
    }

    /** Joins share the memory, and mustn't be refused for this. */
    private void expect(OffsetKey key) {
        int bytes =
                beginnings.awaits(key) ? 0 : BYTES_PER_PARTITION + key.topic().length();
        if (bytes == 0 || (memory.isMostlyFree() && memory.tryTake(bytes))) {
            heldBytes += bytes;
            beginnings.toldNoOffset(key);
            notedAtNanos = clock.nanos();
        }
    }

    private void store(Map<OffsetKey, Long> points, Runnable then) {
        if (member == null || points.isEmpty()) {
            then.run();
            return;
        }
        Beginnings ofSession = beginnings;
        isStoring = true;
        member.storeStartingPoints(forwarder, points, isStored -> {
            isStoring = false;
            wasRefused = !isStored;
            if (isStored) {
                points.forEach(ofSession::stored);
                forgetIfOver();
            }
            then.run();
        });
    }
}
