package io.cleave.server.log.builtin.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.log.builtin.wire.RecordOrder.Delivery;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What passes on a link for bulk reads. A frame is its length, an order's number, a kind, a body, and a CRC32C of all but
 * the length. The bookie's side begins with {@link #READY}, and answers each {@link #ORDER} with frames of records.
 */
public final class RecordFrames {
    public static final int OVERHEAD_BYTES = Integer.BYTES + Long.BYTES + 1 + Integer.BYTES;

    private static final int READY = 0;

    /** The number of wanted records, their likely size, and a ledger and an id for each. All ids name records, or all entries. */
    private static final int ORDER = 1;

    /** Records, each behind its length. The next three kinds are the same, and end the answer. */
    private static final int MORE = 2;

    private static final int ENOUGH = 3;
    private static final int LACKING = 4;
    private static final int UNAVAILABLE = 5;

    private static final int KIND_AT = Integer.BYTES + Long.BYTES;
    private static final int MAX_BYTES = EntryIds.MAX_ENTRY_BYTES + 1024;

    /** A frame that has passed its check. It lasts as long as the buffer that it was read from. */
    public record Frame(long order, int kind, ByteBuf body) {
        public boolean isReady() {
            return kind == READY;
        }

        public RecordOrder asOrder() {
            int size = (body.readableBytes() - 2 * Integer.BYTES) / (2 * Long.BYTES);
            require(kind == ORDER && size > 0 && size <= RecordOrder.MAX_RECORDS);
            RecordOrder order = new RecordOrder(new long[size], new long[size], body.readInt(), body.readInt());
            require(order.wanted() >= 0 && order.wanted() <= size && order.recordBytes() > 0);
            for (int i = 0; i < size; i++) {
                order.ledgers()[i] = body.readLong();
                order.ids()[i] = body.readLong();
                require(EntryIds.isRecord(order.ids()[i]) != order.isForEntries());
            }
            return order;
        }

        /** Gives out its records, and returns how the answer ends, or null if more follows. */
        public @Nullable End deliver(Delivery delivery) {
            require(kind >= MORE && kind <= UNAVAILABLE);
            ByteBuffer records = body.nioBuffer().slice();
            for (int at = 0; at < records.limit(); ) {
                ByteBuffer record = Envelope.recordAt(records, at);
                if (record == null) {
                    throw malformed();
                }
                at += Integer.BYTES + record.remaining();
                if (!delivery.record(record)) {
                    return End.ENOUGH;
                }
            }
            return switch (kind) {
                case ENOUGH -> End.ENOUGH;
                case LACKING -> End.LACKING;
                case UNAVAILABLE -> End.UNAVAILABLE;
                default -> null;
            };
        }
    }

    private RecordFrames() {}

    public static ChannelHandler newCutter() {
        return new LengthFieldBasedFrameDecoder(MAX_BYTES, 0, Integer.BYTES);
    }

    public static Frame check(ByteBuf bytes) {
        ByteBuf frame = bytes.slice();
        int checksumAt = frame.readableBytes() - Integer.BYTES;
        require(frame.readableBytes() >= OVERHEAD_BYTES && frame.getInt(checksumAt) == checksumOf(frame, checksumAt));
        return new Frame(
                frame.getLong(Integer.BYTES),
                frame.getByte(KIND_AT),
                frame.slice(KIND_AT + 1, checksumAt - KIND_AT - 1));
    }

    public static ByteBuf ready(ByteBufAllocator allocator) {
        return seal(begin(allocator, 0, OVERHEAD_BYTES), READY);
    }

    public static ByteBuf of(ByteBufAllocator allocator, long number, RecordOrder order) {
        ByteBuf frame = begin(allocator, number, OVERHEAD_BYTES + 2 * Integer.BYTES + 2 * Long.BYTES * order.size());
        frame.writeInt(order.wanted()).writeInt(order.recordBytes());
        for (int i = 0; i < order.size(); i++) {
            frame.writeLong(order.ledgers()[i]).writeLong(order.ids()[i]);
        }
        return seal(frame, ORDER);
    }

    /** A frame that will be no longer than so many bytes. */
    public static ByteBuf begin(ByteBufAllocator allocator, long order, int bytes) {
        return allocator.directBuffer(bytes, bytes).writeInt(0).writeLong(order).writeByte(0);
    }

    public static boolean hasRoom(ByteBuf frame, ByteBuffer record) {
        return frame.writableBytes() >= record.remaining() + 2 * Integer.BYTES;
    }

    public static void add(ByteBuf frame, ByteBuffer record) {
        frame.writeInt(record.remaining()).writeBytes(record);
    }

    /** @param end null if more follows */
    public static ByteBuf sealAnswer(ByteBuf frame, @Nullable End end) {
        return seal(
                frame,
                end == null
                        ? MORE
                        : switch (end) {
                            case ENOUGH -> ENOUGH;
                            case LACKING -> LACKING;
                            case UNAVAILABLE -> UNAVAILABLE;
                        });
    }

    private static ByteBuf seal(ByteBuf frame, int kind) {
        frame.setInt(0, frame.writerIndex()).setByte(KIND_AT, kind);
        return frame.writeInt(checksumOf(frame, frame.writerIndex()));
    }

    private static int checksumOf(ByteBuf frame, int end) {
        CRC32C checksum = new CRC32C();
        checksum.update(frame.nioBuffer(Integer.BYTES, end - Integer.BYTES));
        return (int) checksum.getValue();
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw malformed();
        }
    }

    private static MalformedException malformed() {
        return new MalformedException("a frame of a bulk read is damaged");
    }
}
