package io.cleave.core.item;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KnownProducers;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicRetention;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A topic that is packed between its uses behaves as one that stays an object. */
class PackedTopicsTest {
    private static final long NOW = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ItemMap map = new ItemMap();

    @Test
    void everyLevelStoresTheSameBytesThroughGrowthCutsAndRemovals() {
        TreeMap<Long, Topic> twins = new TreeMap<>();
        for (int step = 0; step < 60_000; step++) {
            PartitionRef ref = PartitionRef.named("t" + (random.nextInt(1500) >> random.nextInt(6)), step % 2)
                    .inLife(1);
            Topic twin = twins.computeIfAbsent(ref.hash(), hash -> Topic.created(ref));
            Topic topic = Objects.requireNonNullElseGet(map.get(ref.hash()), () -> Topic.created(ref));
            long producer = random.nextInt(1 + Math.floorMod(ref.hash(), 40));
            for (Topic each : List.of(topic, twin)) {
                append(each, producer, producer % 2 == 0 ? Append.NO_DIGEST : step + 1, NOW + step);
            }
            map.put(topic, 7);
            if (step % 500 == 0) {
                map.remove(ref.hash());
                twins.remove(ref.hash());
                HashRange range = HashRange.evenShare(random.nextInt(7), 7);
                map.paste(range, map.cutOut(range));
                map.write(range, 0, new ItemRun(new ByteWriter(0), FormatLevel.SIXTH, 1 << 30).withUpkeepAt(NOW));
            }
            if (random.nextInt(8) == 0) {
                map.packIdle();
            }
        }

        for (int level = FormatLevel.FIRST; level <= FormatLevel.newest(); level++) {
            map.packIdle();
            assertThat(objects(map)).isLessThan(twins.size() / 10);
            ByteWriter expected = new ByteWriter(0);
            for (Topic twin : twins.values()) {
                ItemCodec.write(twin, 7, level, expected);
            }
            assertThat(written(map, level)).isEqualTo(expected.toBytes());
            ItemMap copy = new ItemMap();
            copy.putAll(new ByteReader(expected.toBytes()));
            assertThat(objects(copy)).isLessThan(twins.size() / 10);
            for (Topic twin : twins.values()) {
                if (twin.hash() % 7 == 0) {
                    long counted = copy.heapBytes(new HashRange(twin.hash(), twin.hash()));
                    assertThat(counted)
                            .isEqualTo(Objects.requireNonNull(copy.get(twin.hash()))
                                    .heapBytes());
                }
            }
            assertThat(written(copy, level)).isEqualTo(expected.toBytes());
        }
    }

    @Test
    void aTopicThatWasKeptBeyondItsTurnIsRefusedUnlessItWasPinned() {
        Topic kept = put("kept");
        Topic pinned = put("pinned");
        pinned.pin();
        long hash = kept.hash();

        map.packIdle();

        assertThatIllegalStateException().isThrownBy(() -> map.put(kept, 1));
        assertThat(map.get(hash)).isNotNull().isNotSameAs(kept);
        assertThat(map.get(pinned.hash())).isSameAs(pinned);
    }

    @Test
    void aKeptTopicIsAnObjectOnlyWhileItIsHeld() {
        Topic topic = put("kept");
        long hash = topic.hash();
        append(topic, 1, Append.NO_DIGEST, NOW);
        Extent block = new Extent(Extent.BLOCK, new RecordPosition(7, 8, 9), 8, topic.end(), NOW, 300);
        Archive archive = new Archive(0, topic.end(), 300, Cleaned.NOTHING, block, Archive.needsOf(block, List.of()));
        topic.hold();
        topic.keepWith(archive);
        map.put(topic, 1);
        long counted = map.heapBytes();

        map.packIdle();
        assertThat(map.get(hash)).isSameAs(topic);
        map.release(topic);
        map.packIdle();

        assertThat(objects(map)).isZero();
        assertThat(map.heapBytes()).isEqualTo(counted).isLessThan(350);
        assertThat(topicAt(hash).archive()).isEqualTo(archive);
    }

    @Test
    void aTopicThatHasBeenAFeedStaysAnObjectSinceBackgroundWorkMayStillHaveIt() {
        Topic topic = put("t");
        topic.configure(TopicSettings.NONE.changedTo(Map.of(TopicSetting.FEED, 1L)));
        map.put(topic, 1);
        topic.configure(topic.settings().changedTo(Map.of()));
        map.put(topic, 2);

        map.packIdle();

        assertThat(map.get(topic.hash())).isSameAs(topic);
    }

