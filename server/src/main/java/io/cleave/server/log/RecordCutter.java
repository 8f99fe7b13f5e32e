package io.cleave.server.log;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.apache.bookkeeper.bookie.BookieException;
import org.jspecify.annotations.Nullable;

/** On a bookie, answers a read of one record: checks the entry, cuts the record out and gives it its own checksum. */
final class RecordCutter {
    interface Entries {
        ByteBuf read(long ledgerId, long entry) throws IOException, BookieException;
    }

    private final Entries entries;

    // Records of one entry tend to be asked for together, so the last entry is kept.
    private long keptLedger;
    private long keptEntry;
    private @Nullable ByteBuf keptPayload;

    RecordCutter(Entries entries) {
        this.entries = entries;
    }

    ByteBuf cut(long ledgerId, long recordId) throws IOException, BookieException {
        long entry = EntryIds.entryOf(recordId);
        Envelope envelope = Envelope.stored(ledgerId);
        ByteBuf payload = retainKept(ledgerId, entry);
        if (payload == null) {
            ByteBuf stored = entries.read(ledgerId, entry);
            payload = envelope.unwrap(entry, stored);
            if (payload == null) {
                stored.release();
                throw BookieException.create(BookieException.Code.DataUnknownException);
            }
            keep(ledgerId, entry, payload.retain());
        }
        ByteBuf record = Envelope.recordAt(payload, EntryIds.positionOf(recordId));
        if (record == null) {
            payload.release();
            throw new IOException("entry " + entry + " has no record at " + EntryIds.positionOf(recordId));
        }
        return envelope.wrapFlat(recordId, record);
    }

    private synchronized @Nullable ByteBuf retainKept(long ledgerId, long entry) {
        return keptPayload != null && keptLedger == ledgerId && keptEntry == entry ? keptPayload.retain() : null;
    }

    private synchronized void keep(long ledgerId, long entry, ByteBuf payload) {
        if (keptPayload != null) {
            keptPayload.release();
        }
        keptLedger = ledgerId;
        keptEntry = entry;
        keptPayload = payload;
    }
}
