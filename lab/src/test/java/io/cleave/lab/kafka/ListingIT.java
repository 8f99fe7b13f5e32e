package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.TopicListPage;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.FamilyView;
import io.cleave.server.admin.api.TopicListView;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Lists of topics as each kind of client gets them. {@code ListingTest} in the simulator has the rarer faults. */
@Timeout(240)
class ListingIT {
    private static final List<String> TOPICS =
            IntStream.range(0, 30_000).mapToObj(i -> "orders/" + i).sorted().toList();

    @Test
    void listsAreWholeThroughASplitAMoveAndAFailover(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).withStoreMembers(1);
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers());
                Admin admin = stock.admin();
                var consumer = stock.consumer(Map.of())) {
            create(client, TOPICS);
            String topic = TOPICS.get(0);
            CompletableFuture<Void> changes = CompletableFuture.runAsync(() -> {
                stock.cutOver(stock.splitUpToCutover(topic));
                stock.move(topic);
                stock.cluster().node(stock.ownerOf(topic)).kill();
            });

            boolean over;
            do {
                over = changes.isDone();
                assertIsEveryTopic(admin.listTopics().names().get());
                assertIsEveryTopic(pageThrough(client, ""));
            } while (!over);
            changes.get();

            // This is the request by which a pattern subscription finds its topics.
            assertIsEveryTopic(consumer.listTopics().keySet());
            await().atMost(Stock.TIMEOUT)
                    .until(() -> stock.cluster().admin().status().serving());
            assertIsEveryTopic(pageThrough(stock.cluster().admin(), ""));
        }
    }

    @Test
    void beyondTheLimitKafkasListFailsAndPagesGoOn(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(3)
                .withStoreMembers(1)
                .with(Setting.NODE_TIMEOUT, "10m")
                .with(Setting.MAX_LISTED_TOPICS, "3");
        try (Stock stock = new Stock(LocalCluster.start(folder, spec));
                CleaveClient client = CleaveClient.connect(stock.cluster().bootstrapServers());
                Admin admin = stock.admin()) {
            create(client, List.of("a/1", "a/2", "a/deleted", "b/1"));
            client.delete("a/deleted").join();
            assertThat(admin.describeTopics(admin.listTopics().names().get())
                            .allTopicNames()
                            .get())
                    .containsOnlyKeys("a/1", "a/2", "b/1");

            create(client, List.of("b/2"));

            assertThatThrownBy(() -> admin.listTopics(new ListTopicsOptions().timeoutMs(2000))
                            .names()
                            .get())
                    .isInstanceOf(ExecutionException.class)
                    .hasCauseInstanceOf(TimeoutException.class);
            assertThat(admin.describeTopics(List.of("b/2")).allTopicNames().get())
                    .containsOnlyKeys("b/2");
            assertThat(pageThrough(client, "a/")).containsExactlyInAnyOrder("a/1", "a/2");
            assertThat(pageThrough(stock.cluster().admin(), "b/")).containsExactlyInAnyOrder("b/1", "b/2");

            AdminClient operator = stock.cluster().admin();
            await().atMost(Stock.TIMEOUT)
                    .until(() -> operator.status().problems().toString().contains("cleave family add"));
            operator.addFamily(new FamilyView("b/", true));

            await().atMost(Stock.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> admin.listTopics().names().get().equals(Set.of("a/1", "a/2")));
            assertThat(admin.describeTopics(List.of("b/2")).allTopicNames().get())
                    .containsOnlyKeys("b/2");
            await().atMost(Stock.TIMEOUT)
                    .until(() -> !operator.status().problems().toString().contains("cleave family add"));
            assertThat(pageThrough(client, "b/")).containsExactlyInAnyOrder("b/1", "b/2");

            client.delete("b/1").join();
            assertThat(admin.listTopics().names().get())
                    .as("a list under the limit")
                    .containsOnly("a/1", "a/2");
            assertThat(operator.removeFamily("b/", false)).isEmpty();
            await().atMost(Stock.TIMEOUT)
                    .until(() -> admin.listTopics().names().get().equals(Set.of("a/1", "a/2", "b/2")));
        }
    }

    private static void create(CleaveClient client, List<String> topics) {
        topics.stream().map(client::create).toList().forEach(CompletableFuture::join);
    }

    private static void assertIsEveryTopic(Collection<String> names) {
        assertThat(names.size()).isEqualTo(TOPICS.size());
        assertThat(names.stream().sorted().toList()).isEqualTo(TOPICS);
    }

    private static List<String> pageThrough(CleaveClient client, String prefix) {
        TopicListPage page = client.listTopics(prefix).join();
        List<String> names = new ArrayList<>(page.names());
        while (page.next().isPresent()) {
            page = client.listTopics(prefix, page.next().get()).join();
            names.addAll(page.names());
        }
        return names;
    }

    private static List<String> pageThrough(AdminClient admin, String prefix) {
        List<String> names = new ArrayList<>();
        String cursor = "";
        do {
            TopicListView page = admin.topics(prefix, cursor);
            names.addAll(page.topics());
            cursor = page.next();
        } while (!cursor.isEmpty());
        return names;
    }
}
