import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * The nodes' part of a large group's change of owner: 100 connections ask one node about the same 40,000 topics at once.
 * Run it as {@code java -cp 'lab/target/*:lab/target/lib/*' workloads/extra/MetadataStorm.java EMPTY_FOLDER}.
 */
public final class MetadataStorm {
    private static final int MEMBERS = 100;
    private static final short VERSION = 12;

    public static void main(String[] args) {
        List<String> topics =
                IntStream.range(0, 40_000).mapToObj(i -> "orders." + i).toList();
        ByteBuffer request = new MetadataRequest.Builder(topics, true)
                .build(VERSION)
                .serializeWithHeader(new RequestHeader(ApiKeys.METADATA, VERSION, "member", 1));
        try (LocalCluster cluster = LocalCluster.start(
                        Path.of(args[0]), ClusterSpec.ofNodes(3).withStoreMembers(1));
                CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            topics.stream()
                    .map(topic -> client.append(topic, new byte[1]))
                    .toList()
                    .forEach(CompletableFuture::join);
            for (int wave = 1; wave <= 3; wave++) {
                long start = System.nanoTime();
                double cpuAtStart = cpuSeconds(cluster);
                List<CompletableFuture<Boolean>> members = IntStream.range(0, MEMBERS)
                        .mapToObj(member -> CompletableFuture.supplyAsync(
                                () -> ask(cluster, request), task -> new Thread(task).start()))
                        .toList();
                long answered = members.stream().filter(CompletableFuture::join).count();
                System.out.printf(
                        "wave %d: %d of %d answered in %.1f s, with %.1f s of the nodes' CPU%n",
                        wave, answered, MEMBERS, (System.nanoTime() - start) / 1e9, cpuSeconds(cluster) - cpuAtStart);
            }
        }
    }

    private static boolean ask(LocalCluster cluster, ByteBuffer request) {
        var node = cluster.kafkaAddresses().get(0);
        try (Socket socket = new Socket(node.host(), node.port())) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(request.limit());
            out.write(request.array(), 0, request.limit());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            in.skipNBytes(in.readInt());
            return true;
        } catch (IOException hungUp) {
            return false;
        }
    }

    private static double cpuSeconds(LocalCluster cluster) {
        return cluster.nodes().stream().mapToDouble(ServerProcess::cpuSeconds).sum();
    }
}
