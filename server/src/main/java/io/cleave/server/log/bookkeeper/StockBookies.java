package io.cleave.server.log.bookkeeper;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.zk.ZKMetadataDriverBase;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/** Talks to single stock bookies about one ledger, where BookKeeper's client would take the first answers of several. */
final class StockBookies {
    static final long LAST = BookieProtocol.LAST_ADD_CONFIRMED;

    private static final int ID_AT = 8;
    private static final int CONFIRMED_AT = 16;
    private static final int LENGTH_AT = 24;

    /** @param confirmed the last entry that its writer knew to be acknowledged */
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(long id, long confirmed, long ledgerBytes, byte[] payload) {}

    private final BookKeeper client;
    private final BookieClient bookies;
    private final String root;
    private final long ledgerId;
    private final DigestManager digests;
    private final byte[] key;

    StockBookies(BookKeeper client, ClientConfiguration settings, long ledgerId, byte[] password) {
        this.client = client;
        this.ledgerId = ledgerId;
        bookies = client.getClientCtx().getBookieClient();
        root = ZKMetadataDriverBase.resolveZkLedgersRootPath(settings);
        try {
            digests = DigestManager.instantiate(
                    ledgerId,
                    password,
                    DigestType.CRC32C,
                    client.getClientCtx().getByteBufAllocator(),
                    settings.getUseV2WireProtocol());
            key = DigestManager.generateMasterKey(password);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** If so, its disk can't have been rolled back. */
    CompletableFuture<Boolean> hasRunThroughout(BookieId bookie) {
        return BookieRestarts.hasRunSinceCreationOf(client, root, bookie, ledgerId);
    }

    /** Empty if the bookie has no such entry. For a given id, a damaged one is as good as none. */
    CompletableFuture<Optional<Entry>> read(BookieId bookie, long id) {
        return read(
                bookie,
                id,
                BookieProtocol.FLAG_HIGH_PRIORITY,
                (entry, payload) -> new Entry(
                        entry.getLong(ID_AT),
                        entry.getLong(CONFIRMED_AT),
                        entry.getLong(LENGTH_AT),
                        ByteBufUtil.getBytes(payload)));
    }

    /** The same for a reader, who may wait longer. {@code copy} is lent the payload. */
    CompletableFuture<Optional<ByteBuf>> readPayload(BookieId bookie, long id, UnaryOperator<ByteBuf> copy) {
        return read(bookie, id, BookieProtocol.FLAG_NONE, (entry, payload) -> copy.apply(payload));
    }

    private <T> CompletableFuture<Optional<T>> read(
            BookieId bookie, long id, int flags, BiFunction<ByteBuf, ByteBuf, T> take) {
        CompletableFuture<Optional<T>> found = new CompletableFuture<>();
        bookies.readEntry(
                bookie,
                ledgerId,
                id,
                (code, ledger, entryId, stored, context) -> {
                    Optional<T> entry;
                    try {
                        entry = code == BKException.Code.OK ? unwrap(id, stored, take) : Optional.empty();
                    } catch (RuntimeException e) {
                        found.completeExceptionally(e);
                        return;
                    }
                    boolean damaged = code == BKException.Code.OK || code == BKException.Code.ReadException;
                    if (entry.isPresent() || isAbsence(code) || (damaged && id != LAST)) {
                        found.complete(entry);
                    } else {
                        found.completeExceptionally(failure(bookie, code));
                    }
                },
                null,
                flags,
                null,
                false);
        return found;
    }

    /** As a recovery writes, so also to a fenced ledger. */
    CompletableFuture<Void> write(BookieId bookie, Entry entry) {
        CompletableFuture<Void> stored = new CompletableFuture<>();
        int flags = BookieProtocol.FLAG_RECOVERY_ADD | BookieProtocol.FLAG_HIGH_PRIORITY;
        ReferenceCounted request = digests.computeDigestAndPackageForSending(
                entry.id(),
                entry.confirmed(),
                entry.ledgerBytes(),
                Unpooled.wrappedBuffer(entry.payload()),
                key,
                flags);
        bookies.addEntry(
                bookie,
                ledgerId,
                key,
                entry.id(),
                request,
                (code, ledger, entryId, from, context) -> {
                    if (code == BKException.Code.OK) {
                        stored.complete(null);
                    } else {
                        stored.completeExceptionally(failure(bookie, code));
                    }
                },
                null,
                flags,
                false,
                WriteFlag.NONE);
        request.release();
        return stored;
    }

    private <T> Optional<T> unwrap(long wanted, ByteBuf stored, BiFunction<ByteBuf, ByteBuf, T> take) {
        if (stored.readableBytes() < DigestManager.METADATA_LENGTH) {
            return Optional.empty();
        }
        ByteBuf entry = stored.slice();
        long id = wanted == LAST ? entry.getLong(ID_AT) : wanted;
        try {
            return Optional.of(take.apply(entry, digests.verifyDigestAndReturnData(id, entry.slice())));
        } catch (BKException.BKDigestMatchException damaged) {
            return Optional.empty();
        }
    }

    private static boolean isAbsence(int code) {
        return code == BKException.Code.NoSuchEntryException
                || code == BKException.Code.NoSuchLedgerExistsException
                || code == BKException.Code.DataUnknownException;
    }

    private static IOException failure(BookieId bookie, int code) {
        return new IOException("bookie " + bookie + " failed: " + BKException.getMessage(code));
    }
}
