package io.cleave.client.internal.read;

import io.cleave.client.ClientListener;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.ApiMessage;

/** Reads what topics hold now, with no session and no waiting. */
public final class Fetches extends TopicRequestKind<ReadCursor> {
    private final ClientListener listener;

    public Fetches(ClientListener listener) {
        this.listener = listener;
    }

    @Override
    ApiMessage request(List<ReadCursor> cursors) {
        return ReadCursor.newFetch()
                .setTopics(cursors.stream().map(ReadCursor::asked).toList());
    }

    @Override
    Function<ReadCursor, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        var answers = byPartition(
                ((FetchResponseData) response).responses(),
                FetchableTopicResponse::topic,
                FetchableTopicResponse::partitions,
                FetchResponseData.PartitionData::partitionIndex);
        return cursor -> {
            var answer = answers.apply(cursor.partition);
            return answer == null ? TopicRequest.Next.RETRY : cursor.take(answer, listener, node, askedAtNanos);
        };
    }
}
