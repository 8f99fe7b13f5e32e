package io.cleave.client.internal.read;

import io.cleave.client.CleaveException;
import io.cleave.client.TopicPartition;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Commits and fetches a group's offsets at the group's owner, without joining the group. */
public final class GroupOffsets extends TopicRequestKind<GroupOffsets.Operation<?>> {
    /** One request about one group. */
    public abstract static class Operation<T> extends TopicRequest {
        final String group;
        final CompletableFuture<T> result = new CompletableFuture<>();

        Operation(String group) {
            super(PartitionRef.named(group));
            this.group = group;
        }

        abstract ApiMessage request();

        abstract Next answered(ApiMessage response);

        public CompletableFuture<T> result() {
            return result;
        }

        @Override
        public void fail(CleaveException failure) {
            result.completeExceptionally(failure);
        }

        @Override
        String subject() {
            return "group '" + group + "'";
        }

        Next finish(Errors error, @Nullable T value) {
            if (error == Errors.NONE) {
                result.complete(value);
            } else if (Failures.isPassing(error)) {
                return Next.RETRY;
            } else {
                String why = error == Errors.UNKNOWN_MEMBER_ID
                        ? "it has members, and only they may commit"
                        : error.message();
                fail(failure(why));
            }
            return Next.DONE;
        }
    }

    public static Operation<Void> commit(String group, Map<TopicPartition, Long> offsets) {
        OffsetCommitRequestData request = new OffsetCommitRequestData().setGroupId(group);
        offsets.forEach((partition, offset) -> request.topics()
                .add(new OffsetCommitRequestTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partition())
                                .setCommittedOffset(offset)))));
        return new Operation<>(group) {
            @Override
            ApiMessage request() {
                return request;
            }

            @Override
            Next answered(ApiMessage response) {
                for (var topic : ((OffsetCommitResponseData) response).topics()) {
                    for (var partition : topic.partitions()) {
                        Errors error = Errors.forCode(partition.errorCode());
                        if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                            fail(new CleaveException(
                                    "%s: topic '%s' doesn't exist. The offsets of those that do were stored"
                                            .formatted(
                                                    subject(),
                                                    PartitionRef.label(topic.name(), partition.partitionIndex()))));
                            return Next.DONE;
                        } else if (error != Errors.NONE) {
                            return finish(error, null);
                        }
                    }
                }
                return finish(Errors.NONE, null);
            }
        };
    }

    public static Operation<Map<TopicPartition, Long>> fetch(String group) {
        return new Operation<>(group) {
            @Override
            ApiMessage request() {
                return new OffsetFetchRequestData().setGroupId(group).setTopics(null);
            }

            @Override
            Next answered(ApiMessage message) {
                OffsetFetchResponseData response = (OffsetFetchResponseData) message;
                Map<TopicPartition, Long> offsets = new HashMap<>();
                for (var topic : response.topics()) {
                    topic.partitions()
                            .forEach(partition -> offsets.put(
                                    new TopicPartition(topic.name(), partition.partitionIndex()),
                                    partition.committedOffset()));
                }
                return finish(Errors.forCode(response.errorCode()), offsets);
            }
        };
    }

    @Override
    ApiMessage request(List<Operation<?>> operations) {
        return operations.get(0).request();
    }

    @Override
    Function<Operation<?>, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        return operation -> operation.answered(response);
    }

    @Override
    boolean isChange(Operation<?> operation) {
        return operation.request() instanceof OffsetCommitRequestData;
    }

    @Override
    int maxPerRequest() {
        return 1;
    }

    @Override
    long destinationOf(Operation<?> operation) {
        return GroupIds.hash(operation.group);
    }
}
