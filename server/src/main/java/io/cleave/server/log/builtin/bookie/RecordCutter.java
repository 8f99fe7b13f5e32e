package io.cleave.server.log.builtin.bookie;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.server.log.builtin.disk.BlockSums;
import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.FileLocation;
import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * On a bookie, answers a read of one record: cuts it out and gives it a checksum of its own. Of a large entry it reads only
 * the {@link EntryBlocks blocks} that it needs. If the index has no checksums for those, the first read checks all of it and makes them.
 */
final class RecordCutter implements RecordSource {

    private final EntryStore store;
    private final Cache<EntryKey, EntryBlocks> checked;

    RecordCutter(EntryStore store, long heapBytes) {
        this.store = store;
        checked = CacheBuilder.newBuilder()
                .maximumWeight(heapBytes)
                .<EntryKey, EntryBlocks>weigher((key, blocks) -> blocks.heapBytes())
                .build();
    }

    @Override
    public Optional<ByteBuf> cut(long ledgerId, long recordId) throws IOException {
        EntryKey key = new EntryKey(ledgerId, EntryIds.entryOf(recordId));
        try (ReadAheadBuffer readAhead = store.beginVisit()) {
            return Optional.ofNullable(cut(readAhead, key, null, EntryIds.positionOf(recordId), 0))
                    .map(record -> Envelope.stored(ledgerId).wrapFlat(recordId, record));
        }
    }

    /**
     * Null if the bookie lacks the entry. The caller releases it, before the thread's next cut.
     *
     * @param known where the entry lies, if the caller has asked the index already
     * @param expectedBytes about the record's size, or 0 if that is unknown
     */
    @Nullable
    ByteBuf cut(ReadAheadBuffer readAhead, EntryKey key, @Nullable FileLocation known, int position, int expectedBytes)
            throws IOException {
        ByteBuf record = fromBlocks(readAhead, key, checked.getIfPresent(key), position, expectedBytes);
        if (record != null) {
            return record;
        }
        FileLocation place =
                known != null ? known : store.find(key.ledgerId(), key.entry()).orElse(null);
        if (place == null) {
            return null;
        }
        record = place.sums() == null
                ? null
                : fromBlocks(readAhead, key, remember(place, place.sums()), position, expectedBytes);
        return record != null ? record : fromWholeEntry(store.read(readAhead, place), place, position);
    }

    /** The size of an entry whose records can be read without the rest of it, or -1. */
    int checkedBytes(EntryKey key) {
        EntryBlocks blocks = checked.getIfPresent(key);
        return blocks == null ? -1 : blocks.length();
    }

    boolean wasCached(EntryKey key) {
        EntryBlocks blocks = checked.getIfPresent(key);
        return blocks != null && blocks.wasCached();
    }

    /** A view of a stored entry's payload, or null if that isn't what its writer sent. */
    @Nullable
    ByteBuf check(FileLocation place, ByteBuf stored) {
        ByteBuf payload = Envelope.stored(place.ledgerId()).unwrap(place.id(), stored);
        EntryKey key = new EntryKey(place.ledgerId(), place.id());
        if (payload != null
                && place.sums() == null
                && place.length() >= EntryStore.LARGE_ENTRY_BYTES
                && checkedBytes(key) < 0) {
            remember(place, BlockSums.of(payload, place.payloadOffset()));
        }
        return payload;
    }

    private EntryBlocks remember(FileLocation place, BlockSums sums) {
        var payload = new EntryBlocks.Place(store.locate(place).file(), place.payloadOffset(), place.payloadBytes());
        EntryBlocks blocks = new EntryBlocks(payload, sums);
        checked.put(new EntryKey(place.ledgerId(), place.id()), blocks);
        return blocks;
    }

    private @Nullable ByteBuf fromBlocks(
            ReadAheadBuffer readAhead, EntryKey key, @Nullable EntryBlocks blocks, int position, int expectedBytes) {
        if (blocks == null) {
            return null;
        }
        try {
            blocks.prepare(readAhead, position, expectedBytes);
            return blocks.readRecord(readAhead, position);
        } catch (IOException damagedOrMoved) {
            checked.invalidate(key);
            return null;
        }
    }

    private ByteBuf fromWholeEntry(ByteBuf stored, FileLocation place, int position) throws IOException {
        try {
            ByteBuf payload = check(place, stored);
            if (payload == null) {
                throw new DamageException("entry " + place.id() + " was damaged before it was stored", null);
            }
            ByteBuf record = Envelope.recordAt(payload, position);
            if (record == null) {
                throw new IOException("entry " + place.id() + " has no record at " + position);
            }
            return record.retain();
        } finally {
            stored.release();
        }
    }
}
