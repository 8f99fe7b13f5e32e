package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.call;
import static io.cleave.lab.kafka.Calls.connect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An owner whose log has stalled refuses new orders, while those that it has already carried out wait for the log. */
@Timeout(180)
class StalledEditIT {
    /** So many that some are waiting for the log whenever it stalls. */
    private static final int EDITORS = 48;

    private record LastEdit(String topic, long millis, Errors answer) {}

    private final AtomicBoolean stopping = new AtomicBoolean();
    private final AtomicInteger answered = new AtomicInteger();

    @Test
    void anEditThatIsSaidToHaveChangedNothingTakesNoEffect(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ExecutorService editors = Executors.newCachedThreadPool();
        try (Stock stock = Stock.start(folder);
                Admin admin = stock.admin()) {
            List<String> topics = stock.topicsBeside("edited", "edited-", EDITORS);
            admin.createTopics(topics.stream()
                            .map(topic -> new NewTopic(topic, 1, (short) 3))
                            .toList())
                    .all()
                    .get();
            int owner = stock.ownerOf("edited");
            Address atOwner = stock.cluster().kafkaAddresses().get(owner);
            List<Future<LastEdit>> running = topics.stream()
                    .map(topic -> editors.submit(() -> editUntilStopped(atOwner, topic)))
                    .toList();
            await().atMost(Stock.TIMEOUT).until(() -> answered.get() > 20 * EDITORS);

            List<ServerProcess> others = List.of(
                    stock.cluster().node((owner + 1) % 3), stock.cluster().node((owner + 2) % 3));
            List<LastEdit> last = new ArrayList<>();
            // Both at once, or every edit would be waiting for the first to hear its news.
            others.forEach(ServerProcess::pause);
            try {
                stopping.set(true);
                for (Future<LastEdit> each : running) {
                    last.add(each.get());
                }
            } finally {
                others.forEach(ServerProcess::resume);
            }

            assertThat(last)
                    .filteredOn(edit -> edit.answer() != Errors.NONE && edit.answer() != Errors.REQUEST_TIMED_OUT)
                    .filteredOn(edit -> edit.answer() != Errors.NETWORK_EXCEPTION)
                    .filteredOn(edit -> retentionOf(admin, edit.topic()) == edit.millis())
                    .as("refused edits that took effect")
                    .isEmpty();
        } finally {
            editors.shutdownNow();
        }
    }

    private LastEdit editUntilStopped(Address node, String topic) {
        long millis = 3_600_000;
        try (RawClient client = connect(node)) {
            Errors answer;
            do {
                var response = (IncrementalAlterConfigsResponseData) call(client, Changes.retention(topic, ++millis));
                answer = Errors.forCode(response.responses().get(0).errorCode());
                answered.incrementAndGet();
            } while (answer == Errors.NONE && !stopping.get());
            return new LastEdit(topic, millis, answer);
        } catch (IOException closed) {
            return new LastEdit(topic, millis, Errors.NETWORK_EXCEPTION);
        }
    }

    private static long retentionOf(Admin admin, String topic) {
        Config settings = await().atMost(Stock.TIMEOUT)
                .ignoreExceptions()
                .pollDelay(Duration.ZERO)
                .until(
                        () -> admin.describeConfigs(List.of(Calls.settingsOf(topic)))
                                .all()
                                .get(),
                        found -> true)
                .values()
                .iterator()
                .next();
        return Long.parseLong(settings.get("retention.ms").value());
    }
}
