package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.cleave.server.log.builtin.disk.io.Fingerprint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Works out from the index which {@link Stretch}es each file has, and remembers that of sound, finished files. */
final class FileContents {
    private record Known(Fingerprint seen, long partBytes, List<Stretch> stretches) {}

    private final Path folder;
    private final Index index;
    private final FileChecker checker;
    private final Map<FileId, Known> known = new HashMap<>();

    FileContents(Path folder, Index index, FileChecker checker) {
        this.folder = folder;
        this.index = index;
        this.checker = checker;
    }

    synchronized List<Stretch> of(FileId file, long partBytes) throws IOException {
        Fingerprint seen = Fingerprint.orMissing(file.in(folder));
        Known before = known.get(file);
        if (before != null && before.seen().equals(seen) && before.partBytes() == partBytes) {
            return before.stretches();
        }
        boolean checked = checker.isAsChecked(file);
        // Repair is about to move a damaged ledger's entries to another file, and they must not count twice.
        Set<Long> damaged = index.inventory().damagedLedgers();
        List<Stretch> stretches = Stretch.join(entriesIn(file, Math.max(0, seen.bytes())), partBytes);
        if (checked && stretches.stream().noneMatch(stretch -> damaged.contains(stretch.ledgerId()))) {
            known.put(file, new Known(seen, partBytes, stretches));
        }
        return stretches;
    }

    /** Call it once the index has forgotten the ledger's entries below that one. */
    synchronized void forgotten(long ledgerId, long below) {
        known.values()
                .removeIf(file -> file.stretches().stream()
                        .anyMatch(stretch -> stretch.ledgerId() == ledgerId && stretch.lowest() < below));
    }

    synchronized void removed(FileId file) {
        known.remove(file);
    }

    /** The last entry of a sync also takes the rest of its block. */
    private List<Stretch> entriesIn(FileId file, long fileBytes) throws IOException {
        List<FileLocation> places = index.placesIn(file);
        List<Stretch> entries = new ArrayList<>(places.size());
        for (int i = 0; i < places.size(); i++) {
            FileLocation place = places.get(i);
            long next = i + 1 < places.size() ? places.get(i + 1).offset() : Long.MAX_VALUE;
            long end = Math.min(fileBytes, Math.min(next, place.end() + Blocks.paddingAfter(place.end())));
            entries.add(new Stretch(
                    file, place.ledgerId(), place.id(), place.id(), end, Math.max(0, end - place.offset())));
        }
        return entries;
    }
}
