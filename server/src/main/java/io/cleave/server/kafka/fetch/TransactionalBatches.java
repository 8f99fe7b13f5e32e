package io.cleave.server.kafka.fetch;

import io.cleave.core.topic.Abort;
import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;

/** Where each producer's transactional batches and markers lie in one partition's answer. */
final class TransactionalBatches {
    private final Map<Long, NavigableSet<Long>> offsetsByProducer = new HashMap<>();

    void add(long firstOffset, ByteBuffer batch) {
        offsetsByProducer
                .computeIfAbsent(batch.getLong(batch.position() + Batches.PRODUCER), producer -> new TreeSet<>())
                .add(firstOffset);
    }

    /**
     * Each begins at its first batch in this answer, and they come in that order. kafkajs takes only one from the list at each record,
     * so several that began before the answer would have it read aborted records, and skip committed ones.
     */
    List<AbortedTransaction> list(List<Abort> aborts) {
        List<AbortedTransaction> listed = new ArrayList<>();
        for (Abort abort : aborts) {
            NavigableSet<Long> offsets = offsetsByProducer.get(abort.producer());
            Long first = offsets == null ? null : offsets.ceiling(abort.first());
            if (first != null && first <= abort.marker()) {
                listed.add(
                        new AbortedTransaction().setProducerId(abort.producer()).setFirstOffset(first));
            }
        }
        listed.sort(Comparator.comparingLong(AbortedTransaction::firstOffset));
        return listed;
    }
}