    @Test
    void checkpointsForgetAPackedTopicsProducerAfterADayAndAnHourOfWatchingAndUnpackItOnlyThen() {
        long hash = put("t").hash();
        append(topicAt(hash), 1, Append.NO_DIGEST, NOW);
        append(topicAt(hash), 2, Append.NO_DIGEST, NOW);
        map.putAll(new ByteReader(written(map, FormatLevel.newest())));

        assertThat(checkpointAt(Duration.ofHours(23))).isZero();
        assertThat(checkpointAt(Duration.ofHours(30))).isOne();
        append(topicAt(hash), 2, Append.NO_DIGEST, NOW);
        checkpointAt(Duration.ofHours(30).plusMinutes(59));
        assertThat(producersAt(hash)).containsExactly(1L, 2L);
        checkpointAt(Duration.ofHours(31));
        assertThat(producersAt(hash)).containsExactly(2L);
        checkpointAt(Duration.ofHours(32));
        assertThat(producersAt(hash)).isEmpty();
        assertThat(checkpointAt(Duration.ofHours(33))).isZero();
    }

    @Test
    void andOneWhoseWriteIsDatedDaysAhead() {
        long hash = put("t").hash();
        append(topicAt(hash), 1, Append.NO_DIGEST, NOW + Duration.ofDays(9).toMillis());

        checkpointAt(Duration.ZERO);
        checkpointAt(Duration.ofHours(1));

        assertThat(producersAt(hash)).isEmpty();
    }

    @Test
    void aPackedTopicRemembersWhichRenumberedBatchItHasRefused() {
        long hash = put("t").hash();
        append(topicAt(hash), 1, 11, NOW);

        List<Object> answers = new ArrayList<>();
        for (int epoch : List.of(1, 1, 2)) {
            Append again = new Append(topicAt(hash).ref(), false, 1, epoch, 0, 1, NOW, 11, ByteBuffer.allocate(1));
            answers.add(topicAt(hash).answerWithoutStoring(again));
            map.packIdle();
            assertThat(objects(map)).isZero();
        }

        assertThat(answers).containsExactly(Appended.UNPROVABLE_RETRY, Appended.UNPROVABLE_RETRY, null);
    }

    @Test
    void aPackedTopicsRecordOfChangesKeepsItsDates() {
        Topic topic = put("t");
        long hash = topic.hash();
        ChangeRecord record = new ChangeRecord();
        record.advance(Tenure.NEVER, 1000);
        record.add(record.entryFor(Change.Kind.ENDED), ChangeRecord.USUAL_ENTRIES);
        topic.keepChanges(record);

        map.packIdle();

        assertThat(objects(map)).isZero();
        assertThat(topicAt(hash).changes()).usingRecursiveComparison().isEqualTo(record);
    }

    @Test
    void fewTopicsStayObjectsAndArePackedAFewAtATimeOnceThereAreMore() {
        int turns = 0;
        for (; objects(map) == turns; turns++) {
            put("t" + turns);
            map.packIdleAbove(500_000);
        }
        assertThat(map.heapBytes()).isBetween(500_000L, 501_000L);
        assertThat(objects(map)).isGreaterThan(turns / 2);

        IntStream.range(0, 10).forEach(turn -> map.packIdleAbove(500_000));

        assertThat(objects(map)).isZero();
    }

    @Test
    void topicsThatWereLeftAsObjectsArePackedByWhicheverMapHasThemLater() {
        IntStream.range(0, 3000).forEach(i -> put("t" + i));
        map.packIdleAbove(Long.MAX_VALUE);
        IntStream.range(3000, 3030).forEach(i -> put("t" + i));
        ItemMap heir = new ItemMap();
        for (int third : List.of(2, 0)) {
            heir.paste(HashRange.evenShare(third, 3), map.cutOut(HashRange.evenShare(third, 3)));
            heir.packIdleAbove(0);
        }
        assertThat(objects(heir)).isGreaterThan(1000);
        assertThat(objects(map)).isGreaterThan(900);

        for (ItemMap each : List.of(heir, map)) {
            IntStream.range(0, 10).forEach(turn -> each.packIdleAbove(0));
            assertThat(objects(each)).isZero();
        }
    }

