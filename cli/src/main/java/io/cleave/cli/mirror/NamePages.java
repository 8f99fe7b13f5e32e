package io.cleave.cli.mirror;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.common.ListTags;
import io.cleave.core.listing.ListQuery;
import io.cleave.server.admin.api.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Pages through the names under a prefix at the source. Cleave's own client could too, but it takes none of MirrorMaker's settings
 * for security, and must reach the nodes behind a gateway.
 */
final class NamePages implements AutoCloseable {
    private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(100);

    private final Site site;
    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final int attemptMs;
    private final List<Node> nodes;

    NamePages(Site site, Map<String, Object> settings) {
        this.site = site;
        nodes = new ArrayList<>(KafkaAccess.await(site.admin().describeCluster().nodes()));
        AdminClientConfig config = new AdminClientConfig(settings);
        attemptMs = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG) / 2;
        client = ClientUtils.createNetworkClient(
                config,
                config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
                config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                metrics,
                "names",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                attemptMs,
                null,
                new ManualMetadataUpdater(List.copyOf(nodes)),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** The names come in the order of their hashes. It throws unless it has given all. */
    void forEach(String prefix, Consumer<List<String>> action) {
        for (OptionalLong from = OptionalLong.of(ListQuery.START); from.isPresent(); ) {
            ListTags.Page page = pageAt(prefix, from);
            action.accept(page.names());
            from = page.next();
        }
    }

    private ListTags.Page pageAt(String prefix, OptionalLong from) {
        long beganNanos = System.nanoTime();
        while (System.nanoTime() - beganNanos < site.timeout().toNanos()) {
            Optional<ListTags.Page> page = ask(nodes.get(0), prefix, from.getAsLong());
            if (page.isPresent() && !page.get().next().equals(from)) {
                return page.get();
            }
            Collections.rotate(nodes, 1);
            Uninterruptibles.sleepUninterruptibly(BETWEEN_ATTEMPTS);
        }
        throw AdminException.unavailable("the source didn't list the family " + prefix + " in time");
    }

    private Optional<ListTags.Page> ask(Node node, String prefix, long from) {
        try {
            if (!NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, attemptMs)) {
                return Optional.empty();
            }
            var request = client.newClientRequest(
                    node.idString(),
                    new MetadataRequest.Builder(ListTags.request(prefix, from)),
                    Time.SYSTEM.milliseconds(),
                    /* expectResponse= */ true);
            return ListTags.page(NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM)
                    .responseBody()
                    .data());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
