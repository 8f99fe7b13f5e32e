package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Gaps;
import io.cleave.core.archive.Provenance;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.Expired;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.CompactionState;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicRetention;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins a kept topic: its archive and counters, the later settings, and its blocks, directories and catalogue. */
class ArchiveExamplesTest {
    private static final String FILE = "archives.txt";
    private static final int ARCHIVED = 11;
    private static final TopicSettings SETTINGS = new TopicSettings(
            3,
            EnumSet.range(TopicSetting.RETENTION_BYTES, TopicSetting.REMOTE_STORAGE_ENABLE).stream()
                    .collect(Collectors.toMap(
                            setting -> setting, setting -> 40L + setting.key().length())));

    private static final Archive WITH_A_GAP =
            new Archive(1, 9, 90, Cleaned.NOTHING, Extent.gap(4, 9, 5), List.of(), new Gaps(4, 9));

    private static final Archive WITH_PURGES =
            new Archive(1, 9, 90, new Cleaned(8, 9, 0, 6, 7, 3), Extent.gap(4, 9, 5), List.of(), new Gaps(4, 9));
    private static final ArchiveRecords RECORDS = new ArchiveRecords(11, 77);
    private static final Provenance PROVENANCE = new Provenance(2, 8, 3);

    @BeforeAll
    static void write() throws IOException {
        examples().saveIfRegenerating();
    }

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        examples().check();
    }

    @Test
    void everyVersionIsReadWhole() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Map<String, byte[]> examples = Examples.readBytes(file);
            LoneTopic logs = new LoneTopic();
            Replay replay = new Replay(LoneTopic.LOG, HashRanges.ALL);
            for (int entry = 0; examples.containsKey("entry " + entry); entry++) {
                logs.entries.add(examples.get("entry " + entry));
                replay.apply(entry, logs.entries.get(entry));
            }
            LongStream.range(0, ARCHIVED)
                    .forEach(entry -> logs.unreadable.put(entry, new Expired(LoneTopic.LOG, entry)));

            Topic topic = (Topic) ItemCodec.read(new ByteReader(Objects.requireNonNull(examples.get("topic"))))
                    .item();

            if (examples.containsKey("gap")) {
                assertThat(Archive.read(new ByteReader(examples.get("gap")))).isEqualTo(WITH_A_GAP);
            }
            if (examples.containsKey("purges")) {
                assertThat(Archive.read(new ByteReader(examples.get("purges")))).isEqualTo(WITH_PURGES);
                logs.entries.add(Objects.requireNonNull(examples.get("provenance")));
                byte[] block = logs.readRecord(LoneTopic.LOG, logs.entries.size() - 1, EntryHeader.BYTES)
                        .join();
                assertThat(RECORDS.blockIn(block, StoredBatch::new).provenance())
                        .isEqualTo(PROVENANCE);
            }
            for (int bytes : examples.containsKey("packed block of 1") ? List.of(1, 1000) : List.<Integer>of()) {
                byte[] block = Objects.requireNonNull(examples.get("packed block of " + bytes));
                assertThat(ArchiveRecords.isSoundInPack(block)).isTrue();
                assertThat(RECORDS.blockIn(block, StoredBatch::new).batches())
                        .singleElement()
                        .extracting(StoredBatch::batch)
                        .isEqualTo(new byte[bytes]);
            }
            assertThat(topic.settings()).isEqualTo(SETTINGS);
            assertThat(LoneTopic.read(topic.view(), logs))
                    .isEqualTo(IntStream.rangeClosed(0, ARCHIVED).boxed().toList());
            assertThat(topic.keptView().archive().cleaned().to()).isEqualTo(9);
            assertThat(new CompactionState(topic, topic.keptView().archive()).oldEnoughBefore())
                    .isEqualTo(ARCHIVED);
        }
    }

    private static Examples examples() {
        LoneTopic lone = new LoneTopic();
        lone.topic.configure(SETTINGS);
        lone.append(ARCHIVED);
        lone.rewrite(0, new RewritePlan.Pass(9, 0, 0));
        CompactionState compaction =
                new CompactionState(lone.topic, lone.topic.keptView().archive());
        compaction.countAges(0, 0);
        lone.append(1);
        compaction.countAges(Duration.ofSeconds(1).toNanos(), 1000);
        TopicRetention.apply(lone.topic, TopicSettings.UNLIMITED, 0, 0);

        ByteWriter stored = new ByteWriter(0);
        ItemCodec.write(lone.topic, 5, FormatLevel.THIRD, stored);
        Examples written = new Examples(FILE).add("topic", stored.toBytes());
        for (int entry = 0; entry < lone.entries.size(); entry++) {
            written.add("entry " + entry, lone.entries.get(entry));
        }
        ByteWriter withGap = new ByteWriter(0);
        WITH_A_GAP.writeTo(withGap);
        ByteWriter withPurges = new ByteWriter(0);
        WITH_PURGES.writeTo(withPurges);
        return written.add("gap", withGap.toBytes())
                .add("purges", withPurges.toBytes())
                .add("provenance", entryWithProvenance())
                .add("packed block of 1", packedBlockOf(1))
                .add("packed block of 1000", packedBlockOf(1000));
    }

    /** Only the longer one is compressed. */
    private static byte[] packedBlockOf(int bytes) {
        LoneTopic lone = new LoneTopic();
        lone.log.raiseFormatLevel(FormatLevel.EIGHTH);
        ByteWriter block = RECORDS.begin();
        ArchiveRecords.addBatch(block, 4, 1, new byte[bytes]);
        RecordPosition position = lone.write(PackTiers.NONE, RecordKind.PACKED_BLOCK, RECORDS.finishPacked(block))
                .join();
        return lone.readRecord(position.logId(), position.entry(), position.at())
                .join();
    }

    private static byte[] entryWithProvenance() {
        LoneTopic lone = new LoneTopic();
        lone.log.raiseFormatLevel(FormatLevel.SIXTH);
        ByteWriter block = RECORDS.begin();
        ArchiveRecords.addBatch(block, 4, 1, new byte[] {4});
        ArchiveRecords.addProvenance(block, PROVENANCE);
        return lone.entries.get((int) lone.write(PackTiers.NONE, RecordKind.BLOCK, ArchiveRecords.finish(block))
                .join()
                .entry());
    }
}
