package io.cleave.lab.net;

import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Programs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs the lab again inside a new network namespace. Nothing that it does there touches this machine's network or
 * another run's, and the kernel removes all of it when the lab ends, however it ends.
 */
public final class Sandbox {
    private static final String INSIDE = "cleave.lab.sandbox";
    private static final String NEEDS = "this workload drops or delays real packets, so it needs Linux, root or"
            + " unprivileged user namespaces, and the packages util-linux, iproute2 and nftables";

    private Sandbox() {}

    public static boolean isInside() {
        return Boolean.getBoolean(INSIDE);
    }

    /** Runs a main class in a new sandbox, and returns its exit code. */
    public static int run(Class<?> main, List<String> arguments) throws InterruptedException {
        return run(List.of(), main, arguments);
    }

    /** As {@link #run}, and whatever is mounted in there is its own too. */
    public static int runWithOwnMounts(Class<?> main, List<String> arguments) throws InterruptedException {
        return run(List.of("--mount"), main, arguments);
    }

    private static int run(List<String> namespaces, Class<?> main, List<String> arguments) throws InterruptedException {
        List<String> command = new ArrayList<>(unshare());
        command.addAll(namespaces);
        command.addAll(Programs.likeThisJvm(
                List.of("-D" + INSIDE + "=true", "-Djava.net.preferIPv4Stack=true"), main, arguments));
        Process inner = Programs.startTied(new ProcessBuilder(command).inheritIO());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            inner.destroy();
            Programs.exitCodeOf(inner);
        }));
        return inner.waitFor();
    }

    /** Whether this machine has what it takes to make one. */
    public static boolean isPossible() {
        try {
            List.of("ip", "nft", "nsenter").forEach(Sandbox::tool);
            unshare();
            return true;
        } catch (LabException e) {
            return false;
        }
    }

    static String tool(String name) {
        return Programs.find(name).orElseThrow(() -> missing("there is no " + name));
    }

    static LabException missing(String what) {
        return new LabException(NEEDS + ", but " + what);
    }

    private static List<String> unshare() {
        List<String> command = new ArrayList<>(List.of(tool("unshare"), "--net"));
        if (!System.getProperty("user.name", "").equals("root")) {
            command.add("--map-root-user");
        }
        try {
            Programs.run(Stream.concat(command.stream(), Stream.of("true")).toList(), "");
        } catch (LabException e) {
            throw missing(String.valueOf(e.getMessage()));
        }
        return command;
    }
}
