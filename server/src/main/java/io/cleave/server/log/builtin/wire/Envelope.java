package io.cleave.server.log.builtin.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCounted;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import org.apache.bookkeeper.client.BKException.BKDigestMatchException;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.ByteBufList;
import org.jspecify.annotations.Nullable;

/** BookKeeper's header and checksum around the entries of one ledger. */
public final class Envelope {
    /** Bookies insist on a key for each ledger. It is no secret, and keeps nobody out. */
    public static final byte[] KEY = new byte[BookieProtocol.MASTER_KEY_LENGTH];

    private static final int ID_AT = 8;
    private static final int STAMP_AT = 16;

    /**
     * What the writer knew when it sent an entry.
     *
     * @param durable every entry below this was acknowledged
     * @param everywhere every entry of the ledger below this was on all of its bookies
     */
    public record Watermarks(long durable, long everywhere) {
        public static final Watermarks NONE = new Watermarks(0, 0);

        /** For a log's first entries. It says no more than {@link #NONE}, but tells them from those that repair brings. */
        public static final Watermarks NOTHING_YET = new Watermarks(0, -1);

        public Watermarks max(Watermarks other) {
            return new Watermarks(Math.max(durable, other.durable), Math.max(everywhere, other.everywhere));
        }
    }

    private final DigestManager digests;

    private Envelope(long ledgerId, ByteBufAllocator allocator, boolean asRequest) {
        try {
            digests = DigestManager.instantiate(ledgerId, KEY, DigestType.CRC32C, allocator, asRequest);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Wraps entries as a bookie stores them. */
    public static Envelope stored(long ledgerId) {
        return new Envelope(ledgerId, ByteBufAllocator.DEFAULT, false);
    }

    /** Wraps entries as whole requests in the compact protocol, which go to each bookie without further encoding. */
    public static Envelope compactRequests(long ledgerId, ByteBufAllocator allocator) {
        return new Envelope(ledgerId, allocator, true);
    }

    /** Takes over the caller's reference to the payload. */
    public ReferenceCounted wrap(long id, Watermarks stamp, ByteBuf payload) {
        return wrap(id, stamp, payload, false);
    }

    /** @param urgent whether the bookie may put it into its disk's reserve. Only a compact request carries this */
    public ReferenceCounted wrap(long id, Watermarks stamp, ByteBuf payload, boolean urgent) {
        int flags = urgent ? BookieProtocol.FLAG_HIGH_PRIORITY : BookieProtocol.FLAG_NONE;
        return digests.computeDigestAndPackageForSending(
                id, stamp.durable() - 1, stamp.everywhere(), payload, KEY, flags);
    }

    /** A stored entry in one buffer. Takes over the caller's reference to the payload. */
    public ByteBuf wrapFlat(long id, ByteBuf payload) {
        ByteBufList parts = (ByteBufList) wrap(id, Watermarks.NONE, payload);
        try {
            return ByteBufList.coalesce(parts);
        } finally {
            parts.release();
        }
    }

    /** A view of the payload, or null if the entry is damaged or isn't the one asked for. */
    @Nullable
    public ByteBuf unwrap(long id, ByteBuf entry) {
        if (entry.readableBytes() < DigestManager.METADATA_LENGTH) {
            return null;
        }
        try {
            return digests.verifyDigestAndReturnData(id == EntryIds.LAST ? idOf(entry) : id, entry.slice())
                    .slice();
        } catch (BKDigestMatchException damaged) {
            return null;
        }
    }

    public static long ledgerOf(ByteBuf entry) {
        return entry.getLong(entry.readerIndex());
    }

    public static long idOf(ByteBuf entry) {
        return entry.getLong(entry.readerIndex() + ID_AT);
    }

    public static Watermarks stampOf(ByteBuf entry) {
        int at = entry.readerIndex() + STAMP_AT;
        return new Watermarks(entry.getLong(at) + 1, entry.getLong(at + Long.BYTES));
    }

    /** A view of the record at a position in a payload, or null if none fits there. */
    public static @Nullable ByteBuf recordAt(ByteBuf payload, int position) {
        ByteBuffer record =
                recordAt(payload.nioBuffer(0, payload.readableBytes()).slice(), position);
        return record == null ? null : payload.slice(position + Integer.BYTES, record.remaining());
    }

    public static @Nullable ByteBuffer recordAt(ByteBuffer payload, int position) {
        int room = position < 0 ? -1 : payload.limit() - position - Integer.BYTES;
        int length = room < 0 ? -1 : payload.getInt(position);
        return length < 0 || length > room ? null : payload.slice(position + Integer.BYTES, length);
    }
}
