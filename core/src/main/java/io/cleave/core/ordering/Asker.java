package io.cleave.core.ordering;

/**
 * The client's request that an order to a topic's owner is a step of.
 *
 * @param attempt by the clock of the node that sends the order
 * @param clock from the owner's answer to an earlier step
 */
public record Asker(Change.Kind purpose, Attempt attempt, OwnerClock clock) {
    public Asker(Change.Kind purpose, Attempt attempt) {
        this(purpose, attempt, OwnerClock.NONE);
    }

    public Asker knowing(OwnerClock newer) {
        return newer.log() == 0 ? this : new Asker(purpose, attempt, newer);
    }

    /** If not, the order's own delay would make the connection look younger, so the owner mustn't act on it yet. */
    public boolean knowsClockOf(long ownerLog) {
        return clock.log() == ownerLog;
    }

    /** The attempt by the owner's clock. */
    public Attempt atOwner(long ownerLog, long nowNanos) {
        long beganBy = nowNanos - attempt.ageNanos() + (attempt.beganByNanos() - attempt.beganAfterNanos());
        long beganAfter = knowsClockOf(ownerLog) ? attempt.beganAfterNanos() + clock.leadNanos() : beganBy;
        return new Attempt(
                attempt.connection(),
                attempt.ageNanos(),
                attempt.backlogNanos(),
                Math.min(beganAfter, beganBy),
                beganBy);
    }
}
