package io.cleave.lab.cluster;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.ring.Address;
import io.cleave.lab.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's clients get in.
 *
 * @param credentials null unless the cluster is secure
 */
public record Endpoints(
        List<Address> nodes,
        List<Address> gateways,
        @Nullable Credentials credentials) {
    /** All that a stock Java client needs to get in at these addresses. It leaves everything else at its default. */
    public Map<String, Object> stockSettings(List<Address> bootstrap) {
        Map<String, Object> settings = new HashMap<>();
        settings.put(
                "bootstrap.servers", bootstrap.stream().map(Address::toString).toList());
        if (credentials != null) {
            settings.put("security.protocol", "SASL_SSL");
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.truststore.location", credentials.authority().toString());
            settings.put("sasl.mechanism", "PLAIN");
            settings.put(
                    "sasl.jaas.config",
                    "%s required username=\"lab\" password=\"%s\";"
                            .formatted(PlainLoginModule.class.getName(), credentials.token()));
        }
        return settings;
    }

    /** For a workload's stock clients. */
    public Map<String, Object> stockSettings(Workload.Client client, Workload.Traffic traffic) {
        Map<String, Object> settings = stockSettings(client.usesGateway() ? gateways : nodes);
        settings.putAll(traffic.clientSettings());
        return settings;
    }

    public CleaveClient connect(ClientOptions options) {
        return CleaveClient.connect(nodes, credentials == null ? options : options.withCredentials(credentials));
    }
}
