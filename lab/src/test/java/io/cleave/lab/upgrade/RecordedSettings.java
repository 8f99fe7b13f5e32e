package io.cleave.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.awaitility.Awaitility;

/**
 * A topic for each setting's default, spelled out, and for its extremes. The facts say how the recording build described
 * each and which records it kept, and a later build must agree. Frozen archives were written by this class.
 */
final class RecordedSettings implements AutoCloseable {
    static final String ARCHIVE = "settings.zip";

    /** A carrier and a feed take no plain records, so only their defaults are here. */
    private static final String VALUES = """
            retention.ms -1 0 3153600000000 9223372036854775807
            max.message.bytes 0 1049600
            min.insync.replicas 1 2
            cleanup.policy delete compact compact,delete
            compression.type producer uncompressed gzip snappy lz4 zstd
            message.timestamp.type CreateTime LogAppendTime
            retention.bytes -1 0 9223372036854775807
            unclean.leader.election.enable false
            delete.retention.ms 0 86400000 9223372036854775807
            min.compaction.lag.ms 0 9223372036854775807
            max.compaction.lag.ms 1 9223372036854775807
            min.cleanable.dirty.ratio 0.0 0.5 1.0
            segment.bytes 14 1073741824 2147483647
            segment.ms 1 604800000 9223372036854775807
            segment.jitter.ms 0 9223372036854775807
            segment.index.bytes 4 10485760 2147483647
            index.interval.bytes 0 4096 2147483647
            file.delete.delay.ms 0 60000 9223372036854775807
            flush.messages 1 9223372036854775807
            flush.ms 0 9223372036854775807
            preallocate false true
            compression.gzip.level -1 9
            compression.lz4.level 1 9 17
            compression.zstd.level -131072 3 22
            remote.storage.enable false
            carrier false
            feed false
            """;

    /** It loses its records whenever its owner applies the topics' own retention. */
    private static final String FLEETING = nameOf("retention.ms", "0");

    private final CleaveClient client;
    private final Admin admin;
    private final KafkaProducer<byte[], byte[]> producer;

    RecordedSettings(FolderCluster cluster) {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.bootstrapServers());
        client = CleaveClient.connect(cluster.bootstrapServers());
        admin = Admin.create(settings);
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    static String nameOf(String key, String value) {
        return key + "_" + value.replace(',', '.');
    }

    /** Leaves out the values that the build refuses, and returns the facts. */
    Properties create() throws Exception {
        for (String line : VALUES.lines().toList()) {
            List<String> words = List.of(line.split(" ", -1));
            for (String value : words.subList(1, words.size())) {
                NewTopic topic =
                        new NewTopic(nameOf(words.get(0), value), 1, (short) -1).configs(Map.of(words.get(0), value));
                awaitUnless(
                        InvalidConfigurationException.class,
                        admin.createTopics(List.of(topic)).all());
            }
        }
        append("first");
        Properties facts = new Properties();
        facts.putAll(shown());
        return facts;
    }

    /** Gives each topic a record, and returns once the topics' own retention has been applied to those. */
    void append(String value) throws Exception {
        for (String topic : topics()) {
            append(topic, value);
        }
        // Owners pass over their topics equally often, so each has made a whole pass by the end of this.
        for (int pass = 0; pass < 3; pass++) {
            append(FLEETING, value);
            Awaitility.await()
                    .atMost(FolderCluster.TIMEOUT)
                    .until(() ->
                            RecordedContents.valuesOf(client, List.of(FLEETING)).isEmpty());
        }
    }

    private void append(String topic, String value) throws InterruptedException {
        byte[] bytes = value.getBytes(UTF_8);
        awaitUnless(RecordTooLargeException.class, producer.send(new ProducerRecord<>(topic, bytes, bytes)));
    }

    /** By topic: the value of its setting as it is described, and its records. */
    Map<String, String> shown() throws Exception {
        List<String> topics = topics();
        Map<String, List<String>> values = RecordedContents.valuesOf(client, topics);
        Map<String, String> shown = new TreeMap<>();
        for (String topic : topics) {
            ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
            String described = Objects.requireNonNull(
                            admin.describeConfigs(List.of(resource)).all().get().get(resource))
                    .get(topic.substring(0, topic.indexOf('_')))
                    .value();
            shown.put(topic, described + " " + values.getOrDefault(topic, List.of()));
        }
        return shown;
    }

    private List<String> topics() throws Exception {
        return List.copyOf(client.listTopics("").get().names());
    }

    private static void awaitUnless(Class<? extends Exception> refusal, Future<?> request) throws InterruptedException {
        try {
            request.get();
        } catch (ExecutionException e) {
            assertThat(e.getCause()).isInstanceOf(refusal);
        }
    }

    @Override
    public void close() {
        producer.close();
        admin.close();
        client.close();
    }
}
