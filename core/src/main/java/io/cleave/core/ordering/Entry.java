package io.cleave.core.ordering;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;

/**
 * One line of a {@link ChangeRecord}. Its dates are by the record's own clock.
 *
 * @param at when it was noted
 * @param ageNanos as in {@link Attempt}
 * @param beganBy when the connection began at the latest
 * @param sentAfter when the request was sent at the earliest
 * @param duringMove whether clients may have been told of a next owner by then
 */
public record Entry(
        Change change,
        long at,
        ClientConnection connection,
        long ageNanos,
        long beganBy,
        long sentAfter,
        boolean duringMove) {
    private static final Change.Kind[] KINDS = Change.Kind.values();
    private static final ClientConnection.Route[] ROUTES = ClientConnection.Route.values();
    private static final int DURING_MOVE = 0x80;

    static Entry withoutClient(Change change, long at) {
        return new Entry(change, at, ClientConnection.NOBODY, 0, 0, 0, false);
    }

    public static Entry read(ByteReader in) {
        Change change = new Change(constant(KINDS, in.int8()), Subjects.read(in), in.signedVarint());
        long at = in.varint();
        if (!change.kind().hasClient()) {
            return withoutClient(change, at);
        }
        int flags = in.int8();
        var connection =
                new ClientConnection(in.int64(), in.int64(), in.int64(), constant(ROUTES, flags & ~DURING_MOVE));
        long ageNanos = in.signedVarint();
        long beganBy = at - in.signedVarint();
        long sentAfter = beganBy - in.signedVarint();
        return new Entry(change, at, connection, ageNanos, beganBy, sentAfter, (flags & DURING_MOVE) != 0);
    }

    private static <E extends Enum<E>> E constant(E[] all, int ordinal) {
        if (ordinal >= all.length) {
            throw new MalformedException("a record of changes has the unknown constant " + ordinal);
        }
        return all[ordinal];
    }

    public void writeTo(ByteWriter out) {
        change.subjects().writeTo(out.int8(kind().ordinal()));
        out.signedVarint(change.value()).varint(at);
        if (kind().hasClient()) {
            out.int8(connection.route().ordinal() | (duringMove ? DURING_MOVE : 0));
            out.int64(connection.client()).int64(connection.server()).int64(connection.beganAt());
            out.signedVarint(ageNanos).signedVarint(at - beganBy).signedVarint(beganBy - sentAfter);
        }
    }

    Change.Kind kind() {
        return change.kind();
    }

    Entry with(Change other) {
        return new Entry(other, at, connection, ageNanos, beganBy, sentAfter, duringMove);
    }
}
