package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.FormatLevel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ProducerCrowdTest {
    private static final int LEVEL = FormatLevel.SEVENTH;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> entries = new ArrayList<>();
    private final OwnLog log = ListWriter.log(7, entries);
    private Topic topic = Topic.created("t");
    private long now = 1_800_000_000_000L;

    @Test
    void blocksLoseNothingOfAnyProducersState() {
        long[] ids = random.longs(3000).map(id -> id >> random.nextInt(64)).toArray();
        TreeMap<Long, ProducerState> model = new TreeMap<>();
        Producers held = Producers.NONE;
        for (long step = 0, offset = 0; step < 12_000; step++) {
            long id = ids[random.nextInt(ids.length) >> random.nextInt(3)];
            id = id == Append.NO_PRODUCER ? 0 : id;
            int epoch = Math.floorMod(id, 5) == 0 ? 300 : 0;
            int digest = Math.floorMod(id, 3) == 0 ? Append.NO_DIGEST : random.nextInt(1, 9);
            int records = 1 + (random.nextInt(1000) >> random.nextInt(16));
            ProducerState found = held.find(id);
            assertThat(found == null).isEqualTo(!model.containsKey(id));
            int resumedAt = found == null && step % 9 == 0 ? 77 : 0;
            AppendRecord record =
                    new AppendRecord(1, offset, records, id, epoch, random.nextLong() >> step, digest, resumedAt);
            long seconds = random.nextLong(1L << random.nextInt(1, 40));
            ProducerState state = found == null ? new ProducerState(id, epoch) : found;
            state.wrote(record, seconds);
            held = held.with(state);
            model.computeIfAbsent(id, absent -> new ProducerState(absent, epoch))
                    .wrote(record, seconds);
            offset += records;
        }
        ByteWriter stored = new ByteWriter(0);
        ((ProducerCrowd) held).writeTo(stored);
        ProducerCrowd read = ProducerCrowd.read(new ByteReader(stored.toBytes()));
        read.check();

        assertThat(read.size()).isEqualTo(model.size());
        assertThat(read.all()).usingRecursiveComparison().isEqualTo(List.copyOf(model.values()));
    }

    @Test
    void aTopicTakesAHundredThousandShortLivedStockProducersAndAnswersEachRetry() {
        List<Append> batches = new ArrayList<>();
        for (int i = 0; i < 100_000; i++) {
            now += 3;
            batches.add(batch(ProducerIds.issuedAt(now, random.nextLong()), 0));
            assertThat(offer(batches.get(i), LEVEL)).isEqualTo(new Appended(Outcome.OK, i));
        }
        handOver();

        for (int i = 0; i < batches.size(); i++) {
            assertThat(offer(batches.get(i), LEVEL)).isEqualTo(new Appended(Outcome.OK, i));
        }
        assertThat(topic.heapBytes()).isLessThan(23 * batches.size());
    }

    @Test
    void butOnlyTenThousandWhileTheyAreStoredOneByOne() {
        for (int i = 0; i < 10_000; i++) {
            assertThat(offer(batch(i, 0), FormatLevel.SIXTH).outcome()).isEqualTo(Outcome.OK);
        }

        assertThat(offer(batch(10_000, 0), FormatLevel.SIXTH).outcome()).isEqualTo(Outcome.TOO_MANY_PRODUCERS);
    }

    @Test
    void aFullCrowdThatGoesOnWritingStillFitsALogRecordAndItsBusyProducersAreServed() {
        for (int sequence = 0; sequence < 5; sequence++) {
            offer(batch(1, sequence), LEVEL);
            offer(batch(2, sequence), LEVEL);
        }
        List<Long> admitted = new ArrayList<>();
        for (long id = 3; offer(batch(id, 0), LEVEL).outcome() == Outcome.OK; id = random.nextLong(Long.MAX_VALUE)) {
            admitted.add(id);
        }

        for (int sequence = 1; sequence < 5; sequence++) {
            for (long id : admitted) {
                offer(batch(id, sequence), LEVEL);
            }
        }

        assertThat(offer(batch(1, 5), LEVEL).outcome()).isEqualTo(Outcome.OK);
        // Traces and open transactions may take that much.
        assertThat(handOver()).isLessThan(RingItem.MAX_BODY_BYTES - (1 << 20));
    }

    private Append batch(long producer, int sequence) {
        return new Append(
                topic.ref(), false, producer, 0, sequence, 1, now, random.nextInt() | 1, ByteBuffer.allocate(1));
    }

    private Appended offer(Append append, int formatLevel) {
        Appended instead = topic.answerWithoutStoring(append);
        if (instead != null || ProducerRoom.isLacking(topic, append, formatLevel)) {
            return instead != null ? instead : Appended.without(Outcome.TOO_MANY_PRODUCERS);
        }
        long offset = topic.store(append, log, now);
        if (log.isFull()) {
            log.flushEntry();
            entries.clear();
        }
        return new Appended(Outcome.OK, offset);
    }

    /** Returns the bytes of its body. */
    private int handOver() {
        ByteWriter out = new ByteWriter(0);
        topic.writeBody(out, topic.flags(LEVEL), LEVEL);
        topic = TopicCodec.read(topic.hash(), "t", topic.flags(LEVEL), new ByteReader(out.toBytes()));
        return out.size();
    }
}
