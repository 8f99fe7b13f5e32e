package io.cleave.lab.tenants;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Scope;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.QuotaView;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Tokens;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.assertj.core.api.Assertions;

/** Adds tenants to a secure cluster, and connects as them. {@code owner} has a token that opens everything. */
record TenantCluster(LocalCluster cluster, KeyFolder keys, Address gateway, CleaveClient owner) {
    private static final Set<Errors> REFUSALS = Set.of(
            Errors.TOPIC_AUTHORIZATION_FAILED,
            Errors.GROUP_AUTHORIZATION_FAILED,
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

    Credentials add(String name, Scope scope, Quota quota) {
        String secret = Tokens.newSecret();
        cluster.admin()
                .addToken(new TokenOrder(name, null, Tokens.digest(secret), ScopeView.of(scope), QuotaView.of(quota)));
        return new Credentials(keys.authority(), secret);
    }

    Address ownerOf(String topic) {
        return cluster.kafkaAddresses()
                .get(owner.ring().routeOf(TopicNames.hash(topic)).node());
    }

    CleaveClient connect(Credentials tenant, ClientListener listener) {
        return new Endpoints(cluster.kafkaAddresses(), List.of(), tenant)
                .connect(ClientOptions.DEFAULTS.withListener(listener));
    }

    Map<String, Object> settings(Credentials tenant, boolean throughGateway) {
        return new Endpoints(List.of(), List.of(), tenant)
                .stockSettings(throughGateway ? List.of(gateway) : cluster.kafkaAddresses());
    }

    String audited(String kind) {
        return cluster.processes().stream()
                .map(process -> process.folder().data().resolve("audit/" + kind + ".log"))
                .filter(Files::exists)
                .map(file -> Assertions.contentOf(file.toFile()))
                .collect(Collectors.joining());
    }

    void expectRefusal(TenantSocket socket, ApiMessage request, int version) throws Exception {
        AbstractResponse response = socket.call(request, version);
        // A gateway takes a deletion only on a connection that is younger than its own to the controller.
        while (socket.isTo(gateway) && response.errorCounts().containsKey(Errors.NOT_CONTROLLER)) {
            socket.connect();
            response = socket.call(request, version);
        }
        // Only a group's owner gets as far as the topics in a request about the tenant's own group.
        boolean sentElsewhere = !socket.isTo(gateway)
                && request.toString().contains("groupId='prying.own'")
                && response.errorCounts().containsKey(Errors.NOT_COORDINATOR);
        if (!sentElsewhere) {
            assertThat(response.errorCounts().keySet())
                    .as("%s v%d: %s", request, version, response)
                    .containsAnyElementsOf(REFUSALS);
        }
    }
}
