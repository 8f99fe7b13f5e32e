package io.cleave.server.store.member;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.server.store.Bequest;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.Successor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a member restart while it is needed for a majority. Once it has stopped, it leaves a {@link Bequest} with just so many
 * running members as make a majority with it, and its next process needs all of those.
 *
 * <p>No process can vote under that id without one of them recording it as the {@link Successor}, so they know whether the bequest
 * is still the id's last word. They keep it in memory, since their own disks may go back. Guarded by the {@link Succession}.
 */
final class Bequests {
    private static final Logger LOG = LoggerFactory.getLogger(Bequests.class);

    /** A member that has just lost its quorum is silent for a moment. */
    private static final Duration ASK_EVERY = Duration.ofMillis(100);

    private static final int ASKS = 4;

    private final Map<Integer, Bequest> held = new TreeMap<>();

    /** @param last of a process that had caught up, and can never vote or acknowledge again */
    static void leave(MemberStatus last, StatusExchange roll) {
        List<MemberStatus> keepers = List.of();
        int needed = roll.ensemble().size() / 2;
        for (int asks = 0; asks < ASKS && keepers.size() < needed; asks++) {
            Uninterruptibles.sleepUninterruptibly(ASK_EVERY.multipliedBy(Math.min(1, asks)));
            keepers = roll.call(id -> roll.ask(id, roll.ensemble().member(id))).answers().stream()
                    .filter(other -> other.id() != last.id() && !other.isForeignTo(last))
                    .filter(other -> other.trust() == MemberStatus.Trust.CAUGHT_UP)
                    .toList();
        }
        // With more keepers, two processes could each find enough of them.
        if (needed > 0 && keepers.size() == needed) {
            MemberStatus will = last.with(List.of(Bequest.of(last)));
            keepers.forEach(keeper -> roll.tell(roll.ensemble().member(keeper.id()), will));
            LOG.info(
                    "the store has no majority without {}, which has told members {} how far it came. Don't restart those until it is back",
                    last,
                    keepers.stream().map(MemberStatus::id).toList());
        }
    }

    /** @param successors all that this member knows, which must have caught up */
    void take(MemberStatus sender, List<Successor> successors) {
        if (!sender.lacksItsIdIn(successors)) {
            sender.bequestOf(sender.id()).ifPresent(bequest -> held.put(bequest.id(), bequest));
        }
    }

    /** The first process may go on to acknowledge more, so no later one can rely on the bequest. */
    void succeededBy(Successor next) {
        held.computeIfPresent(
                next.id(),
                (id, bequest) -> bequest.heir() == Bequest.UNCLAIMED ? bequest.claimedBy(next.processId()) : null);
    }

    List<Bequest> held() {
        return List.copyOf(held.values());
    }
}
