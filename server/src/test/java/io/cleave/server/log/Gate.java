package io.cleave.server.log;

import io.cleave.core.ring.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/** A TCP relay in front of a bookie or the store. Held, it looks to its callers like a paused process. */
public final class Gate implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private volatile int target;
    private volatile boolean held;
    private volatile boolean holdingBytes;
    private volatile IntConsumer pace = bytes -> {};

    Gate() throws IOException {
        inBackground(this::accept);
    }

    Address address() {
        return new Address("127.0.0.1", listener.getLocalPort());
    }

    void leadTo(int port) {
        target = port;
    }

    public void hold() {
        holdingBytes = false;
        held = true;
    }

    /** Whether anything has arrived since {@link #hold}. */
    boolean isHoldingBytes() {
        return holdingBytes;
    }

    /** The pace hears of all bytes before they pass, and may block. */
    void slowBy(IntConsumer pace) {
        this.pace = pace;
    }

    public void release() {
        held = false;
    }

    /** Opens the gate, and loses what it was holding. */
    public void reset() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        held = false;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        reset();
    }

    private void accept() throws IOException {
        while (true) {
            Socket caller = listener.accept();
            try {
                Socket callee = new Socket(InetAddress.getLoopbackAddress(), target);
                inBackground(() -> relay(caller, callee));
                inBackground(() -> relay(callee, caller));
            } catch (IOException down) {
                caller.close();
            }
        }
    }

    private void relay(Socket from, Socket to) throws IOException, InterruptedException {
        sockets.add(from);
        try (from;
                to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            byte[] buffer = new byte[65536];
            for (int length = in.read(buffer); length > 0; length = in.read(buffer)) {
                while (held) {
                    holdingBytes = true;
                    Thread.sleep(2);
                }
                pace.accept(length);
                to.getOutputStream().write(buffer, 0, length);
            }
        } finally {
            sockets.remove(from);
        }
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private static void inBackground(Work work) {
        Thread thread = new Thread(
                () -> {
                    try {
                        work.run();
                    } catch (IOException | InterruptedException closed) {
                        // Closing a socket is how these threads are ended.
                    }
                },
                "gate");
        thread.setDaemon(true);
        thread.start();
    }
}
