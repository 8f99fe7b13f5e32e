package io.cleave.core.topic;

import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.Remains;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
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
 * its place or by its stamp, or if such a copy or a node of this life leads into the unbroken run of batches that it is in.
 */
public final class RemainsCollector {
    /** Batches of an unknown life, with the stamp of the last, and the places beyond them to which their nodes lead. */
    private record Run(NavigableMap<Long, Remains.Piece> pieces, long stamp, Set<RecordPosition> leadsTo) {}

    private final ArchiveRecords records;
    private final NavigableMap<Long, Remains.Piece> indexed = new TreeMap<>();
    private final BlockCollector blocks;
    private final List<Run> unproved = new ArrayList<>();
    private final Set<RecordPosition> ofThisLife = new HashSet<>();
    /** The batches since the last gap, while their life is unknown. */
    private NavigableMap<Long, Remains.Piece> run = new TreeMap<>();

    private Set<RecordPosition> runLeadsTo = new HashSet<>();
    private boolean isInLife;
    private long runStamp;
    private long earliestStamp = Long.MAX_VALUE;

    public RemainsCollector(long hash, long life) {
        records = new ArchiveRecords(hash, life);
        blocks = new BlockCollector(records);
    }

    /** A copy in the log of the node that held it. */
    public void held(Topic copy, long stamp) {
        if (copy.life == records.life()) {
            learnFrom(copy, stamp);
            run.values().forEach(piece -> put(indexed, piece));
            ofThisLife.addAll(runLeadsTo);
        }
        runLeadsTo = new HashSet<>();
        run = new TreeMap<>();
        isInLife = copy.life == records.life();
    }

    /** A copy on its way in from another log. */
    public void staged(Topic copy, long stamp) {
        entriesAreMissing();
        isInLife = copy.life == records.life();
        if (isInLife) {
            learnFrom(copy, stamp);
        }
    }

    private void learnFrom(Topic copy, long stamp) {
        // Later batches are known by their stamps.
        if (stamp < earliestStamp) {
            earliestStamp = stamp;
            Pointer.readAll(new ByteReader(copy.index.copyOfPointers()))
                    .forEach(pointer -> ofThisLife.add(entryOf(pointer.position())));
        }
        if (copy.archive != null) {
            blocks.published(copy.archive);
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
                children.forEach(each -> (isInLife ? ofThisLife : runLeadsTo).add(entryOf(each.position())));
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
        blocks.block(record, position);
    }

    /** @param record a whole directory or part of a catalogue of this life */
    public void extents(byte[] record, RecordPosition position) {
        blocks.extents(record, position);
    }

    /** They may have held the end of one life and the beginning of another. */
    public void entriesAreMissing() {
        if (!run.isEmpty()) {
            unproved.add(new Run(run, runStamp, runLeadsTo));
            runLeadsTo = new HashSet<>();
            run = new TreeMap<>();
        }
    }

    /** The log's next batches follow on from another log's, in whichever life that left the partition. */
    public void continued() {
        logEnds();
    }

    public void logEnds() {
        entriesAreMissing();
        isInLife = false;
    }

    public Remains result() {
        // Nodes lead only to what is older.
        for (Run each : unproved.stream()
                .sorted(Comparator.comparingLong(Run::stamp).reversed())
                .toList()) {
            if (isProved(each)) {
                earliestStamp = Math.min(earliestStamp, each.stamp());
                ofThisLife.addAll(each.leadsTo());
            }
        }
        unproved.stream()
                .filter(this::isProved)
                .flatMap(each -> each.pieces().values().stream())
                .forEach(this::putUnlessSuperseded);
        return new Remains(List.copyOf(indexed.values()), blocks.result());
    }

    /** A run that is proved only at the end comes out of turn, after the later uses of its offsets. */
    private void putUnlessSuperseded(Remains.Piece piece) {
        if (overlapping(indexed, piece).values().stream()
                .allMatch(other -> other.position().compareTo(piece.position()) < 0)) {
            put(indexed, piece);
        }
    }

    private boolean isProved(Run some) {
        return some.stamp() > earliestStamp
                || some.pieces().values().stream().anyMatch(piece -> ofThisLife.contains(entryOf(piece.position())));
    }

    /** A node lies in the entry of its last batch. */
    private static RecordPosition entryOf(RecordPosition position) {
        return new RecordPosition(position.logId(), position.entry(), 0);
    }

    /** After an earlier loss or a restore, offsets may have been given out again. The later use counts. */
    private static void put(NavigableMap<Long, Remains.Piece> pieces, Remains.Piece piece) {
        overlapping(pieces, piece).clear();
        pieces.put(piece.from(), piece);
    }

    private static Map<Long, Remains.Piece> overlapping(NavigableMap<Long, Remains.Piece> pieces, Remains.Piece piece) {
        Map.Entry<Long, Remains.Piece> before = pieces.lowerEntry(piece.from());
        long from = before != null && before.getValue().to() > piece.from() ? before.getKey() : piece.from();
        return pieces.subMap(from, piece.to());
    }
}
