package io.cleave.core.topic;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a topic knows of one producer.
 *
 * @param transactionStart the first offset of its open transaction, or -1
 */
public record ProducerSummary(long id, int epoch, int lastSequence, long lastWriteMillis, long transactionStart) {
    /** @param producers empty unless the outcome is OK */
    public record OfTopic(Outcome outcome, List<ProducerSummary> producers) {
        public static final OfTopic ELSEWHERE = new OfTopic(Outcome.NOT_OWNER, List.of());

        public static OfTopic of(@Nullable Topic topic) {
            if (topic == null) {
                return new OfTopic(Outcome.NO_SUCH_TOPIC, List.of());
            }
            TopicTransactions transactions = topic.transactions();
            return new OfTopic(
                    Outcome.OK,
                    Stream.of(topic.producers)
                            .map(producer -> producer.summary(
                                    transactions == null ? -1 : transactions.firstOffsetOf(producer.id)))
                            .toList());
        }
    }
}
