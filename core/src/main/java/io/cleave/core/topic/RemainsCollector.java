package io.cleave.core.topic;

import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Extent;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.Remains;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gathers the {@link Remains} of one life of a partition. It is shown the records with that hash, a log at a time and each log in
 * order.
 *
 * <p>A batch doesn't say which life of its topic it belongs to. So it counts only if a whole copy of this life is older, by
 * its place or by its stamp, or if such a copy ends with the unbroken run of batches that it is in.
 */
public final class RemainsCollector {
    /** Batches of an unknown life, with the place and the stamp of the last. */
    private record Run(NavigableMap<Long, Remains.Piece> pieces, RecordPosition last, long stamp) {}

    private final ArchiveRecords records;
    private final NavigableMap<Long, Remains.Piece> indexed = new TreeMap<>();
    private final Map<RecordPosition, Remains.Piece> archived = new LinkedHashMap<>();
    private final List<Run> unproved = new ArrayList<>();
    private final Set<RecordPosition> endsOfStagedCopies = new HashSet<>();
    /** The batches since the last gap, while their life is unknown. */
    private NavigableMap<Long, Remains.Piece> run = new TreeMap<>();

    private boolean isInLife;
    private long runStamp;
    private long earliestStamp = Long.MAX_VALUE;

    public RemainsCollector(long hash, long life) {
        records = new ArchiveRecords(hash, life);
    }

    /** A copy in the log of the node that held it. */
    public void held(Topic copy, long stamp) {
        if (copy.life == records.life()) {
            earliestStamp = Math.min(earliestStamp, stamp);
            run.values().forEach(piece -> put(indexed, piece));
        }
        run = new TreeMap<>();
        isInLife = copy.life == records.life();
    }

    /** A copy on its way in from another log. */
    public void staged(Topic copy, long stamp) {
        entriesAreMissing();
        isInLife = copy.life == records.life();
        earliestStamp = isInLife ? Math.min(earliestStamp, stamp) : earliestStamp;
        List<Pointer> edge = Pointer.readAll(new ByteReader(copy.index.copyOfPointers()));
        if (isInLife && !edge.isEmpty()) {
            endsOfStagedCopies.add(edge.get(edge.size() - 1).position());
        }
    }

    public void batch(AppendRecord header, RecordPosition position, long stamp) {
        runStamp = stamp;
        put(
                isInLife ? indexed : run,
                new Remains.Piece(header.offset(), header.offset() + header.records(), 0, position));
    }

    /** A node takes the place of its children if they are all there, which keeps the pieces few. */
    public void indexNode(ByteReader node, RecordPosition position) {
        NavigableMap<Long, Remains.Piece> pieces = isInLife ? indexed : run;
        List<Pointer> children = Pointer.readAll(node);
        long to = 0;
        for (Pointer child : children) {
            Remains.Piece found = pieces.get(child.offset());
            if (found == null || !found.position().equals(child.position())) {
                return;
            }
            to = found.to();
        }
        put(
                pieces,
                new Remains.Piece(children.get(0).offset(), to, children.get(0).level() + 1, position));
    }

    /** @param record a whole block of this life */
    public void block(byte[] record, RecordPosition position) {
        List<StoredBatch> batches = records.batchesIn(record, StoredBatch::new);
        archived.put(
                position,
                new Remains.Piece(
                        batches.get(0).offset(), batches.get(batches.size() - 1).end(), Extent.BLOCK, position));
    }

    /** As {@link #indexNode}, for a directory. Parts of a catalogue are passed over. */
    public void extents(byte[] record, RecordPosition position) {
        List<Extent> parts = records.partsIn(record);
        Remains.Piece first = archived.get(parts.get(0).position());
        if (first != null
                && parts.stream()
                        .allMatch(part -> part.level() == Extent.BLOCK
                                && part.position().logId() == position.logId()
                                && archived.containsKey(part.position()))) {
            parts.forEach(part -> archived.remove(part.position()));
            archived.put(
                    position,
                    new Remains.Piece(first.from(), parts.get(parts.size() - 1).end(), Extent.DIRECTORY, position));
        }
    }

    /** They may have held the end of one life and the beginning of another. */
    public void entriesAreMissing() {
        if (!run.isEmpty()) {
            unproved.add(new Run(run, run.lastEntry().getValue().position(), runStamp));
            run = new TreeMap<>();
        }
    }

    public void logEnds() {
        entriesAreMissing();
        isInLife = false;
    }

    public Remains result() {
        unproved.stream()
                .filter(each -> each.stamp() > earliestStamp || endsOfStagedCopies.contains(each.last()))
                .forEach(each -> each.pieces().values().forEach(piece -> put(indexed, piece)));
        return new Remains(List.copyOf(indexed.values()), List.copyOf(archived.values()));
    }

    /** After an earlier loss, offsets may have been given out again. The later use counts. */
    private static void put(NavigableMap<Long, Remains.Piece> pieces, Remains.Piece piece) {
        Map.Entry<Long, Remains.Piece> before = pieces.lowerEntry(piece.from());
        long from = before != null && before.getValue().to() > piece.from() ? before.getKey() : piece.from();
        pieces.subMap(from, piece.to()).clear();
        pieces.put(piece.from(), piece);
    }
}
