package io.cleave.cli.mirror;

import com.google.common.collect.Maps;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.core.ring.PartitionRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * How far {@link TopicCopier} has got in some of the source's topics. The notes are groups' offsets at the target. Each names the ids of the
 * original and of the copy, so it doesn't count for a later topic of that name at either end. It also names the target's last loss, which
 * may have taken records from the middle of the copy.
 *
 * @param ids those ids, for the topics that have a copy
 */
record CopyNotes(Site source, Site target, String sourceAlias, Map<String, String> ids) {
    static final String GROUP_ENDING = ".mirror-progress";

    /** A group has room for 8,000 notes or more. Names that are listed together have their hashes' first bits in common. */
    private static final int GROUP_BITS = 10;

    private static final Pattern TEXT = Pattern.compile("(\\S+ \\S+) (\\p{XDigit}{1,16}) (\\d{1,18})");

    /**
     * A restore or an accepted loss gives a topic's offsets out again under the same id, so a note says more than an offset.
     *
     * @param next the offset behind the last record that has been copied
     * @param digest of that record
     * @param copyEnd the offset behind its copy
     */
    record Note(long next, long digest, long copyEnd) {
        static final Note NOTHING = new Note(0, 0, 0);
    }

    static CopyNotes of(Site source, Site target, String sourceAlias, Map<String, Site.Shape> originals) {
        String loss = target.lastLoss();
        String sinceLoss = loss.equals(Site.NO_LOSS) ? "" : "/" + loss;
        Map<String, String> ids = new HashMap<>();
        target.shapesOf(originals.keySet())
                .forEach((topic, copy) -> ids.put(
                        topic, Objects.requireNonNull(originals.get(topic)).id() + " " + copy.id() + sinceLoss));
        return new CopyNotes(source, target, sourceAlias, ids);
    }

    /** Only those whose last record both sites still have. */
    Map<TopicPartition, Note> read(Collection<TopicPartition> partitions) {
        Map<TopicPartition, Note> notes = fetch(partitions);
        Map<TopicPartition, Mark> lasts = source.recordsBefore(Maps.transformValues(notes, Note::next));
        Map<TopicPartition, Long> copyEnds = target.consumer().endOffsets(lasts.keySet());
        notes.entrySet().removeIf(note -> {
            Mark last = lasts.get(note.getKey());
            return last == null
                    || last.digest() != note.getValue().digest()
                    || copyEnds.getOrDefault(note.getKey(), 0L)
                            < note.getValue().copyEnd();
        });
        return notes;
    }

    void write(Map<TopicPartition, Note> notes) {
        Map<String, Map<TopicPartition, OffsetAndMetadata>> byGroup = new HashMap<>();
        notes.forEach((partition, note) -> {
            String text = "%s %x %s".formatted(ids.get(partition.topic()), note.digest(), note.copyEnd());
            byGroup.computeIfAbsent(groupOf(partition), any -> new HashMap<>())
                    .put(partition, new OffsetAndMetadata(note.next(), text));
        });
        byGroup.entrySet().stream()
                .map(group -> target.admin()
                        .alterConsumerGroupOffsets(group.getKey(), group.getValue())
                        .all())
                .toList()
                .forEach(KafkaAccess::await);
    }

    private Map<TopicPartition, Note> fetch(Collection<TopicPartition> partitions) {
        var answers = partitions.stream()
                .filter(each -> ids.containsKey(each.topic()))
                .collect(Collectors.groupingBy(this::groupOf))
                .entrySet()
                .stream()
                .map(group -> target.admin()
                        .listConsumerGroupOffsets(Map.of(
                                group.getKey(), new ListConsumerGroupOffsetsSpec().topicPartitions(group.getValue())))
                        .partitionsToOffsetAndMetadata())
                .toList();
        Map<TopicPartition, Note> notes = new HashMap<>();
        answers.forEach(answer -> KafkaAccess.await(answer).forEach((partition, commit) -> {
            Matcher text = TEXT.matcher(commit == null ? "" : commit.metadata());
            if (commit != null && text.matches() && text.group(1).equals(ids.get(partition.topic()))) {
                notes.put(
                        partition,
                        new Note(
                                commit.offset(),
                                Long.parseUnsignedLong(text.group(2), 16),
                                Long.parseLong(text.group(3))));
            }
        }));
        return notes;
    }

    private String groupOf(TopicPartition partition) {
        long hash = PartitionRef.named(partition.topic()).hash();
        return "%s.%03x%s".formatted(sourceAlias, hash >>> (Long.SIZE - GROUP_BITS), GROUP_ENDING);
    }
}
