package io.cleave.core.lifecycle;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Orders creations and edits of settings. A node that acts for a client first gets a ticket from the topic's owner, then
 * makes sure that its client is still waiting, and only then sends the change with the ticket. Whatever that client asks
 * for later has a later ticket, so it doesn't matter how late or how often the change arrives.
 *
 * <p>A ticket is the epoch of the range followed by a count, so a new owner's are later than all of the old one's.
 */
public final class Tickets {
    private static final int COUNT_BITS = 32;
    private static final int MAX_DELETIONS = 1 << 14;

    /** For each name that was deleted here lately, how many tickets had been issued by then. Oldest first. */
    private final Map<Long, Long> deletedAfter = new LinkedHashMap<>();

    private long issued;
    private long forgottenThrough;

    public long issue(long epoch) {
        return (epoch << COUNT_BITS) + ++issued;
    }

    /** The deletion of a topic has begun. */
    public void deleted(long hash) {
        deletedAfter.remove(hash);
        deletedAfter.put(hash, issued);
        if (deletedAfter.size() > MAX_DELETIONS) {
            Iterator<Long> oldest = deletedAfter.values().iterator();
            forgottenThrough = oldest.next();
            oldest.remove();
        }
    }

    /** Whether every deletion since the ticket was issued is remembered here. */
    public boolean canJudge(long ticket, long epoch) {
        long count = countOf(ticket, epoch);
        return forgottenThrough < count && count <= issued;
    }

    /** For a ticket that can be judged. */
    public boolean isOlderThanDeletion(long ticket, long epoch, long hash) {
        return countOf(ticket, epoch) <= deletedAfter.getOrDefault(hash, 0L);
    }

    private static long countOf(long ticket, long epoch) {
        return ticket - (epoch << COUNT_BITS);
    }
}
