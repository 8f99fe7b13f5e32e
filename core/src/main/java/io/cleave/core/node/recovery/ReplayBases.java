package io.cleave.core.node.recovery;

import io.cleave.core.item.ItemMap;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.state.Continuation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The continuations that a {@link Replay} has met, and the items that their changes apply to. Without those items a continued
 * range begins empty, and fills as the log rewrites it.
 */
final class ReplayBases {
    private final Set<Continuation> met = new LinkedHashSet<>();

    /** Those that the replay has yet to reach. */
    private final Map<Continuation, Estate> given = new LinkedHashMap<>();

    /** For a damaged log: what earlier holders had of any range. */
    private @Nullable Estate salvaged;

    void give(Continuation continuation, Estate base) {
        given.put(continuation, base);
    }

    void giveSalvaged(ItemMap earlier, RecordPosition lostAt) {
        salvaged = Estate.doubted(earlier, lostAt);
    }

    Optional<Continuation> find(long partition, long epoch) {
        return met.stream()
                .filter(each -> each.partition() == partition && each.epoch() == epoch)
                .findFirst();
    }

    Stream<Continuation> met() {
        return met.stream();
    }

    /** For each such record, also a reminder. */
    void meet(Continuation continuation, long entry, ItemMap held, ReplayGaps gaps) {
        if (!met.add(continuation) || continuation.entry() != entry) {
            return;
        }
        Estate base = given.remove(continuation);
        if (base != null) {
            paste(continuation, base, held, gaps);
        } else if (salvaged != null) {
            ItemMap earlier = takeWhatPrecedes(continuation, salvaged.items());
            gaps.doubt(earlier, salvaged.lostAt());
            held.paste(continuation.range(), earlier);
        } else {
            held.cutOut(continuation.range());
        }
    }

    /** Newer items are of a later tenure, and are left for the lost entries in which the range came back. */
    private static ItemMap takeWhatPrecedes(Continuation continuation, ItemMap salvaged) {
        ItemMap earlier = salvaged.cutOut(continuation.range());
        List<Long> newer = new ArrayList<>();
        earlier.scan(continuation.range(), continuation.sourceStamp() + 1, (item, stamp) -> {
            ReplayGaps.putIfNewer(salvaged, item, stamp);
            return newer.add(item.hash());
        });
        newer.forEach(earlier::remove);
        return earlier;
    }

    /** For an entry that is lost, before it is added to the gaps. */
    void passOver(RecordPosition lost, ItemMap held, ReplayGaps gaps) {
        for (Continuation continuation : List.copyOf(given.keySet())) {
            if (continuation.entry() == lost.entry()) {
                meet(continuation, lost.entry(), held, gaps);
                gaps.doubt(held, lost);
            }
        }
    }

    private static void paste(Continuation continuation, Estate base, ItemMap held, ReplayGaps gaps) {
        if (base.isDamaged()
                || base.epoch() != continuation.sourceEpoch()
                || base.lastStamp() < continuation.sourceStamp()) {
            gaps.doubt(base.items(), base.lostAt());
        }
        held.paste(continuation.range(), base.items());
    }
}
