package io.cleave.core.topic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Up to {@link #FEW} producers. Each counts with what it will take once it has a history, and none counts as one. */
final class FewProducers implements Producers {
    private static final int OBJECT_BYTES = 128;
    private static final int PACKED_BYTES = 40;

    private final ProducerState[] states;

    FewProducers(ProducerState[] states) {
        this.states = states;
    }

    @Override
    public int size() {
        return states.length;
    }

    @Override
    public @Nullable ProducerState find(long id) {
        for (ProducerState each : states) {
            if (each.id == id) {
                return each;
            }
        }
        return null;
    }

    @Override
    public Producers with(ProducerState state) {
        for (int i = 0; i < states.length; i++) {
            if (states[i].id == state.id) {
                states[i] = state;
                return this;
            }
        }
        List<ProducerState> more = new ArrayList<>(all());
        more.add(state);
        more.sort(Comparator.comparingLong(each -> each.id));
        return Producers.of(more);
    }

    @Override
    public List<ProducerState> all() {
        return Arrays.asList(states);
    }

    @Override
    public long earliestWrite() {
        long earliest = Long.MAX_VALUE;
        for (ProducerState each : states) {
            earliest = Math.min(earliest, each.lastWriteSeconds());
        }
        return earliest;
    }

    @Override
    public long latestWrite() {
        long latest = 0;
        for (ProducerState each : states) {
            latest = Math.max(latest, each.lastWriteSeconds());
        }
        return latest;
    }

    @Override
    public int heapBytes(boolean isPacked) {
        int withDigests = 0;
        for (ProducerState each : states) {
            withDigests += each.hasDigests() ? 1 : 0;
        }
        return heapBytes(states.length, withDigests, isPacked);
    }

    static int heapBytes(int producers, int withDigests, boolean isPacked) {
        return Math.max(1, producers) * (isPacked ? PACKED_BYTES : OBJECT_BYTES)
                + withDigests * (isPacked ? LastBatches.PACKED_BYTES : LastBatches.HEAP_BYTES);
    }
}
