package io.cleave.server.peer;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.common.HostNames;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.format.Format;
import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.server.log.Ports;
import io.cleave.server.net.Hello;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.IOException;
import java.net.InetAddress;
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
import java.util.concurrent.CompletableFuture;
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
    private HostNames names = HostNames.SYSTEM;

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
    void newsForManyPeersThatDoNotReadIsKeptOnce() throws IOException {
        Peers sender = start("ours");
        Peers reader = start("ours");
        Gossip news = new Gossip.Commits(List.of(new Commit(1, 1, 1, 1, 0, "", "x".repeat(8 << 20), List.of())));
        var offHeap = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
        long before = offHeap.usedDirectMemory();

        try (ServerSocket deaf = new ServerSocket(0, 64, InetAddress.getLoopbackAddress())) {
            for (int disk = 1; disk <= 64; disk++) {
                sender.send(new Address("127.0.0.1", deaf.getLocalPort(), disk), news);
            }
            sender.send(reader.self(), news);

            await().until(() -> received.size() == 1);
            assertThat(offHeap.usedDirectMemory() - before).isLessThan(64 << 20);
        }
    }

    @Test
    void largeMessagesDoNotPileUpForABusyThreadAndSmallOnesStillPass() throws IOException {
        Peers peers = start("ours");
        Message large = new Handover.Chunk(1, 2, 3, 4, new byte[4 << 20]);
        Message small = new Gossip.Behind(1);
        CompletableFuture<Void> free = new CompletableFuture<>();
        peers.on(Gossip.Behind.class, (from, message) -> free.join());

        peers.send(peers.self(), new Gossip.Behind(0));
        for (int i = 0; i < 1000; i++) {
            peers.send(peers.self(), large);
        }
        peers.send(peers.self(), small);
        free.complete(null);

        await().until(() -> received.contains(small));
        assertThat(received.size()).isEqualTo(16 + 2);
        peers.send(peers.self(), large);
        await().until(() -> received.size() == 16 + 3);
    }

    @Test
    void peersThatDoNotReadKeepNoLargeMessageFromOneThatDoes() throws IOException {
        Peers sender = start("ours");
        Peers reader = start("ours");
        Message large = new Handover.Chunk(1, 2, 3, 4, new byte[12 << 20]);

        try (ServerSocket deaf = new ServerSocket(0, 64, InetAddress.getLoopbackAddress())) {
            for (int disk = 1; disk <= 16; disk++) {
                sender.send(new Address("127.0.0.1", deaf.getLocalPort(), disk), large);
            }

            await().until(() -> {
                sender.send(reader.self(), large);
                return !received.isEmpty();
            });
        }
    }

    @Test
    void aSlowNameServerHoldsUpOnlyTheMessagesThatNeedIt() throws IOException {
        CompletableFuture<InetAddress> answer = new CompletableFuture<>();
        names = new HostNames(host -> List.of(answer.join()));
        Peers sender = start("ours");
        Peers near = start("ours");
        Address named = new Address("slow.invalid", Ports.claim());
        ClusterIdentity identity = ClusterIdentity.open(Files.createTempDirectory(folder, "process"));
        opened.push(identity);
        identity.adopt("ours");
        Peers far = new Peers(new Address("127.0.0.1", named.port()), named, identity, Optional.empty());
        opened.push(far);
        far.on(Message.class, (from, message) -> received.add(message));

        sender.send(named, new Gossip.Behind(2));
        sender.send(near.self(), new Gossip.Behind(1));

        await().until(() -> received.equals(List.of(new Gossip.Behind(1))));
        answer.complete(InetAddress.getByName("127.0.0.1"));
        await().until(() -> received.contains(new Gossip.Behind(2)));
    }

    @Test
    void aPeerIsReachedAtAnyAddressOfItsNameAndHasVanishedOnlyFromAll() throws IOException {
        names = new HostNames(host -> List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getByName("127.0.0.1")));
        Peers watcher = start("ours");
        Set<Address> vanished = ConcurrentHashMap.newKeySet();
        watcher.onVanished(peer -> true, vanished::add);
        Address living = new Address("several.invalid", start("ours").self().port());
        Address dead = new Address("several.invalid", Ports.claim());

        sendUntilReceived(watcher, living, new Gossip.Behind(2));
        assertThat(watcher.clusterIdAt(living)).isEqualTo("ours");
        assertThatThrownBy(() -> watcher.clusterIdAt(
                        new Address("several.invalid", start("").self().port())))
                .isInstanceOf(IOException.class);
        assertHangsUpOn(watcher, new Hello("ours", living, Hello.ANYBODY).toBytes(), new byte[] {-1});
        assertHangsUpOn(watcher, new Hello("ours", dead, Hello.ANYBODY).toBytes(), new byte[] {-1});

        await().until(() -> vanished.contains(dead));
        assertThat(vanished).containsOnly(dead);
    }

    @Test
    void aMessageOfAnUnknownKindIsDroppedAndTheConnectionKept() throws IOException {
        Peers receiver = start("ours");
        byte[] hello = new Hello("ours", freeAddress(), Hello.ANYBODY).toBytes();
        byte[] emptyCase2000 = {(byte) 0x82, 0x7d, 0};
        byte[] unknown =
                new ByteWriter(0).int8(Format.GENERATION).sized(emptyCase2000).toBytes();

        try (Socket socket = new Socket(receiver.self().host(), receiver.self().port())) {
            for (byte[] frame : List.of(hello, unknown, Formats.MESSAGE.encode(new Gossip.Behind(1)))) {
                socket.getOutputStream()
                        .write(new ByteWriter(0)
                                .int32(frame.length)
                                .raw(frame, 0, frame.length)
                                .toBytes());
            }
            await().until(() -> received.equals(List.of(new Gossip.Behind(1))));
        }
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
        watcher.onVanished(peer -> true, vanished::add);
        Peers living = start("ours");
        Peers dying = start("ours");
        // It hangs up, but its port stays open.
        assertHangsUpOn(watcher, new Hello("ours", living.self(), Hello.ANYBODY).toBytes(), new byte[] {-1});
        // This one's port is closed, but it never called.
        watcher.send(freeAddress(), new Gossip.Behind(1));
        sendUntilReceived(dying, watcher.self(), new Gossip.Behind(2));

        dying.close();

        await().until(() -> !vanished.isEmpty());
        assertThat(vanished).containsExactly(dying.self());
    }

    @Test
    void aPeerThatDiesJustAfterItWasCheckedHasVanishedThoughItNeverCalled() throws IOException {
        Peers watcher = start("ours");
        Set<Address> vanished = ConcurrentHashMap.newKeySet();
        watcher.onVanished(peer -> true, vanished::add);
        Peers dying = start("ours");
        watcher.checkListening(dying.self());
        sendUntilReceived(watcher, dying.self(), new Gossip.Behind(1));

        dying.close();

        await().until(() -> vanished.contains(dying.self()));
    }

    @Test
    void hearsANewcomerButNotAnotherClusterOrAnotherProtocol() throws IOException {
        Peers receiver = start("ours");
        Peers stranger = start("theirs");
        stranger.send(receiver.self(), new Gossip.Behind(1));

        assertHangsUpOn(receiver, new Hello("theirs", stranger.self(), Hello.ANYBODY).toBytes());
        assertHangsUpOn(receiver, "GET / HTTP/1.1".getBytes(StandardCharsets.UTF_8));
        byte[] laterFormat = new Hello("ours", stranger.self(), Hello.ANYBODY).toBytes();
        laterFormat[Integer.BYTES]++;
        assertHangsUpOn(receiver, laterFormat);
        sendUntilReceived(start(""), receiver.self(), new Gossip.Behind(2));

        assertThat(received).containsOnly(new Gossip.Behind(2));
    }

    @Test
    void aMessageForANodeDoesNotReachAnotherThatHasTakenItsAddress() throws IOException {
        Peers sender = start("ours");
        Peers successor = start("ours", freeAddress().onDisk(2));

        sender.send(successor.self().onDisk(1), new Gossip.Behind(1));
        assertHangsUpOn(
                successor, new Hello("ours", sender.self(), successor.self().onDisk(1)).toBytes());
        sendUntilReceived(sender, successor.self(), new Gossip.Behind(2));

        assertThat(received).containsOnly(new Gossip.Behind(2));
    }

    @Test
    void aPeerHasVanishedIfAnotherAnswersAtItsAddress() throws IOException {
        Peers watcher = start("ours");
        Set<Address> vanished = ConcurrentHashMap.newKeySet();
        watcher.onVanished(peer -> true, vanished::add);
        Address former = start("ours", freeAddress().onDisk(2)).self().onDisk(1);

        assertHangsUpOn(watcher, new Hello("ours", former, Hello.ANYBODY).toBytes(), new byte[] {-1});

        await().until(() -> vanished.contains(former));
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
        assertHangsUpOn(receiver, hello, Formats.MESSAGE.encode(new Gossip.Behind(1)));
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
        Peers peers = new Peers(address, address, identity, Optional.empty(), names);
        opened.push(peers);
        peers.on(Message.class, (from, message) -> {
            senders.add(from);
            received.add(message);
        });
        return peers;
    }

    private static Address freeAddress() throws IOException {
        return new Address("127.0.0.1", Ports.claim());
    }
}
