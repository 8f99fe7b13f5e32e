package io.cleave.lab.drill;

import static io.cleave.lab.drill.Drill.await;
import static io.cleave.lab.drill.Drill.awaitLogged;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import io.cleave.client.CleaveClient;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.server.config.Setting;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Two nodes and a client are cut off together, while the store goes back to before their log began. */
@ExtendWith(Sandboxed.class)
class CutOffNodesIT {
    @Test
    void aLossIsNotAcceptedOverTheirHeadsAndAWrongDeclarationIsReported(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(ClusterSpec.ofNodes(3)
                .withStoreMembers(1)
                .withPartitions(6)
                .with(Setting.GRACE, "2s")
                .with(Setting.LEASE, "2s"));
        ServerProcess store = cluster.storeMembers().get(0);
        ServerProcess writer = cluster.node(1);
        List<ServerProcess> cutOff = List.of(writer, cluster.node(2));
        List<ServerProcess> others =
                List.of(cluster.node(0), cluster.coordinators().get(0));
        OnCall onCall = new OnCall(drill);
        store.saveDisk();
        cluster.coordinators().forEach(ServerProcess::kill);
        writer.kill();
        writer.start();
        cluster.coordinators().forEach(ServerProcess::start);
        await(
                "the writer has a new log",
                () -> writer.folder().logged("joined as").size() > 1);
        cluster.awaitServing();
        await("it owns something", () -> cluster.admin().status().nodes().get(1).partitions() > 0);
        String topic = drill.topicOf(writer);

        try (CleaveClient client =
                CleaveClient.connect(writer.config().address(Setting.KAFKA_PORT).toString())) {
            client.append(topic, new byte[1]).get();
            Runnable heal = Drill.begin(drill.network.cut(
                    Party.of(cutOff), Party.of(cluster.processes()).without(Party.of(cutOff)), false));
            store.kill();
            store.awaitExit();
            store.rollBackDisk();
            store.start();
            awaitLogged(cluster.node(0), "cleave table accept-loss");

            assertThat(acceptLoss(store)).contains("nothing was changed", "--stopped 1,2");
            assertThat(acceptLoss(store, "--stopped", "1,2")).contains("goes on from");
            int terms = Drill.timesLogged(others, "holds the lease");
            others.forEach(ServerProcess::awaitExit);
            others.forEach(ServerProcess::start);
            await("the cluster goes on", () -> Drill.timesLogged(others, "holds the lease") > terms);
            client.append(topic, new byte[1]).get();
            Path note = writer.folder().data().resolve("acknowledged");
            String noted = Files.readString(note);
            await("the writer has noted a later append", () -> {
                client.append(topic, new byte[1]).get();
                return !Files.readString(note).equals(noted);
            });
            heal.run();
        }
        cutOff.forEach(ServerProcess::awaitExit);
        cutOff.forEach(ServerProcess::start);

        onCall.awaitStatus("nodes? 1(, 2)?: acknowledged records may be lost");
        onCall.awaitAlert("CleaveHasLostRecords instance=" + writer.config().address(Setting.METRICS_PORT));
        for (ServerProcess node : cutOff) {
            try (Stream<Path> files = Files.walk(node.folder().data(), 2)) {
                for (Path report : files.filter(CutOffNodesIT::isReport).toList()) {
                    Files.delete(report);
                }
            }
        }
        onCall.awaitAllClear();
    }

    private static boolean isReport(Path file) {
        return file.toString().matches(".*/losses/.*\\.txt");
    }

    private static String acceptLoss(ServerProcess process, String... options) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        Stream<String> command = Stream.of(
                "table",
                "accept-loss",
                "--yes",
                "--config",
                process.folder().configFile().toString());
        Cleave.commandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(command, Stream.of(options)).toArray(String[]::new));
        return output.toString();
    }
}
