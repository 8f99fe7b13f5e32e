package io.cleave.lab.interop;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Compares groups, topics, Kafka's tools and the describing requests with a real Kafka's. */
class KafkaOracleIT {
    @Test
    @Timeout(600)
    void cleaveAnswersAsKafkaDoesAlsoAfterSplitsAndKills(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        List<Script> scripts = new ArrayList<>(List.of(
                new GroupScript(),
                new ConsumerProtocolScript(),
                new TopicScript(),
                new DescribeTopicsScript(),
                new DescribeGroupsScript(),
                new CompactionScript()));
        scripts.addAll(List.of(ToolScript.values()));

        scripts.addAll(List.of(TransactionScript.values()));
        scripts.add(new LateTransactionScript());
        scripts.addAll(List.of(AbortFault.values()));
        Oracle.compare(folder, scripts);
    }
}
