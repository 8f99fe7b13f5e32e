package io.cleave.core.node.serve;

import io.cleave.core.item.ItemMap;
import io.cleave.core.load.Load;
import io.cleave.core.load.LoadSample;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures how a range's topics and load are spread, a stretch at a time so that appends don't wait for it. It visits no topic:
 * their numbers come from the map's pages, and the load from the node's sample. So a million take as many steps as a thousand.
 */
public final class LoadSurveyor {
    private static final int SLICES = 1024;
    private static final int BUSIEST_KEPT = 10;
    private static final long NANOS_PER_MISSED_STRETCH = 1_000_000;
    private static final int MAX_STRETCHES_AT_ONCE = 8;

    private final Address asker;
    private final Control.Survey survey;
    private final ItemMap topics;
    private final LoadSample sample;
    private final long askedAtNanos;
    private final double sampledSeconds;
    private final long topicsPerSlice;
    private final double busyPerSecond;
    private final List<Control.Slice> slices = new ArrayList<>();
    private final HeaviestItems busiest = new HeaviestItems(BUSIEST_KEPT);

    private long next;
    private long sliceFirst;
    private long sliceTopics;
    private Load sliceLoad = Load.NONE;
    private int workLeft;

    /** Unsigned, and one less than the number of hashes. */
    private long pieceWidth;

    public LoadSurveyor(Address asker, Control.Survey survey, OwnerState state, Load lately, long nowNanos) {
        this.asker = asker;
        this.survey = survey;
        topics = state.topics;
        sample = state.sample;
        askedAtNanos = nowNanos;
        long sampledSinceNanos =
                Math.max(state.tenures.adoptedAtNanos(survey.range().first()), nowNanos - LoadSample.WINDOW_NANOS);
        sampledSeconds = Math.max(1, (nowNanos - sampledSinceNanos) / 1e9);
        topicsPerSlice = 1 + topics.count(survey.range()) / SLICES;
        busyPerSecond = Math.max(1, 4 * lately.total() / SLICES);
        next = survey.range().first();
        sliceFirst = next;
        pieceWidth = Long.divideUnsigned(survey.range().last() - next, 2 * SLICES);
    }

    public long id() {
        return survey.id();
    }

    /** An overloaded thread comes round seldom, and the split that would relieve it is waiting, so a late step makes up for that. */
    public int stretchesAt(long nowNanos, long dueAtNanos) {
        long missed = (nowNanos - Math.max(askedAtNanos, dueAtNanos)) / NANOS_PER_MISSED_STRETCH;
        return (int) Math.min(MAX_STRETCHES_AT_ONCE, 1 + missed);
    }

    /** Returns whether it has finished and answered. */
    public boolean step(int work, Network network) {
        long last = survey.range().last();
        for (workLeft = work; workLeft > 0; ) {
            long through = takePiece(last);
            if (through == last) {
                if (slices.isEmpty() || slices.get(slices.size() - 1).range().last() < last) {
                    endSlice(last);
                }
                network.send(asker, new Control.Surveyed(survey.id(), slices, busiest.named(topics)));
                return true;
            }
            next = through + 1;
        }
        return false;
    }

    /** Adds the next hashes to the slice, and returns the last of them. A busy item has a slice of its own. */
    private long takePiece(long last) {
        long through = endOfPiece(last);
        for (LoadSample.Tally tally = sample.firstFrom(next);
                tally != null && tally.hash() <= through;
                tally = tally.hash() == through ? null : sample.firstFrom(tally.hash() + 1)) {
            workLeft--;
            Load load = tally.inWindow().times(1 / sampledSeconds);
            boolean busy = load.total() >= busyPerSecond;
            if (busy && tally.hash() > next) {
                through = tally.hash() - 1;
                break;
            }
            if (busy && (sliceTopics > 0 || sliceLoad.total() > 0)) {
                endSlice(next - 1);
            }
            if (load.total() > 0) {
                sliceLoad = sliceLoad.plus(load);
                busiest.offer(new LoadSample.Share(tally.hash(), load));
            }
            if (busy) {
                sliceTopics += topics.topicCount(new HashRange(next, next));
                endSlice(next);
                return next;
            }
        }
        sliceTopics += topics.topicCount(new HashRange(next, through));
        if (sliceTopics >= topicsPerSlice) {
            endSlice(through);
        }
        return through;
    }

    /** Pieces narrow where items lie densely, and widen where they don't. */
    private long endOfPiece(long last) {
        while (true) {
            workLeft--;
            long through = Long.compareUnsigned(last - next, pieceWidth) <= 0 ? last : next + pieceWidth;
            long items = topics.count(new HashRange(next, through));
            if (items <= topicsPerSlice) {
                pieceWidth = 4 * items <= topicsPerSlice ? pieceWidth << 1 | 1 : pieceWidth;
                return through;
            }
            pieceWidth = (through - next) >>> 1;
        }
    }

    private void endSlice(long last) {
        slices.add(new Control.Slice(new HashRange(sliceFirst, last), sliceTopics, sliceLoad));
        sliceFirst = last + 1;
        sliceTopics = 0;
        sliceLoad = Load.NONE;
    }
}
