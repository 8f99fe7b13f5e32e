package io.cleave.server.log.builtin.wire;

import io.cleave.core.bytes.MalformedException;
import io.netty.buffer.ByteBuf;
import org.apache.bookkeeper.client.BKException.Code;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookieProtocol.PacketHeader;

/**
 * The frames between a log's writer and its bookies, which are the adds of BookKeeper's compact protocol. {@link
 * Envelope#compactRequests} makes the requests. Every frame begins with its length.
 */
public final class CompactAdds {
    public static final int ANSWER_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

    /** A length, a version, an operation and its flags. */
    public static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private static final int ENTRY_AT = PREFIX_BYTES + BookieProtocol.MASTER_KEY_LENGTH;
    private static final int MIN_REQUEST_BYTES = ENTRY_AT + 2 * Long.BYTES;
    private static final int MAX_REQUEST_BYTES = EntryIds.MAX_ENTRY_BYTES + 4096;
    private static final int FLAGS = 0xffff;
    private static final int ADD =
            PacketHeader.toInt(BookieProtocol.CURRENT_PROTOCOL_VERSION, BookieProtocol.ADDENTRY, (short) 0);

    /** @param code as BookKeeper's client would report it */
    record Answer(int code, long ledgerId, long id) {}

    private CompactAdds() {}

    /** It needs the first {@link #PREFIX_BYTES}. */
    public static boolean beginsWithAdd(ByteBuf in) {
        return (in.getInt(in.readerIndex() + Integer.BYTES) & ~FLAGS) == ADD;
    }

    /** The size of the whole request, of which it needs the first {@link #PREFIX_BYTES}. */
    public static int requestBytes(ByteBuf in) {
        int bytes = Integer.BYTES + in.getInt(in.readerIndex());
        if (!beginsWithAdd(in) || bytes < MIN_REQUEST_BYTES || bytes > MAX_REQUEST_BYTES) {
            throw new MalformedException("a writer's request isn't an add of a possible size");
        }
        return bytes;
    }

    /** A view. */
    public static ByteBuf entryOf(ByteBuf request) {
        return request.slice(request.readerIndex() + ENTRY_AT, requestBytes(request) - ENTRY_AT);
    }

    public static boolean isUrgent(ByteBuf request) {
        return (request.getInt(request.readerIndex() + Integer.BYTES) & BookieProtocol.FLAG_HIGH_PRIORITY) != 0;
    }

    /** @param status one of {@link BookieProtocol}'s */
    public static void writeAnswer(ByteBuf out, int status, long ledgerId, long id) {
        out.writeInt(ANSWER_BYTES - Integer.BYTES).writeInt(ADD).writeInt(status);
        out.writeLong(ledgerId).writeLong(id);
    }

    static Answer readAnswer(ByteBuf in) {
        if (in.readInt() != ANSWER_BYTES - Integer.BYTES || in.readInt() != ADD) {
            throw new MalformedException("a bookie's answer isn't one to an add");
        }
        int code = switch (in.readInt()) {
            case BookieProtocol.EOK -> Code.OK;
            case BookieProtocol.EFENCED -> Code.LedgerFencedException;
            case BookieProtocol.EREADONLY -> Code.WriteOnReadOnlyBookieException;
            case BookieProtocol.ETOOMANYREQUESTS -> Code.TooManyRequestsException;
            default -> Code.WriteException;
        };
        return new Answer(code, in.readLong(), in.readLong());
    }
}
