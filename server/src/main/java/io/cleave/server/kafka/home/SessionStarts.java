package io.cleave.server.kafka.home;

import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Has a member begin each session at one home. A client asks for its coordinator and its leaders at different moments, so when its home
 * changes it can be left with one at each, and then neither sees where it begins. So the former home refuses the questions with
 * which a session begins, and the client looks again. For one connection's I/O thread.
 */
final class SessionStarts {
    /** Questions that follow each other sooner belong to one beginning, and get one verdict. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** A client that still comes here after so long is being sent here, by a node that sees the cluster differently. */
    static final Duration LONGEST_REFUSAL = Duration.ofSeconds(5);

    /** Sarama, which sends an earlier one, has always just looked for its coordinator. */
    private static final short FIRST_OFFSET_FETCH_WITH_A_GROUP_ERROR = 2;

    private final Function<KafkaRequest, CompletableFuture<Boolean>> hasAnotherHome;
    private final LongSupplier nanos;
    private boolean isMember;
    private OptionalLong askedAtNanos = OptionalLong.empty();
    private OptionalLong refusingSinceNanos = OptionalLong.empty();
    private CompletableFuture<Boolean> hasMoved = CompletableFuture.completedFuture(false);

    SessionStarts(Function<KafkaRequest, CompletableFuture<Boolean>> hasAnotherHome, LongSupplier nanos) {
        this.hasAnotherHome = hasAnotherHome;
        this.nanos = nanos;
    }

    void serveUnlessMoved(KafkaRequest request, Consumer<KafkaRequest> serve) {
        if (request.api() == Api.SYNC_GROUP) {
            isMember = true;
            askedAtNanos = OptionalLong.empty();
        }
        if (!isMember || (request.api() != Api.OFFSET_FETCH && request.api() != Api.LIST_OFFSETS)) {
            serve.accept(request);
            return;
        }
        if (request.api() == Api.OFFSET_FETCH && request.version() < FIRST_OFFSET_FETCH_WITH_A_GROUP_ERROR) {
            hasMoved = CompletableFuture.completedFuture(false);
        } else if (askedAtNanos.isEmpty() || nanos.getAsLong() - askedAtNanos.getAsLong() > PAUSE.toNanos()) {
            hasMoved = hasAnotherHome.apply(request);
        }
        request.inTurnAfter(hasMoved, moved -> {
            long now = nanos.getAsLong();
            askedAtNanos = OptionalLong.of(now);
            refusingSinceNanos = moved ? OptionalLong.of(refusingSinceNanos.orElse(now)) : OptionalLong.empty();
            if (moved && now - refusingSinceNanos.getAsLong() < LONGEST_REFUSAL.toNanos()) {
                request.answer(refusalOf(request));
            } else {
                serve.accept(request);
            }
        });
    }

    private static ApiMessage refusalOf(KafkaRequest request) {
        if (request.api() == Api.OFFSET_FETCH) {
            return new OffsetFetchResponseData().setErrorCode(Errors.NOT_COORDINATOR.code());
        }
        var topics = request.parse(new ListOffsetsRequestData()).topics();
        Entries.hold(request, topics, topic -> topic.partitions());
        var response = new ListOffsetsResponseData();
        for (var topic : topics) {
            response.topics()
                    .add(new ListOffsetsTopicResponse()
                            .setName(topic.name())
                            .setPartitions(topic.partitions().stream()
                                    .map(partition -> new ListOffsetsPartitionResponse()
                                            .setPartitionIndex(partition.partitionIndex())
                                            .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code()))
                                    .toList()));
        }
        return response;
    }
}
