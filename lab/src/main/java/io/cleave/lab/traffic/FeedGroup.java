package io.cleave.lab.traffic;

import io.cleave.client.RecordHandler;
import io.cleave.client.TopicRecord;
import io.cleave.core.table.Family;
import io.cleave.server.kafka.common.KafkaFeedBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Kafka's Java consumers with their default settings, reading a family's feed from its start as one group. */
final class FeedGroup implements AutoCloseable {
    private static final int MEMBERS = 4;

    private final List<StockTail> members = new ArrayList<>();
    private final AtomicIntegerArray partitionsOfMembers = new AtomicIntegerArray(MEMBERS);

    /** By the feed's partition. After a rebalance a group may read again what it hadn't committed. */
    private final AtomicLongArray nextOffsets = new AtomicLongArray(CarrierTopic.PARTITIONS);

    private final RecordHandler handler;
    private final Set<String> topics;

    /** @param topics the members whose records the handler is given, with their offsets there */
    FeedGroup(Map<String, Object> settings, String prefix, Set<String> topics, RecordHandler handler) {
        this.handler = handler;
        this.topics = topics;
        Map<String, Object> all = new HashMap<>(settings);
        all.putAll(Map.of("group.id", "lab-feed-" + UUID.randomUUID(), "auto.offset.reset", "earliest"));
        IntStream.range(0, MEMBERS)
                .forEach(member -> members.add(new StockTail(
                        all,
                        consumer ->
                                consumer.subscribe(List.of(Family.feedName(prefix)), new ConsumerRebalanceListener() {
                                    @Override
                                    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                                        partitionsOfMembers.addAndGet(member, -partitions.size());
                                    }

                                    @Override
                                    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                                        partitionsOfMembers.addAndGet(member, partitions.size());
                                    }
                                }),
                        this::handle,
                        failure -> handler.onFailure(topics.iterator().next(), failure))));
    }

    boolean isFormed() {
        return IntStream.range(0, MEMBERS)
                .allMatch(member -> partitionsOfMembers.get(member) == CarrierTopic.PARTITIONS / MEMBERS);
    }

    private void handle(ConsumerRecord<byte[], byte[]> read) {
        String topic = new String(read.key(), StandardCharsets.US_ASCII);
        if (nextOffsets.compareAndSet(read.partition(), read.offset(), read.offset() + 1) && topics.contains(topic)) {
            String origin =
                    new String(read.headers().lastHeader(KafkaFeedBatch.ORIGIN).value(), StandardCharsets.US_ASCII);
            handler.onRecord(
                    new TopicRecord(topic, Long.parseLong(origin.split(" ", -1)[1]), read.timestamp(), read.value()));
        }
    }

    @Override
    public void close() {
        members.forEach(StockTail::close);
        members.clear();
    }
}
