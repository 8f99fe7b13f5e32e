package io.cleave.server.kafka.frozen;

import com.sun.jna.LastErrorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * {@code ClientRelease PID PORT} resets a frozen process's connections on its Kafka port, as its death would, and turns new ones away. Its
 * other connections stay. It ends as soon as its input has a beat from that process, or has ended.
 */
public final class ClientRelease {
    private static final int INPUT = 0;

    private ClientRelease() {}

    public static void main(String[] args) {
        try {
            release(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
        } catch (LastErrorException | UnsatisfiedLinkError e) {
            report("can't reach its sockets, which takes Linux 5.6 and, in a container, CAP_SYS_PTRACE: "
                    + e.getMessage());
            System.exit(1);
        }
    }

    private static void release(int pid, int port) {
        int process = Kernel.openProcess(pid);
        if (process < 0) {
            return;
        }
        List<Integer> awaited = new ArrayList<>(List.of(INPUT));
        int reset = 0;
        Path descriptors = Path.of("/proc/" + pid + "/fd");
        for (String name : Objects.requireNonNullElse(descriptors.toFile().list(), new String[0])) {
            // It also shows that the id still is that process's.
            if (Kernel.firstReadable(List.of(INPUT), 0) == INPUT) {
                break;
            }
            int socket = isSocket(descriptors.resolve(name))
                    ? Kernel.borrowIfOnPort(process, Integer.parseInt(name), port)
                    : -1;
            if (socket < 0) {
                continue;
            }
            if (Kernel.isListening(socket)) {
                awaited.add(socket);
            } else if (Kernel.resetAndClose(socket)) {
                reset++;
            }
        }
        report("has reset " + reset + " connections of clients, and turns others away until it runs again");
        // The kernel would go on completing connections, on which clients would wait again.
        for (int ready = Kernel.firstReadable(awaited, -1); ready != INPUT; ready = Kernel.firstReadable(awaited, -1)) {
            int accepted = ready < 0 ? -1 : Kernel.acceptOn(ready);
            if (accepted >= 0) {
                Kernel.resetAndClose(accepted);
            }
        }
    }

    /** Closing a copy of a file could wait for a disk that hangs. */
    private static boolean isSocket(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
        } catch (IOException closed) {
            return false;
        }
    }

    /** Into the server's log. A logger would take longer to load than all the rest. */
    private static void report(String what) {
        System.err.println(Instant.now() + " WARN the server is frozen, and its sentinel " + what);
    }
}
