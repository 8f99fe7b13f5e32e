package io.cleave.core.format;

import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.proto.DirectoryProto;

/** Who asks for a change to a topic, to and from {@code directory.proto}. */
final class AskerMapper {

    private AskerMapper() {}

    static DirectoryProto.Asker toProto(Asker asker) {
        Attempt attempt = asker.attempt();
        ClientConnection connection = attempt.connection();
        var proto = DirectoryProto.Asker.newBuilder()
                .setPurpose(asker.purpose().ordinal())
                .setClient(connection.client())
                .setServer(connection.server())
                .setBeganAt(connection.beganAt())
                .setRoute(connection.route().ordinal())
                .setAgeNanos(attempt.ageNanos())
                .setBacklogNanos(attempt.backlogNanos())
                .setBeganAfterNanos(attempt.beganAfterNanos())
                .setBeganByNanos(attempt.beganByNanos());
        if (!asker.clock().equals(OwnerClock.NONE)) {
            proto.setClock(toProto(asker.clock()));
        }
        return proto.build();
    }

    static Asker fromProto(DirectoryProto.Asker proto) {
        var connection = new ClientConnection(
                proto.getClient(),
                proto.getServer(),
                proto.getBeganAt(),
                constant(ClientConnection.Route.values(), proto.getRoute()));
        return new Asker(
                constant(Change.Kind.values(), proto.getPurpose()),
                new Attempt(
                        connection,
                        proto.getAgeNanos(),
                        proto.getBacklogNanos(),
                        proto.getBeganAfterNanos(),
                        proto.getBeganByNanos()),
                proto.hasClock() ? fromProto(proto.getClock()) : OwnerClock.NONE);
    }

    static DirectoryProto.OwnerClock toProto(OwnerClock clock) {
        return DirectoryProto.OwnerClock.newBuilder()
                .setLog(clock.log())
                .setLeadNanos(clock.leadNanos())
                .setEndedAtNanos(clock.endedAtNanos())
                .build();
    }

    static OwnerClock fromProto(DirectoryProto.OwnerClock proto) {
        return new OwnerClock(proto.getLog(), proto.getLeadNanos(), proto.getEndedAtNanos());
    }

    private static <E extends Enum<E>> E constant(E[] all, int ordinal) {
        if (ordinal < 0 || ordinal >= all.length) {
            throw new UnknownCaseException("kind of asker");
        }
        return all[ordinal];
    }
}
