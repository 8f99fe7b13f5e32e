package io.cleave.server.store;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Snapshot;
import io.cleave.server.net.Greetings;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;

/** Finds the processes that stand in the way of a complete backup or a restore. It blocks. */
final class RunningProcesses {
    private RunningProcesses() {}

    /** The peer ports of the table's nodes and leader at which something listens that may be this cluster's. */
    static List<Address> of(Snapshot table, Optional<Keys> keys) {
        return Stream.concat(
                        Stream.of(table.leader().peer()),
                        table.members().stream().map(member -> member.info().peer()))
                .distinct()
                .toList()
                .parallelStream()
                .filter(peer -> Backup.listens(peer) && !isStranger(peer, table, keys))
                .toList();
    }

    /** Silence proves nothing, since a paused process still takes connections. */
    private static boolean isStranger(Address peer, Snapshot table, Optional<Keys> keys) {
        try {
            String theirs = Greetings.clusterIdAt(peer, InetAddress.getByName(peer.host()), keys);
            return !theirs.isEmpty() && !theirs.equals(table.clusterId());
        } catch (SSLHandshakeException otherKeys) {
            // While certificates are being changed, the cluster's own processes have other keys too.
            return isRetired(peer, table);
        } catch (IOException unknown) {
            return false;
        }
    }

    private static boolean isRetired(Address peer, Snapshot table) {
        return !peer.equals(table.leader().peer())
                && table.members().stream()
                        .filter(member -> member.info().peer().equals(peer))
                        .allMatch(member -> member.draining() && !member.live());
    }
}
