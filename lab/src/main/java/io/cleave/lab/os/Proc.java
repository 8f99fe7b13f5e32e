package io.cleave.lab.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What Linux's /proc says about a process. Elsewhere, or once the process is gone, it says nothing. */
public final class Proc {
    private Proc() {}

    /** Resident memory. ZGC maps its heap three times, so shared memory is counted by pages, not by mappings. */
    public static double rssMib(long pid) {
        List<String> status = lines(folder(pid).resolve("status"));
        List<String> mappings = lines(folder(pid).resolve("smaps_rollup"));
        return (kib(status, "RssAnon:") + kib(status, "RssFile:") + kib(mappings, "Pss_Shmem:")) / 1024.0;
    }

    /** Whether every thread has obeyed SIGSTOP. One that is inside a write finishes it first. */
    public static boolean isStopped(long pid) {
        try (Stream<Path> threads = Files.list(folder(pid).resolve("task"))) {
            return threads.flatMap(thread -> lines(thread.resolve("stat")).stream())
                    .allMatch(stat -> "TtZX".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0);
        } catch (IOException | UncheckedIOException e) {
            return true;
        }
    }

    /** @param queuedNanos for which it was ready to run, but had no core */
    public record ThreadClock(String name, long ranNanos, long queuedNanos) {}

    /** By thread id. */
    public static Map<Integer, ThreadClock> threadClocks(long pid) {
        Map<Integer, ThreadClock> clocks = new HashMap<>();
        for (int thread : threadsOf(pid)) {
            Path task = folder(pid).resolve("task/" + thread);
            for (String name : lines(task.resolve("comm"))) {
                for (String line : lines(task.resolve("schedstat"))) {
                    String[] nanos = line.split(" ", -1);
                    clocks.put(thread, new ThreadClock(name, Long.parseLong(nanos[0]), Long.parseLong(nanos[1])));
                }
            }
        }
        return clocks;
    }

    /** All cores' time in hundredths of a second: user, nice, system, idle, waiting for disks, two kinds of interrupt, and stolen. */
    public static long[] machineTicks() {
        return lines(Path.of("/proc/stat")).stream()
                .limit(1)
                .flatMap(line -> Arrays.stream(line.split(" +")).skip(1).limit(8))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    static List<Integer> threadsOf(long pid) {
        try (Stream<Path> threads = Files.list(folder(pid).resolve("task"))) {
            return threads.map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            return List.of();
        }
    }

    private static Path folder(long pid) {
        return Path.of("/proc", Long.toString(pid));
    }

    private static long kib(List<String> lines, String key) {
        return lines.stream()
                .filter(line -> line.startsWith(key))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static List<String> lines(Path file) {
        try {
            return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return List.of();
        }
    }
}
