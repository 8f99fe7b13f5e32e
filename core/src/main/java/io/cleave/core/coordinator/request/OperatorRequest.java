package io.cleave.core.coordinator.request;

import io.cleave.core.access.IdentityEdit;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.table.Family;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Split;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an operator can ask of the lease holder. */
public sealed interface OperatorRequest {
    /** In place of a partition's id: the one with the most load. */
    long BUSIEST = -1;

    /** Who asks, for the table's history. */
    String who();

    /** A request that opens a split record. A dry run only plans it. */
    sealed interface Start extends OperatorRequest {
        long partition();

        /** Node ids for the moving children in hash order, or none to let the coordinator choose. */
        List<Integer> destinations();

        Split.Terms terms();

        boolean dryRun();

        @Override
        default String who() {
            return terms().requestedBy();
        }
    }

    record Divide(long partition, Cut cut, List<Integer> destinations, Split.Terms terms, boolean dryRun)
            implements Start {}

    /** Moves a whole partition. It is a merge if the terms name a neighbour, whose owner is then the destination. */
    record Move(long partition, List<Integer> destinations, Split.Terms terms, boolean dryRun) implements Start {}

    record Abort(long split, String who) implements OperatorRequest {}

    record SetPace(long split, int topicsPerSecond, String who) implements OperatorRequest {}

    record Hold(long split, boolean held, String who) implements OperatorRequest {}

    /** The table's pins stay as they are. */
    record SetPolicy(Policy policy, String who) implements OperatorRequest {}

    /** A pin is on the partition's range, so it also holds for what an operator then divides that into. */
    record Pin(long partition, boolean pinned, String who) implements OperatorRequest {}

    /**
     * Changes some parts of the retention. What is null stays as it is.
     *
     * @param confirmed whether the operator accepts that records may be deleted
     * @param withoutAbsentOwners whether the operator accepts that the topics of owners who don't answer may lose records
     */
    record SetRetention(
            @Nullable Long ageMs,
            @Nullable Long maxBytes,
            @Nullable Long reclaimAfterMs,
            boolean confirmed,
            boolean withoutAbsentOwners,
            String who)
            implements OperatorRequest {
        public SetRetention(
                @Nullable Long ageMs,
                @Nullable Long maxBytes,
                @Nullable Long reclaimAfterMs,
                boolean confirmed,
                String who) {
            this(ageMs, maxBytes, reclaimAfterMs, confirmed, false, who);
        }

        public SetRetention(@Nullable Long ageMs, @Nullable Long maxBytes, boolean confirmed, String who) {
            this(ageMs, maxBytes, null, confirmed, who);
        }

        public Retention applyTo(Retention current) {
            return new Retention(
                    Objects.requireNonNullElse(ageMs, current.ageMs()),
                    Objects.requireNonNullElse(maxBytes, current.maxBytes()),
                    Objects.requireNonNullElse(reclaimAfterMs, current.reclaimAfterMs()));
        }
    }

    /**
     * The two times are as in {@link Family.Members}, and what is null stays as it is.
     *
     * @param confirmed whether the operator accepts that records are deleted sooner
     */
    record AddFamily(
            Family family,
            @Nullable Long retentionMs,
            @Nullable Long deleteEmptyAfterMs,
            boolean confirmed,
            String who) implements OperatorRequest {
        public AddFamily(Family family, String who) {
            this(family, null, null, false, who);
        }

        public Family.Members applyTo(Family.Members current) {
            return new Family.Members(
                    Objects.requireNonNullElse(retentionMs, current.retentionMs()),
                    Objects.requireNonNullElse(deleteEmptyAfterMs, current.deleteEmptyAfterMs()));
        }
    }

    record RemoveFamily(String prefix, boolean confirmed, String who) implements OperatorRequest {
        public RemoveFamily(String prefix, String who) {
            this(prefix, false, who);
        }
    }

    record AddToken(Token token, String who) implements OperatorRequest {}

    /**
     * Changes a token's scope, some of its quotas, or who may use it. What is null stays as it is.
     *
     * @param token as the caller found it, which counts only if the table doesn't list it
     */
    record LimitToken(
            Token token,
            @Nullable Scope scope,
            @Nullable Long writeBytesPerSecond,
            @Nullable Long readBytesPerSecond,
            @Nullable Long topics,
            IdentityEdit identities,
            String who)
            implements OperatorRequest {
        public Token applyTo(Token current) {
            Quota quota = current.quota();
            return current.with(identities)
                    .limitedTo(
                            Objects.requireNonNullElse(scope, current.scope()),
                            new Quota(
                                    Objects.requireNonNullElse(writeBytesPerSecond, quota.writeBytesPerSecond()),
                                    Objects.requireNonNullElse(readBytesPerSecond, quota.readBytesPerSecond()),
                                    Objects.requireNonNullElse(topics, quota.topics())));
        }
    }

    /** @param inFile the tokens that the lease holder's file lists */
    record RevokeToken(Token token, List<Token> inFile, String who) implements OperatorRequest {}

    record Drain(int node, boolean draining, String who) implements OperatorRequest {}

    record RaiseFormatLevel(int level, String who) implements OperatorRequest {}

    /** Gives up what the node's missing disk held, and lets the node join with the disk that it has now. */
    record AcceptLoss(int node, String who) implements OperatorRequest {}
}
