package io.cleave.server.log.builtin.disk;

import io.cleave.server.log.builtin.disk.io.Access;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the entry at a {@link FileLocation}, and checks it. Thread-safe. */
final class FrameReader {
    private final Path folder;
    private final Access access;
    private final ByteBufAllocator allocator;

    /** The page cache may still have what the disk has lost of these, and repair would take that for a sound copy. */
    private final Set<FileId> damagedFiles = ConcurrentHashMap.newKeySet();

    FrameReader(Path folder, Access access, ByteBufAllocator allocator) {
        this.folder = folder;
        this.access = access;
        this.allocator = allocator;
    }

    ReadAheadBuffer beginVisit() {
        return new ReadAheadBuffer(allocator);
    }

    FileChannel open(FileId file) throws IOException {
        return access.open(file.in(folder), StandardOpenOption.READ);
    }

    /** A view that lasts until the visit's next read. */
    ByteBuf read(ReadAheadBuffer readAhead, FileLocation place) throws IOException {
        return read(
                readAhead,
                place,
                place.length() < EntryStore.LARGE_ENTRY_BYTES
                        && (damagedFiles.isEmpty() || !damagedFiles.contains(place.file())));
    }

    /** Asks the disk and not the page cache. A sector that the disk refuses to read counts as damage. */
    boolean isReadable(ReadAheadBuffer readAhead, FileLocation place) throws ClosedByInterruptException {
        try {
            read(readAhead, place, false);
            return true;
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            damagedFiles.add(place.file());
            return false;
        }
    }

    /** What the visit read ahead may be older than the entry, so damage is judged by a new read of the disk. */
    private ByteBuf read(ReadAheadBuffer readAhead, FileLocation place, boolean cached) throws IOException {
        Path path = place.file().in(folder);
        int bytes = Frames.HEADER_BYTES + place.length();
        try {
            ByteBuf frame = readAhead.kept(path, place.offset(), bytes);
            if (frame == null && cached) {
                frame = readAhead.read(path, place.offset(), bytes, Access.CACHED);
            }
            if (frame != null && Frames.unwrap(frame, place)) {
                return frame;
            }
            frame = readAhead.read(path, place.offset(), bytes, access);
            if (Frames.unwrap(frame, place)) {
                return frame;
            }
        } catch (NoSuchFileException e) {
            throw new DamageException(path + " has gone", e);
        } catch (FileSystemException | ClosedChannelException notTheDisksFault) {
            throw notTheDisksFault;
        } catch (IOException e) {
            throw new DamageException(path + " can't be read at byte " + place.offset(), e);
        }
        throw new DamageException(path + " is damaged at byte " + place.offset(), null);
    }
}
