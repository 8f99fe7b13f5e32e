package io.cleave.common;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Relayed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/** The bytes of {@link Tags#RELAY_ADVICE} and {@link Tags#RELAY_TICKET}. */
public final class RelayTags {
    private static final int TICKET_BYTES = 2 * Long.BYTES;

    private RelayTags() {}

    public static RawTaggedField of(Relayed.Ticket ticket) {
        return new RawTaggedField(
                Tags.RELAY_TICKET,
                put(ticket, ByteBuffer.allocate(TICKET_BYTES)).array());
    }

    public static RawTaggedField of(Relayed.Advice advice) {
        int bytes = TICKET_BYTES * (1 + advice.destinations().size())
                + 1
                + Integer.BYTES * advice.relays().size();
        ByteBuffer out = put(advice.ticket(), ByteBuffer.allocate(bytes))
                .put((byte) advice.destinations().size());
        advice.destinations().forEach(destination -> put(destination, out));
        advice.relays().forEach(out::putInt);
        return new RawTaggedField(Tags.RELAY_ADVICE, out.array());
    }

    public static Relayed.@Nullable Ticket ticketIn(List<RawTaggedField> fields) {
        ByteBuffer in = find(Tags.RELAY_TICKET, fields);
        return in == null ? null : new Relayed.Ticket(in.getLong(), in.getLong());
    }

    /** Without its hot ranges, which have a tag of their own. */
    public static Relayed.@Nullable Advice adviceIn(List<RawTaggedField> fields) {
        ByteBuffer in = find(Tags.RELAY_ADVICE, fields);
        if (in == null) {
            return null;
        }
        Relayed.Ticket ticket = new Relayed.Ticket(in.getLong(), in.getLong());
        List<Relayed.Ticket> destinations = new ArrayList<>(0);
        for (int left = in.hasRemaining() ? in.get() : 0; left > 0 && in.remaining() >= TICKET_BYTES; left--) {
            destinations.add(new Relayed.Ticket(in.getLong(), in.getLong()));
        }
        List<Integer> relays = new ArrayList<>(in.remaining() / Integer.BYTES);
        while (in.remaining() >= Integer.BYTES) {
            relays.add(in.getInt());
        }
        return new Relayed.Advice(relays, ticket, destinations, List.of());
    }

    private static ByteBuffer put(Relayed.Ticket ticket, ByteBuffer out) {
        return out.putLong(ticket.ownerLog()).putLong(ticket.issuedAtNanos());
    }

    private static @Nullable ByteBuffer find(int tag, List<RawTaggedField> fields) {
        for (RawTaggedField field : fields) {
            if (field.tag() == tag) {
                if (field.size() < TICKET_BYTES) {
                    throw new MalformedException("a relay's ticket must be " + TICKET_BYTES + " bytes");
                }
                return ByteBuffer.wrap(field.data());
            }
        }
        return null;
    }
}
