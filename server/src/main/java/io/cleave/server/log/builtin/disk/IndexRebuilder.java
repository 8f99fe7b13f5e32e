package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Blocks;
import io.cleave.server.log.builtin.disk.io.Fingerprint;
import io.cleave.server.util.Disk;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** At a start, tells the index of every sound frame beyond its marks. For a new index that is the whole disk. */
final class IndexRebuilder {
    private static final Logger LOG = LoggerFactory.getLogger(IndexRebuilder.class);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(30);

    private record Unread(FileId file, long from, long bytes) {}

    private IndexRebuilder() {}

    static void run(Index index, Path folder) throws IOException {
        List<Unread> unread = beyondMarks(index, folder);
        long left = unread.stream().mapToLong(Unread::bytes).sum();
        IntervalLimiter reports = new IntervalLimiter(BETWEEN_REPORTS);
        for (Unread part : unread) {
            if (reports.isDue()) {
                LOG.info("the bookie has {} MiB of its files left to read for its index", left >> 20);
            }
            scan(part, folder, index);
            left -= part.bytes();
        }
    }

    private static List<Unread> beyondMarks(Index index, Path folder) throws IOException {
        List<Unread> unread = new ArrayList<>();
        for (FileId file : EntryFiles.list(folder)) {
            Index.Mark mark = index.mark(file.tier());
            if (file.number() >= mark.fileNumber()) {
                long from = file.number() == mark.fileNumber() ? mark.offset() : 0;
                unread.add(new Unread(file, from, Math.max(0, Files.size(file.in(folder)) - from)));
            }
        }
        return unread;
    }

    private static void scan(Unread part, Path folder, Index index) throws IOException {
        Path path = part.file().in(folder);
        // A process that was killed leaves writes which a power loss could still take.
        Disk.sync(path);
        boolean newToIndex = part.from() == 0 && index.idsIn(part.file()).isEmpty();
        Fingerprint seen = Fingerprint.of(path);
        long passedOver = 0;
        try (FileChannel channel = FileChannel.open(path)) {
            Scanner frames = new Scanner(channel, part.file(), part.from());
            long expectedAt = part.from();
            for (FileLocation place = frames.next(); place != null; place = frames.next()) {
                index.add(List.of(place));
                if (place.offset() != expectedAt + Blocks.paddingAfter(expectedAt)) {
                    passedOver += place.offset() - expectedAt;
                }
                expectedAt = place.end();
            }
        }
        if (newToIndex) {
            index.inventory().noteChecked(part.file(), seen);
        }
        // Whatever follows the last sound frame isn't counted, since a healthy file may end in zeros.
        if (passedOver > 0) {
            LOG.warn("passed over {} torn or damaged bytes in {}", passedOver, path);
        }
    }
}
