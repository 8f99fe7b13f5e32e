package io.cleave.core.node.serve;

import io.cleave.core.item.ItemMap;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Measures how a range's topics and load are spread, a stretch at a time so that appends don't wait for it. */
public final class LoadSurveyor {
    private static final int SLICES = 1024;
    private static final int BUSIEST_KEPT = 10;

    private final Address asker;
    private final Control.Survey survey;
    private final ItemMap topics;
    private final long nowNanos;
    private final long topicsPerSlice;
    private final double busyPerSecond;
    private final List<Control.Slice> slices = new ArrayList<>();
    private final PriorityQueue<Control.TopicLoad> busiest =
            new PriorityQueue<>(Comparator.comparingDouble(Control.TopicLoad::appendsPerSecond));

    private long next;
    private long sliceFirst;
    private long sliceTopics;
    private double sliceLoad;
    private int visitsLeft;

    public LoadSurveyor(Address asker, Control.Survey survey, ItemMap topics, double appendsPerSecond, long nowNanos) {
        this.asker = asker;
        this.survey = survey;
        this.topics = topics;
        this.nowNanos = nowNanos;
        topicsPerSlice = 1 + topics.count(survey.range()) / SLICES;
        busyPerSecond = Math.max(1, 4 * appendsPerSecond / SLICES);
        next = survey.range().first();
        sliceFirst = next;
    }

    public long id() {
        return survey.id();
    }

    /** Returns whether it has finished and answered. */
    public boolean step(int visits, Network network) {
        visitsLeft = visits;
        long last = survey.range().last();
        long through = topics.scan(new HashRange(next, last), 0, (topic, stamp) -> visit(topic));
        if (through < last) {
            next = through + 1;
            return false;
        }
        if (slices.isEmpty() || slices.get(slices.size() - 1).range().last() < last) {
            endSlice(last);
        }
        List<Control.TopicLoad> ranked = new ArrayList<>();
        while (!busiest.isEmpty()) {
            ranked.add(0, busiest.remove());
        }
        network.send(asker, new Control.Surveyed(survey.id(), slices, ranked));
        return true;
    }

    private boolean visit(RingItem item) {
        if (item instanceof Topic topic && !topic.isDeleted()) {
            double load = topic.appendsPerSecond(nowNanos);
            boolean busy = load >= busyPerSecond;
            if (busy && sliceTopics > 0) {
                endSlice(topic.hash() - 1);
            }
            sliceTopics++;
            sliceLoad += load;
            if (busy || sliceTopics >= topicsPerSlice) {
                endSlice(topic.hash());
            }
            rank(topic, load);
        }
        return --visitsLeft > 0;
    }

    private void rank(Topic topic, double load) {
        if (load > (busiest.size() < BUSIEST_KEPT ? 0 : busiest.element().appendsPerSecond())) {
            busiest.add(new Control.TopicLoad(topic.ref().label(), load));
            if (busiest.size() > BUSIEST_KEPT) {
                busiest.remove();
            }
        }
    }

    private void endSlice(long last) {
        slices.add(new Control.Slice(new HashRange(sliceFirst, last), sliceTopics, sliceLoad));
        sliceFirst = last + 1;
        sliceTopics = 0;
        sliceLoad = 0;
    }
}
