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
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins a feed's partition, a member's fed offset beside its marks, and the record that moves that offset. */
class FeedExamplesTest {
    private static final String FILE = "feeds.txt";
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final CarrierCursor CURSOR = new CarrierCursor(0, 1 << 21, 300);
    private static final PartitionRef FEED = PartitionRef.named("a._all").inLife(5);
    private static final PartitionRef MEMBER = PartitionRef.named("a.1", 2).inLife(6);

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
            Topic feed = Objects.requireNonNull(topics.get(FEED.hash()));
            Topic member = Objects.requireNonNull(topics.get(MEMBER.hash()));

            assertThat(feed.settings().isFeed()).isTrue();
            assertThat(feed.cursor()).isEqualTo(CURSOR);
            assertThat(FedOffset.of(member, FEED.life()))
                    .extracting(FedOffset::owedFrom, FedOffset::fedTo)
                    .containsExactly(0L, 130L);
            assertThat(CarrierMarks.of(member, 8)).isEqualTo(2);
            assertThat(member.partitioning().deleting()).isTrue();
        }
    }

    /** A copy that is resumed at an heir asks only for the topics with newer stamps. */
    @Test
    void aReplayedReceiptGivesItsMemberANewStamp() {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.FOURTH);
        Topic member = Topic.created(MEMBER);
        FedOffset fed = FedOffset.enrol(member, FEED.life(), log);
        ItemCodec.write(member, log.stamp(), FormatLevel.FOURTH, log.begin(RecordKind.TOPICS));
        log.end();
        log.flushEntry();
        long ofReceipt = log.stamp();
        fed.moveTo(130, member, log);
        log.flushEntry();

        Replay replay = new Replay(LOG, HashRanges.ALL);
        for (int id = 0; id < entries.size(); id++) {
            replay.apply(id, entries.get(id));
        }

        assertThat(replay.takeTopics(HashRange.ALL).stampOf(MEMBER.hash())).isEqualTo(ofReceipt);
    }

    private static Examples examples() {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.FOURTH);
        Topic feed = Topic.created(FEED);
        feed.configure(new TopicSettings(1, Map.of(TopicSetting.FEED, 1L)));
        feed.moveCursor(CURSOR);
        Topic member = Topic.created(MEMBER);
        FedOffset fed = FedOffset.enrol(member, FEED.life(), log);
        CarrierMarks.set(member, 8, 2);
        member.repartition(member.partitioning().beingDeleted());
        for (Topic topic : List.of(feed, member)) {
            ItemCodec.write(topic, 1, FormatLevel.FOURTH, log.begin(RecordKind.TOPICS));
            log.end();
        }
        fed.moveTo(130, member, log);
        log.flushEntry();
        return new Examples(FILE).add("entry", entries.get(0));
    }
}
