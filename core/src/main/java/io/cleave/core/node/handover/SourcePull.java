package io.cleave.core.node.handover;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.recovery.Estate;
import io.cleave.core.node.recovery.ReplayCache.Need;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gets a range from its source's memory. That costs as much as the range is large, where a replay costs as much as the whole log is.
 * The first pass takes every item, and each later one what has changed since the pass before it began. The last one seals.
 */
final class SourcePull implements Supply {
    private static final long RESEND_NANOS = Duration.ofMillis(250).toNanos();

    /** Between the starts of passes, while the cutover is awaited. */
    private static final long REST_NANOS = Duration.ofMillis(100).toNanos();

    private static final long PACED_REST_NANOS = Duration.ofMillis(10).toNanos();

    private static final int MOST_SLICES = 16;

    /** Slices are cut to fill this share of a chunk, since one that overflows costs another round trip. */
    private static final double TARGET_FILL = 0.75;

    /** A part of the range that the present pass has yet to get. */
    private static final class Slice {
        final HashRange range;
        boolean isSent;
        long sentAtNanos;

        Slice(HashRange range) {
            this.range = range;
        }
    }

    final ItemMap items = new ItemMap();

    private final SourceLink link;
    private final NodeEnvironment environment;
    private final Pace pace;
    private final int chunkTopics;

    /** By the id of its pull. It is empty between passes. */
    private final Map<Long, Slice> slices = new LinkedHashMap<>();

    private long since;
    private long earliestStampOfPass;
    private long latestStamp;
    private long topicsOfPass;
    private long topicsOfLastPass = Long.MAX_VALUE;
    private long recordedForNanos = Long.MAX_VALUE;
    private long answeredAtNanos = Long.MIN_VALUE / 2;
    private long passBeganAtNanos;
    private long lastPassNanos;
    private long chunks;
    private boolean isCaughtUp;
    private boolean beganAfterCutover;
    private boolean isSealing;

    SourcePull(SourceLink link, NodeEnvironment environment, Pace pace, int chunkTopics) {
        this.pace = pace;
        this.link = link;
        this.environment = environment;
        this.chunkTopics = chunkTopics;
    }

    @Override
    public long step(Need need, boolean maySeal) {
        long now = environment.clock().nanos();
        if (maySeal && !isSealing && isCaughtUp && arePassesSlow()) {
            // Writers who have the new ring are waiting already.
            slices.clear();
        }
        if (slices.isEmpty() && !isSealing) {
            if (isCaughtUp && !maySeal && now < passBeganAtNanos + REST_NANOS) {
                return passBeganAtNanos + REST_NANOS;
            }
            beginPass(maySeal);
        }
        if (since == 0 && !isWaiting() && pace.isSet() && pace.holdsBack(topics())) {
            return now + PACED_REST_NANOS;
        }
        long wakeAt = Long.MAX_VALUE;
        for (Map.Entry<Long, Slice> each : slices.entrySet()) {
            Slice slice = each.getValue();
            if (!slice.isSent || now >= resendAtNanos(slice)) {
                slice.isSent = true;
                slice.sentAtNanos = now;
                link.send(each.getKey(), slice.range, since, chunkTopics, isSealing);
            }
            wakeAt = Math.min(wakeAt, resendAtNanos(slice));
        }
        return wakeAt;
    }

    /** While other answers are arriving, this one is more likely queued behind them than lost. */
    private long resendAtNanos(Slice slice) {
        return Math.max(slice.sentAtNanos, answeredAtNanos) + RESEND_NANOS;
    }

    /** Changes pile up during a rest, so an open pass goes before the sealed one unless they are few, or as many would pile up during it. */
    private void beginPass(boolean maySeal) {
        isSealing =
                maySeal && isCaughtUp && (beganAfterCutover || topicsOfLastPass < chunkTopics / 2 || arePassesSlow());
        beganAfterCutover = maySeal;
        earliestStampOfPass = Long.MAX_VALUE;
        topicsOfPass = 0;
        passBeganAtNanos = environment.clock().nanos();
        ask(link.range, since == 0 ? 1 : topicsOfLastPass / TARGET_FILL / chunkTopics, MOST_SLICES);
    }

