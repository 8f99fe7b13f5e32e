package io.cleave.comparison;

import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** A system's processes, which end with this one. Those started here are JVMs with this one's class path. */
public final class Servers {
    private final Path folder;
    private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
    /** Below the range that outgoing connections draw from, so that a port found free stays free. */
    private int nextPort = ThreadLocalRandom.current().nextInt(20_000, 30_000);

    public Servers(Path folder) {
        this.folder = folder;
        Runtime.getRuntime().addShutdownHook(new Thread(this::killAll));
    }

    public int freePort() {
        for (int tries = 0; tries < 1000; tries++) {
            try (ServerSocket probe = new ServerSocket(nextPort++)) {
                return probe.getLocalPort();
            } catch (IOException taken) {
                continue;
            }
        }
        throw new IllegalStateException("no free port");
    }

    /** Fills each ${key} of a resource in, and returns the path of the file made from it. */
    public String configure(String name, String resource, Map<String, ?> values) throws IOException {
        try (InputStream in = ClassLoader.getSystemResourceAsStream(resource)) {
            String text = new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .replace("${data}", folder.resolve("data").resolve(name).toString());
            for (Map.Entry<String, ?> value : values.entrySet()) {
                text = text.replace(
                        "${" + value.getKey() + "}", value.getValue().toString());
            }
            return Files.writeString(folder.resolve(name + ".properties"), text).toString();
        }
    }

    public Process start(String name, String jvmOptions, String... mainAndArguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(jvmOptions.split(" ")));
        command.addAll(List.of("-XX:+PerfDisableSharedMem", "-Djava.net.preferIPv4Stack=true"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(mainAndArguments));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(name + ".log").toFile())
                .start();
        processes.add(process.toHandle());
        return process;
    }

    /** Counts the CPU time of a server that was started in another way, and ends it with the others. */
    public void adopt(ProcessHandle server) {
        processes.add(server);
    }

    public Path folder() {
        return folder;
    }

    /** Runs a tool to its end. */
    public void run(String name, String jvmOptions, String... mainAndArguments) throws Exception {
        Process tool = start(name, jvmOptions, mainAndArguments);
        if (!tool.waitFor(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS) || tool.exitValue() != 0) {
            throw new IllegalStateException(name + " failed; see its log in " + folder);
        }
        processes.remove(tool.toHandle());
    }

    /** Fails if a server has died, since the figures would then be those of another experiment. */
    public Duration cpuUsed() {
        return processes.stream()
                .map(process -> process.info()
                        .totalCpuDuration()
                        .orElseThrow(() -> new IllegalStateException("a server died; see the logs in " + folder)))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** From the disk itself, and not from the page cache. */
    public long bytesRead() throws IOException {
        String label = "read_bytes: ";
        long bytes = 0;
        for (ProcessHandle process : processes) {
            for (String line : Files.readAllLines(Path.of("/proc/" + process.pid() + "/io"))) {
                bytes += line.startsWith(label) ? Long.parseLong(line.substring(label.length())) : 0;
            }
        }
        return bytes;
    }

    /** Of the servers' logs only, which needs no privilege. */
    public void emptyPageCache() throws IOException, InterruptedException {
        new ProcessBuilder(
                        "sh",
                        "-c",
                        "sync -f .; find . -name '*.log' -print0 | xargs -0 -P8 -I{} dd if={} iflag=nocache count=0 status=none")
                .directory(folder.toFile())
                .inheritIO()
                .start()
                .waitFor();
    }

    private void killAll() {
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
