package io.cleave.server.log;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Ports for servers that can't be asked to choose their own. Several JVMs run tests at once, so a port that the kernel
 * called free could go to another before the server has started. These lie below those that the kernel and the lab hand
 * out, and this JVM claims each until it exits by holding the UDP port of the same number.
 */
public final class Ports {
    private static final int FIRST = 2_000;
    private static final int COUNT = 7_000;

    private static final List<DatagramSocket> CLAIMS = new ArrayList<>();
    private static int next = new Random().nextInt(COUNT);

    private Ports() {}

    public static synchronized int claim() throws IOException {
        for (int tried = 0; tried < COUNT; tried++) {
            int port = FIRST + next++ % COUNT;
            try {
                // The claim comes first, so that the probe never takes a port from the JVM that holds it.
                CLAIMS.add(new DatagramSocket(port));
                new ServerSocket(port).close();
                return port;
            } catch (IOException taken) {
                // The next may be free.
            }
        }
        throw new IOException("no ports are free between " + FIRST + " and " + (FIRST + COUNT));
    }
}
