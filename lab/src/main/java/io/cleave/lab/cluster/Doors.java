package io.cleave.lab.cluster;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.Credentials;
import io.cleave.core.ring.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's clients get in.
 *
 * @param credentials null unless the cluster is secure
 */
public record Doors(List<Address> nodes, @Nullable Credentials credentials) {
    public CleaveClient connect(ClientOptions options) {
        return CleaveClient.connect(nodes, credentials == null ? options : options.withCredentials(credentials));
    }
}
