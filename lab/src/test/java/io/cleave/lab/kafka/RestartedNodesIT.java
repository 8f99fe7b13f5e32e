package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.ask;
import static io.cleave.lab.kafka.Calls.call;
import static io.cleave.lab.kafka.Calls.connect;
import static io.cleave.lab.kafka.Calls.sendLate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.ServerProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A client's connection to a gateway can outlast every node that knew of its later changes. */
@Timeout(240)
class RestartedNodesIT {
    private static final long HOUR_MS = 3_600_000;

    private static Stock stock;
    private static Address gateway;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = Stock.start(folder);
        gateway = stock.cluster().startGateway().address();
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @Test
    void changesThatWereHeldUpThroughARestartOfAllNodesHideNoRecords() throws Exception {
        create("all");
        try (RawClient editor = connect(gateway);
                RawClient trimmer = connect(gateway)) {
            Address other = stock.cluster().startGateway().address();
            ask(other, Changes.retention("all", HOUR_MS));
            assertThat(errorOf(ask(other, Changes.retention("all", 2 * HOUR_MS))))
                    .isEqualTo(Errors.NONE);
            ask(other, LateCreationIT.deletionOfAllRecords("all"));
            try (var producer = stock.producer(Map.of())) {
                producer.send(new ProducerRecord<>("all", "new")).get();
            }
            stock.cluster().nodes().forEach(ServerProcess::kill);
            stock.cluster().nodes().forEach(ServerProcess::start);
            awaitEdits();

            sendLate(editor, Changes.retention("all", HOUR_MS));
            sendLate(trimmer, LateCreationIT.deletionOfAllRecords("all"));
        }
        try (Admin admin = stock.admin()) {
            var first = Stock.partition("all");
            long start = admin.listOffsets(Map.of(first, OffsetSpec.earliest()))
                    .partitionResult(first)
                    .get()
                    .offset();
            Config settings = admin.describeConfigs(List.of(Calls.settingsOf("all")))
                    .all()
                    .get()
                    .values()
                    .iterator()
                    .next();

            assertThat(List.of(
                            start, Long.parseLong(settings.get("retention.ms").value())))
                    .containsExactly(0L, 2 * HOUR_MS);
        }
    }

    @Test
    void aRollingRestartCostsAHealthyClientNothing() throws Exception {
        create("rolling");
        awaitEdits();
        try (RawClient healthy = connect(gateway)) {
            for (ServerProcess node : stock.cluster().nodes()) {
                node.kill();
                node.start();
                awaitEdits();
            }

            assertThat(errorOf(call(healthy, Changes.retention("rolling", HOUR_MS))))
                    .isEqualTo(Errors.NONE);
        }
    }

    private static void create(String topic) throws Exception {
        try (Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3))).all().get();
        }
    }

    /** At every node and through the gateway. */
    private static void awaitEdits() {
        stock.cluster().awaitServing();
        for (Address server : Stream.concat(stock.cluster().kafkaAddresses().stream(), Stream.of(gateway))
                .toList()) {
            await().atMost(Stock.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> errorOf(ask(server, Changes.retention("missing", HOUR_MS)))
                            == Errors.UNKNOWN_TOPIC_OR_PARTITION);
        }
    }

    private static Errors errorOf(ApiMessage edited) {
        return Errors.forCode(((IncrementalAlterConfigsResponseData) edited)
                .responses()
                .get(0)
                .errorCode());
    }
}
