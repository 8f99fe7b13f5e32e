package io.cleave.lab.cluster;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * How much of this machine each process may take. With a core for each node, nodes are tuned for short pauses. With
 * fewer, they are tuned to be small and to write less often. A fleet's small machines lie in between.
 * CLEAVE_SERVER_OPTS adds JVM options to every process, CLEAVE_NODE_OPTS to nodes only, and CLEAVE_GATEWAY_OPTS to gateways.
 */
record Sizing(int nodes, int cores, boolean inFleet, int hosts, int coresPerNode) {
    private static final String COMMON = "-XX:+ExitOnOutOfMemoryError -XX:-UsePerfData -Djava.net.preferIPv4Stack=true";

    /** The release's {@code jvm.options}, which gives the reasons. */
    private static final String SHIPPED = shippedOptions("jvm.options");

    private static final String ROOMY_NODE = SHIPPED + " -XX:ActiveProcessorCount=8";

    /** A fleet's machine with about a core for each node. */
    private static final String SNUG_NODE = SHIPPED + " " + shippedOptions("one-core.options");

    /** What the launcher and the JVM choose on a machine of one core. The lab confines a node only after it has started. */
    private static final String ONE_CORE_NODE = SNUG_NODE + " -XX:ActiveProcessorCount=1";

    /** The caps are high and cost nothing until used: one of these nodes will own the hot partition. */
    private static final String SMALL =
            "-XX:+UseSerialGC -Xms24m -Xmn12m -Xmx768m -Xss256k -XX:MaxDirectMemorySize=512m"
                    + " -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:ReservedCodeCacheSize=32m";

    /** Store members and coordinators are off the path of an append, and matter most while they start. */
    private static final String CONTROL =
            "-XX:+UseSerialGC -Xms128m -Xmn32m -Xmx2g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4";

    static Sizing ofThisMachine(int nodes) {
        return ofThisMachine(nodes, 0);
    }

    /** @param coresPerNode how many each node will be held to; 0 is all */
    static Sizing ofThisMachine(int nodes, int coresPerNode) {
        return new Sizing(nodes, Runtime.getRuntime().availableProcessors(), false, 1, coresPerNode);
    }

    static Sizing ofThisPart(int nodes, int hosts) {
        return new Sizing(nodes, Runtime.getRuntime().availableProcessors(), true, hosts, 0);
    }

    private boolean isCrowded() {
        return nodes > cores || cores < (inFleet ? 4 : 6);
    }

    private boolean isSnug() {
        return inFleet && !isCrowded() && (cores < 6 || 2 * nodes > cores);
    }

    /** CPU follows log entries rather than appends, so crowded nodes batch for longer, up to 40 ms. */
    Map<Setting, String> settings() {
        if (isSnug()) {
            // On so many machines, one node of each owns its partitions, and has the cores to itself.
            return hosts >= CoordinatorSettings.USUAL_LEAST_OWNERS
                    ? Map.of()
                    : Map.of(Setting.LOG_LINGER, 20 * nodes / cores + "ms");
        }
        if (!isCrowded()) {
            return Map.of();
        }
        return Map.of(
                Setting.SMALL, "true",
                Setting.LOG_LINGER, Math.max(8, Math.min(40, nodes * nodes / (cores * cores))) + "ms",
                Setting.NODE_TIMEOUT, Math.min(10_000, 2_000 + 400 * nodes / cores) + "ms");
    }

    /** Starting is bound by CPU, and is the slowest thing that a crowded cluster does. */
    Duration startTimeout() {
        return Duration.ofSeconds(90 + 20L * nodes / cores);
    }

    Map<String, String> environment() {
        return Map.of("MALLOC_ARENA_MAX", isCrowded() ? "1" : "4");
    }

    List<String> jvmOptions(boolean node) {
        String own = !node ? CONTROL : coresPerNode == 1 && !isCrowded() ? ONE_CORE_NODE : unconfinedOptions();
        String extra = variable("CLEAVE_SERVER_OPTS") + " " + (node ? variable("CLEAVE_NODE_OPTS") : "");
        if (extra.matches(".*-XX:\\+Use\\w+GC.*")) {
            own = own.replaceAll("-XX:\\+Use\\w+GC", "");
        }
        return List.of(String.join(" ", COMMON, own, extra).strip().split("\\s+"));
    }

    private String unconfinedOptions() {
        return isCrowded() ? SMALL : isSnug() ? SNUG_NODE : ROOMY_NODE;
    }

    /** A stock bookie is on every append's path, so it gets what a node gets, and the access that its own scripts give it. */
    List<String> bookieOptions() {
        String own = unconfinedOptions();
        String access = "--add-opens=java.base/java.io=ALL-UNNAMED --add-opens=java.base/java.nio=ALL-UNNAMED"
                + " --add-opens=java.base/java.util.zip=ALL-UNNAMED -Dio.netty.tryReflectionSetAccessible=true";
        return List.of(String.join(" ", COMMON, own, access, variable("CLEAVE_BOOKIE_OPTS"))
                .strip()
                .split("\\s+"));
    }

    /** The shipped options, where this machine has the cores for their concurrent collector. */
    List<String> gatewayOptions() {
        String own = cores < 4 ? SMALL : ROOMY_NODE;
        return List.of(String.join(" ", COMMON, own, variable("CLEAVE_GATEWAY_OPTS"))
                .strip()
                .split("\\s+"));
    }

    private static String shippedOptions(String name) {
        boolean hasHugePages = Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage/shmem_enabled"));
        try (InputStream file = Objects.requireNonNull(Sizing.class.getResourceAsStream(name))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-") && (hasHugePages || !line.contains("HugePages")))
                    .collect(Collectors.joining(" "));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String variable(String name) {
        return System.getenv().getOrDefault(name, "");
    }
}
