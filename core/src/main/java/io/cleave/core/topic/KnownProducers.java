package io.cleave.core.topic;

import java.util.List;

/** The producers that a topic remembers, or why they can't be told. */
public record KnownProducers(Outcome outcome, List<Producer> producers) {
    /** @param transactionStart the first offset of its open transaction, or -1 */
    public record Producer(long id, int epoch, int lastSequence, long lastWriteMillis, long transactionStart) {}

    public static KnownProducers without(Outcome outcome) {
        return new KnownProducers(outcome, List.of());
    }

    public static KnownProducers of(Topic topic) {
        return new KnownProducers(
                Outcome.OK,
                topic.producers.all().stream()
                        .map(each -> new Producer(
                                each.id,
                                each.epoch,
                                each.lastSequence(),
                                each.lastWriteSeconds() * 1000,
                                topic.transactionStartOf(each.id)))
                        .toList());
    }
}
