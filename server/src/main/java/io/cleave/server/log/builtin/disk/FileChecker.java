package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.Entries.StillCheckingException;
import io.cleave.server.log.builtin.disk.io.Fingerprint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the files with what the index says of them, so that the bookie vouches only for entries that are there. A file
 * is taken on trust while it has the {@link Fingerprint} that it was finished with. Any other is read through: one that has
 * been changed, cut short or deleted, one that a crash left unfinished, and one in which a reader has met damage.
 * Another program's write can hide within one of the node's own, so each file is also read back once it is finished.
 */
final class FileChecker implements EntryFiles.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(FileChecker.class);

    /** Reads a full file in four seconds, and leaves most of the disk to the writers. */
    private static final long BYTES_PER_SECOND = 64 << 20;

    private static final long BYTES_BETWEEN_SLEEPS = 1 << 20;

    /** A node that writes faster than it reads back leaves its older files to the scrub. */
    private static final int MAX_AWAITING_READ_BACK = 64;

    private final Path folder;
    private final Index index;
    private final EntryFiles files;
    private final FrameReader reader;
    private final NavigableSet<FileId> unchecked = new ConcurrentSkipListSet<>(FileId.BY_AGE);

    /** They are vouched for meanwhile, since nothing speaks against them. */
    private final NavigableSet<FileId> awaitingReadBack = new ConcurrentSkipListSet<>(FileId.BY_AGE);

    /** What is left of the file that is being read back. */
    private Iterator<FileLocation> readingBack = Collections.emptyIterator();

    /** By tier. The runs of its files up to this number have been counted. */
    private final Map<Integer, Long> countedThrough = new HashMap<>();

    /** By tier. */
    private final Map<Integer, FileLocation> firstInNewestFile = new ConcurrentHashMap<>();

    FileChecker(Path folder, Index index, EntryFiles files, FrameReader reader) {
        this.folder = folder;
        this.index = index;
        this.files = files;
        this.reader = reader;
    }

    /** See {@link EntryStore#firstMissing}. */
    long firstMissing(long ledgerId, long from) throws IOException {
        for (FileId file : unchecked) {
            if (index.idsIn(file).containsKey(ledgerId)) {
                throw new StillCheckingException("the bookie is still checking " + file.in(folder));
            }
        }
        long gap = index.inventory()
                .firstGap(ledgerId, from)
                .orElseThrow(() ->
                        new StillCheckingException("the bookie is still counting the entries of ledger " + ledgerId));
        return Math.min(gap, firstStillDamaged(ledgerId, from).orElse(gap));
    }

    /** Damage seldom keeps to one entry, so the rest of the file is read too. */
    void damageFound(FileLocation place) throws IOException {
        if (index.inventory().noteDamaged(place)) {
            unchecked.add(place.file());
            index.inventory().noteUnchecked(place.file());
        }
    }

    @Override
    public void stored(List<FileLocation> places) throws IOException {
        index.add(places);
        firstInNewestFile.merge(
                places.get(0).file().tier(),
                places.get(0),
                (first, next) -> first.file().equals(next.file()) ? first : next);
    }

    /** The writer knows what is in a file that it has just finished, unless something has happened to it meanwhile. */
    @Override
    public void finished(FileId file, long writtenBytes) throws IOException {
        Fingerprint seen = Fingerprint.of(file.in(folder));
        if (hasLostItsStart(file)) {
            unchecked.add(file);
        } else if (seen.bytes() >= writtenBytes && !unchecked.contains(file)) {
            index.inventory().noteChecked(file, seen);
            awaitingReadBack.add(file);
            if (awaitingReadBack.size() > MAX_AWAITING_READ_BACK) {
                awaitingReadBack.pollFirst();
            }
        }
    }

    /** A file that is emptied in the very moment before a write is as long afterwards as the writer expects. */
    private boolean hasLostItsStart(FileId file) throws IOException {
        FileLocation first = firstInNewestFile.get(file.tier());
        try (ReadAheadBuffer readAhead = reader.beginVisit()) {
            return first != null && first.file().equals(file) && !reader.isReadable(readAhead, first);
        }
    }

    @Override
    public void changed(FileId file) {
        unchecked.add(file);
    }

    /** Asks the file system about every file, and reads none. */
    void findChangedFiles() throws IOException {
        files.finishIfChanged(this);
        for (FileId file : index.files()) {
            if (files.isFinished(file) && !isAsChecked(file)) {
                unchecked.add(file);
            } else if (!files.isFinished(file) && hasLostItsStart(file)) {
                files.finish(file.tier(), this);
            }
        }
    }

    /** Whether the file is finished, and every entry in it is either readable or noted as damaged. */
    boolean isAsChecked(FileId file) throws IOException {
        return index.inventory().checkedAs(file).equals(Optional.of(Fingerprint.orMissing(file.in(folder))));
    }

    /** Newest first, since those hold what a failover needs. */
    void readUncheckedFiles() throws IOException, InterruptedException {
        while (!unchecked.isEmpty()) {
            FileId file = unchecked.last();
            readThrough(file);
            unchecked.remove(file);
        }
    }

    /** Goes on reading finished files back, for about that many bytes. Damage has its file read through, as a reader's does. */
    void readBack(long bytes) throws IOException, InterruptedException {
        long unpaced = 0;
        try (ReadAheadBuffer readAhead = reader.beginVisit()) {
            for (long left = bytes; left > 0 && hasMoreToReadBack(); ) {
                FileLocation place = readingBack.next();
                if (!reader.isReadable(readAhead, place)) {
                    readingBack = Collections.emptyIterator();
                    // It may have expired meanwhile.
                    if (index.find(place.ledgerId(), place.id()).equals(Optional.of(place))) {
                        unchecked.add(place.file());
                        index.inventory().noteUnchecked(place.file());
                    }
                }
                left -= place.end() - place.offset();
                unpaced += place.end() - place.offset();
                if (unpaced >= BYTES_BETWEEN_SLEEPS) {
                    TimeUnit.NANOSECONDS.sleep(TimeUnit.SECONDS.toNanos(unpaced) / BYTES_PER_SECOND);
                    unpaced = 0;
                }
            }
        }
    }

    private boolean hasMoreToReadBack() throws IOException {
        while (!readingBack.hasNext()) {
            FileId file = awaitingReadBack.pollFirst();
            if (file == null) {
                return false;
            }
            readingBack = index.placesIn(file).iterator();
        }
        return true;
    }

    /** Counts ahead of time, so that the questions after a restart cost a few look-ups each. */
    void countFinishedFiles() throws IOException, InterruptedException {
        for (FileId file : index.files()) {
            if (file.number() > countedThrough.getOrDefault(file.tier(), 0L)
                    && files.isFinished(file)
                    && unchecked.isEmpty()) {
                for (Map.Entry<Long, Index.IdRange> ids : index.idsIn(file).entrySet()) {
                    count(ids.getKey(), ids.getValue().lowest());
                }
                countedThrough.put(file.tier(), file.number());
            }
        }
    }

    private void count(long ledgerId, long from) throws IOException, InterruptedException {
        do {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        } while (index.inventory().firstGap(ledgerId, from).isEmpty());
    }

    private void readThrough(FileId file) throws IOException, InterruptedException {
        boolean finished = files.isFinished(file);
        Fingerprint seen = Fingerprint.orMissing(file.in(folder));
        List<FileLocation> places = index.placesIn(file);
        int lost = 0;
        long pacedUpTo = 0;
        try (ReadAheadBuffer readAhead = reader.beginVisit()) {
            for (FileLocation place : places) {
                if (place.end() > seen.bytes() || !reader.isReadable(readAhead, place)) {
                    lost += index.inventory().noteDamaged(place) ? 1 : 0;
                } else if (place.end() - pacedUpTo >= BYTES_BETWEEN_SLEEPS) {
                    TimeUnit.NANOSECONDS.sleep(TimeUnit.SECONDS.toNanos(place.end() - pacedUpTo) / BYTES_PER_SECOND);
                    pacedUpTo = place.end();
                }
            }
        }
        if (finished) {
            index.inventory().noteChecked(file, seen);
        }
        if (lost > 0) {
            LOG.warn("{} has lost {} of its {} entries, which will be repaired", file.in(folder), lost, places.size());
        }
        if (finished || lost > 0) {
            index.inventory().beginFlush();
        }
    }

    /** Reads each damaged entry again, since repair may have replaced it or an operator put its file back. */
    private OptionalLong firstStillDamaged(long ledgerId, long from) throws IOException {
        try (ReadAheadBuffer readAhead = reader.beginVisit()) {
            OptionalLong id = index.inventory().firstDamaged(ledgerId, from);
            for (; id.isPresent(); id = index.inventory().firstDamaged(ledgerId, id.getAsLong() + 1)) {
                Optional<FileLocation> place = index.find(ledgerId, id.getAsLong());
                if (place.isPresent() && !reader.isReadable(readAhead, place.get())) {
                    break;
                }
                index.inventory().noteMended(ledgerId, id.getAsLong());
            }
            return id;
        }
    }
}
