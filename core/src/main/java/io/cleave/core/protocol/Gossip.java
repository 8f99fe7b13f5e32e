package io.cleave.core.protocol;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Snapshot;
import java.util.List;

/** How committed table changes spread. */
public sealed interface Gossip extends Message {
    /** Asks for what follows {@code version}, directly. Answered only by somebody who is ahead. */
    record Behind(long version) implements Gossip {}

    /**
     * Somebody else's {@link Behind}, from a process that is too busy to answer it and has just sent the receiver its news.
     *
     * @param passes how many processes have passed it on
     */
    record AskedBy(Address asker, long version, int passes) implements Gossip {}

    /** Consecutive commits, in answer to {@link Behind}. */
    record Commits(List<Commit> commits) implements Gossip {}

    /** The whole table, for a process that is further behind than the sender remembers. */
    record WholeTable(Snapshot snapshot) implements Gossip {}

    /** Passed on unasked: the sender's version and the commits that just brought it there, if any. */
    record Rumour(long version, List<Commit> commits) implements Gossip {}
}
