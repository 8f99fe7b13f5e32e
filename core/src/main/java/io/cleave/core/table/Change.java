package io.cleave.core.table;

import io.cleave.core.access.Token;
import java.util.List;

/** One edit to the table. Its size doesn't depend on the ring's. */
public sealed interface Change {
    /** The first change ever: an even ring that nobody owns yet. */
    record Seed(String clusterId, int partitions, EngineKind logEngine) implements Change {
        public Seed(String clusterId, int partitions) {
            this(clusterId, partitions, EngineKind.BUILTIN);
        }
    }

    /** Part of a coordinator's first write, from which nodes learn where to send heartbeats. */
    record Lead(Leader leader) implements Change {}

    /** Adds or replaces a member. If that ends a live incarnation, the incarnation becomes evicted. */
    record PutMember(Member member) implements Change {}

    /** Forgets an evicted incarnation, whose log is now closed and whose partitions have heirs. */
    record Bury(Incarnation incarnation) implements Change {}

    /** Adds a partition, and removes those that it overlaps. The whole commit must leave no gap. */
    record PutPartition(Partition partition) implements Change {}

    /** Stands for passing each of an incarnation's partitions to one heir. From format level 2 on. */
    record PassAll(Incarnation owner, Incarnation heir) implements Change {}

    /** Stands for settling each of an owner's partitions that has a lineage. From format level 2 on. */
    record SettleAll(Incarnation owner) implements Change {}

    /** Opens, advances or ends a split. */
    record PutSplit(Split split) implements Change {}

    record PutPolicy(Policy policy) implements Change {}

    /** From now on, formats up to this {@link FormatLevel} may be written. */
    record RaiseFormatLevel(int formatLevel) implements Change {}

    record PutRetention(Retention retention) implements Change {}

    /** From now on, entries go only once a round has released them. This and the next three need {@link FormatLevel#THIRD}. */
    record GateExpiry() implements Change {}

    /**
     * Begins a round, in place of any that is open.
     *
     * @param more what its cut has beyond the released one
     * @param removedLogs which no cut need name any longer
     */
    record BeginRound(LogCut more, List<Long> removedLogs, long allowanceBytes) implements Change {}

    /** Owners of the whole ring have reported that they need nothing in this round's cut. */
    record ReleaseRound(long number) implements Change {}

    /** Sets {@link Rounds#earlyAgeMs}. */
    record ReclaimEarly(long ageMs) implements Change {}

    /** Sets {@link Rounds#hadKeptRecords}. Only from {@link FormatLevel#SIXTH} on. */
    record NoteKeptRecords(boolean had) implements Change {}

    /** Declares a family, or replaces the one with its prefix. Only from {@link FormatLevel#SECOND} on. */
    record PutFamily(Family family) implements Change {}

    record DropFamily(String prefix) implements Change {}

    /** Adds a token, or replaces the one with its digest. */
    record PutToken(Token token) implements Change {}

    /** Notes in {@link PastOrders} that an operator has given an order about these subjects. */
    record Ordered(List<String> subjects) implements Change {}
}
