package io.cleave.server.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.topic.Appended;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class PartBuilderTest {
    @Test
    void aRefusalNamesTheFirstBadKeyAndItsRecord() {
        Appended verdict = verdictOn("family.1", "family.2", "other.1", "other.2");

        assertThat(verdict.offset()).isEqualTo(2);
        assertThat(Objects.requireNonNull(Refusal.of(verdict)).message()).startsWith("for the key [other.1]: ");
    }

    @Test
    void aKeyOfAnyBytesIsShownShortAndPrintable() {
        assertThat(verdictOn("é\n" + "x".repeat(100_000)).twin())
                .startsWith("???x")
                .endsWith("...")
                .hasSizeLessThan(300);
    }

    private static Appended verdictOn(String... keys) {
        SimpleRecord[] records = Stream.of(keys)
                .map(key -> new SimpleRecord(key.getBytes(StandardCharsets.UTF_8), new byte[1]))
                .toArray(SimpleRecord[]::new);
        return PartBuilder.divide(
                        MemoryRecords.withRecords(Compression.NONE, records).buffer(), "family.")
                .verdict();
    }
}
