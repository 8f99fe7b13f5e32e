package io.cleave.core.coordinator.request;

import io.cleave.core.access.Token;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.table.Family;
import io.cleave.core.table.Member;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Split;
import java.util.List;

/** The reply to a {@link OperatorRequest}. A change is reported only once it is committed. */
public sealed interface OperatorAnswer {
    /**
     * The split as it now stands, or as a dry run would open it.
     *
     * @param notes what the operator should know about the plan
     * @param loads of the children, in their order; empty unless it has just been planned
     * @param heaviest the parent's heaviest topics and groups, likewise
     */
    record OfSplit(Split split, List<String> notes, List<Load> loads, List<NamedLoad> heaviest)
            implements OperatorAnswer {
        public OfSplit(Split split, List<String> notes) {
            this(split, notes, List.of(), List.of());
        }
    }

    record OfMember(Member member) implements OperatorAnswer {}

    record OfPolicy(Policy policy) implements OperatorAnswer {}

    record OfFormatLevel(int level) implements OperatorAnswer {}

    record OfRetention(Retention retention) implements OperatorAnswer {}

    /** All of them, as they now stand. */
    record OfFamilies(List<Family> families) implements OperatorAnswer {}

    record OfToken(Token token) implements OperatorAnswer {}

    /** The message says what to do instead. Nothing was changed, unless the reason is {@code LEASE_LOST}. */
    record Refused(Reason reason, String message) implements OperatorAnswer {}

    enum Reason {
        /** No such partition, split or node. */
        UNKNOWN,
        /** It could never be granted. */
        INVALID,
        /** It can't be granted as things stand. */
        CONFLICT,
        /** It would undo something that happened after its {@link Basis}. An earlier copy of it may have been granted. */
        OVERTAKEN,
        /** Its {@link Basis} is only assumed, and it could undo an earlier order or give records up. */
        NEEDS_BASIS,
        /** Asking again shortly may work. */
        UNAVAILABLE,
        /** The request may or may not have been committed. Repeating it with the same key is safe. */
        LEASE_LOST
    }
}
