package io.cleave.cli.topic;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.util.ConfigException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "consume",
        description =
                "Prints a topic's records, one on each line, up to where the topic ends now. With -o json each line is an object.",
        footer = {
            "%nExamples:",
            "  cleave topic consume orders/eu",
            "  cleave topic consume orders/eu --from latest --follow",
            "  cleave topic consume orders/eu --group billing --max 100"
        })
final class ConsumeCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final String EARLIEST = "earliest";

    @Parameters(paramLabel = "NAME")
    private String topic;

    @Option(
            names = "--from",
            paramLabel = "earliest|latest|OFFSET",
            defaultValue = "earliest",
            description = "Where to start in each partition for which --group has no offset. Default: earliest.")
    private String from;

    @Option(names = "--partition", paramLabel = "N", description = "Only this one of the topic's partitions.")
    private @Nullable Integer partition;

    @Option(
            names = {"-f", "--follow"},
            description = "Go on printing new records, until Ctrl-C.")
    private boolean follow;

    @Option(names = "--max", paramLabel = "N", description = "Stop after this many records.")
    private long left = Long.MAX_VALUE;

    @Option(
            names = "--group",
            paramLabel = "ID",
            description =
                    "Start at this group's offsets, and commit what has been printed. The group must have no members.")
    private @Nullable String group;

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "Print each key, and then this, before the value.")
    private @Nullable String keySeparator;

    @Mixin
    private KafkaAccess kafka;

    @Override
    public Integer call() {
        if (!from.matches("earliest|latest|[0-9]{1,18}")) {
            throw new ConfigException("--from takes earliest, latest or an offset, not '" + from + "'");
        }
        try (var consumer = kafka.consumer(group)) {
            takeOn(partitions(consumer), from, consumer);
            return print(consumer, new RecordPrinter(kafka.terminal(), keySeparator));
        } catch (CommitFailedException e) {
            throw AdminException.invalid("the group '" + group + "' has members, and only they may commit its offsets");
        }
    }

    private List<TopicPartition> partitions(KafkaConsumer<byte[], byte[]> consumer) {
        int count = consumer.partitionsFor(topic).size();
        if (count == 0) {
            throw TopicReport.noSuchTopic(topic);
        }
        if (partition != null) {
            TopicReport.checkPartition(topic, partition, count);
            return List.of(new TopicPartition(topic, partition));
        }
        return IntStream.range(0, count)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    /** Goes on reading those that it has, and starts the others where {@code place} says. */
    private void takeOn(List<TopicPartition> all, String place, KafkaConsumer<byte[], byte[]> consumer) {
        Set<TopicPartition> partitions = new HashSet<>(all);
        partitions.removeAll(consumer.assignment());
        if (partitions.isEmpty()) {
            return;
        }
        consumer.assign(all);
        Map<TopicPartition, Long> starts = consumer.beginningOffsets(partitions);
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
        Map<TopicPartition, OffsetAndMetadata> committed = group == null ? Map.of() : consumer.committed(partitions);
        Map<TopicPartition, OffsetAndMetadata> first = new HashMap<>();
        starts.forEach((each, start) -> {
            long end = ends.getOrDefault(each, start);
            OffsetAndMetadata resumed = committed.get(each);
            long wanted = resumed != null ? resumed.offset() : offsetAt(place, start, end);
            if (wanted < start) {
                kafka.terminal()
                        .aside("cleave: partition %d has no records before offset %d any more\n"
                                .formatted(each.partition(), start));
            }
            long offset = Math.max(start, Math.min(wanted, end));
            consumer.seek(each, offset);
            if (resumed == null) {
                first.put(each, new OffsetAndMetadata(offset));
            }
        });
        // The next run would otherwise skip to a later end in the partitions from which this one prints nothing.
        if (group != null && !place.equals(EARLIEST) && !first.isEmpty()) {
            consumer.commitSync(first);
        }
    }

    private static long offsetAt(String place, long start, long end) {
        return switch (place) {
            case EARLIEST -> start;
            case "latest" -> end;
            default -> Long.parseLong(place);
        };
    }

    private int print(KafkaConsumer<byte[], byte[]> consumer, RecordPrinter printer) {
        Map<TopicPartition, Long> ends = follow ? Map.of() : consumer.endOffsets(consumer.assignment());
        long progressAtNanos = System.nanoTime();
        long pauseNanos = 0;
        while (left > 0 && (follow || hasUnread(consumer, ends))) {
            if (follow) {
                takeOn(partitions(consumer), EARLIEST, consumer);
            }
            Map<TopicPartition, OffsetAndMetadata> printed = new HashMap<>();
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
                TopicPartition source = new TopicPartition(topic, record.partition());
                if (left > 0 && record.offset() < ends.getOrDefault(source, Long.MAX_VALUE)) {
                    left--;
                    printer.print(record);
                    printed.put(source, new OffsetAndMetadata(record.offset() + 1));
                }
            }
            if (!printer.flush()) {
                kafka.terminal().aside("cleave: can't write the records, so they are incomplete\n");
                return ExitCodes.REFUSED;
            }
            if (group != null && !printed.isEmpty()) {
                consumer.commitSync(printed);
            }
            if (!printed.isEmpty()) {
                // Only now, since the time spent waiting for a slow pipe isn't the cluster's.
                progressAtNanos = System.nanoTime();
                pauseNanos = 0;
            } else if (!follow) {
                pauseNanos = Math.max(pauseNanos, announcedPauseNanos(consumer));
                if (System.nanoTime() - progressAtNanos - pauseNanos
                        > kafka.terminal().timeout().toNanos()) {
                    throw AdminException.unavailable(
                            "the rest of the records didn't come in time; 'cleave status' may say why");
                }
            }
        }
        return ExitCodes.OK;
    }

    /** The longest that a node has lately told it to wait, because of its token's read rate. */
    private static long announcedPauseNanos(KafkaConsumer<byte[], byte[]> consumer) {
        return consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("fetch-throttle-time-max"))
                .mapToLong(metric -> Duration.ofMillis(((Number) metric.metricValue()).longValue())
                        .toNanos())
                .max()
                .orElse(0);
    }

    private static boolean hasUnread(KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> ends) {
        List<TopicPartition> finished = ends.entrySet().stream()
                .filter(end -> consumer.position(end.getKey()) >= end.getValue())
                .map(Map.Entry::getKey)
                .toList();
        consumer.pause(finished);
        return finished.size() < ends.size();
    }
}
