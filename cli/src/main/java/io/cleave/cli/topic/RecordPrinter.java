package io.cleave.cli.topic;

import io.cleave.cli.terminal.Terminal;
import io.cleave.server.admin.api.Json;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Prints records to the standard output: byte for byte into a pipe, without control characters to a terminal, or as JSON. */
final class RecordPrinter {
    /** Bytes that aren't UTF-8 are replaced. */
    public record Line(
            int partition,
            long offset,
            long timestamp,
            @Nullable String key,
            @Nullable String value,
            List<HeaderText> headers) {}

    public record HeaderText(String key, @Nullable String value) {}

    private final Terminal terminal;
    private final @Nullable String keySeparator;
    private final ByteArrayOutputStream pending = new ByteArrayOutputStream();

    RecordPrinter(Terminal terminal, @Nullable String keySeparator) {
        this.terminal = terminal;
        this.keySeparator = keySeparator;
    }

    void print(ConsumerRecord<byte[], byte[]> record) {
        if (terminal.isForPeople()) {
            if (keySeparator != null) {
                addData(record.key());
                add(keySeparator);
            }
            addData(record.value() == null ? "null".getBytes(StandardCharsets.UTF_8) : record.value());
        } else {
            List<HeaderText> headers = Arrays.stream(record.headers().toArray())
                    .map(header -> new HeaderText(header.key(), text(header.value())))
                    .toList();
            add(Json.writeLine(new Line(
                    record.partition(),
                    record.offset(),
                    record.timestamp(),
                    text(record.key()),
                    text(record.value()),
                    headers)));
        }
        add("\n");
    }

    /** False if the output is full or closed, which throws nothing. */
    boolean flush() {
        System.out.writeBytes(pending.toByteArray());
        pending.reset();
        return !System.out.checkError();
    }

    private void addData(byte @Nullable [] data) {
        if (data != null && terminal.isLive()) {
            add(Terminal.printable(new String(data, StandardCharsets.UTF_8)));
        } else if (data != null) {
            pending.writeBytes(data);
        }
    }

    private void add(String text) {
        pending.writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    private static @Nullable String text(byte @Nullable [] data) {
        return data == null ? null : new String(data, StandardCharsets.UTF_8);
    }
}
