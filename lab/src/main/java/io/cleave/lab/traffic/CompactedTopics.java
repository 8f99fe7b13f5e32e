package io.cleave.lab.traffic;

import io.cleave.lab.cluster.Endpoints;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Creates a workload's compacted topics. The others are created by their first appends. */
final class CompactedTopics {
    private static final int TOPICS_PER_REQUEST = 5000;

    private CompactedTopics() {}

    static void create(Endpoints endpoints, List<String> names) throws InterruptedException {
        if (names.isEmpty()) {
            return;
        }
        try (Admin admin = Admin.create(endpoints.stockSettings(endpoints.nodes()))) {
            for (int first = 0; first < names.size(); first += TOPICS_PER_REQUEST) {
                admin.createTopics(names.subList(first, Math.min(names.size(), first + TOPICS_PER_REQUEST)).stream()
                                .map(name ->
                                        new NewTopic(name, 1, (short) 3).configs(Map.of("cleanup.policy", "compact")))
                                .toList())
                        .all()
                        .get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException("the compacted topics couldn't be created", e);
        }
    }
}
