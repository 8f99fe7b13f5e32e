package io.cleave.server.kafka.order;

import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the changes that clients have asked of any node. A client that gives a change up repeats it over
 * another connection. The first attempt is harmless after that, until the setting is edited again or the topic is deleted.
 * Not thread-safe.
 */
final class Repeats {

    /** A point in this node's life: how many connections had begun by then, and the time, which is for gateways' clients. */
    record Moment(long connections, long nanos) {
        boolean isAfter(@Nullable Moment other) {
            return other == null || connections > other.connections || nanos > other.nanos;
        }
    }

    /**
     * The connection that a request came on.
     *
     * @param source an id of the client's own connection, which may be to a gateway
     * @param guestBeganAt when that began at the earliest if it is to a gateway, and otherwise 0. It yields by this date.
     * @param guestBeganBy when it began at the latest, which differs after a gateway's pause. It overtakes by this one.
     */
    record Origin(long connection, long source, long guestBeganAt, long guestBeganBy) {
        boolean predates(@Nullable Moment moment) {
            return moment != null
                    && (connection <= moment.connections() || (guestBeganAt != 0 && guestBeganAt < moment.nanos()));
        }
    }

    /** When something was last asked for, and when it last was over any other connection than that. */
    private record Asked(long source, Moment last, @Nullable Moment lastByOthers) {
        @Nullable
        Moment lastApartFrom(long connection) {
            return connection == source ? lastByOthers : last;
        }

        Asked and(@Nullable Asked other) {
            if (other == null) {
                return this;
            }
            if (other.last.isAfter(last)) {
                return other.and(this);
            }
            Moment others = other.lastApartFrom(source);
            return others != null && others.isAfter(lastByOthers) ? new Asked(source, last, others) : this;
        }
    }

    /** What it has forgotten counts for every key that it lacks, so forgetting can cause a refusal but no loss. */
    private static final class Askings {
        private @Nullable Asked forgotten;
        private final Recent<Asked> byKey = new Recent<>(asked -> forgotten = asked.and(forgotten));

        @Nullable
        Asked get(long key) {
            Asked known = byKey.get(key);
            return known == null ? forgotten : known;
        }

        void add(long key, Asked asked) {
            byKey.put(key, asked.and(get(key)));
        }

        boolean cameFromElsewhereSince(long key, Origin origin) {
            Asked known = get(key);
            return known != null && origin.predates(known.lastApartFrom(origin.source()));
        }
    }

    /** @param follower the one connection to this node that has edited the setting since, if any has */
    private record Elsewhere(long edit, @Nullable Follower follower) {}

    /** @param before what was known of the edit that it first followed */
    private record Follower(long source, Asked before) {}

    private final Askings changes = new Askings();

    /** For an edit, what was known of it when another one last followed it. */
    private final Askings superseded = new Askings();

    /** For each setting of a topic, its last edit at another node, until that has been superseded for every connection. */
    private final Recent<Elsewhere> editsElsewhere = new Recent<>(this::supersede);

    private @Nullable Moment forgottenDeletion;
    private final Recent<Moment> deletions = new Recent<>(this::missedDeletionsUpTo);

    void asked(long change, long source, Moment now) {
        changes.add(change, new Asked(source, now, null));
    }

    void edited(long setting, long edit, long source, Moment now, boolean isElsewhere) {
        Elsewhere earlier = editsElsewhere.get(setting);
        if (earlier != null) {
            follow(setting, earlier, edit, source, isElsewhere);
        }
        if (isElsewhere) {
            editsElsewhere.put(setting, new Elsewhere(edit, null));
        }
        asked(edit, source, now);
    }

    private void follow(long setting, Elsewhere earlier, long edit, long source, boolean isElsewhere) {
        Follower follower = earlier.follower();
        boolean changesNothing =
                follower == null ? earlier.edit() == edit : !isElsewhere && follower.source() == source;
        if (changesNothing) {
            return;
        }
        Asked known = changes.get(earlier.edit());
        if (follower == null && !isElsewhere && known != null) {
            editsElsewhere.put(setting, new Elsewhere(earlier.edit(), new Follower(source, known)));
        } else {
            editsElsewhere.remove(setting);
            supersede(earlier);
        }
    }

    private void supersede(Elsewhere earlier) {
        Follower follower = earlier.follower();
        Asked known = follower == null ? changes.get(earlier.edit()) : follower.before();
        if (known != null) {
            superseded.add(earlier.edit(), known);
        }
    }

    void deleted(long topic, Moment now) {
        deletions.put(topic, now);
    }

    /** Any topic may have been deleted by then. */
    void missedDeletionsUpTo(Moment moment) {
        forgottenDeletion = moment.isAfter(forgottenDeletion) ? moment : forgottenDeletion;
    }

    boolean wasRepeated(long change, Origin origin) {
        return changes.cameFromElsewhereSince(change, origin);
    }

    /** An edit undoes nothing if all that has followed its repeat came ahead of it on its own, direct connection. */
    boolean wasRepeatedAndSuperseded(long setting, long edit, Origin origin) {
        Elsewhere last = editsElsewhere.get(setting);
        Follower follower = last != null && last.edit() == edit ? last.follower() : null;
        return superseded.cameFromElsewhereSince(edit, origin)
                || (follower != null
                        && (follower.source() != origin.source() || origin.guestBeganAt() != 0)
                        && origin.predates(follower.before().lastApartFrom(origin.source())));
    }

    boolean wasDeleted(long topic, Origin origin) {
        return origin.predates(deletions.get(topic));
    }

    boolean wasDeletedAfter(long topic, long nanos) {
        Moment deletion = deletions.get(topic);
        return deletion != null && deletion.nanos() >= nanos;
    }

    boolean mayHaveBeenDeleted(long topic, Origin origin) {
        return wasDeleted(topic, origin) || origin.predates(forgottenDeletion);
    }
}