    private boolean arePassesSlow() {
        return lastPassNanos > REST_NANOS / 2;
    }

    @Override
    public void receive(Handover answer) {
        if (!(answer instanceof Handover.Chunk chunk)) {
            return;
        }
        Slice slice = slices.get(chunk.id());
        if (slice == null || !slice.range.contains(chunk.through())) {
            return;
        }
        try {
            items.putAll(new ByteReader(chunk.topics()), new HashRanges(List.of(link.range)));
            addChanges(new ByteReader(chunk.changes()));
        } catch (MalformedException e) {
            environment.events().accept("ignored a chunk of partition " + link.partition + ": " + e.getMessage());
            return;
        }
        link.heard();
        environment.logs().learn(chunk.starts());
        answeredAtNanos = environment.clock().nanos();
        chunks++;
        topicsOfPass += chunk.count();
        earliestStampOfPass = Math.min(earliestStampOfPass, chunk.stamp());
        latestStamp = Math.max(latestStamp, chunk.stamp());
        recordedForNanos = Math.min(recordedForNanos, chunk.recordedForNanos());
        slices.remove(chunk.id());
        if (chunk.through() < slice.range.last()) {
            askForRest(slice.range, chunk.through());
        } else if (slices.isEmpty()) {
            endPass();
        }
    }

    /** Below format level 2 the items' records of changes aren't stored with them. */
    private void addChanges(ByteReader in) {
        while (in.remaining() > 0) {
            long hash = in.int64();
            if (items.item(hash) == null) {
                throw new MalformedException("a record of changes has come without its item");
            }
            items.scan(new HashRange(hash, hash), 0, (item, stamp) -> {
                item.readChanges(in);
                items.put(item, stamp);
                return false;
            });
        }
    }

    /** The full chunk has shown how many hashes make one, so the rest is asked for in many slices at once. */
    private void askForRest(HashRange asked, long through) {
        HashRange rest = new HashRange(through + 1, asked.last());
        double chunksLeft = widthOf(rest) / widthOf(new HashRange(asked.first(), through)) / TARGET_FILL;
        ask(rest, chunksLeft, since == 0 && pace.isSet() ? 1 : MOST_SLICES - slices.size());
    }

    private void ask(HashRange rest, double expectedChunks, int mostSlices) {
        long count = (long) Math.max(1, Math.min(mostSlices, Math.ceil(expectedChunks)));
        long step = Long.divideUnsigned(rest.last() - rest.first(), count);
        long first = rest.first();
        for (long left = step == 0 ? 1 : count; left > 0; left--) {
            long last = left == 1 ? rest.last() : first + step - 1;
            slices.put(environment.random().nextLong(), new Slice(new HashRange(first, last)));
            first = last + 1;
        }
    }

    private static double widthOf(HashRange range) {
        long span = range.last() - range.first();
        return (span >>> 1) * 2.0 + (span & 1) + 1;
    }

    private void endPass() {
        // Passes that have all but stopped shrinking aren't worth waiting for: the writers are keeping up.
        isCaughtUp |= topicsOfPass < chunkTopics || topicsOfPass >= topicsOfLastPass - topicsOfLastPass / 8;
        lastPassNanos = answeredAtNanos - passBeganAtNanos;
        topicsOfLastPass = topicsOfPass;
        since = earliestStampOfPass;
    }

    @Override
    public boolean isCaughtUp() {
        return isCaughtUp;
    }

    @Override
    public boolean isWaiting() {
        return slices.values().stream().anyMatch(slice -> slice.isSent);
    }

    @Override
    public long work() {
        return chunks;
    }

    @Override
    public long topics() {
        return items.topicCount(link.range);
    }

    /** The source answers only with what is durable, so its log reaches each item's stamp, and the one before each chunk's. */
    @Override
    public @Nullable Estate takeSealed(long epoch) {
        if (!isSealing || !slices.isEmpty()) {
            return null;
        }
        long lastStamp = Math.max(items.newestStamp(), latestStamp - 1);
        RecordPosition nowhere = new RecordPosition(link.source.logId(), 0, 0);
        return new Estate(items, epoch, lastStamp, recordedForNanos, nowhere, false);
    }
}
