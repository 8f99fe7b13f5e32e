package io.cleave.lab.run;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.history.LabClock;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Times what no server can beat: a round trip that only kernels answer, and a sync of one block. */
final class BareProbes {
    private static final int BLOCK_BYTES = 4096;
    private static final int CONNECT_WITHIN_MS = 900;

    final List<Long> roundTrips = new CopyOnWriteArrayList<>();
    final List<Long> syncs = new CopyOnWriteArrayList<>();
    private final LocalCluster cluster;
    private int turn;

    BareProbes(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Opens a connection to the next node's metrics port, on another host if there is one. */
    void timeRoundTrip() {
        List<ServerProcess> far =
                cluster.nodes().stream().filter(node -> !node.isHere()).toList();
        List<ServerProcess> nodes = far.isEmpty() ? cluster.nodes() : far;
        Address port = nodes.get(turn++ % nodes.size()).config().address(Setting.METRICS_PORT);
        InetSocketAddress resolved = new InetSocketAddress(port.host(), port.port());
        try (Socket socket = new Socket()) {
            // Makes the socket, which is no part of the round trip.
            socket.setTcpNoDelay(true);
            long began = LabClock.now();
            socket.connect(resolved, CONNECT_WITHIN_MS);
            roundTrips.add(LabClock.now() - began);
        } catch (IOException down) {
            // Faults stop nodes, and the next turn has another.
        }
    }

    /** Only where nodes run. */
    void timeSync() {
        if (cluster.nodes().stream().noneMatch(ServerProcess::isHere)) {
            return;
        }
        Path file = cluster.folder().resolve("sync-probe");
        try (FileChannel block = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            long began = LabClock.now();
            block.write(ByteBuffer.allocate(BLOCK_BYTES), 0);
            block.force(false);
            syncs.add(LabClock.now() - began);
        } catch (IOException full) {
            // The report then has fewer syncs, or none.
        }
    }
}
