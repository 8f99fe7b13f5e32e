package io.cleave.core.node.state;

import io.cleave.core.load.Delivery;
import io.cleave.core.load.Load;
import io.cleave.core.load.LoadSample;
import io.cleave.core.topic.Append;

/** Counts one partition's load exactly, and offers each request to the node's {@link LoadSample}. */
public final class LoadMeter {
    private static final int ENOUGH_LOAD = 1000;
    private static final Load GROUP_REQUEST = new Load(0, 0, 0, 0, 0, 1);

    /** One huge request is no rate, and mustn't decide a cut. It counts for at most so many times the costliest of late. */
    private static final int MAX_SURPRISE = 4;

    private final LoadSample sample;
    private long sinceNanos;
    private long records;
    private long batches;
    private long bytesIn;
    private long bytesOut;
    private double reads;
    private long groupRequests;
    private double costliestOfLate = 1;
    private Load last = Load.NONE;

    LoadMeter(LoadSample sample, long nowNanos) {
        this.sample = sample;
        sinceNanos = nowNanos;
    }

    public void appended(Append append) {
        int bytes = append.batch().remaining();
        records += append.records();
        batches++;
        bytesIn += bytes;
        if (sample.draws(Load.costOfAppend(append.records(), bytes))) {
            drawn(append.hash(), new Load(append.records(), 1, bytes, 0, 0, 0));
        }
    }

    public void delivered(Delivery delivery) {
        bytesOut += delivery.bytes();
        reads += delivery.reads();
        if (sample.draws(delivery.load().total())) {
            drawn(delivery.hash(), delivery.load());
        }
    }

    public void groupAsked(long hash) {
        groupRequests++;
        if (sample.draws(GROUP_REQUEST.total())) {
            drawn(hash, GROUP_REQUEST);
        }
    }

    /** The load a second since the last report, or none while there has been too little for that to be no accident. */
    public Load soFar(long nowNanos) {
        Load counted = counted();
        return Math.max(counted.total(), records) >= ENOUGH_LOAD ? counted.times(1 / seconds(nowNanos)) : Load.NONE;
    }

    public Load lastReported() {
        return last;
    }

    public Load report(long nowNanos) {
        last = counted().times(1 / seconds(nowNanos));
        sinceNanos = nowNanos;
        records = 0;
        batches = 0;
        bytesIn = 0;
        bytesOut = 0;
        reads = 0;
        groupRequests = 0;
        costliestOfLate = Math.max(1, costliestOfLate / 2);
        return last;
    }

    private void drawn(long hash, Load request) {
        double believed = Math.min(request.total(), MAX_SURPRISE * costliestOfLate);
        costliestOfLate = Math.max(costliestOfLate, believed);
        sample.add(hash, request, believed / request.total());
    }

    private Load counted() {
        return new Load(
                (double) records, (double) batches, (double) bytesIn, (double) bytesOut, reads, (double) groupRequests);
    }

    private double seconds(long nowNanos) {
        return Math.max(1e-3, (nowNanos - sinceNanos) / 1e9);
    }
}
