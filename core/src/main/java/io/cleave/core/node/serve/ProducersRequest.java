package io.cleave.core.node.serve;

import io.cleave.core.item.ItemMap;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.KnownProducers;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.util.List;
import java.util.function.Consumer;

/** Asks which producers some topics remember. */
final class ProducersRequest extends ClientRequest<PartitionRef, KnownProducers> {
    private final ItemMap items;

    ProducersRequest(
            ItemMap items, long askedAtNanos, List<PartitionRef> partitions, Consumer<List<KnownProducers>> answer) {
        super(Broker.NO_RING, askedAtNanos, partitions, KnownProducers.without(Outcome.NOT_OWNER), answer);
        this.items = items;
    }

    @Override
    long hashOf(PartitionRef partition) {
        return partition.hash();
    }

    @Override
    KnownProducers serve(PartitionRef partition, LocalPartition local) {
        Topic topic = items.get(partition.hash());
        return topic == null || topic.isDeleted() || !topic.isReferredToBy(partition)
                ? KnownProducers.without(Outcome.NO_SUCH_TOPIC)
                : KnownProducers.of(topic);
    }

    @Override
    KnownProducers deposed() {
        return KnownProducers.without(Outcome.NOT_OWNER);
    }
}