    @Test
    void aPackedTopicWithARetentionIsShownToSweepsAndGoesOnCountingItsAges() {
        Topic twin = Topic.created("t");
        long hash = put("t").hash();
        for (Topic each : List.of(topicAt(hash), twin)) {
            each.configure(TopicSettings.NONE.changedTo(Map.of(TopicSetting.RETENTION_MS, 60_000L)));
            append(each, 1, Append.NO_DIGEST, NOW);
        }
        put("plain");

        for (long second = 0; second < 90; second++) {
            map.packIdle();
            assertThat(objects(map)).isZero();
            List<Topic> shown = new ArrayList<>(List.of(twin));
            map.skim(HashRange.ALL, view -> !(view.ifLookedAfter() instanceof Topic topic) || shown.add(topic));
            assertThat(shown).hasSize(2);
            for (Topic each : shown) {
                TopicRetention.apply(each, 0, second * 1_000_000_000, NOW + second * 1000);
            }
            map.packIdle();
            ByteWriter expected = new ByteWriter(0);
            ItemCodec.write(twin, 0, FormatLevel.newest(), expected);
            ByteWriter copied = new ByteWriter(0);
            map.write(new HashRange(hash, hash), 0, new ItemRun(copied, FormatLevel.newest(), 1000));
            assertThat(copied.toBytes()).isEqualTo(expected.toBytes());
        }
        assertThat(topicAt(hash).start()).isOne();
    }

    @Test
    void aListPassesOverWhatAnEarlierOneFoundUnlistedUntilThatOrThePrefixesChange() {
        IntStream.range(0, 2000).forEach(i -> put("device." + i));
        put("orders");
        map.packIdle();
        assertThat(visitedByList("device.")).hasSize(2001);

        Topic busy = topicAt(PartitionRef.named("device.1").hash());
        append(busy, 1, Append.NO_DIGEST, NOW);
        map.put(busy, 1);
        Topic feed = topicAt(PartitionRef.named("device.2").hash());
        feed.configure(TopicSettings.NONE.changedTo(Map.of(TopicSetting.FEED, 1L)));
        map.put(feed, 1);
        IntStream.range(2000, 4000).forEach(i -> put("device." + i));
        map.packIdle();

        assertThat(visitedByList("device.")).hasSize(2002).contains("orders", "device.2", "device.3999");
        assertThat(visitedByList("device.")).containsExactly("orders");
        assertThat(visitedByList("other.")).hasSize(4001);
    }

    private List<String> visitedByList(String unlisted) {
        List<String> visited = new ArrayList<>();
        map.skimListed(HashRange.ALL, List.of(unlisted), view -> {
            if (view.name().startsWith(unlisted)) {
                view.markUnlisted();
            }
            return visited.add(view.name());
        });
        return visited;
    }

    /** Returns how many topics it has unpacked. */
    private int checkpointAt(Duration later) {
        map.packIdle();
        long wallMillis = NOW + later.toMillis();
        ItemRun run = new ItemRun(
                new ByteWriter(0),
                FormatLevel.newest(),
                1 << 30,
                Integer.MAX_VALUE,
                (item, stamp) -> ((Topic) item).forgetIdleProducers(wallMillis, later.toNanos()));
        map.write(HashRange.ALL, 0, run.withUpkeepAt(wallMillis));
        int unpacked = objects(map);
        map.packIdle();
        assertThat(objects(map)).isZero();
        return unpacked;
    }

    private List<Long> producersAt(long hash) {
        return KnownProducers.of(topicAt(hash)).producers().stream()
                .map(KnownProducers.Producer::id)
                .toList();
    }

    private Topic put(String name) {
        Topic topic = Topic.created(name);
        map.put(topic, 0);
        return topic;
    }

    private Topic topicAt(long hash) {
        return Objects.requireNonNull(map.get(hash));
    }

    private static void append(Topic topic, long producer, int digest, long wallMillis) {
        RecordPosition position = new RecordPosition(1, topic.end(), 20);
        topic.applyAppend(
                new AppendRecord(topic.hash(), topic.end(), 1, producer, 0, wallMillis, digest),
                100,
                position,
                wallMillis);
        for (long batches = topic.end(); batches % 16 == 0; batches /= 16) {
            topic.applyIndexNode(position);
        }
    }

    private static int objects(ItemMap map) {
        int[] objects = {0};
        map.skim(HashRange.ALL, view -> {
            objects[0] += view.unlessPacked() == null ? 0 : 1;
            return true;
        });
        return objects[0];
    }

    private static byte[] written(ItemMap map, int formatLevel) {
        ByteWriter out = new ByteWriter(0);
        map.write(HashRange.ALL, 0, new ItemRun(out, formatLevel, Long.MAX_VALUE));
        return out.toBytes();
    }
}
