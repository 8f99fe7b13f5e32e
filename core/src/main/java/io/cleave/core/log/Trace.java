package io.cleave.core.log;

import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.*;

/** For experiments only. */
public final class Trace {
    private static final java.util.concurrent.atomic.AtomicInteger NEXT = new java.util.concurrent.atomic.AtomicInteger();
    private static final LongBuffer OUT;

    static {
        try (FileChannel file = FileChannel.open(Path.of(System.getenv("X_TRACE") + "/" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            OUT = file.map(FileChannel.MapMode.READ_WRITE, 0, 24_000_000).order(java.nio.ByteOrder.nativeOrder()).asLongBuffer();
            for (int i = 0; i < OUT.limit(); i += 512) OUT.put(i, 0);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static final LongBuffer KNOBS;
    public static volatile Runnable onAnswer = () -> {};
    static {
        try (FileChannel file = FileChannel.open(Path.of(System.getenv("X_TRACE") + "/knobs"))) {
            KNOBS = file.map(FileChannel.MapMode.READ_ONLY, 0, 256).order(java.nio.ByteOrder.nativeOrder()).asLongBuffer();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
    public static long knob(int i, long usual) {
        long set = KNOBS.get(i);
        return set == 0 ? usual : set - 1;
    }

    public static void since(int kind, long began) {
        if (Thread.currentThread().getName().equals("node-warmup")) return;
        int at = 3 * (NEXT.getAndIncrement() % 1_000_000);
        OUT.put(at, kind).put(at + 1, began).put(at + 2, System.nanoTime() - began);
    }
}
