package io.cleave.server.store;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** What a connection shows of a process. Every method blocks briefly, unless it returns a future. */
public enum PortProbe {
    LISTENS,
    /** Its machine answers that nothing listens there. */
    STOPPED,
    SILENT;

    private static final int CONNECT_MS = 500;

    static final Executor THREADS = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("store-probe")
            .setDaemon(true)
            .build());

    public static PortProbe at(Address address) {
        return at(new InetSocketAddress(address.host(), address.port()));
    }

    private static PortProbe at(InetSocketAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(address, CONNECT_MS);
            return LISTENS;
        } catch (IOException e) {
            return e instanceof ConnectException ? STOPPED : SILENT;
        }
    }

    /** Whether that machine doesn't answer while one of the others does, so that the fault isn't this one's own network. */
    public static boolean isSilentBeside(InetSocketAddress suspect, List<Address> others) {
        List<CompletableFuture<Boolean>> witnesses =
                others.stream().map(other -> answers(() -> at(other))).toList();
        return at(suspect) == SILENT && witnesses.stream().anyMatch(witness -> witness.getNow(false));
    }

    static CompletableFuture<Boolean> machineAnswers(InetSocketAddress address) {
        return answers(() -> at(address));
    }

    private static CompletableFuture<Boolean> answers(Supplier<PortProbe> probe) {
        return CompletableFuture.supplyAsync(() -> probe.get() != SILENT, THREADS);
    }

    static List<Member> notStopped(List<Member> nodes) {
        return nodes.parallelStream()
                .filter(node -> at(node.info().peer()) != STOPPED)
                .toList();
    }
}
