package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Compares what is accepted from producers, what consumers are given and when, and what clients make of lost messages, with a real Kafka. */
class RecordsOracleIT {
    @Test
    @Timeout(600)
    void cleaveTakesAndServesRecordsAsKafkaDoes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        Needs.pythonModule("confluent_kafka", "python3-confluent-kafka");
        List<Script> scripts = new ArrayList<>(
                List.of(new ProduceScript(), new FetchScript(), new JavaClientScript(), new LibrdkafkaScript()));
        scripts.addAll(List.of(ClientFault.values()));

        Oracle.compare(folder, scripts);
    }
}
