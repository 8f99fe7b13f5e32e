package io.cleave.lab.tenants;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Scope;
import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A deletion over the first connection that shows a token to a secure gateway. */
@Timeout(180)
class FirstDeletionIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    /** The gateway can't connect to the controller with a token before it has been shown it. */
    @Test
    void aTokensFirstConnectionMayDeleteATopic() throws Exception {
        KeyFolder keys = new KeyFolder(folder.resolve("keys"));
        // No fault is coming, so a node that a busy machine holds up keeps its partitions.
        ClusterSpec spec =
                ClusterSpec.ofNodes(3).with(Setting.NODE_TIMEOUT, "10m").securedBy(keys.path());
        try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), spec);
                CleaveClient owner = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            Address gateway = cluster.startGateway().address();
            TenantCluster tenants = new TenantCluster(cluster, keys, gateway, owner);
            // A login waits only so long for the controller, and a gateway's very first one loads many classes.
            new TenantSocket(gateway, tenants.add("earlier", Scope.EVERYTHING, Quota.NONE)).close();
            Credentials tenant = tenants.add("script", Scope.EVERYTHING, Quota.NONE);
            owner.append("scratch", new byte[] {1}).join();

            try (TenantSocket socket = new TenantSocket(gateway, tenant)) {
                var deletion =
                        new DeleteTopicsRequestData().setTimeoutMs(30_000).setTopicNames(List.of("scratch"));
                Set<Errors> errors = socket.call(deletion, 4).errorCounts().keySet();

                assertThat(errors).containsExactly(Errors.NONE);
            }
        }
    }
}
