package io.cleave.server.kafka.admin;

import io.cleave.core.log.Logs;
import io.cleave.core.node.state.Broker;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.settings.SettingRules;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The handlers of this package, as one node has them. Each is called on the thread that it is given. */
public final class AdminApis {
    private static final int FEW_NAMES_BYTES = 512;

    private final DescribeConfigsApi describeConfigs;
    private final AlterConfigsApi alterConfigs;
    private final DeleteRecordsApi deleteRecords;
    private final DescribeClusterApi describeCluster;
    private final DescribeLogDirsApi describeLogDirs;

    public AdminApis(
            NodeInfo self, String dataDir, Broker broker, TopicDirectory directory, Logs logs, Supplier<Table> tables) {
        Supplier<SettingRules> rules = () -> SettingRules.of(tables.get());
        describeConfigs = new DescribeConfigsApi(directory, rules, tables);
        alterConfigs = new AlterConfigsApi(new SettingsEditor(directory), rules);
        deleteRecords = new DeleteRecordsApi(broker, logs);
        describeCluster = new DescribeClusterApi(self, tables);
        describeLogDirs = new DescribeLogDirsApi(broker, logs, "node-" + self.id() + ":" + dataDir);
    }

    /** The settings of a topic are some fifty times as long as its name. */
    public static boolean describesMany(KafkaRequest describeConfigs) {
        return describeConfigs.size() > FEW_NAMES_BYTES;
    }

    public void describeConfigs(KafkaRequest request, Executor thread) {
        if (describesMany(request)) {
            request.after(
                    request.memory().awaitTurn(),
                    thread,
                    () -> describeConfigs.handle(request, guarding(request, thread)));
        } else {
            describeConfigs.handle(request, guarding(request, thread));
        }
    }

    public void alterConfigs(KafkaRequest request, Executor thread) {
        alterConfigs.handle(request, guarding(request, thread));
    }

    public void deleteRecords(KafkaRequest request, Executor thread) {
        deleteRecords.handle(request, guarding(request, thread));
    }

    public void describeCluster(KafkaRequest request) {
        describeCluster.handle(request);
    }

    public void describeLogDirs(KafkaRequest request, Executor thread) {
        describeLogDirs.handle(request, guarding(request, thread));
    }

    private static Executor guarding(KafkaRequest request, Executor thread) {
        return task -> request.on(thread, task);
    }
}
