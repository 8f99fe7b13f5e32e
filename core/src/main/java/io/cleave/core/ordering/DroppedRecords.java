package io.cleave.core.ordering;

import java.util.HashMap;
import java.util.Map;

/**
 * What an owner still knows of the records that it has dropped before their time, with a flood of tombstones. A client that
 * was in one may have made any change by then, so its older connections are refused once, and hardly any other client's.
 */
public final class DroppedRecords {
    /** The latest date over one connection, and the latest over any other. */
    private record Latest(ClientConnection connection, long atNanos, long ofOthersNanos) {
        long apartFrom(ClientConnection other) {
            return connection.isSameAs(other) ? ofOthersNanos : atNanos;
        }

        Latest and(Latest other) {
            return other.atNanos > atNanos
                    ? other.and(this)
                    : new Latest(connection, atNanos, Math.max(ofOthersNanos, other.apartFrom(connection)));
        }
    }

    private final Map<Long, Latest> byFamily = new HashMap<>();

    private long untilNanos = Tenure.NEVER;
    private long endedUntilNanos = Tenure.NEVER;

    /** The latest date of anything dropped, or {@link Tenure#NEVER}. */
    public long untilNanos() {
        return untilNanos;
    }

    /** The same, of a deletion. */
    public long endedUntilNanos() {
        return endedUntilNanos;
    }

    public void add(ChangeRecord dropped) {
        endedUntilNanos = Math.max(endedUntilNanos, dropped.lastDateOf(Change.Kind.ENDED));
        for (Entry entry : dropped.entries()) {
            untilNanos = Math.max(untilNanos, dropped.nanosOf(entry.at()));
            if (entry.kind().hasClient()) {
                Latest latest = new Latest(entry.connection(), dropped.nanosOf(entry.at()), Tenure.NEVER);
                byFamily.merge(entry.connection().family(), latest, Latest::and);
            }
        }
    }

    /** Up to when the client's changes over other connections may have been dropped, or {@link Tenure#NEVER}. */
    public long untilNanosFor(ClientConnection connection) {
        Latest latest = byFamily.get(connection.family());
        return latest == null ? Tenure.NEVER : latest.apartFrom(connection);
    }
}
