package io.cleave.server.kafka.order;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The youngest connection that has asked for a change to each subject. What it has forgotten counts for every subject of the
 * same asker that it lacks, so forgetting can cause a refusal but no loss, and hardly ever for another client. Not thread-safe.
 */
final class Youngest {

    /** The youngest connection to a gateway that has changed a subject. */
    record Guest(long subject, long asker, long id, long beganAt) {}

    /** The latest of each part of several {@link Repeats.Origin}s. */
    private record Latest(long asker, long connection, long guest, long guestBeganAt) {
        static final Latest NONE = new Latest(0, 0, 0, 0);

        Latest and(Latest other) {
            Latest younger = other.guestBeganAt > guestBeganAt ? other : this;
            return new Latest(asker, Math.max(connection, other.connection), younger.guest, younger.guestBeganAt);
        }

        boolean overtakes(Repeats.Origin origin) {
            return connection > origin.connection() || isYoungerGuestThan(origin);
        }

        boolean isYoungerGuestThan(Repeats.Origin origin) {
            return origin.guestBeganAt() != 0 && guest != origin.source() && guestBeganAt > origin.guestBeganAt();
        }
    }

    private Latest ofForgottenAskers = Latest.NONE;
    private final Recent<Latest> byAsker = new Recent<>(latest -> ofForgottenAskers = ofForgottenAskers.and(latest));
    private final Recent<Latest> bySubject =
            new Recent<>(latest -> byAsker.put(latest.asker, latest.and(forgottenOf(latest.asker))));

    /** @return whether a gateway's client has thereby taken the subject over */
    boolean note(long subject, long asker, Repeats.Origin origin) {
        Latest known = bySubject.get(subject);
        if (known != null && known.isYoungerGuestThan(origin)) {
            // Its gateway's connection may be a new one, but a late request mustn't overtake what has overtaken it.
            return false;
        }
        Latest own = new Latest(asker, origin.connection(), origin.source(), origin.guestBeganBy());
        bySubject.put(subject, own.and(known == null ? forgottenOf(asker) : known));
        return origin.guestBeganBy() > (known == null ? 0 : known.guestBeganAt);
    }

    boolean hasOvertaken(long subject, long asker, Repeats.Origin origin) {
        Latest known = bySubject.get(subject);
        return (known == null ? forgottenOf(asker) : known).overtakes(origin);
    }

    List<Guest> guests() {
        List<Guest> guests = new ArrayList<>();
        bySubject.forEach((subject, latest) -> {
            if (latest.guestBeganAt != 0) {
                guests.add(new Guest(subject, latest.asker, latest.guest, latest.guestBeganAt));
            }
        });
        return guests;
    }

    private Latest forgottenOf(long asker) {
        return Objects.requireNonNullElse(byAsker.get(asker), ofForgottenAskers);
    }
}
