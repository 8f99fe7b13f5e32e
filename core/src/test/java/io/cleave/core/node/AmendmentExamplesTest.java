package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.Entry;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAmendments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins the records that change a topic without repeating its producers. */
class AmendmentExamplesTest {
    private static final String FILE = "amendments.txt";
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final PartitionRef TOPIC = PartitionRef.named("orders").inLife(5);
    private static final Append BATCH = new Append("orders", TOPIC.hash(), 7, 0, 0, 3, 0, ByteBuffer.allocate(1));
    private static final ClientConnection ASKER = new ClientConnection(1, 2, 3, ClientConnection.Route.DIRECT);
    private static final Change CREATION = Change.of(Change.Kind.CREATION);

    @BeforeAll
    static void write() throws IOException {
        examples().saveIfRegenerating();
    }

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        examples().check();
    }

    @Test
    void aReplayKeepsTheProducersOfEveryVersion() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Replay replay = new Replay(LOG, HashRanges.ALL);
            replay.apply(0, Objects.requireNonNull(Examples.readBytes(file).get("entry")));
            Topic topic =
                    Objects.requireNonNull(replay.takeTopics(HashRange.ALL).get(TOPIC.hash()));

            assertThat(topic.start()).isEqualTo(2);
            assertThat(topic.answerWithoutStoring(BATCH)).isEqualTo(new Appended(Outcome.OK, 0));
            assertThat(Objects.requireNonNull(topic.changes()).wasLastChangedOver(ASKER, CREATION))
                    .isTrue();
        }
    }

    private static Examples examples() {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.FIFTH);
        Topic topic = Topic.created(TOPIC);
        ItemCodec.write(topic, 1, FormatLevel.FIFTH, log.begin(RecordKind.TOPICS));
        log.end();
        topic.store(BATCH, log, 0);
        topic.deleteBefore(2);
        TopicAmendments.writeWithoutProducers(topic, log);
        TopicAmendments.writeNotes(
                topic, List.of(new Entry(CREATION, 50, ASKER, 10, 40, 40, false)), ChangeRecord.USUAL_ENTRIES, log);
        log.flushEntry();
        return new Examples(FILE).add("entry", entries.get(0));
    }
}
