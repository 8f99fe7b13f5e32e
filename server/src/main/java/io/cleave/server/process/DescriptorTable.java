package io.cleave.server.process;

import com.google.common.io.Closer;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes Linux enlarge the process's table of file descriptors before clients come. The kernel doubles that table whenever it
 * is full, and stops the thread that asked for some 30 ms. A split's destination would pay that at its 256th descriptor, its
 * 512th and so on, on a thread that appends wait for. The table never shrinks.
 */
public final class DescriptorTable {
    private static final Logger LOG = LoggerFactory.getLogger(DescriptorTable.class);

    /** It leaves a table of twice that, which holds all the connections that a Kafka port admits. */
    private static final int OPENED = 8192;

    private DescriptorTable() {}

    public static void growInBackground() {
        Thread thread = new Thread(DescriptorTable::grow, "descriptor-table");
        thread.setDaemon(true);
        thread.start();
    }

    static void grow() {
        long limit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        try (Closer files = Closer.create()) {
            // The rest of the process needs descriptors meanwhile.
            for (long left = Math.min(OPENED, limit / 2); left > 0; left--) {
                files.register(new FileInputStream("/dev/null"));
            }
        } catch (IOException e) {
            LOG.warn("Couldn't open spare files, so a rush of new clients may delay appends: {}", e.getMessage());
        }
    }
}
