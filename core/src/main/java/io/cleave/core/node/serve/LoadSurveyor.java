package io.cleave.core.node.serve;

import io.cleave.core.item.ItemMap;
import io.cleave.core.item.ItemView;
import io.cleave.core.load.Load;
import io.cleave.core.load.LoadSample;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures how a range's topics and load are spread, a stretch at a time so that appends don't wait for it. */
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
    private LoadSample.@Nullable Tally nextTally;

    private long next;
    private long sliceFirst;
    private long sliceTopics;
    private Load sliceLoad = Load.NONE;
    private int visitsLeft;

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
    public boolean step(int visits, Network network) {
        visitsLeft = visits;
        nextTally = sample.firstFrom(next);
        long last = survey.range().last();
        long through = topics.skim(new HashRange(next, last), this::visit);
        if (through < last) {
            next = through + 1;
            return false;
        }
        if (slices.isEmpty() || slices.get(slices.size() - 1).range().last() < last) {
            endSlice(last);
        }

        network.send(asker, new Control.Surveyed(survey.id(), slices, busiest.named(topics)));
        return true;
    }

    private boolean visit(ItemView item) {
        Load load = loadAt(item.hash());
        boolean busy = load.total() >= busyPerSecond;
        if (busy && (sliceTopics > 0 || sliceLoad.total() > 0)) {
            endSlice(item.hash() - 1);
        }
        sliceTopics += item.isTopic() ? 1 : 0;
        if (load.total() > 0) {
            sliceLoad = sliceLoad.plus(load);
            busiest.offer(new LoadSample.Share(item.hash(), load));
        }
        if (busy || sliceTopics >= topicsPerSlice) {
            endSlice(item.hash());
        }
        return --visitsLeft > 0;
    }

    /** For hashes in rising order. */
    private Load loadAt(long hash) {
        if (nextTally != null && nextTally.hash() < hash) {
            nextTally = sample.firstFrom(hash);
        }
        return nextTally != null && nextTally.hash() == hash
                ? nextTally.inWindow().times(1 / sampledSeconds)
                : Load.NONE;
    }

    private void endSlice(long last) {
        slices.add(new Control.Slice(new HashRange(sliceFirst, last), sliceTopics, sliceLoad));
        sliceFirst = last + 1;
        sliceTopics = 0;
        sliceLoad = Load.NONE;
    }
}
