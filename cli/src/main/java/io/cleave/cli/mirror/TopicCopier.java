package io.cleave.cli.mirror;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.cleave.cli.mirror.CopyNotes.Note;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.server.admin.api.AdminException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Brings the copies of the topics that MirrorMaker leaves out up to date: at least once, and in each partition's order. */
final class TopicCopier {
    /** With that id it may write what MirrorMaker may, such as a compacted topic's old records without keys. */
    private static final Map<String, Object> PRODUCER = Map.of(
            "client.id",
            "cleave-command-as-MirrorSourceConnector",
            "compression.type",
            "gzip",
            "max.request.size",
            100 << 20,
            "buffer.memory",
            128 << 20);

    private static final int LOOKUPS_AT_ONCE = 100;

    /** @param problems a sentence for each topic or family whose copy isn't up to date */
    public record Outcome(long topics, long records, List<String> problems) {}

    private final Site source;
    private final Site target;
    private final String sourceAlias;
    private final SourceTopics all;
    private final KafkaAccess kafka;
    private final Problems problems = new Problems();
    private long topics;
    private long records;

    TopicCopier(Site source, Site target, String sourceAlias, SourceTopics all, KafkaAccess kafka) {
        this.source = source;
        this.target = target;
        this.sourceAlias = sourceAlias;
        this.all = all;
        this.kafka = kafka;
    }

    Outcome copy() {
        // The copies of an unlisted family's carriers and feed are unlisted. MirrorMaker fills those, but doesn't keep
        // them in shape.
        List<String> listed = all.listed().stream()
                .filter(topic -> all.isLeftOut(topic) || all.families().stream().anyMatch(topic::startsWith))
                .toList();
        Lists.partition(listed, Site.TOPICS_AT_ONCE).forEach(this::copyPortion);
        List<String> unlistedHere = all.families().isEmpty() ? List.of() : target.unlistedFamilies();
        for (String family : all.families()) {
            if (unlistedHere.stream().anyMatch(family::startsWith)) {
                all.forEachPortionOf(family, this::copyPortion);
            } else {
                problems.add(
                        ("The family %s isn't copied, since its members could make the list of topics here too long for clients."
                                        + " Declare it here first, with 'cleave family add %s --unlisted'.")
                                .formatted(family, family));
            }
        }
        return new Outcome(topics, records, problems.sentences());
    }

    /** One that fails is gone through topic by topic, so that no topic holds up another. */
    private void copyPortion(List<String> names) {
        topics += names.stream().filter(all::isLeftOut).count();
        if (names.size() > 1 && attempt(names).isEmpty()) {
            return;
        }
        for (String topic : names) {
            attempt(List.of(topic)).ifPresent(reason -> {
                problems.add("The topic %s couldn't be copied: %s".formatted(topic, reason));
                // This ends the run if a site is away, when every topic would wait for its own timeout.
                Stream.of(source, target)
                        .forEach(site ->
                                KafkaAccess.await(site.admin().describeCluster().nodes()));
            });
        }
    }

    /** Why it has failed, if it has. */
    private Optional<String> attempt(List<String> names) {
        try {
            Map<String, Site.Shape> originals = source.shapesOf(names);
            new TopicShaper(source, target).follow(originals);
            catchUp(Maps.filterKeys(originals, all::isLeftOut));
            return Optional.empty();
        } catch (KafkaException | AdminException e) {
            return Optional.of(String.valueOf(
                    KafkaAccess.explain(e).map(Exception::getMessage).orElse(e.getMessage())));
        }
    }

    private void catchUp(Map<String, Site.Shape> originals) {
        CopyNotes notes = CopyNotes.of(source, target, sourceAlias, originals);
        List<TopicPartition> partitions = Site.partitionsOf(Maps.filterKeys(originals, notes.ids()::containsKey));
        Map<TopicPartition, Note> noted = notes.read(partitions);
        Map<TopicPartition, Long> from = new HashMap<>(source.consumer().beginningOffsets(partitions));
        Map<TopicPartition, Long> ends = source.consumer().endOffsets(partitions);
        noted.forEach((partition, note) -> from.merge(partition, note.next(), Math::max));
        from.entrySet().removeAll(ends.entrySet());
        // This keeps notes from expiring, and voids those that don't hold. And if none can be written, no record is
        // copied again in every run.
        from.keySet().forEach(partition -> noted.putIfAbsent(partition, Note.NOTHING));
        notes.write(noted);
        if (!from.isEmpty()) {
            transfer(notes, from, Maps.filterKeys(ends, from::containsKey));
        }
        Map<String, String> after =
                CopyNotes.of(source, target, sourceAlias, originals).ids();
        originals.keySet().stream()
                .filter(topic -> !after.containsKey(topic)
                        || !after.get(topic).equals(notes.ids().get(topic)))
                .forEach(topic -> problems.add(
                        "The copy of the topic %s was deleted meanwhile. The next run copies it from its start."
                                .formatted(topic)));
    }

    /** The first failure ends the producer, so that nothing is stored behind a missing record. */
    private void transfer(CopyNotes notes, Map<TopicPartition, Long> from, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Note> reached = new ConcurrentHashMap<>();
        AtomicReference<Exception> failure = new AtomicReference<>();
        try (KafkaProducer<byte[], byte[]> producer = kafka.producer(PRODUCER)) {
            lookUp(from.keySet(), producer);
            source.read(from, ends, record -> {
                TopicPartition partition = Site.partitionOf(record);
                long next = record.offset() + 1;
                long digest = Mark.of(record).digest();
                var unused = producer.send(copyOf(record), (stored, refusal) -> {
                    if (refusal != null && failure.compareAndSet(null, refusal)) {
                        producer.close(Duration.ZERO);
                    } else if (failure.get() == null) {
                        reached.put(partition, new Note(next, digest, stored.offset() + 1));
                        records++;
                    }
                });
                return true;
            });
        } catch (KafkaException | AdminException | IllegalStateException e) {
            failure.compareAndSet(null, e);
        }
        notes.write(reached);
        if (failure.get() != null) {
            throw new KafkaException(failure.get());
        }
    }

    /** A send waits for its topic's metadata, so one thread would ask about each topic by itself. A failure shows again in the send. */
    private void lookUp(Set<TopicPartition> partitions, KafkaProducer<byte[], byte[]> producer) {
        ExecutorService threads = Executors.newFixedThreadPool(LOOKUPS_AT_ONCE);
        partitions.stream().map(TopicPartition::topic).distinct().forEach(topic -> {
            var unused = threads.submit(() -> producer.partitionsFor(topic));
        });
        MoreExecutors.shutdownAndAwaitTermination(threads, target.timeout());
    }

    private static ProducerRecord<byte[], byte[]> copyOf(ConsumerRecord<byte[], byte[]> record) {
        return new ProducerRecord<>(
                record.topic(),
                record.partition(),
                record.timestamp() < 0 ? null : record.timestamp(),
                record.key(),
                record.value(),
                record.headers());
    }
}
