package io.cleave.lab.cluster;

import io.cleave.core.ring.Address;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Programs;
import io.cleave.lab.os.Threads;
import io.cleave.server.security.KeyFolder;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One gateway's folder: its command line, its log, and any {@code identities.properties} that a test has put there. */
record GatewayFolder(Path path) {
    private static final int MAX_BOOTSTRAP = 16;

    Path log() {
        return new ServerFolder(path).log();
    }

    /** It listens on 127.0.0.1, beside its clients. */
    ProcessBuilder command(
            int port,
            int metricsPort,
            List<Address> nodes,
            @Nullable KeyFolder keys,
            Sizing sizing,
            List<String> jvmOptions) {
        List<String> arguments = new ArrayList<>(List.of(
                "io.cleave.cli.Cleave", "gateway", "--listen=127.0.0.1:" + port, "--metrics=127.0.0.1:" + metricsPort));
        int stride = 1 + nodes.size() / MAX_BOOTSTRAP;
        for (int i = 0; i < nodes.size(); i += stride) {
            arguments.add("--bootstrap=" + nodes.get(i));
        }
        if (keys != null) {
            Path own = keys.gatewayFolder("127.0.0.1");
            arguments.add("\"--security-dir=" + (Files.exists(own) ? own : keys.addGateway("127.0.0.1")) + "\"");
        }
        Path identities = path.toAbsolutePath().resolve("identities.properties");
        if (Files.exists(identities)) {
            arguments.add("\"--identities=" + identities + "\"");
        }
        Path file = Folders.create(path).toAbsolutePath().resolve("arguments");
        try {
            Files.write(file, arguments);
        } catch (IOException e) {
            throw new LabException("can't write " + file, e);
        }
        List<String> command = new ArrayList<>(List.of(Programs.java()));
        command.addAll(sizing.gatewayOptions());
        command.addAll(jvmOptions);
        // Java's launcher reads the file.
        command.add("@" + file);
        return new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
                .redirectErrorStream(true);
    }

    void awaitListening(Process process, int port) {
        if (!Threads.await(Duration.ofMinutes(1), Duration.ofMillis(20), () -> !process.isAlive() || answers(port))
                || !process.isAlive()) {
            throw new LabException(
                    "the gateway didn't start. %s ends with:%n%s".formatted(log(), new ServerFolder(path).lastWords()));
        }
    }

    /** By connecting, since trying to listen there could take the port from the gateway. */
    private static boolean answers(int port) {
        try (Socket socket = new Socket("127.0.0.1", port)) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }
}
