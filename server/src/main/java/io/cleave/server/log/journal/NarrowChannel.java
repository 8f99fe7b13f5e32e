package io.cleave.server.log.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** BookKeeper asks for a whole {@link FileChannel}, and uses the few methods that the subclasses override. */
abstract class NarrowChannel extends FileChannel {
    @Override
    public int read(ByteBuffer into) {
        throw unused();
    }

    @Override
    public int read(ByteBuffer into, long at) {
        throw unused();
    }

    @Override
    public long read(ByteBuffer[] into, int first, int count) {
        throw unused();
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
        throw unused();
    }

    @Override
    public int write(ByteBuffer bytes, long at) {
        throw unused();
    }

    @Override
    public long write(ByteBuffer[] parts, int first, int count) {
        throw unused();
    }

    @Override
    public FileChannel position(long wanted) {
        throw unused();
    }

    @Override
    public long size() {
        throw unused();
    }

    @Override
    public FileChannel truncate(long size) {
        throw unused();
    }

    @Override
    public void force(boolean metadata) throws IOException {
        throw unused();
    }

    @Override
    public long transferTo(long at, long count, WritableByteChannel target) {
        throw unused();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long at, long count) {
        throw unused();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long at, long size) {
        throw unused();
    }

    @Override
    public FileLock lock(long at, long size, boolean shared) {
        throw unused();
    }

    @Override
    public FileLock tryLock(long at, long size, boolean shared) {
        throw unused();
    }

    private static UnsupportedOperationException unused() {
        return new UnsupportedOperationException("a journal file is written or read from start to end");
    }
}
