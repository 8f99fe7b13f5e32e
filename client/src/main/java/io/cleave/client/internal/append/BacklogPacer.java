package io.cleave.client.internal.append;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Lets one route's backlog through to its heir. The oldest queues go ahead as scouts, and the others follow, oldest
 * first, at a pace that doubles with each round trip.
 *
 * <p>Sent early, a large backlog would cost the heir time that it needs for its replay, and come back refused. Sent at one go,
 * every client's newest appends would be served before the last client's oldest.
 */
final class BacklogPacer {
    /** A thousand clients' scouts are all served before any of them gets further, so these are only the oldest. */
    private static final int SCOUTS = 16;

    private static final int QUEUES_FOR_EACH_ANSWER = 2;

    private final Set<PartitionQueue> admitted = new HashSet<>();
    private final Set<PartitionQueue> waiting = new LinkedHashSet<>();
    private boolean scouting = true;

    boolean isScouting() {
        return scouting;
    }

    boolean isOver() {
        return !scouting && waiting.isEmpty();
    }

    /** Whether the queue may send. If not, {@link #admitMore} will name it in its turn. */
    boolean admits(PartitionQueue queue) {
        if (admitted.size() < SCOUTS) {
            admitted.add(queue);
        } else if (!admitted.contains(queue)) {
            waiting.add(queue);
            return false;
        }
        return true;
    }

    /** A batch was stored or given up, which makes room. */
    List<PartitionQueue> admitMore() {
        scouting = false;
        List<PartitionQueue> queues = new ArrayList<>();
        for (Iterator<PartitionQueue> each = waiting.iterator();
                each.hasNext() && queues.size() < QUEUES_FOR_EACH_ANSWER; ) {
            PartitionQueue queue = each.next();
            each.remove();
            // One that has timed out meanwhile would bring no answer.
            if (!queue.isIdle()) {
                queues.add(queue);
            }
        }
        admitted.addAll(queues);
        return queues;
    }
}
