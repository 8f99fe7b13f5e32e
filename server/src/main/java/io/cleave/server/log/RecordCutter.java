package io.cleave.server.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import org.apache.bookkeeper.bookie.BookieException;
import org.jspecify.annotations.Nullable;

/**
 * On a bookie, answers a read of one record: cuts it out and gives it a checksum of its own. The first read of an entry
 * checks all of it. Later ones read only the {@link EntryBlocks blocks} that they need.
 */
final class RecordCutter {
    private static final int LEAST_BYTES_WORTH_BLOCKS = 8 * 1024;

    interface Entries {
        ByteBuf read(long ledgerId, long entry) throws IOException, BookieException;
    }

    private record Key(long ledgerId, long entry) {}

    private final Entries entries;
    private final SmoothStorage storage;
    private final Cache<Key, EntryBlocks> checked;

    RecordCutter(Entries entries, SmoothStorage storage, long heapBytes) {
        this.entries = entries;
        this.storage = storage;
        checked = CacheBuilder.newBuilder()
                .maximumWeight(heapBytes)
                .<Key, EntryBlocks>weigher((key, blocks) -> blocks.heapBytes())
                .build();
    }

    ByteBuf cut(long ledgerId, long recordId) throws IOException, BookieException {
        try (OpenFiles files = new OpenFiles()) {
            return Envelope.stored(ledgerId).wrapFlat(recordId, cut(files, ledgerId, recordId));
        }
    }

    /** Whoever wants to know why a record can't be had must ask for it alone. */
    byte[] cutOrEmpty(OpenFiles files, long ledgerId, long recordId) {
        try {
            ByteBuf record = cut(files, ledgerId, recordId);
            byte[] bytes = ByteBufUtil.getBytes(record);
            record.release();
            return bytes;
        } catch (IOException | BookieException | RuntimeException e) {
            return new byte[0];
        }
    }

    private ByteBuf cut(OpenFiles files, long ledgerId, long recordId) throws IOException, BookieException {
        Key key = new Key(ledgerId, EntryIds.entryOf(recordId));
        int position = EntryIds.positionOf(recordId);
        ByteBuf record = fromBlocks(files, key, position);
        return record != null ? record : fromWholeEntry(key, position);
    }

    private @Nullable ByteBuf fromBlocks(OpenFiles files, Key key, int position) {
        EntryBlocks blocks = checked.getIfPresent(key);
        try {
            return blocks == null ? null : blocks.readRecord(files, position);
        } catch (IOException damagedOrMoved) {
            checked.invalidate(key);
            return null;
        }
    }

    private ByteBuf fromWholeEntry(Key key, int position) throws IOException, BookieException {
        ByteBuf stored = entries.read(key.ledgerId(), key.entry());
        try {
            ByteBuf payload = Envelope.stored(key.ledgerId()).unwrap(key.entry(), stored);
            if (payload == null) {
                throw BookieException.create(BookieException.Code.DataUnknownException);
            }
            if (payload.readableBytes() >= LEAST_BYTES_WORTH_BLOCKS) {
                storage.placeOf(key.ledgerId(), key.entry(), stored.readableBytes() - payload.readableBytes())
                        .ifPresent(place -> checked.put(key, new EntryBlocks(place, payload)));
            }
            ByteBuf record = Envelope.recordAt(payload, position);
            if (record == null) {
                throw new IOException("entry " + key.entry() + " has no record at " + position);
            }
            return record.retain();
        } finally {
            stored.release();
        }
    }
}
