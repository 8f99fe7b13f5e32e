package io.cleave.lab.cluster;

import io.cleave.server.config.Setting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * How much of this machine each process may take. With a core for each node, nodes are tuned for short pauses. With
 * fewer, they are tuned to be small and to write less often. A fleet's small machines lie in between.
 * CLEAVE_SERVER_OPTS adds JVM options to every process, and CLEAVE_NODE_OPTS to nodes only.
 */
record Sizing(int nodes, int cores, boolean inFleet) {
    private static final String COMMON = "-XX:+ExitOnOutOfMemoryError -XX:-UsePerfData -Djava.net.preferIPv4Stack=true";

    /** Compiled code then has every branch, so a split's first refusal sends nothing back to the interpreter. */
    private static final String NO_TRAPS = " -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0";

    /** They save a few percent of CPU. */
    private static final String HUGE_PAGES = Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage/shmem_enabled"))
            ? " -XX:+UseTransparentHugePages"
            : "";

    private static final String ROOMY_NODE = "-XX:+UseZGC -Xms512m -Xmx4g -XX:SoftMaxHeapSize=512m -XX:ConcGCThreads=2"
            + " -XX:+AlwaysPreTouch -XX:MaxDirectMemorySize=2g -XX:ActiveProcessorCount=8" + NO_TRAPS + HUGE_PAGES;

    /**
     * A fleet's machine with about a core for each node. Any of its nodes may get the hot partition, and then there is
     * no core to spare for a concurrent collector: short pauses cost less. The heap isn't grown for speed's sake, since
     * the fresh memory is touched inside a pause, which can then last long enough to get the node evicted. And what
     * survives is promoted at once, or the topics that a split brings would be copied in each of the next 15 pauses.
     */
    private static final String SNUG_NODE = "-XX:+UseG1GC -Xms1g -Xmx4g -Xmn512m -XX:ParallelGCThreads=2"
            + " -XX:MaxTenuringThreshold=1"
            + " -XX:+AlwaysPreTouch -XX:GCTimeRatio=1 -XX:MaxHeapFreeRatio=100 -XX:MaxDirectMemorySize=2g" + NO_TRAPS
            + HUGE_PAGES;

    /** The caps are high and cost nothing until used: one of these nodes will own the hot partition. */
    private static final String SMALL =
            "-XX:+UseSerialGC -Xms24m -Xmn12m -Xmx768m -Xss256k -XX:MaxDirectMemorySize=512m"
                    + " -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:ReservedCodeCacheSize=32m";

    /** Store members and coordinators are off the path of an append, and matter most while they start. */
    private static final String CONTROL =
            "-XX:+UseSerialGC -Xms128m -Xmn32m -Xmx2g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4";

    static Sizing ofThisMachine(int nodes) {
        return new Sizing(nodes, Runtime.getRuntime().availableProcessors(), false);
    }

    static Sizing ofThisPart(int nodes) {
        return new Sizing(nodes, Runtime.getRuntime().availableProcessors(), true);
    }

    private boolean isCrowded() {
        return nodes > cores || cores < (inFleet ? 4 : 6);
    }

    private boolean isSnug() {
        return inFleet && !isCrowded() && (cores < 6 || 2 * nodes > cores);
    }

    /** CPU follows log entries rather than appends, so crowded nodes batch for longer: 400 on 32 cores, for 156 ms. */
    Map<Setting, String> settings() {
        if (isSnug()) {
            return Map.of(Setting.LOG_LINGER, 20 * nodes / cores + "ms");
        }
        if (!isCrowded()) {
            return Map.of();
        }
        return Map.of(
                Setting.SMALL, "true",
                Setting.LOG_LINGER, Math.max(8, Math.min(160, nodes * nodes / (cores * cores))) + "ms",
                Setting.NODE_TIMEOUT, Math.min(10_000, 2_000 + 400 * nodes / cores) + "ms");
    }

    /** Starting is bound by CPU, and is the slowest thing that a crowded cluster does. */
    Duration startPatience() {
        return Duration.ofSeconds(90 + 20L * nodes / cores);
    }

    Map<String, String> environment() {
        return Map.of("MALLOC_ARENA_MAX", isCrowded() ? "1" : "4");
    }

    List<String> jvmOptions(boolean node) {
        String own = node ? (isCrowded() ? SMALL : isSnug() ? SNUG_NODE : ROOMY_NODE) : CONTROL;
        String extra = variable("CLEAVE_SERVER_OPTS") + " " + (node ? variable("CLEAVE_NODE_OPTS") : "");
        if (extra.matches(".*-XX:\\+Use\\w+GC.*")) {
            own = own.replaceAll("-XX:\\+Use\\w+GC", "");
        }
        return List.of(String.join(" ", COMMON, own, extra).strip().split("\\s+"));
    }

    private static String variable(String name) {
        return System.getenv().getOrDefault(name, "");
    }
}
