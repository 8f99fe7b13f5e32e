package io.cleave.gateway.group;

import io.cleave.core.Clock;
import io.cleave.core.group.Beginnings;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.OffsetKey;
import io.cleave.gateway.api.ListOffsetsCall;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/**
 * Has a group remember where one connection's member began at a partition's end. kafkajs and Sarama commit only after a record, so
 * after a rejoin they would begin at the new end, and skip what lies between.
 *
 * <p>It shows the connection's requests to {@link Beginnings}, and stores what that concludes in the member's name. No other
 * connection's request counts. For the query thread.
 */
public final class StartingPoints {
    private static final int MOST_GROUPS = 64;

    private final Supplier<MemberStart> newStart;
    private final Clock clock;

    /** Least recently used first. */
    private final Map<String, MemberStart> groups = new LinkedHashMap<>(2, 1, true);

    /** Then a question or a fetch could be either's. */
    private boolean servesSeveralGroups;

    public StartingPoints(MemoryPool memory, Clock clock, Forwarder forwarder) {
        newStart = () -> new MemberStart(memory, clock, forwarder);
        this.clock = clock;
    }

    void synced(Membership sender) {
        recognise(sender).beginSession();
    }

    /** For a heartbeat, before it is passed on. */
    void heardFrom(Membership sender) {
        MemberStart start = recognise(sender);
        Beginnings beginnings = start.beginnings();
        start.store(servesSeveralGroups ? beginnings.dueAtOnce() : beginnings.dueInSessionAt(clock.nanos()), () -> {});
    }

    /** For a member's commit, before it is passed on. */
    void commits(Membership sender, OffsetCommitRequestData commit) {
        heardFrom(sender);
        Beginnings beginnings = startOf(sender.group()).beginnings();
        if (!beginnings.isEmpty()) {
            for (var topic : commit.topics()) {
                topic.partitions()
                        .forEach(each -> beginnings.committed(new OffsetKey(topic.name(), each.partitionIndex())));
            }
        }
    }

    /** Before the question is passed on, so that its answer has the points that the last session failed to store. */
    void asksForOffsets(String group) {
        Optional.ofNullable(groups.get(group)).ifPresent(MemberStart::storeWhatIsDueUnlessTried);
    }

    void fetchedOffsets(String group, RawMessage response) {
        MemberStart start = startOf(group);
        for (var topic : response.parse(new OffsetFetchResponseData()).topics()) {
            for (var partition : topic.partitions()) {
                var key = new OffsetKey(topic.name(), partition.partitionIndex());
                if (partition.errorCode() == Errors.NONE.code() && partition.committedOffset() < 0) {
                    start.expect(key);
                } else {
                    start.beginnings().toldOffset(key);
                }
            }
        }
    }

    /** @param answer lets the client know, which it does only once the group has what it will need after a rejoin */
    public void told(KafkaRequest request, List<ListOffsetsCall.Question> questions, Runnable answer) {
        Runnable then = answer;
        for (MemberStart start : groups.values()) {
            var due = tell(start.beginnings(), questions, request.client().asksOnlyForWhereItBegins());
            Runnable next = then;
            then = () -> start.store(due, next);
        }
        then.run();
    }

    public void fetched(KafkaRequest request) {
        List<MemberStart> beginning = groups.values().stream()
                .filter(start -> !start.beginnings().isEmpty())
                .toList();
        if (beginning.isEmpty()) {
            return;
        }
        var topics = request.parse(new FetchRequestData()).topics();
        for (MemberStart start : beginning) {
            Beginnings beginnings = start.beginnings();
            for (var topic : topics) {
                for (var asked : topic.partitions()) {
                    beginnings.fetched(
                            new OffsetKey(topic.topic(), asked.partition()), asked.fetchOffset(), clock.nanos());
                }
            }
            start.storeWhatIsDueUnlessTried();
        }
    }

    public void forget() {
        groups.values().forEach(MemberStart::forget);
    }

    private static Map<OffsetKey, CommittedOffset> tell(
            Beginnings beginnings, List<ListOffsetsCall.Question> questions, boolean beginsThere) {
        List<OffsetKey> keys = new ArrayList<>();
        for (var question : questions) {
            var key = new OffsetKey(question.topic(), question.asked().partitionIndex());
            if (question.answer().errorCode() != Errors.NONE.code()) {
                continue;
            }
            keys.add(key);
            if (question.asked().timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
                beginnings.toldEnd(key, question.answer().offset());
            } else if (question.asked().timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                beginnings.toldStart(key, question.answer().offset());
            }
        }
        if (beginsThere) {
            keys.forEach(beginnings::beginsAtEndTold);
        }
        return beginnings.dueBeforeTelling(keys);
    }

    private MemberStart recognise(Membership sender) {
        MemberStart start = startOf(sender.group());
        servesSeveralGroups |= !start.hasMember() && groups.values().stream().anyMatch(MemberStart::hasMember);
        start.recognise(sender);
        return start;
    }

    private MemberStart startOf(String group) {
        MemberStart start = groups.computeIfAbsent(group, absent -> newStart.get());
        if (groups.size() > MOST_GROUPS) {
            Iterator<MemberStart> oldest = groups.values().iterator();
            oldest.next().forget();
            oldest.remove();
        }
        return start;
    }
}
