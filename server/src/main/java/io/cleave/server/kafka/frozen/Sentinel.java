package io.cleave.server.kafka.frozen;

import com.sun.jna.Platform;
import io.cleave.server.util.UnpackedLibraries;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process that runs {@link ClientRelease} when this one has frozen. The kernel keeps a frozen process's connections open, and
 * Kafka's clients wait on them for their whole timeout. It is a shell, since a second JVM would take 30 MB all the time.
 */
public final class Sentinel implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sentinel.class);
    private static final Duration BEAT = Duration.ofMillis(200);
    private static final Duration ROUND = Duration.ofMillis(250);
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);
    private static final Path PTRACE_RULES = Path.of("/proc/sys/kernel/yama");

    /**
     * It counts rounds, so a pause of the whole machine counts as one. It ends with its input, and so with this process. One that has died
     * loses its program first, and its input only once its memory has been freed.
     */
    private static final String SCRIPT = """
            trap '' INT TERM HUP
            round=$1 most=$2 silent=0
            shift 2
            while :; do
              if read -r -t "$round"; then silent=0
              elif (($? <= 128)); then exit
              elif ((++silent == most)); then [ -e "/proc/$PPID/exe" ] && "$@" || exit; silent=0
              fi
            done
            """;

    private final Thread thread;

    private Sentinel(Thread thread) {
        this.thread = thread;
    }

    /** It needs Linux, and does nothing elsewhere. */
    public static Sentinel start(int kafkaPort, Duration nodeTimeout) {
        Thread thread = new Thread(() -> run(kafkaPort, nodeTimeout), "sentinel");
        thread.setDaemon(true);
        thread.start();
        return new Sentinel(thread);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void run(int kafkaPort, Duration nodeTimeout) {
        if (!Platform.isLinux()) {
            return;
        }
        String unpackIn =
                UnpackedLibraries.elsewhere().map(Path::toString).orElse(System.getProperty("java.io.tmpdir"));
        try {
            Process shell = command(kafkaPort, nodeTimeout, unpackIn).start();
            if (Files.exists(PTRACE_RULES)) {
                System.setProperty("jna.tmpdir", unpackIn);
                Kernel.shareSocketsWith(shell.pid());
            }
            try (OutputStream beats = shell.getOutputStream()) {
                while (true) {
                    beats.write('\n');
                    beats.flush();
                    Thread.sleep(BEAT.toMillis());
                }
            }
        } catch (InterruptedException closed) {
            // The shell ends with its input.
        } catch (IOException | UnsatisfiedLinkError e) {
            LOG.warn(
                    "the sentinel has ended, so if this process freezes, its clients wait for their timeouts: {}",
                    e.toString());
        }
    }

    private static ProcessBuilder command(int kafkaPort, Duration nodeTimeout, String unpackIn) {
        long patienceMs = Math.max(nodeTimeout.toMillis(), LEAST_PATIENCE.toMillis());
        // The silence may have begun a beat before the freeze.
        long rounds = (patienceMs + BEAT.toMillis()) / ROUND.toMillis() + 1;
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "-c",
                        SCRIPT,
                        "cleave-sentinel",
                        Double.toString(ROUND.toMillis() / 1e3),
                        Long.toString(rounds),
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-Xint",
                        "-XX:+UseSerialGC",
                        "-XX:-UsePerfData",
                        "-Djna.nosys=true",
                        "-Djna.tmpdir=" + unpackIn,
                        ClientRelease.class.getName(),
                        Long.toString(ProcessHandle.current().pid()),
                        Integer.toString(kafkaPort))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        // These hold the server's options, such as agents that would want its ports, and what the shell would run
        // first.
        builder.environment()
                .keySet()
                .removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS", "BASH_ENV"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }
}
