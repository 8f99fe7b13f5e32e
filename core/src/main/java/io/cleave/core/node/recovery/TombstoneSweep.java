package io.cleave.core.node.recovery;

import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.TopicMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Decides which tombstones one checkpoint drops: those with nothing to remember, and the oldest if there are too many. */
final class TombstoneSweep {
    private static final int MIN_SAMPLE = 32;
    private static final int MAX_SAMPLE = 512;

    private final OwnerState state;
    private final double shareKept;

    /** The ages of the first few, rising. Hashes are random, so they are a fair sample. */
    private final List<Long> sample = new ArrayList<>();

    TombstoneSweep(OwnerState state, TopicMemory memory) {
        this.state = state;
        shareKept = (memory.tombstonesKept() + 1.0) / (state.tombstonesCounted() + 1);
    }

    /** If so, the caller must remove it. */
    boolean drops(RingItem tombstone) {
        if (state.mayBeCopying(tombstone.hash())) {
            return false;
        }
        ChangeRecord changes = tombstone.changes();
        if (changes == null) {
            return true;
        }
        if (shareKept >= 1 || !isAmongTheOldest(ageOf(changes))) {
            return false;
        }
        state.tenures.dropLogged(changes);
        return true;
    }

    /** A name that was only asked about goes before any that was deleted, since anybody can ask about millions. */
    private static long ageOf(ChangeRecord changes) {
        boolean wasDeleted = changes.lastDateOf(Change.Kind.ENDED) != Tenure.NEVER;
        return changes.quietNanos() + (wasDeleted ? 0 : ChangeRecord.MEMORY.toNanos());
    }

    private boolean isAmongTheOldest(long ageNanos) {
        if (sample.size() < MAX_SAMPLE) {
            int place = Collections.binarySearch(sample, ageNanos);
            sample.add(place < 0 ? -place - 1 : place, ageNanos);
        }
        return sample.size() >= MIN_SAMPLE && ageNanos >= sample.get((int) (shareKept * sample.size()));
    }
}
