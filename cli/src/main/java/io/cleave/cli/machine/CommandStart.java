package io.cleave.cli.machine;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** When the operator gave the command. Most of a short command's time passes before its own code runs. */
public final class CommandStart {
    private static volatile boolean withProcess;

    private CommandStart() {}

    /** Says that this process was started for the command, and isn't a program that runs several. */
    public static void wasWithProcess() {
        withProcess = true;
    }

    /** As {@link System#nanoTime} counts. Call it first thing in a command. */
    static long nanos() {
        long uptimeMs = withProcess ? ManagementFactory.getRuntimeMXBean().getUptime() : 0;
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(uptimeMs);
    }
}
