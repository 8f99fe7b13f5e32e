package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupChange;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.state.Stage;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Partitioning;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.TopicRetention;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins what a node encodes by hand: log entries with each kind of record, topics' state and index, and names' hashes. */
class LogExamplesTest {
    private static final String FILE = "log-entries.txt";
    private static final long SOURCE = new Incarnation(1, 2).logId();
    private static final long DESTINATION = new Incarnation(3, 4).logId();
    private static final long NOW_MS = 1_700_000_000_000L;
    private static final long PRODUCER = 0x0102030405060708L;

    /** Enough to fill an index node with pointers into both logs. */
    private static final int BATCHES = 18;

    private static final int BATCHES_BEFORE_THE_MOVE = 3;

    private static final GroupMember MEMBER = new GroupMember(
            "member",
            "instance",
            new GroupMember.Client("client", "host", 45_000, 300_000),
            List.of("range"),
            99,
            Bytes.wrap(new byte[] {1, 2}));

    private static final TopicInfo WIDE = new TopicInfo("wide", 0x1122334455667788L, 3);
    private static final Partitioning PARTITIONING = new Partitioning(3, 5, true, 4);
    private static final TopicSettings SETTINGS = new TopicSettings(
            3,
            TopicSetting.allAt(FormatLevel.FIRST).stream()
                    .collect(Collectors.toMap(
                            setting -> setting, setting -> 1000L + setting.key().length())),
            Map.of(TopicSetting.RETENTION_MS, (5L << 32) + 7));

    private static Examples written;

