package io.cleave.server.log.sim;

import io.cleave.server.log.builtin.bookie.DiskSpace;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What survives a bookie's crash: files of entries, and an index to them. It can be rolled back and damaged. */
final class FakeDisk {
    /** A small entry that is synced alone takes a block. */
    static final int BLOCK_BYTES = 4096;

    private static final long TOTAL_BYTES = 128 << 20;
    private static final long RESERVE_BYTES = TOTAL_BYTES / 4;

    static final class File {
        final FileId id;
        final List<Frame> frames = new ArrayList<>();
        long writtenAt;

        /** How much longer it is than its entries, as a reused spare file is if a crash left it unfinished. */
        long unusedBytes;

        File(int tier, long sequence) {
            id = FileId.of(tier, sequence, 0);
        }

        long bytes() {
            return frames.stream().mapToLong(Frame::bytesOnDisk).sum();
        }
    }

    /** @param bytes as the bookie was given them, with BookKeeper's header */
    @SuppressWarnings("ArrayRecordComponent")
    record Frame(long ledgerId, long id, byte[] bytes, long writtenAt, int blockBytes) {
        long bytesOnDisk() {
            return Math.max(blockBytes, bytes.length);
        }
    }

    /** Its id, which counts from 1 in each run. */
    final int number;

    final int blockBytes;
    private final long roomBytes;
    private final List<File> files = new ArrayList<>();
    private final Map<Long, NavigableMap<Long, Frame>> index = new TreeMap<>();
    private final Set<Frame> damaged = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Map<Integer, File> current = new HashMap<>();
    private long mostUsedBytes;
    private long filesBegun;
    private long usedBytes;
    private long othersBytes;

    /** @param roomBytes how much it takes before only the reserve is left */
    FakeDisk(int number, long roomBytes, int blockBytes) {
        this.blockBytes = blockBytes;
        this.number = number;
        this.roomBytes = roomBytes;
    }

    DiskSpace space() {
        return new DiskSpace(TOTAL_BYTES, () -> RESERVE_BYTES + roomBytes - usedBytes - othersBytes);
    }

    /** Other programs take whatever isn't the reserve. */
    void fillUp() {
        othersBytes = roomBytes - usedBytes;
    }

    void write(Frame frame) {
        File file = current.computeIfAbsent(Ledger.tier(frame.ledgerId()), tier -> {
            files.add(new File(tier, filesBegun++));
            return files.get(files.size() - 1);
        });
        file.frames.add(frame);
        file.writtenAt = frame.writtenAt();
        usedBytes += frame.bytesOnDisk();
        mostUsedBytes = Math.max(mostUsedBytes, usedBytes);
        enter(frame);
    }

    long mostUsedBytes() {
        return mostUsedBytes;
    }

    /** Whether a read of that entry would get this frame, and not a later copy or nothing. */
    boolean isIndexed(Frame frame) {
        return frame.equals(entriesOf(frame.ledgerId()).get(frame.id()));
    }

    /** The entries stay in the index, and can't be read until they are written again. */
    void damage(Predicate<Frame> which) {
        files.forEach(file -> file.frames.stream().filter(which).forEach(damaged::add));
    }

    boolean isDamaged(Frame frame) {
        return damaged.contains(frame);
    }

    List<Frame> damagedFrames() {
        damaged.removeIf(frame -> !isIndexed(frame));
        return damaged.stream()
                .sorted(Comparator.comparingLong(Frame::ledgerId).thenComparingLong(Frame::id))
                .toList();
    }

    NavigableMap<Long, Frame> entriesOf(long ledgerId) {
        return index.getOrDefault(ledgerId, Collections.emptyNavigableMap());
    }

    Set<Long> ledgers() {
        return new TreeSet<>(index.keySet());
    }

    void forget(long ledgerId) {
        index.remove(ledgerId);
    }

    void forgetBelow(long ledgerId, long id) {
        index.computeIfPresent(ledgerId, (same, entries) -> {
            entries.headMap(id).clear();
            return entries.isEmpty() ? null : entries;
        });
    }

    void finishFile() {
        current.clear();
    }

    void finishFile(int tier) {
        current.remove(tier);
    }

    List<File> files() {
        return files;
    }

    List<File> finishedFiles() {
        return files.stream().filter(file -> !current.containsValue(file)).toList();
    }

    void delete(File file) {
        files.remove(file);
        usedBytes -= file.bytes();
        for (Frame frame : file.frames) {
            NavigableMap<Long, Frame> entries = index.get(frame.ledgerId());
            if (entries != null && entries.remove(frame.id(), frame) && entries.isEmpty()) {
                index.remove(frame.ledgerId());
            }
        }
    }

    /** Takes entries away while no bookie runs. Making the index again brings back forgotten ledgers, as it really does. */
    void lose(Predicate<Frame> which) {
        files.forEach(file -> file.frames.removeIf(which.or(damaged::contains)));
        usedBytes = files.stream().mapToLong(File::bytes).sum();
        index.clear();
        files.forEach(file -> file.frames.forEach(this::enter));
    }

    private void enter(Frame frame) {
        index.computeIfAbsent(frame.ledgerId(), id -> new TreeMap<>()).put(frame.id(), frame);
    }

    @Override
    public String toString() {
        return "disk " + number;
    }
}
