package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.sim.World;
import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One process's use of a {@link FakeDisk}. Entries wait for a sync, and a crash keeps any of those that were waiting. */
final class FakeEntryStore implements Entries {
    @SuppressWarnings("ArrayRecordComponent")
    private record Unsynced(byte[] bytes, Runnable whenStored) {}

    private final World world;
    private final SimulatedProcess process;
    private final FakeDisk disk;
    private final LogAudit audit;
    private final Deque<Unsynced> unsynced = new ArrayDeque<>();
    private long accepted;
    private long stalledUntil;
    private Consumer<List<FakeDisk.Frame>> onDamageSeen = frames -> {};

    FakeEntryStore(World world, SimulatedProcess process, FakeDisk disk, LogAudit audit) {
        this.world = world;
        this.process = process;
        this.disk = disk;
        this.audit = audit;
        disk.finishFile();
    }

    /** No sync ends for this long. */
    void stall(long duration) {
        stalledUntil = world.now() + duration;
    }

    /** The observer hears of the damage that the bookie's process is told of, each time that it asks. */
    void onDamageSeen(Consumer<List<FakeDisk.Frame>> observer) {
        onDamageSeen = observer;
    }

    void afterCrash() {
        unsynced.stream().filter(entry -> world.chance(0.5)).forEach(entry -> write(entry.bytes()));
        unsynced.clear();
    }

    @Override
    public boolean offer(ByteBuf entry, Runnable whenStored) {
        if (unsynced.isEmpty()) {
            process.after(world.random.nextLong(MS / 10, 3 * MS), this::syncUnlessStalled);
        }
        unsynced.add(new Unsynced(ByteBufUtil.getBytes(entry), whenStored));
        accepted++;
        return true;
    }

    @Override
    public long accepted() {
        return accepted;
    }

    @Override
    public boolean awaitStored(long entries) {
        if (accepted - unsynced.size() < entries && world.now() >= stalledUntil) {
            sync();
        }
        return accepted - unsynced.size() >= entries;
    }

    @Override
    public boolean isRunning() {
        return true;
    }

    @Override
    public Optional<ByteBuf> read(long ledgerId, long id) throws DamageException {
        Optional<FakeDisk.Frame> found =
                Optional.ofNullable(disk.entriesOf(ledgerId).get(id));
        if (found.filter(disk::isDamaged).isPresent()) {
            throw new DamageException(disk + " is damaged", null);
        }
        return found.map(frame -> Unpooled.wrappedBuffer(frame.bytes()));
    }

    @Override
    public Optional<ByteBuf> readLast(long ledgerId, long highestId) throws DamageException {
        Long id = disk.entriesOf(ledgerId).floorKey(highestId);
        return id == null ? Optional.empty() : read(ledgerId, id);
    }

    @Override
    public long firstMissing(long ledgerId, long from) {
        long id = from;
        NavigableMap<Long, FakeDisk.Frame> entries = disk.entriesOf(ledgerId);
        while (entries.containsKey(id) && !disk.isDamaged(entries.get(id))) {
            id++;
        }
        return id;
    }

    @Override
    public Set<Long> damagedLedgers() {
        List<FakeDisk.Frame> damaged = disk.damagedFrames();
        onDamageSeen.accept(damaged);
        return damaged.stream().map(FakeDisk.Frame::ledgerId).collect(Collectors.toSet());
    }

    @Override
    public Set<Long> ledgers() {
        return disk.ledgers();
    }

    @Override
    public void forget(long ledgerId) {
        disk.forget(ledgerId);
        audit.deleted(disk, ledgerId, Long.MAX_VALUE);
    }

    @Override
    public void forgetBelow(long ledgerId, long id) {
        disk.forgetBelow(ledgerId, id);
        audit.deleted(disk, ledgerId, id - 1);
    }

    @Override
    public List<Stretch> stretchesIn(FileId id, long partBytes) {
        List<Stretch> entries = new ArrayList<>();
        for (FakeDisk.File file : disk.files()) {
            long end = 0;
            for (FakeDisk.Frame frame : file.id.equals(id) ? file.frames : List.<FakeDisk.Frame>of()) {
                end += frame.bytesOnDisk();
                if (disk.isIndexed(frame)) {
                    entries.add(new Stretch(id, frame.ledgerId(), frame.id(), frame.id(), end, frame.bytesOnDisk()));
                }
            }
        }
        return Stretch.join(entries, partBytes);
    }

    @Override
    public boolean storeAgain(FileId id) {
        disk.finishedFiles().stream()
                .filter(file -> file.id.equals(id))
                .flatMap(file -> file.frames.stream())
                .filter(frame -> disk.isIndexed(frame) && !disk.isDamaged(frame))
                .forEach(frame -> offer(Unpooled.wrappedBuffer(frame.bytes()), () -> {}));
        return awaitStored(accepted) && stretchesIn(id, Integer.MAX_VALUE).isEmpty();
    }

    @Override
    public void beginAnotherFile() {
        disk.finishFile();
    }

    @Override
    public void beginAnotherFile(int tier) {
        disk.finishFile(tier);
    }

    @Override
    public Map<FileId, Long> fileSizes() {
        Map<FileId, Long> sizes = new LinkedHashMap<>();
        disk.files().forEach(file -> sizes.put(file.id, file.bytes() + file.unusedBytes));
        return sizes;
    }

    @Override
    public Map<FileId, Set<Long>> filesUntouchedFor(Duration age) {
        Map<FileId, Set<Long>> old = new LinkedHashMap<>();
        for (FakeDisk.File file : disk.finishedFiles()) {
            if (world.now() - file.writtenAt >= age.toNanos()) {
                old.put(file.id, ledgersIn(file));
            }
        }
        return old;
    }

    @Override
    public void recycle(FileId id) {
        delete(id);
    }

    @Override
    public void delete(FileId id) {
        for (FakeDisk.File file : disk.finishedFiles()) {
            if (file.id.equals(id)) {
                file.frames.stream()
                        .filter(disk::isIndexed)
                        .forEach(frame -> audit.deleted(disk, frame.ledgerId(), frame.id()));
                disk.delete(file);
            }
        }
    }

    private static Set<Long> ledgersIn(FakeDisk.File file) {
        return file.frames.stream().map(FakeDisk.Frame::ledgerId).collect(Collectors.toCollection(TreeSet::new));
    }

    private void syncUnlessStalled() {
        if (world.now() < stalledUntil) {
            process.after(stalledUntil - world.now(), this::syncUnlessStalled);
        } else {
            sync();
        }
    }

    private void sync() {
        while (!unsynced.isEmpty()) {
            Unsynced entry = unsynced.remove();
            write(entry.bytes());
            entry.whenStored().run();
        }
    }

    private void write(byte[] bytes) {
        ByteBuf entry = Unpooled.wrappedBuffer(bytes);
        FakeDisk.Frame frame =
                new FakeDisk.Frame(Envelope.ledgerOf(entry), Envelope.idOf(entry), bytes, world.now(), disk.blockBytes);
        disk.write(frame);
        audit.stored(disk, frame);
    }
}
