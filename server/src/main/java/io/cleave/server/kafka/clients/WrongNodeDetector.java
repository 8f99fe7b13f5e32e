package io.cleave.server.kafka.clients;

import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a connection's client takes this node for another, which had its address before. Kafka's admin client
 * never says which node it means, and keeps its connection even after it has learnt that node's new address. It would
 * be refused here for ever, unless it is disconnected. So would Java's producer and consumer before 4.4. Thread-safe.
 */
public final class WrongNodeDetector {
    /** Longer than a usual failover, during which a client at the right node is refused too. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private static final int MIN_REFUSALS = 5;

    /** A Produce response that needn't be laid out to tell this. */
    public interface FirstError {
        short firstError();
    }

    private volatile boolean isRightNode;
    private volatile boolean countsAppendsAndFetches;
    private int refusals;
    private long firstRefusalNanos;

    /** The client has said that it means this node. */
    public void confirm() {
        isRightNode = true;
    }

    /** For a client that {@link Client#keepsItsConnectionToAnOldAddress}. */
    public void countAppendsAndFetches() {
        countsAppendsAndFetches = true;
    }

    /** Whether the connection should be closed after this response. */
    public boolean isLastResponse(ApiMessage response, long nowNanos) {
        if (response instanceof FirstError produced) {
            return !isRightNode && countsAppendsAndFetches && count(meansAnotherNode(produced.firstError()), nowNanos);
        }
        Stream<Short> errors = isRightNode ? null : errorsOf(response);
        return errors != null
                && count(
                        errors.findFirst()
                                .filter(WrongNodeDetector::meansAnotherNode)
                                .isPresent(),
                        nowNanos);
    }

    private synchronized boolean count(boolean refused, long nowNanos) {
        firstRefusalNanos = refusals == 0 ? nowNanos : firstRefusalNanos;
        refusals = refused ? refusals + 1 : 0;
        return refusals >= MIN_REFUSALS && nowNanos - firstRefusalNanos >= TIMEOUT.toNanos();
    }

    private static boolean meansAnotherNode(short error) {
        return error == Errors.NOT_LEADER_OR_FOLLOWER.code() || error == Errors.NOT_COORDINATOR.code();
    }

    /** Null unless it answers a request that only one node can serve. */
    private @Nullable Stream<Short> errorsOf(ApiMessage response) {
        if (countsAppendsAndFetches && response instanceof ProduceResponseData data) {
            return data.responses().stream()
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .map(each -> each.errorCode());
        } else if (countsAppendsAndFetches && response instanceof FetchResponseData data) {
            return data.responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .map(each -> each.errorCode());
        } else if (response instanceof ListOffsetsResponseData data) {
            return data.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .map(each -> each.errorCode());
        } else if (response instanceof DeleteRecordsResponseData data) {
            return data.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .map(each -> each.errorCode());
        } else if (response instanceof OffsetCommitResponseData data) {
            return data.topics().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .map(each -> each.errorCode());
        } else if (response instanceof DescribeGroupsResponseData data) {
            return data.groups().stream().map(each -> each.errorCode());
        } else if (response instanceof DeleteGroupsResponseData data) {
            return data.results().stream().map(each -> each.errorCode());
        } else if (response instanceof OffsetFetchResponseData data) {
            return Stream.of(data.errorCode());
        } else if (response instanceof OffsetDeleteResponseData data) {
            return Stream.of(data.errorCode());
        } else if (response instanceof InitProducerIdResponseData data) {
            return Stream.of(data.errorCode());
        } else if (response instanceof AddOffsetsToTxnResponseData data) {
            return Stream.of(data.errorCode());
        } else if (response instanceof EndTxnResponseData data) {
            return Stream.of(data.errorCode());
        } else if (response instanceof AddPartitionsToTxnResponseData data) {
            return data.resultsByTopicV3AndBelow().stream()
                    .flatMap(topic -> topic.resultsByPartition().stream())
                    .map(each -> each.partitionErrorCode());
        } else if (response instanceof DescribeTransactionsResponseData data) {
            return data.transactionStates().stream().map(each -> each.errorCode());
        }
        return null;
    }
}
