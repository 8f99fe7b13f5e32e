package io.cleave.lab;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.os.Programs;
import java.nio.file.Files;
import java.nio.file.Path;

/** Skips a test on a machine that lacks what it needs. With CI set it goes on and fails, so that no gap is missed. */
public final class Needs {
    private Needs() {}

    public static void namespaces() {
        need(Sandbox.isPossible(), "needs network namespaces, and the packages util-linux, iproute2 and nftables");
    }

    /** For delaying packets. Containers often have namespaces but not this. */
    public static void tunnels() {
        namespaces();
        need(Files.isWritable(Path.of("/dev/net/tun")), "needs access to /dev/net/tun");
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

    private static void need(boolean met, String reason) {
        assumeTrue(met || System.getenv("CI") != null, reason);
    }
}
