package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupChange;
import io.cleave.core.group.GroupCoordinator;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Abort;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicTransactions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins what topics and groups store of transactions: whole, and as changes. */
class ParticipantExamplesTest {
    private static final String FILE = "participants.txt";
    private static final long LOG = new Incarnation(1, 2).logId();
    private static final PartitionRef TOPIC = PartitionRef.named("orders").inLife(5);
    private static final String GROUP = "billing";
    private static final OffsetKey KEY = new OffsetKey("orders", 0);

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
            byte[] entry = Objects.requireNonNull(Examples.readBytes(file).get("entry"));
            Replay replay = new Replay(LOG, HashRanges.ALL);
            replay.apply(0, entry);
            ItemMap items = replay.takeTopics(HashRange.ALL);
            Topic topic = Objects.requireNonNull(items.get(TOPIC.hash()));
            Group group = Objects.requireNonNull(items.group(GroupIds.hash(GROUP)));
            List<GroupResponse.Fetched> fetched = new ArrayList<>();
            new GroupRequest.FetchOffsets(GROUP, null)
                    .serve(new GroupCoordinator(group, true, new Random(1), 0), fetched::add);

            assertThat(topic.openTransactions()).containsExactly(transactionOf(4));
            assertThat(topic.view().stable()).isEqualTo(3);
            assertThat(topic.view().abortsIn(readerOf(entry), 0, 3).join())
                    .containsExactly(new Abort(1, 0, 4, 1), new Abort(3, 2, 6, 3));
            assertThat(group.openTransactions()).containsExactly(transactionOf(2));
            assertThat(fetched.get(0).offsets()).containsOnly(Map.entry(KEY, offsetOf(1)));
        }
    }

    private static Examples examples() {
        List<byte[]> entries = new ArrayList<>();
        OwnLog log = ListWriter.log(LOG, entries);
        log.raiseFormatLevel(FormatLevel.FOURTH);
        Topic topic = Topic.created(TOPIC);
        writeWhole(topic, log);
        for (int producer = 1; producer <= 4; producer++) {
            TopicTransactions.begin(topic, transactionOf(producer), log);
            topic.store(new Append(TOPIC, false, producer, 300, 0, 1, 5, ByteBuffer.allocate(1)), log, 0);
        }
        TopicTransactions.end(topic, 1, false, BatchFormat.OPAQUE, log, 0);
        writeWhole(topic, log);
        TopicTransactions.end(topic, 2, true, BatchFormat.OPAQUE, log, 0);
        TopicTransactions.end(topic, 3, false, BatchFormat.OPAQUE, log, 0);

        Group group = Group.created(GROUP);
        pending(1).forEach(change -> change.applyTo(group));
        writeWhole(group, log);
        ByteWriter changes = log.begin(RecordKind.GROUP).int64(group.hash());
        pending(2).forEach(change -> change.writeTo(changes));
        new GroupChange.End(1, true).writeTo(changes);
        log.end();
        log.flushEntry();
        return new Examples(FILE).add("entry", entries.get(0));
    }

    private static void writeWhole(RingItem item, OwnLog log) {
        ItemCodec.write(item, 1, FormatLevel.FOURTH, log.begin(RecordKind.TOPICS));
        log.end();
    }

    private static List<GroupChange> pending(long producer) {
        return List.of(
                new GroupChange.Begin(transactionOf(producer)),
                new GroupChange.PutPending(producer, new GroupChange.PutOffset(KEY, offsetOf(producer), 10)));
    }

    private static CommittedOffset offsetOf(long producer) {
        return new CommittedOffset(100 + producer, 5, "note", 77);
    }

    private static TransactionRef transactionOf(long producer) {
        return new TransactionRef(-7, producer, 300, 1000 + producer);
    }

    private static LogReader readerOf(byte[] only) {
        return new WholeEntries() {
            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return CompletableFuture.completedFuture(only);
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return CompletableFuture.completedFuture(0L);
            }
        };
    }
}
