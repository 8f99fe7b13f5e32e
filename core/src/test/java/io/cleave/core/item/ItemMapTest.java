package io.cleave.core.item;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ItemMapTest {
    private final ItemMap map = new ItemMap();
    private final TreeMap<Long, Long> stampsByHash = new TreeMap<>();
    private final Random random = new Random(1);

    @Test
    void scansCutsAndPastesLikeASortedMap() {
        for (int round = 0; round < 200; round++) {
            for (int i = 0; i < 50; i++) {
                Topic topic = Topic.created("topic-" + random.nextInt(6000));
                map.put(i % 7 == 0 ? topic.tombstone() : topic, round);
                stampsByHash.put(topic.hash(), (long) round);
                if (i % 14 == 0) {
                    map.remove(topic.hash());
                    stampsByHash.remove(topic.hash());
                }
            }
            HashRange range = round % 10 == 0 ? HashRange.ALL : randomRange();
            ItemMap removed = map.cutOut(range);
            assertThat(map.count(range)).isZero();
            assertThat(changedSince(removed, HashRange.ALL, 0)).isEqualTo(expected(range, 0));
            assertThat(removed.heapBytes()).isEqualTo(heapBytesByScan(removed, HashRange.ALL));
            assertThat(map.heapBytes()).isEqualTo(heapBytesByScan(map, HashRange.ALL));
            assertThat(map.tombstones()).isEqualTo(tombstonesByScan(map, HashRange.ALL));
            map.paste(range, removed);

            HashRange other = randomRange();
            assertThat(changedSince(map, other, round / 2)).isEqualTo(expected(other, round / 2));
            assertThat(map.count(other)).isEqualTo(expected(other, 0).size());
            List<Long> hashes = expected(other, 0);
            assertThat(map.hashAt(other, round)).isEqualTo(round < hashes.size() ? hashes.get(round) : other.last());
            assertThat(map.heapBytes(other)).isEqualTo(heapBytesByScan(map, other));
            assertThat(map.tombstones(other)).isEqualTo(tombstonesByScan(map, other));
        }
        assertThat(stampsByHash.keySet()).allMatch(hash -> map.get(hash) != null);
    }

    private static long heapBytesByScan(ItemMap map, HashRange range) {
        List<RingItem> topics = new ArrayList<>();
        map.scan(range, 0, (topic, stamp) -> topics.add(topic));
        return topics.stream().mapToLong(RingItem::heapBytes).sum();
    }

    private static long tombstonesByScan(ItemMap map, HashRange range) {
        List<RingItem> topics = new ArrayList<>();
        map.scan(range, 0, (topic, stamp) -> topics.add(topic));
        return topics.stream().filter(RingItem::isDeleted).count();
    }

    private HashRange randomRange() {
        long one = random.nextLong();
        long other = random.nextLong();
        return new HashRange(Math.min(one, other), Math.max(one, other));
    }

    private List<Long> expected(HashRange range, long since) {
        return stampsByHash.subMap(range.first(), true, range.last(), true).entrySet().stream()
                .filter(each -> each.getValue() >= since)
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<Long> changedSince(ItemMap map, HashRange range, long since) {
        List<Long> hashes = new ArrayList<>();
        map.scan(range, since, (topic, stamp) -> hashes.add(topic.hash()));
        return hashes;
    }
}
