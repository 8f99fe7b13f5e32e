package io.cleave.server.store;

import io.cleave.core.ring.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** A TCP relay to one store member that can lose an answer, and with it the connection. */
final class LossyLink implements AutoCloseable {
    private final ServerSocket listener;
    private volatile boolean loseNextAnswer;
    private volatile boolean losing;

    LossyLink(Address member) throws IOException {
        listener = new ServerSocket(0, 8, InetAddress.getByName(member.host()));
        inBackground(() -> {
            while (!listener.isClosed()) {
                Socket client = listener.accept();
                Socket server = new Socket(member.host(), member.port());
                inBackground(() -> relay(client, server, false));
                inBackground(() -> relay(server, client, true));
            }
        });
    }

    String address() {
        return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    /** Lets the next transaction through, and hangs up instead of passing on what follows from the store. */
    void loseNextAnswer() {
        loseNextAnswer = true;
    }

    private void relay(Socket from, Socket to, boolean answers) throws IOException {
        try (from;
                to;
                InputStream in = from.getInputStream()) {
            byte[] buffer = new byte[8192];
            for (int read; (read = in.read(buffer)) > 0; ) {
                if (!answers
                        && loseNextAnswer
                        && new String(buffer, 0, read, StandardCharsets.ISO_8859_1).contains("/fence")) {
                    loseNextAnswer = false;
                    losing = true;
                } else if (answers && losing) {
                    losing = false;
                    return;
                }
                to.getOutputStream().write(buffer, 0, read);
            }
        }
    }

    private interface Io {
        void run() throws IOException;
    }

    private static void inBackground(Io task) {
        new Thread(() -> {
                    try {
                        task.run();
                    } catch (IOException hungUp) {
                        // The end of every relay.
                    }
                })
                .start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
