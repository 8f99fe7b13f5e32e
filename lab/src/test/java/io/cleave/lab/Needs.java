package io.cleave.lab;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cleave.core.Release;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Skips a test on a machine that lacks what it needs. With CI set it goes on and fails, so that no gap is missed. */
public final class Needs {
    /** The one that sees the modules of the system's packages. */
    public static final String PYTHON = "/usr/bin/python3";

    private Needs() {}

    public static void namespaces() {
        need(Sandbox.isPossible(), "needs network namespaces, and the packages util-linux, iproute2 and nftables");
    }

    /** For delaying packets. Containers often have namespaces but not this. */
    public static void tunnels() {
        namespaces();
        need(Files.isWritable(Path.of("/dev/net/tun")), "needs access to /dev/net/tun");
    }

    public static void ipv6() throws IOException {
        need(NetworkInterface.getByInetAddress(InetAddress.getByName("::1")) != null, "needs the address ::1");
    }

    public static void cores(int count) {
        need(Runtime.getRuntime().availableProcessors() >= count, "needs " + count + " cores");
    }

    public static void freePort(int port) {
        need(LoopbackHosts.isFree(port), "needs port " + port);
    }

    /** Returns its path. */
    public static String program(String name, String debianPackage) {
        String reason = "needs %s on the PATH; Debian has it in the package %s".formatted(name, debianPackage);
        need(Programs.find(name).isPresent(), reason);
        return Programs.find(name).orElseThrow(() -> new AssertionError(reason));
    }

    /** As {@link #program}, for one that Debian lacks. */
    public static String condaProgram(String name, String condaPackage) {
        String reason = "needs %s on the PATH; conda-forge has it in the package %s".formatted(name, condaPackage);
        need(Programs.find(name).isPresent(), reason);
        return Programs.find(name).orElseThrow(() -> new AssertionError(reason));
    }

    /** Returns the path of the system's Python, for which Debian's packages are installed. */
    public static String pythonWith(String module, String debianPackage) {
        String python = "/usr/bin/python3";
        try {
            Programs.run(List.of(python, "-c", "import " + module), "");
        } catch (LabException e) {
            need(false, "needs the Python module %s; Debian has it in the package %s".formatted(module, debianPackage));
        }
        return python;
    }

    public static void pythonModule(String name, String debianPackage) throws IOException, InterruptedException {
        boolean met = Files.isExecutable(Path.of(PYTHON))
                && new ProcessBuilder(PYTHON, "-c", "import " + name).start().waitFor() == 0;
        need(met, "needs the Python module %s; Debian has it in the package %s".formatted(name, debianPackage));
    }

    /** The build makes it unless {@code -Dquick} is given. */
    public static Path releaseArchive() {
        Path archive =
                Path.of("target", "cleave-" + Release.VERSION + ".tar.gz").toAbsolutePath();
        need(Files.exists(archive), "needs the release archive, which -Prelease builds");
        return archive;
    }

    /** Other people's clients, and a real Kafka. Returns their folder. */
    public static Path interop() {
        Path folder = Path.of("..", "interop").toAbsolutePath().normalize();
        String reason = "needs the programs that interop/prepare builds";
        boolean prepared = Files.exists(folder.resolve("target/prepared"));
        need(prepared, reason);
        assertTrue(prepared, reason);
        return folder;
    }

    /** Returns the path of a Python whose confluent-kafka has the consumer protocol, as Debian's hasn't. */
    public static String newLibrdkafka() {
        Path python = interop().resolve("target/librdkafka/bin/python");
        need(Files.isExecutable(python), "needs micromamba on the PATH when interop/prepare is run");
        return python.toString();
    }

    private static void need(boolean met, String reason) {
        assumeTrue(met || System.getenv("CI") != null, reason);
    }
}
