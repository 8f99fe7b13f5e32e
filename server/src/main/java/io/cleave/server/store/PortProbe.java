package io.cleave.server.store;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;

/** What a connection shows of a process. Every method blocks briefly. */
public enum PortProbe {
    LISTENS,
    /** Its machine answers that nothing listens there. */
    STOPPED,
    SILENT;

    private static final int CONNECT_MS = 500;

    public static PortProbe at(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MS);
            return LISTENS;
        } catch (IOException e) {
            return e instanceof ConnectException ? STOPPED : SILENT;
        }
    }

    static List<Member> notStopped(List<Member> nodes) {
        return nodes.parallelStream()
                .filter(node -> at(node.info().peer()) != STOPPED)
                .toList();
    }
}
