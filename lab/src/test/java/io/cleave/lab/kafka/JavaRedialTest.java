package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.core.knownbugs.KnownBug;
import java.util.List;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

/** Kafka's own network client, with connections that never get an answer. */
class JavaRedialTest {
    private static final Node FROZEN = new Node(0, "127.0.0.1", 1);
    private static final Node RUNNING = new Node(1, "127.0.0.1", 2);

    @Test
    void whileAFetchDialsAFrozenNodeAnotherIsAskedForMetadata() {
        var client = new NetworkClient(
                Reflection.newProxy(Selectable.class, (proxy, method, arguments) -> false),
                new ManualMetadataUpdater(List.of(FROZEN, RUNNING)),
                "consumer",
                100,
                50,
                1000,
                -1,
                -1,
                30_000,
                10_000,
                30_000,
                Time.SYSTEM,
                true,
                new ApiVersions(),
                new LogContext(),
                MetadataRecoveryStrategy.REBOOTSTRAP,
                BootstrapConfiguration.DISABLED,
                false);

        client.ready(FROZEN, 0);
        Node asked = client.leastLoadedNode(0).node();

        assertThat(asked).isNotNull();
        KnownBug.stillShows(
                "java-consumer-redials-frozen-node", () -> assertThat(asked).isEqualTo(RUNNING));
    }
}
