package io.cleave.cli.topic;

import com.google.common.collect.Iterators;
import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.server.admin.api.AdminException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "produce",
        description =
                "Appends the given values, or else each line of the input, which only a line feed ends. It creates the topic if need be, and exits with 0 once all are saved.",
        footer = {
            "%nExamples:",
            "  cleave topic produce orders/eu hello",
            "  cleave topic produce orders/eu --key-separator : < orders.txt"
        })
final class ProduceCommand implements Callable<Integer> {
    /** It maps bytes to characters one to one, so lines pass through unchanged whatever their encoding. */
    private static final Charset BYTES = StandardCharsets.ISO_8859_1;

    /** The one with which Java has decoded the command line. */
    private static final Charset ARGUMENTS = Charset.forName(System.getProperty("sun.jnu.encoding", "UTF-8"));

    public record Produced(String topic, long records) {}

    @Parameters(index = "0", paramLabel = "NAME")
    private String topic;

    @Parameters(index = "1..*", paramLabel = "VALUE")
    private List<String> values = List.of();

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "What comes before this in a line is the record's key. A line without it has none.")
    private @Nullable String keySeparator;

    @Option(
            names = "--partition",
            paramLabel = "N",
            description = "Which of the topic's partitions. Default: by the key, as Kafka's Java producer chooses.")
    private @Nullable Integer partition;

    @Mixin
    private KafkaAccess kafka;

    @Override
    public Integer call() throws Exception {
        Iterator<String> lines = values.isEmpty()
                ? new InputLines(System.in)
                : values.stream().map(ProduceCommand::asBytes).iterator();
        checkPartition();
        OrderedSender sender = new OrderedSender(kafka.producer());
        Optional<Exception> failure = sender.sendAll(Iterators.transform(lines, this::recordOf));
        if (failure.isPresent()) {
            kafka.terminal()
                    .aside(
                            "cleave: stopped at the first failure, with the first %s saved. The next %s may or may not be, and nothing later was sent\n"
                                    .formatted(
                                            Columns.counted(sender.saved(), "record"),
                                            Columns.counted(sender.sent() - sender.saved(), "record")));
            throw failure.get();
        }
        kafka.terminal()
                .show(
                        new Produced(topic, sender.saved()),
                        produced ->
                                "Appended %s to %s.".formatted(Columns.counted(produced.records(), "record"), topic));
        return ExitCodes.OK;
    }

    /**
     * The producer would wait for the partition to appear, and then report a timeout. Asking it would create the topic,
     * with partition 0 alone, so a consumer is asked.
     */
    private void checkPartition() {
        if (partition != null && partition != 0) {
            try (var consumer = kafka.consumer(null)) {
                int count = consumer.partitionsFor(topic).size();
                if (count == 0) {
                    throw AdminException.unknown(
                            "there is no topic '%s'; create it with the partitions that it needs".formatted(topic));
                }
                TopicReport.checkPartition(topic, partition, count);
            }
        }
    }

    private ProducerRecord<byte[], byte[]> recordOf(String line) {
        String separator = keySeparator == null ? "" : asBytes(keySeparator);
        int at = separator.isEmpty() ? -1 : line.indexOf(separator);
        byte[] key = at < 0 ? null : line.substring(0, at).getBytes(BYTES);
        String value = at < 0 ? line : line.substring(at + separator.length());
        return new ProducerRecord<>(topic, partition, key, value.getBytes(BYTES));
    }

    private static String asBytes(String argument) {
        return new String(argument.getBytes(ARGUMENTS), BYTES);
    }
}
