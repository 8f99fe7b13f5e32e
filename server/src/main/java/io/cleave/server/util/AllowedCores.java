package io.cleave.server.util;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The cores that this process may use. The JVM may have been told another number, and it can change meanwhile. It belongs to one thread. */
public final class AllowedCores {
    private static final long COUNT_EVERY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final Pattern CPUS_ALLOWED = Pattern.compile("(?m)^Cpus_allowed:\\s*([0-9a-f][0-9a-f,]*)$");

    private int cores;
    private long countedAtNanos;

    public int at(long nowNanos) {
        if (cores == 0 || nowNanos - countedAtNanos >= COUNT_EVERY_NANOS) {
            countedAtNanos = nowNanos;
            cores = Runtime.getRuntime().availableProcessors();
            try {
                cores = Math.min(cores, allowedBy(Files.readString(STATUS, StandardCharsets.ISO_8859_1)));
            } catch (IOException notOnLinux) {
                // The JVM's number stands.
            }
        }
        return cores;
    }

    static int allowedBy(String status) {
        Matcher mask = CPUS_ALLOWED.matcher(status);
        return mask.find()
                ? Math.max(1, new BigInteger(mask.group(1).replace(",", ""), 16).bitCount())
                : Integer.MAX_VALUE;
    }
}
