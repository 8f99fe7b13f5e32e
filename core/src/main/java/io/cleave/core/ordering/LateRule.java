package io.cleave.core.ordering;

import io.cleave.core.ordering.Change.Kind;
import io.cleave.core.ordering.ClientConnection.Route;
import java.util.List;

/**
 * <b>A change is late if its client has gone on since it may have been sent, and it would undo something.</b> The client has
 * gone on if it has asked for the same over any other connection, or for a change to the same thing over a younger one to the
 * same node or to a gateway. Where the record can't tell, it has.
 *
 * @param record advanced to the tenure's present
 * @param notBeforeNanos a date that the request itself shows to lie before its sending, or {@link Tenure#NEVER}
 * @param knowsStandIns whether the client may have been shown an evicted node at this one's address
 */
public record LateRule(
        ChangeRecord record,
        Tenure tenure,
        Attempt attempt,
        Sender sender,
        long notBeforeNanos,
        boolean knowsStandIns) {
    public LateRule(ChangeRecord record, Tenure tenure, Attempt attempt, Sender sender, long notBeforeNanos) {
        this(record, tenure, attempt, sender, notBeforeNanos, false);
    }

    /** Who asks, and whom. */
    public enum Sender {
        /** A client, of any node. */
        TO_ANY_NODE,

        /** A client, of the node that it takes for the item's owner. */
        TO_OWNER,

        /** The same, by a group's member. Its own record is whole after a return, so that doesn't stop it from raising its offsets. */
        MEMBER
    }

    public boolean isLate(Change change, Effect effect) {
        if (effect == Effect.NONE) {
            return false;
        }
        boolean isUnrecorded = mayFollow(tenure.unrecordedUntilNanos());
        boolean wasAway = sender != Sender.TO_ANY_NODE
                && attempt.connection().route() == Route.DIRECT
                && tenure.isReturn()
                && mayFollow(tenure.namedAtNanos());
        if (sender != Sender.MEMBER && (isUnrecorded || (wasAway && effect != Effect.FOR_ONE_LIFE))) {
            return true;
        }
        if (isUnrecorded && change.kind() == Kind.OFFSETS && !wasSentToThisTenure()) {
            // The member may have gone back, and this would have its group skip records.
            return true;
        }
        boolean hasGoneOn = isUnrecorded || wasAway;
        List<Entry> entries = record.entries();
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            if (!isOfItsClient(entry) || !mayFollow(entry)) {
                continue;
            }
            boolean overtakes = entry.change().contests(change) && isYounger(entry);
            boolean repeats = entry.change().isSameAs(change) || isVague(entry);
            if ((overtakes && effect != Effect.FOR_ONE_LIFE) || (repeats && isEditedAfter(i, change))) {
                return true;
            }
            hasGoneOn |= overtakes || repeats;
        }
        return hasGoneOn && (effect == Effect.DESTROYS || hasHadAnEvent());
    }

    /**
     * Whether it is an edit or a deletion of records that may have been sent to a gateway before a restart of all nodes.
     *
     * @param upSinceNanos since when some node is known to have always been up
     */
    public boolean hasOutlastedAllNodes(Change change, Effect effect, long upSinceNanos) {
        return (change.kind() == Kind.EDIT || change.kind() == Kind.TRIM)
                && effect != Effect.NONE
                && attempt.connection().route() == Route.GATEWAY
                && mayFollow(upSinceNanos);
    }

    /** Whether its client is known to have asked for the same since. Unlike {@link #isLate}, it gives the benefit of a doubt. */
    public boolean wasRepeated(Change change) {
        return record.entries().stream()
                .anyMatch(entry -> entry.change().isSameAs(change) && isOfItsClient(entry) && mayFollow(entry));
    }

    /** Whether its client may have asked for something since, of which the record has lost the details. */
    public boolean hasForgottenItsClientsChanges() {
        return record.entries().stream().anyMatch(entry -> isVague(entry) && isOfItsClient(entry) && mayFollow(entry));
    }

    /** Whether it may have been sent while an earlier owner still took changes. */
    public boolean mayPrecedeTenure() {
        return mayFollow(tenure.adoptedAtNanos()) && !wasSentToThisTenure();
    }

    /** Whether something with that date, by the owner's clock, may have happened after the request was sent. */
    public boolean mayFollow(long nanos) {
        return nanos != Tenure.NEVER && nanos >= Math.max(attempt.sentAfterNanos(), notBeforeNanos);
    }

    private boolean isOfItsClient(Entry entry) {
        ClientConnection own = attempt.connection();
        return entry.kind() == Kind.FORGOTTEN
                ? entry.change().includes(own.asForgotten())
                : entry.kind().hasClient()
                        && entry.connection().client() == own.client()
                        && !entry.connection().isSameAs(own);
    }

    private boolean mayFollow(Entry entry) {
        ClientConnection own = attempt.connection();
        ClientConnection other = entry.connection();
        long noted = record.nanosOf(entry.at());
        if (other.server() == own.server()) {
            return mayFollow(noted) && other.beganAt() + entry.ageNanos() >= own.beganAt() - attempt.backlogNanos();
        }
        if (!record.precedesTenure(entry)) {
            return mayFollow(noted);
        }
        return !wasSentToThisTenure() && mayFollow(Math.min(noted, tenure.namedAtNanos()));
    }

    /** No client sends an owner's work to a node that has never been named the owner, unless it takes that for another. */
    private boolean wasSentToThisTenure() {
        Route route = attempt.connection().route();
        boolean mayHaveMeantAnother = knowsStandIns && mayFollow(tenure.namedAtNanos());
        return sender != Sender.TO_ANY_NODE
                && (route == Route.RING || (route == Route.DIRECT && !tenure.isReturn() && !mayHaveMeantAnother));
    }

    private boolean isYounger(Entry entry) {
        ClientConnection own = attempt.connection();
        ClientConnection other = entry.connection();
        return other.server() == own.server()
                ? other.beganAt() > own.beganAt()
                : other.competesWith(own) && record.nanosOf(entry.beganBy()) > attempt.sentAfterNanos();
    }

    private static boolean isVague(Entry entry) {
        return entry.kind() == Kind.UNKNOWN || entry.kind() == Kind.FORGOTTEN;
    }

    /** What came ahead of an edit on its own connection doesn't count: the edit only restores what its client asked for last. */
    private boolean isEditedAfter(int repeat, Change change) {
        List<Entry> entries = record.entries();
        return change.kind() == Kind.EDIT
                && (isVague(entries.get(repeat))
                        || entries.subList(repeat + 1, entries.size()).stream()
                                .anyMatch(later -> !later.connection().isSameAs(attempt.connection())
                                        && change.contests(later.change())
                                        && !change.isSameAs(later.change())));
    }

    private boolean hasHadAnEvent() {
        return record.entries().stream()
                .anyMatch(entry -> entry.kind().isEvent() && mayFollow(record.nanosOf(entry.at())));
    }
}
