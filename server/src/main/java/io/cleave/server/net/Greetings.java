package io.cleave.server.net;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.Address;
import io.cleave.server.security.Keys;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;

/** Asks a peer port whose it is, without joining it. */
public final class Greetings {
    private static final int TIMEOUT_MS = 1000;

    private Greetings() {}

    /** Blocks to read the greeting at one of a peer's addresses. Empty if the process is in no cluster yet. */
    public static String clusterIdAt(Address peer, InetAddress address, Optional<Keys> keys) throws IOException {
        try (Socket socket = Keys.socketToMember(keys)) {
            socket.connect(new InetSocketAddress(address, peer.port()), TIMEOUT_MS);
            socket.setSoTimeout(2 * TIMEOUT_MS);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            int length = in.readInt();
            if (length < 0 || length > Hello.MAX_BYTES) {
                throw new IOException(peer + " is not a Cleave process's peer port");
            }
            return Hello.parse(in.readNBytes(length)).clusterId();
        } catch (MalformedException e) {
            throw new IOException(peer + " can't be understood: " + e.getMessage(), e);
        }
    }
}
