package io.cleave.lab.audit;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Repeats the requests of Kafka's admin client until they are answered, and counts the attempts that weren't. */
final class AdminSession {
    private static final int REQUEST_TIMEOUT_MS = 3000;

    private final Admin reader;

    /** It makes one attempt at each request, so that every unanswered one is known. */
    private final Admin changer;

    private int unanswered;

    AdminSession(StockClients way) throws IOException {
        Properties settings = way.settings();
        settings.put("request.timeout.ms", REQUEST_TIMEOUT_MS);
        reader = Admin.create(settings);
        settings.put("retries", 0);
        changer = Admin.create(settings);
    }

    /** Each of these changes may be carried out at any later time. */
    int unanswered() {
        return unanswered;
    }

    <T> T ask(Function<Admin, Future<T>> question) throws ExecutionException, InterruptedException {
        while (true) {
            try {
                return question.apply(reader).get();
            } catch (ExecutionException e) {
                restOrThrow(e);
            }
        }
    }

    <T> T change(Function<Admin, Future<T>> request) throws ExecutionException, InterruptedException {
        while (true) {
            try {
                return attempt(request);
            } catch (ExecutionException e) {
                restOrThrow(e);
                unanswered++;
            }
        }
    }

    /** Makes it once, whatever comes of that. */
    <T> T attempt(Function<Admin, Future<T>> request) throws ExecutionException, InterruptedException {
        return request.apply(changer).get();
    }

    long startOf(TopicPartition partition) throws ExecutionException, InterruptedException {
        return ask(admin -> admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition))
                .offset();
    }

    /** A creation that went unanswered may have begun, and the repeat is then refused. */
    void create(NewTopic topic) throws ExecutionException, InterruptedException {
        int before = unanswered;
        try {
            change(admin -> admin.createTopics(List.of(topic)).all());
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException) || unanswered == before) {
                throw e;
            }
        }
    }

    void edit(String topic, Map<String, String> settings) throws ExecutionException, InterruptedException {
        List<AlterConfigOp> edits = settings.entrySet().stream()
                .map(each ->
                        new AlterConfigOp(new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        change(each -> each.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), edits))
                .all());
    }

    /** Kafka calls an unknown topic retriable, but here it means that a confirmed creation was lost. */
    private static void restOrThrow(ExecutionException failure) throws ExecutionException {
        if (!(failure.getCause() instanceof RetriableException)
                || failure.getCause() instanceof UnknownTopicOrPartitionException) {
            throw failure;
        }
        Workers.rest(100);
    }
}
