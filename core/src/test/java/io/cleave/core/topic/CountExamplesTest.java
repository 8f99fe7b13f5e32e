package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Pins a partition that holds its topic's count. */
class CountExamplesTest {
    private static final String FILE = "partition-counts.txt";
    private static final Map<String, TopicSettings> SETTINGS = new TreeMap<>(Map.of(
            "without settings", TopicSettings.NONE.withPartitions(3),
            "with settings", new TopicSettings(2, Map.of(TopicSetting.RETENTION_MS, 9L)).withPartitions(1024)));

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        Examples written = new Examples(FILE);
        SETTINGS.forEach((name, settings) -> written.add(name, bytesOf(settings, FormatLevel.SECOND)));
        written.saveIfRegenerating();
        written.check();
    }

    @Test
    void everyVersionIsReadWhole() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Map<String, byte[]> examples = Examples.readBytes(file);
            SETTINGS.forEach((name, settings) -> {
                Topic read = (Topic) ItemCodec.read(new ByteReader(Objects.requireNonNull(examples.get(name))))
                        .item();
                assertThat(read.settings()).isEqualTo(settings);
            });
        }
    }

    @Test
    void theFirstLevelStoresNoCount() {
        SETTINGS.values()
                .forEach(settings -> assertThat(bytesOf(settings, FormatLevel.FIRST))
                        .isEqualTo(bytesOf(settings.withPartitions(0), FormatLevel.FIRST)));
    }

    private static byte[] bytesOf(TopicSettings settings, int level) {
        Topic partition = Topic.created(PartitionRef.named("wide", 2).inLife(77));
        partition.configure(settings);
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(partition, 5, level, out);
        return out.toBytes();
    }
}
