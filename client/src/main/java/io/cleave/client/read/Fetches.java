package io.cleave.client.read;

import io.cleave.client.ClientListener;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.protocol.ApiMessage;

/** Reads what topics hold now, with no session and no waiting. */
public final class Fetches extends ErrandKind<Cursor> {
    private final ClientListener listener;

    public Fetches(ClientListener listener) {
        this.listener = listener;
    }

    @Override
    ApiMessage request(List<Cursor> cursors) {
        return new FetchRequestData()
                .setMaxBytes(Cursor.MAX_RESPONSE_BYTES)
                .setTopics(cursors.stream().map(Cursor::asked).toList());
    }

    @Override
    Function<Cursor, Errand.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
        var answers = byTopic(((FetchResponseData) response).responses(), FetchableTopicResponse::topic);
        return cursor -> {
            var answer = answers.get(cursor.topic);
            return answer == null || answer.partitions().isEmpty()
                    ? Errand.Next.RETRY
                    : cursor.take(answer.partitions().get(0), listener, node, askedAtNanos);
        };
    }
}
