package io.cleave.lab.os;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Starts other programs. */
public final class Programs {
    /** The kernel ties a child to the thread that started it, so they are all started by one that never ends. */
    private static final ExecutorService PARENT = Executors.newSingleThreadExecutor(Threads.named("parent"));

    private Programs() {}

    public static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().normalize().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    /** The command that runs a main class, with this JVM's options and some more. */
    public static List<String> likeThisJvm(List<String> options, Class<?> main, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(java()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(options);
        command.add(main.getName());
        command.addAll(arguments);
        return command;
    }

    /** Also looks in the sbin folders, which an ordinary account's PATH leaves out. */
    public static Optional<String> find(String name) {
        String folders = System.getenv().getOrDefault("PATH", "") + ":/usr/sbin:/sbin";
        return Arrays.stream(folders.split(":"))
                .map(folder -> Path.of(folder, name))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst();
    }

    /** On Linux the child dies when this process does, even by SIGKILL. Elsewhere the caller must end it. */
    public static Process startTied(ProcessBuilder builder) {
        return startUnder("setpriv", List.of("--pdeathsig", "KILL"), builder);
    }

    /** The child outlives this process and its terminal. */
    public static Process startDetached(ProcessBuilder builder) {
        return startUnder(find("setsid").isPresent() ? "setsid" : "nohup", List.of(), builder);
    }

    /** Runs a short command to its end, and throws with its output if it fails. */
    public static void run(List<String> command, String input) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            CompletableFuture.delayedExecutor(2, TimeUnit.MINUTES).execute(process::destroyForcibly);
            try (OutputStream in = process.getOutputStream()) {
                in.write(input.getBytes(StandardCharsets.UTF_8));
            }
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (exitCodeOf(process) != 0) {
                throw new LabException("`" + String.join(" ", command) + "` failed: " + output.strip());
            }
        } catch (IOException e) {
            throw new LabException("can't run " + command.get(0), e);
        }
    }

    /** Waits for two minutes at most. Not {@link Process#onExit}, which may wait for whatever has the id next. */
    public static int exitCodeOf(Process process) {
        try {
            if (!process.waitFor(2, TimeUnit.MINUTES)) {
                throw new LabException("process " + process.pid() + " didn't exit");
            }
            return process.exitValue();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new LabException("interrupted while waiting for process " + process.pid());
        }
    }

    /** The wrapper replaces itself with the command, so the process id is the command's own. */
    private static Process startUnder(String wrapper, List<String> options, ProcessBuilder builder) {
        List<String> command = new ArrayList<>();
        find(wrapper).ifPresent(path -> {
            command.add(path);
            command.addAll(options);
        });
        command.addAll(builder.command());
        // Not an argument: it is so long that it would hide the others from ps, and from PidFile.
        builder.environment().put("CLASSPATH", classPath());
        return CompletableFuture.supplyAsync(() -> start(builder.command(command)), PARENT)
                .join();
    }

    private static Process start(ProcessBuilder builder) {
        try {
            return builder.start();
        } catch (IOException e) {
            throw new LabException("can't start " + builder.command().get(0), e);
        }
    }
}
