package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What this owner has seen of a topic's producers: who has been silent since when, and whose batches it has refused as renumbered.
 * Each owner watches afresh, so none of it is logged or sent.
 *
 * <p>The wall clock only says when to start watching a producer, and the silence that follows is timed by the monotonic one.
 * Otherwise an heir with a wrong clock would forget it just as its retries arrive.
 */
final class ProducerWatch {
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long WATCH_MINUTES = 60;
    private static final long WATCH_MINUTES_IN_A_CROWD = Append.SURELY_REMEMBERED.toMinutes() + 1;

    /** Whoever's last record lies before {@code end} has been silent since that minute. */
    private record Mark(long minute, long end, long wallSeconds, boolean isCrowded) {
        boolean watches(ProducerState producer) {
            return producer.endOfLastWrite() <= end && (isCrowded || producer.isOld(wallSeconds));
        }
    }

    /** A bit for each of the producer's last batches that has been refused, and the last refusal. */
    private record Refusals(int batches, int last, int lastEpoch) {}

    /** Oldest first, and one for a minute at most. So a crowd expires in batches, each of which costs a rewrite of the topic. */
    private final List<Mark> marks = new ArrayList<>(1);

    private final Map<Long, Refusals> refusals = new TreeMap<>();

    static ProducerWatch read(ByteReader in) {
        ProducerWatch watch = new ProducerWatch();
        for (int left = in.count(); left > 0; left--) {
            watch.marks.add(new Mark(in.signedVarint(), in.varint(), in.varint(), in.int8() != 0));
        }
        for (int left = in.count(); left > 0; left--) {
            watch.refusals.put(in.int64(), new Refusals(in.int8(), in.int8(), (int) in.varint()));
        }
        return watch;
    }

    /** For a topic that is packed. */
    void writeTo(ByteWriter out) {
        out.varint(marks.size());
        marks.forEach(mark -> out.signedVarint(mark.minute)
                .varint(mark.end)
                .varint(mark.wallSeconds)
                .int8(mark.isCrowded ? 1 : 0));
        out.varint(refusals.size());
        refusals.forEach((producer, each) ->
                out.int64(producer).int8(each.batches).int8(each.last).varint(each.lastEpoch));
    }

    boolean isEmpty() {
        return marks.isEmpty() && refusals.isEmpty();
    }

    /** If its last search was in this minute, another would find nobody, and this only watches those who have written since. */
    boolean extendsLastSearch(long end, long wallSeconds, long nowNanos, boolean isCrowded) {
        Mark now = new Mark(Math.floorDiv(nowNanos, MINUTE_NANOS), end, wallSeconds, isCrowded);
        int last = marks.size() - 1;
        if (last < 0 || marks.get(last).minute != now.minute || marks.get(last).isCrowded != isCrowded) {
            return false;
        }
        marks.set(last, now);
        return true;
    }

    /** Returns those who may be forgotten, and watches the others that are old or in a crowd. */
    List<ProducerState> search(
            List<ProducerState> producers,
            long end,
            long wallSeconds,
            long nowNanos,
            boolean isCrowded,
            Predicate<ProducerState> mustStay) {
        Mark now = new Mark(Math.floorDiv(nowNanos, MINUTE_NANOS), end, wallSeconds, isCrowded);
        long minutes = isCrowded ? WATCH_MINUTES_IN_A_CROWD : WATCH_MINUTES;
        marks.add(now);
        boolean[] isNeeded = new boolean[marks.size()];
        List<ProducerState> expired = new ArrayList<>();
        for (ProducerState producer : producers) {
            int first = 0;
            while (first < marks.size() && !marks.get(first).watches(producer)) {
                first++;
            }
            if (first == marks.size()) {
                continue;
            }
            if (now.watches(producer) && now.minute - marks.get(first).minute >= minutes && !mustStay.test(producer)) {
                expired.add(producer);
                refusals.remove(producer.id);
            } else {
                isNeeded[first] = true;
                isNeeded[marks.size() - 1] = true;
            }
        }
        for (int i = isNeeded.length - 1; i >= 0; i--) {
            if (!isNeeded[i]) {
                marks.remove(i);
            }
        }
        return expired;
    }

    /**
     * Whether to refuse a batch that may be one of its producer's last ones under new numbers. A producer that hears the refusal raises
     * its epoch again, so if the same records come after that, the application has sent them anew, and they are taken.
     *
     * @param batch the bit of the one that it equals
     */
    boolean refuses(Append append, int batch) {
        Refusals known = refusals.get(append.producer());
        if (known == null || (batch & ~known.batches) != 0) {
            known = new Refusals(batch | (known == null ? 0 : known.batches), batch, append.producerEpoch());
            refusals.put(append.producer(), known);
        }
        return batch == known.last && append.producerEpoch() <= known.lastEpoch;
    }

    void wrote(long producer) {
        if (!refusals.isEmpty()) {
            refusals.remove(producer);
        }
    }
}
