package io.cleave.server.util;

import com.sun.jna.Function;
import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for short time slices for the threads that appends wait for. Their share of a busy core stays the same, but when one
 * wakes it needn't wait out a compiler's or a collector's slice. Kernels before 6.12 ignore this. See journal/worst-second.md.
 */
public final class TimeSlices {
    private static final Logger LOG = LoggerFactory.getLogger(TimeSlices.class);

    /** The least that the kernel allows. */
    static final long SHORT_NANOS = 100_000;

    /** The number of {@code sched_setattr}, for which the C library has no function. {@code sched_getattr} has the next. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("linux-x86-64", 314L, "linux-aarch64", 274L);

    // The layout of struct sched_attr.
    private static final int BYTES = 48;
    private static final int POLICY = 4;
    private static final int FLAGS = 8;
    private static final int SLICE = 24;

    private static final int ORDINARY_POLICY = 0;
    private static final long NOT_INHERITED = 1;

    static {
        // Or it would make a folder in the user's home.
        System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
    }

    private TimeSlices() {}

    public static ThreadFactory shortFor(ThreadFactory threads) {
        return task -> threads.newThread(() -> {
            shorten();
            task.run();
        });
    }

    /** For the calling thread. Where the system refuses, it keeps its slices. */
    private static void shorten() {
        try {
            Long set = SET_ATTRIBUTES.get(Platform.RESOURCE_PREFIX);
            if (set != null) {
                shorten(Function.getFunction(Platform.C_LIBRARY_NAME, "syscall"), set);
            }
        } catch (LinkageError e) {
            LOG.debug("can't ask for short time slices: {}", e.toString());
        }
    }

    private static void shorten(Function syscall, long set) {
        ByteBuffer attributes = ByteBuffer.allocate(BYTES).order(ByteOrder.nativeOrder());
        if (syscall.invokeLong(new Object[] {set + 1, 0L, attributes.array(), (long) BYTES, 0L}) == 0
                && attributes.getInt(POLICY) == ORDINARY_POLICY) {
            attributes.putLong(FLAGS, NOT_INHERITED).putLong(SLICE, SHORT_NANOS);
            syscall.invokeLong(new Object[] {set, 0L, attributes.array(), 0L});
        }
    }
}
