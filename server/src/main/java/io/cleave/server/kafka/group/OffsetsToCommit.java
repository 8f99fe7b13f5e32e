package io.cleave.server.kafka.group;

import static io.cleave.server.kafka.group.GroupCalls.codeOf;

import io.cleave.core.access.Permission;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ring.TopicId;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** The offsets of one OffsetCommit or TxnOffsetCommit, each with its place in the response. */
final class OffsetsToCommit {
    /** Kafka's default. */
    private static final int MAX_METADATA_LENGTH = 4096;

    private record Undecided(OffsetKey key, Consumer<Short> errorCode) {}

    private final KafkaRequest request;
    private final ApiMessage response;
    private final Map<OffsetKey, CommittedOffset> offsets = new LinkedHashMap<>();
    private final List<Undecided> undecided = new ArrayList<>();

    OffsetsToCommit(KafkaRequest request, ApiMessage response) {
        this.request = request;
        this.response = response;
    }

    void add(String topic, int partition, CommittedOffset offset, Consumer<Short> errorCode) {
        if (!request.access().may(Permission.READ, topic)) {
            errorCode.accept(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        } else if (Refusal.ofName(topic, partition) != null) {
            errorCode.accept(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (offset.metadata().length() > MAX_METADATA_LENGTH) {
            errorCode.accept(Errors.OFFSET_METADATA_TOO_LARGE.code());
        } else {
            OffsetKey key = new OffsetKey(topic, partition);
            undecided.add(new Undecided(key, errorCode));
            offsets.put(key, offset);
        }
    }

    void refuse(Errors error) {
        undecided.forEach(each -> each.errorCode.accept(error.code()));
        request.answer(response);
    }

    /** Looks up the topics, and then gives the step that puts the commit of those that exist to the group. */
    CompletableFuture<Runnable> prepare(
            GroupCalls calls,
            TopicDirectory directory,
            Runnable expectRepeat,
            Function<Map<OffsetKey, CommittedOffset>, GroupRequest<GroupError>> commit) {
        return CurrentTopics.lookUp(directory, offsets.keySet(), request).thenApply(topics -> () -> {
            if (!topics.isComplete()) {
                expectRepeat.run();
                refuse(OffsetsApi.TRY_AGAIN);
                return;
            }
            offsets.replaceAll((key, offset) -> offset.inLife(topics.lifeOf(key)));
            List<OffsetKey> leftOut = offsets.keySet().stream()
                    .filter(key -> topics.lifeOf(key) == TopicId.NO_LIFE)
                    .toList();
            leftOut.forEach(offsets::remove);
            calls.commit(
                    request,
                    new ClientsChange<>(
                            commit.apply(offsets), request.lateness().attempt(), topics.endedBy(), leftOut),
                    error -> {
                        short missing =
                                error == GroupError.NONE ? Errors.UNKNOWN_TOPIC_OR_PARTITION.code() : codeOf(error);
                        undecided.forEach(
                                each -> each.errorCode.accept(offsets.containsKey(each.key) ? codeOf(error) : missing));
                        return response;
                    });
        });
    }
}