    @BeforeAll
    static void write() throws IOException {
        List<byte[]> source = new ArrayList<>();
        byte[] chunk = writeSource(ListWriter.log(SOURCE, source));
        List<byte[]> destination = new ArrayList<>();
        writeDestination(ListWriter.log(DESTINATION, destination), chunk);

        written = new Examples(FILE).add("hand-over chunk", chunk).add(nameOf(SOURCE, 0), source.get(0));
        for (int entry = 0; entry < destination.size(); entry++) {
            written.add(nameOf(DESTINATION, entry), destination.get(entry));
        }
        written.saveIfRegenerating();
    }

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        written.check();
    }

    @Test
    void everyKindOfRecordHasAnExample() throws IOException {
        Map<String, byte[]> examples = Examples.readBytes(Examples.current(FILE));
        // The features' own tests of examples have these.
        Set<RecordKind> found = EnumSet.of(
                RecordKind.NOTES,
                RecordKind.AMENDED,
                RecordKind.EARLY_INDEX,
                RecordKind.BLOCK,
                RecordKind.PACKED_BLOCK,
                RecordKind.EXTENTS,
                RecordKind.MARK,
                RecordKind.CONTINUE,
                RecordKind.FED,
                RecordKind.TRANSACTOR,
                RecordKind.BEGIN,
                RecordKind.COMMIT,
                RecordKind.ABORT);
        for (byte[] entry : destinationsEntries(examples)) {
            ByteReader in = new ByteReader(entry);
            EntryHeader.read(in);
            while (in.remaining() > 0) {
                found.add(RecordKind.read(in.slice(in.int32())));
            }
        }
        assertThat(found).as("the kinds that writeDestination writes").containsExactly(RecordKind.values());
    }

    @Test
    void anHeirAndAReaderUnderstandEveryVersion() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Map<String, byte[]> examples = Examples.readBytes(file);
            Replay replay = new Replay(DESTINATION, HashRanges.ALL);
            destinationsEntries(examples).forEach(entry -> replay.apply(replay.next(), entry));
            assertThat(replay.hasAdopted(5, 6) && replay.hasAdopted(7, 8) && replay.hasAdopted(10, 11))
                    .isTrue();
            checkTopics(replay.takeTopics(HashRange.ALL), examples);
        }
    }

    @Test
    void namesKeepTheirHashes() throws IOException {
        Examples hashes = new Examples("name-hashes.txt");
        for (String name : List.of("a", "orders", TopicNames.CONTROLLER, "tenant-17/events.v2")) {
            hashes.add(name, HashRange.format(TopicNames.hash(name)));
        }
        hashes.add(
                "orders partition 3",
                HashRange.format(PartitionRef.named("orders", 3).hash()));
        hashes.check();
    }

    /** Returns the topics as a hand-over sends them. */
    private static byte[] writeSource(OwnLog log) {
        Topic orders = Topic.created("orders");
        IntStream.range(0, BATCHES_BEFORE_THE_MOVE).forEach(i -> orders.store(batch("orders", i), log, NOW_MS));
        Topic idle = Topic.created("idle");
        idle.store(batch("idle", 0), log, NOW_MS);
        long muchLaterMs = NOW_MS + Duration.ofDays(2).toMillis();
        idle.forgetIdleProducers(muchLaterMs, 0);
        assertThat(idle.forgetIdleProducers(muchLaterMs, Duration.ofDays(1).toNanos()))
                .isTrue();
        idle.configure(new TopicSettings(1, Map.of(TopicSetting.RETENTION_MS, 1000L)));
        idle.deleteBefore(1);
        TopicRetention.apply(idle, TopicSettings.UNLIMITED, 0, NOW_MS);
        idle.configure(SETTINGS);
        log.flushEntry();

        ByteWriter chunk = new ByteWriter(0);
        ItemCodec.write(orders, 21, FormatLevel.FIRST, chunk);
        ItemCodec.write(idle, 22, FormatLevel.FIRST, chunk);
        return chunk.toBytes();
    }

    private static void writeDestination(OwnLog log, byte[] chunk) {
        Stage adopted = new Stage(5, HashRange.ALL, new ItemMap(), log);
        adopted.topics.putAll(new ByteReader(chunk));
        log.begin(RecordKind.STAGED).varint(5).raw(chunk, 0, chunk.length);
        log.end();
        log.begin(RecordKind.ADOPT).varint(5).varint(6).int64(Long.MIN_VALUE).int64(Long.MAX_VALUE);
        log.end();
        log.flushEntry();

        Topic orders = topic(adopted.topics, "orders");
        IntStream.range(BATCHES_BEFORE_THE_MOVE, BATCHES).forEach(i -> orders.store(batch("orders", i), log, NOW_MS));
        log.flushEntry();

        ByteWriter checkpoint = log.begin(RecordKind.TOPICS);
        ItemCodec.write(orders, 23, FormatLevel.FIRST, checkpoint);
        ItemCodec.write(Topic.created("gone").tombstone(), 24, FormatLevel.FIRST, checkpoint);
        Topic wide = Topic.created(WIDE.partition(0));
        wide.repartition(PARTITIONING);
        ItemCodec.write(wide, 24, FormatLevel.FIRST, checkpoint);
        ItemCodec.write(Topic.created(WIDE.partition(2)), 24, FormatLevel.FIRST, checkpoint);
        log.end();
        writeGroup(log);
        log.begin(RecordKind.ADOPTED_EARLIER).varint(7).varint(8);
        log.end();
        ByteWriter transfers = log.begin(RecordKind.TRANSFERS);
        new Transfer(new HashRange(-3, 4), 1, 9, 2, null).writeTo(transfers);
        new Transfer(new HashRange(5, 6), 1, 11, 2, new Transfer.Adoption(10, 3, 20)).writeTo(transfers);
        log.end();
        // An earlier build's copy that has only begun.
        log.begin(RecordKind.STAGE_RESET).varint(9);
        log.end();
        log.begin(RecordKind.STAGE_CURSOR)
                .varint(9)
                .varint(11)
                .int64(-12)
                .varint(13)
                .varint(14);
        log.end();
        log.replayMayStartAt(1);
        log.flushEntry();

        log.raiseFormatLevel(FormatLevel.SECOND);
        log.begin(RecordKind.UNRECORDED).varint(12);
        log.end();
        log.flushEntry();
    }

    private static void writeGroup(OwnLog log) {
        Group group = Group.created("billing");
        ByteWriter whole = log.begin(RecordKind.TOPICS);
        ItemCodec.write(group, 25, FormatLevel.FIRST, whole);
        ItemCodec.write(Group.created("gone").tombstone(), 26, FormatLevel.FIRST, whole);
        log.end();
        ByteWriter out = log.begin(RecordKind.GROUP).int64(group.hash());
        Stream.of(
                        new GroupChange.PutMember(MEMBER),
                        new GroupChange.Assign(MEMBER.id(), MEMBER.assignment()),
                        new GroupChange.Rejoin(MEMBER.id(), MEMBER),
                        new GroupChange.RemoveMember("other"),
                        new GroupChange.Enter(GroupState.STABLE, 7, "consumer", "range", MEMBER.id()),
                        new GroupChange.PutOffset(
                                new OffsetKey("orders", 2), new CommittedOffset(36, 5, "note", 77), 10),
                        new GroupChange.RemoveOffset(new OffsetKey("idle", 0)),
                        new GroupChange.Age(20, 10))
                .forEach(change -> change.writeTo(out));
        log.end();
    }

    private static void checkTopics(ItemMap topics, Map<String, byte[]> examples) {
        assertThat(topics.groups(HashRange.ALL)).singleElement().satisfies(group -> {
            assertThat(group.hash()).isEqualTo(GroupIds.hash("billing"));
            assertThat(group.members()).containsExactly(MEMBER);
            assertThat(group.state()).isEqualTo(GroupState.STABLE);
        });
        assertThat(topics.changing()).singleElement().satisfies(wide -> {
            assertThat(wide.info()).isEqualTo(WIDE);
            assertThat(wide.partitioning()).isEqualTo(PARTITIONING);
        });
        assertThat(Objects.requireNonNull(topics.get(WIDE.partition(2).hash())).ref())
                .isEqualTo(WIDE.partition(2));
        assertThat(topic(topics, "gone").isDeleted()).isTrue();
        assertThat(topic(topics, "idle").answerWithoutStoring(batch("idle", 1)))
                .isEqualTo(Appended.without(Outcome.UNKNOWN_PRODUCER));
        assertThat(topic(topics, "idle").settings()).isEqualTo(SETTINGS);
        assertThat(topic(topics, "idle").view().deletedBefore()).isEqualTo(1);
        Topic orders = topic(topics, "orders");
        assertThat(orders.answerWithoutStoring(batch("orders", 4))).isEqualTo(new Appended(Outcome.OK, 8));
        assertThat(orders.view().end()).isEqualTo(2 * BATCHES);
        assertThat(orders.view().bytesAppended()).isEqualTo(2 * BATCHES);
        assertThat(orders.view().maxTimestamp()).isEqualTo(NOW_MS + BATCHES - 1);
        for (int i = 0; i < BATCHES; i++) {
            StoredBatch stored =
                    orders.view().read(readerOf(examples), 2L * i, 1).join().get(0);
            assertThat(stored.offset()).isEqualTo(2L * i);
            assertThat(stored.batch()).containsExactly(0xba, i);
        }
    }

    /** Each has two records. */
    private static Append batch(String topic, int number) {
        ByteBuffer bytes = ByteBuffer.wrap(new byte[] {(byte) 0xba, (byte) number});
        return new Append(topic, TopicNames.hash(topic), PRODUCER, 3, 2 * number, 2, NOW_MS + number, bytes);
    }

    private static Topic topic(ItemMap topics, String name) {
        return Objects.requireNonNull(topics.get(TopicNames.hash(name)), name);
    }

    private static List<byte[]> destinationsEntries(Map<String, byte[]> examples) {
        return IntStream.iterate(0, entry -> entry + 1)
                .mapToObj(entry -> examples.get(nameOf(DESTINATION, entry)))
                .takeWhile(Objects::nonNull)
                .toList();
    }

    private static String nameOf(long logId, long entry) {
        return "log " + Incarnation.ofLog(logId) + ", entry " + entry;
    }

    private static LogReader readerOf(Map<String, byte[]> examples) {
        return new WholeEntries() {
            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return CompletableFuture.completedFuture(examples.get(nameOf(logId, entry)));
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return CompletableFuture.completedFuture(0L);
            }
        };
    }
}
