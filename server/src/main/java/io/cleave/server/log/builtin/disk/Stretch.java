package io.cleave.server.log.builtin.disk;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entries that one ledger has in one part of a file.
 *
 * @param highest the highest id among them, as {@code lowest} is the lowest
 * @param endOffset where in the file the last of them ends
 * @param bytes what they take of the file, which is less than they span if other ledgers' entries lie between them
 */
public record Stretch(FileId file, long ledgerId, long lowest, long highest, long endOffset, long bytes) {
    /** In the order in which the disk was given their last entries. */
    public static final Comparator<Stretch> BY_ARRIVAL = Comparator.<Stretch>comparingLong(
                    stretch -> stretch.file.sequence())
            .thenComparingLong(Stretch::endOffset);

    private record Key(long part, long ledgerId) {}

    /** Joins one file's single entries, so that each ledger has one stretch for each part of that size. */
    public static List<Stretch> join(List<Stretch> entries, long partBytes) {
        Map<Key, Stretch> joined = new LinkedHashMap<>();
        for (Stretch entry : entries) {
            joined.merge(new Key(entry.endOffset / partBytes, entry.ledgerId), entry, Stretch::plus);
        }
        return List.copyOf(joined.values());
    }

    private Stretch plus(Stretch other) {
        return new Stretch(
                file,
                ledgerId,
                Math.min(lowest, other.lowest),
                Math.max(highest, other.highest),
                Math.max(endOffset, other.endOffset),
                bytes + other.bytes);
    }
}
