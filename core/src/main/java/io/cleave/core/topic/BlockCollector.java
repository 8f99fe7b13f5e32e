package io.cleave.core.topic;

import io.cleave.core.archive.Archive;
import io.cleave.core.archive.ArchiveRecords;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Provenance;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.Remains;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gathers the blocks and directories among the {@link Remains} of one life of a partition. It is shown each log in order. */
final class BlockCollector {
    private final ArchiveRecords records;
    private final Map<RecordPosition, Remains.Archived> found = new LinkedHashMap<>();

    /** The parts of catalogues since the last that was published. */
    private final Map<RecordPosition, List<Extent>> lists = new HashMap<>();

    BlockCollector(ArchiveRecords records) {
        this.records = records;
    }

    void block(byte[] record, RecordPosition position) {
        ArchiveRecords.Block<StoredBatch> block = records.blockIn(record, StoredBatch::new);
        List<StoredBatch> batches = block.batches();
        put(
                Objects.requireNonNullElse(
                        block.provenance(), new Provenance(batches.get(0).offset(), 0, 0)),
                batches.get(batches.size() - 1).end(),
                Extent.BLOCK,
                position);
    }

    /** A directory takes the place of its blocks if they are all there, which keeps the pieces few. */
    void extents(byte[] record, RecordPosition position) {
        List<Extent> parts = records.partsIn(record);
        lists.put(position, parts);
        if (parts.stream()
                .allMatch(part -> part.level() == Extent.BLOCK
                        && part.position().logId() == position.logId()
                        && found.containsKey(part.position()))) {
            List<Provenance> each = parts.stream()
                    .map(part -> Objects.requireNonNull(found.get(part.position())))
                    .map(part -> new Provenance(part.piece().from(), part.appliedTo(), part.purgedTo()))
                    .toList();
            // A catalogue can look the same, and list the blocks of several passes.
            if (each.stream().allMatch(part -> part.fitsTheSameAs(each.get(0)))) {
                parts.forEach(part -> found.remove(part.position()));
                put(each.get(0), parts.get(parts.size() - 1).end(), Extent.DIRECTORY, position);
            }
        }
    }

    /** A segment that passes have left where it was has been through their tombstones too. */
    void published(Archive archive) {
        Extent root = archive.root();
        if (root != null) {
            vouchFor(root, 0, archive.cleaned());
            if (lists.containsKey(root.position())) {
                lists.clear();
            }
        }
    }

    List<Remains.Archived> result() {
        return List.copyOf(found.values());
    }

    private void vouchFor(Extent extent, long from, Cleaned cleaned) {
        if (extent.isSegment() && !extent.isGap()) {
            put(
                    new Provenance(from, Math.max(cleaned.to(), cleaned.purgedTo()), cleaned.purgedTo()),
                    extent.end(),
                    extent.level(),
                    extent.position());
        } else {
            long next = from;
            for (Extent part : lists.getOrDefault(extent.position(), List.of())) {
                vouchFor(part, next, cleaned);
                next = part.end();
            }
        }
    }

    private void put(Provenance provenance, long to, int level, RecordPosition position) {
        found.remove(position);
        found.put(
                position,
                new Remains.Archived(
                        new Remains.Piece(provenance.from(), to, level, position),
                        provenance.appliedTo(),
                        provenance.purgedTo()));
    }
}
