package io.cleave.server.peer;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.Codec;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersTest {
    @TempDir
    Path folder;

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();
    private final List<Message> received = new CopyOnWriteArrayList<>();
    private final Set<Address> senders = ConcurrentHashMap.newKeySet();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void carriesSmallAndLargeMessagesInOrderAndNamesTheSender() throws IOException {
        Peers sender = start("ours");
        Peers receiver = start("ours");

        sender.send(receiver.self(), new Gossip.Behind(1));
        sender.send(receiver.self(), new Handover.Chunk(1, 2, 3, 4, new byte[12 << 20]));

        await().until(() -> received.size() == 2);
        assertThat(received.get(0)).isEqualTo(new Gossip.Behind(1));
        assertThat(((Handover.Chunk) received.get(1)).topics()).hasSize(12 << 20);
        assertThat(senders).containsExactly(sender.self());
    }

    @Test
    void reachesAPeerAgainAfterItRestarts() throws IOException {
        Peers sender = start("ours");
        Peers receiver = start("ours");
        sendUntilReceived(sender, receiver.self(), new Gossip.Behind(1));

        receiver.close();
        sender.send(receiver.self(), new Gossip.Behind(2));
        start("ours", receiver.self());

        sendUntilReceived(sender, receiver.self(), new Gossip.Behind(3));
    }

    @Test
    void aPeerHasVanishedOnlyIfItHungUpAndNothingListensThere() throws IOException {
        Peers watcher = start("ours");
        Set<Address> vanished = ConcurrentHashMap.newKeySet();
        watcher.onVanished(() -> true, vanished::add);
        Peers living = start("ours");
        Peers dying = start("ours");
        // It hangs up, but its port stays open.
        assertHangsUpOn(watcher, new Hello("ours", living.self()).toBytes(), new byte[] {-1});
        // This one's port is closed, but it never called.
        watcher.send(freeAddress(), new Gossip.Behind(1));
        sendUntilReceived(dying, watcher.self(), new Gossip.Behind(2));

        dying.close();

        await().until(() -> !vanished.isEmpty());
        assertThat(vanished).containsExactly(dying.self());
    }

    @Test
    void hearsANewcomerButNotAnotherClusterOrAnotherProtocol() throws IOException {
        Peers receiver = start("ours");
        Peers stranger = start("theirs");
        stranger.send(receiver.self(), new Gossip.Behind(1));

        assertHangsUpOn(receiver, new Hello("theirs", stranger.self()).toBytes());
        assertHangsUpOn(receiver, "GET / HTTP/1.1".getBytes(StandardCharsets.UTF_8));
        byte[] laterFormat = new Hello("ours", stranger.self()).toBytes();
        laterFormat[Integer.BYTES]++;
        assertHangsUpOn(receiver, laterFormat);
        sendUntilReceived(start(""), receiver.self(), new Gossip.Behind(2));

        assertThat(received).containsOnly(new Gossip.Behind(2));
    }

    @Test
    void aProbeTellsAStampedFolderFromAFreshOneAndFromSilence() throws IOException {
        Peers asker = start("");

        assertThat(asker.clusterIdAt(start("ours").self())).isEqualTo("ours");
        assertThat(asker.clusterIdAt(asker.self())).isEmpty();
        assertThatThrownBy(() -> asker.clusterIdAt(freeAddress())).isInstanceOf(IOException.class);
    }

    @Test
    void aFolderKeepsItsClusterAndAdmitsOneProcess() {
        try (ClusterIdentity first = ClusterIdentity.open(folder)) {
            first.adopt("ours");
            assertThatThrownBy(() -> ClusterIdentity.open(folder)).hasMessageContaining("another process");
        }
        try (ClusterIdentity restarted = ClusterIdentity.open(folder)) {
            assertThat(restarted.clusterId()).isEqualTo("ours");
            assertThatThrownBy(() -> restarted.adopt("theirs")).hasMessageContaining("store.members");
        }
    }

    private void sendUntilReceived(Peers sender, Address to, Message message) {
        await().until(() -> {
            sender.send(to, message);
            return received.contains(message);
        });
    }

    private static void assertHangsUpOn(Peers receiver, byte[] hello) throws IOException {
        assertHangsUpOn(receiver, hello, Codec.encode(Message.class, new Gossip.Behind(1)));
    }

    private static void assertHangsUpOn(Peers receiver, byte[] hello, byte[] message) throws IOException {
        try (Socket socket = new Socket(receiver.self().host(), receiver.self().port())) {
            socket.setSoTimeout(10_000);
            ByteWriter frames = new ByteWriter(64);
            frames.int32(hello.length).raw(hello, 0, hello.length);
            frames.int32(message.length).raw(message, 0, message.length);
            socket.getOutputStream().write(frames.toBytes());
            assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
        }
    }

    private Peers start(String clusterId) throws IOException {
        return start(clusterId, freeAddress());
    }

    private Peers start(String clusterId, Address address) throws IOException {
        ClusterIdentity identity = ClusterIdentity.open(Files.createTempDirectory(folder, "process"));
        opened.push(identity);
        if (!clusterId.isEmpty()) {
            identity.adopt(clusterId);
        }
        Peers peers = new Peers(address, identity, Optional.empty());
        opened.push(peers);
        peers.on(Message.class, (from, message) -> {
            senders.add(from);
            received.add(message);
        });
        return peers;
    }

    private static Address freeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0)) {
            return new Address("127.0.0.1", socket.getLocalPort());
        }
    }
}
