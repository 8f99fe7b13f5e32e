package io.cleave.lab.audit;

import static org.apache.kafka.common.config.TopicConfig.MAX_MESSAGE_BYTES_CONFIG;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Makes one attempt at one change to each new topic, so that no earlier attempt can explain what it then finds. A confirmed change must
 * show.
 */
final class SingleChanges {
    private static final String NEW_LIMIT = "12345";

    private interface Effect {
        boolean shows() throws Exception;
    }

    private final String name;
    private final AdminSession session;
    private final CleaveClient writer;
    private final Evidence evidence;
    private int turns;

    private SingleChanges(String name, StockClients way, CleaveClient writer, Evidence evidence) throws IOException {
        this.name = name;
        this.writer = writer;
        this.evidence = evidence;
        session = new AdminSession(way);
    }

    /** The last of the ways leads through a gateway that is never upgraded. */
    static void start(Workers workers, List<StockClients> ways, LocalCluster cluster, Evidence evidence)
            throws IOException {
        CleaveClient writer = cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT));
        for (int i = 0; i < 3 * ways.size(); i++) {
            int way = i % ways.size();
            var changes = new SingleChanges("single" + i, ways.get(way), writer, evidence);
            workers.repeat(changes.name, 500, changes::changeANewTopic);
        }
    }

    private void changeANewTopic() throws Exception {
        String topic = name + "-" + turns;
        writer.append(topic, new byte[1]).get();
        switch (turns++ % 3) {
            case 0 -> deleteTopic(topic);
            case 1 -> deleteRecords(new TopicPartition(topic, 0));
            default -> edit(new ConfigResource(ConfigResource.Type.TOPIC, topic));
        }
    }

    private void deleteTopic(String topic) throws Exception {
        judge(
                "deletion of " + topic,
                admin -> admin.deleteTopics(List.of(topic)).all(),
                () -> writer.endOffset(topic).get() == 0);
    }

    private void deleteRecords(TopicPartition partition) throws Exception {
        judge(
                "deletion of records of " + partition,
                admin -> admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(-1)))
                        .all(),
                () -> session.startOf(partition) > 0);
    }

    private void edit(ConfigResource topic) throws Exception {
        var edit = new AlterConfigOp(new ConfigEntry(MAX_MESSAGE_BYTES_CONFIG, NEW_LIMIT), AlterConfigOp.OpType.SET);
        judge(
                "edit of " + topic.name(),
                admin -> admin.incrementalAlterConfigs(Map.of(topic, List.of(edit)))
                        .all(),
                () -> NEW_LIMIT.equals(limitOf(topic)));
    }

    private String limitOf(ConfigResource topic) throws Exception {
        var configs = session.ask(admin -> admin.describeConfigs(List.of(topic)).all());
        return Objects.requireNonNull(configs.get(topic))
                .get(MAX_MESSAGE_BYTES_CONFIG)
                .value();
    }

    private void judge(String what, Function<Admin, Future<Void>> change, Effect effect) throws Exception {
        try {
            session.attempt(change);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof RetriableException)) {
                throw e;
            }
            return;
        }
        if (!effect.shows()) {
            evidence.complain("confirmed but not made: the " + what);
        }
    }
}
