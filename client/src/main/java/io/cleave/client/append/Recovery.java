package io.cleave.client.append;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets one route's backlog through to its heir. A single lane goes ahead as a scout, and the others follow, oldest
 * first, at a pace that doubles with each round trip.
 *
 * <p>Sent early, a backlog would cost the heir time that it needs for its replay, and come back refused. Sent at one go,
 * every client's newest appends would be served before the last client's oldest.
 */
final class Recovery {
    private static final int LANES_AFTER_THE_SCOUT = 32;
    private static final int LANES_FOR_EACH_ANSWER = 2;

    private final Set<Lane> admitted = new HashSet<>();
    private final Set<Lane> waiting = new LinkedHashSet<>();
    private boolean scouting = true;

    boolean isScouting() {
        return scouting;
    }

    boolean isOver() {
        return !scouting && waiting.isEmpty();
    }

    /** Whether the lane may send. If not, {@link #admitMore} will name it in its turn. */
    boolean admits(Lane lane) {
        if (admitted.isEmpty()) {
            admitted.add(lane);
        } else if (!admitted.contains(lane)) {
            waiting.add(lane);
            return false;
        }
        return true;
    }

    /** A batch was stored or given up, which makes room. */
    List<Lane> admitMore() {
        int room = scouting ? LANES_AFTER_THE_SCOUT : LANES_FOR_EACH_ANSWER;
        scouting = false;
        List<Lane> lanes = new ArrayList<>();
        for (Iterator<Lane> each = waiting.iterator(); each.hasNext() && lanes.size() < room; ) {
            Lane lane = each.next();
            each.remove();
            // One that has timed out meanwhile would bring no answer.
            if (!lane.isIdle()) {
                lanes.add(lane);
            }
        }
        admitted.addAll(lanes);
        return lanes;
    }
}
