package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.CarrierCursor;
import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins a carrier's cursor, a member's marks, and the record that raises one. */
class CarrierExamplesTest {
    private static final String FILE = "carriers.txt";
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final CarrierCursor CURSOR = new CarrierCursor(-7, 1 << 21, 300);
    private static final PartitionRef CARRIER = PartitionRef.named("a.").inLife(5);
    private static final PartitionRef MEMBER = PartitionRef.named("a.1").inLife(6);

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
            Replay replay = new Replay(LOG, HashRanges.ALL);
            replay.apply(0, Objects.requireNonNull(Examples.readBytes(file).get("entry")));
            ItemMap topics = replay.takeTopics(HashRange.ALL);
            Topic carrier = Objects.requireNonNull(topics.get(CARRIER.hash()));
            Topic member = Objects.requireNonNull(topics.get(MEMBER.hash()));

            assertThat(carrier.settings().isCarrier()).isTrue();
            assertThat(carrier.cursor()).isEqualTo(CURSOR);
            assertThat(LongStream.of(-7, 8, 9).map(stream -> CarrierMarks.of(member, stream)))
                    .containsExactly(301L, 2L, CarrierMarks.NONE);
        }
    }

    private static Examples examples() {
        Topic carrier = Topic.created(CARRIER);
        carrier.configure(new TopicSettings(1, Map.of(TopicSetting.CARRIER, 1L)));
        carrier.moveCursor(CURSOR);
        Topic member = Topic.created(MEMBER);
        CarrierMarks.set(member, -7, 200);
        CarrierMarks.set(member, 8, 2);

        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.THIRD);
        for (Topic topic : List.of(carrier, member)) {
            ItemCodec.write(topic, 1, FormatLevel.THIRD, log.begin(RecordKind.TOPICS));
            log.end();
        }
        CarrierMarks.raise(member, -7, 301, log);
        log.flushEntry();
        return new Examples(FILE).add("entry", entries.get(0));
    }
}
