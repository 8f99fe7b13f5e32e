package io.cleave.cli.terminal;

import io.cleave.client.CleaveClient;
import io.cleave.client.CleaveException;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.UnpackedLibraries;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options of the commands that use the Kafka port, and Kafka's own clients made from them. Such a command is a client
 * like any other, so its token's limits and the audit log apply to it.
 */
public final class KafkaAccess {
    /** The clients would warn of every retry, and what matters reaches the command as an exception. */
    private static final String CLIENTS_LOG_LEVEL = "org.slf4j.simpleLogger.log.org.apache.kafka";

    @Mixin
    private Terminal terminal;

    @Option(
            names = "--bootstrap",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:CLEAVE_BOOTSTRAP}",
            description =
                    "Kafka addresses of nodes or gateways, with commas. Default: CLEAVE_BOOTSTRAP, or else the nodes that the admin API names.")
    private @Nullable String bootstrap;

    @Option(
            names = "--client-token-file",
            paramLabel = "FILE",
            defaultValue = "${env:CLEAVE_CLIENT_TOKEN_FILE}",
            description = "A client's token, for a secure cluster's Kafka port. Default: CLEAVE_CLIENT_TOKEN_FILE.")
    private @Nullable Path clientTokenFile;

    private @Nullable String discovered;

    public Terminal terminal() {
        return terminal;
    }

    public boolean hasBootstrap() {
        return bootstrap != null;
    }

    public Admin admin() {
        return Admin.create(settings());
    }

    public KafkaProducer<byte[], byte[]> producer() {
        return producer(Map.of());
    }

    public KafkaProducer<byte[], byte[]> producer(Map<String, Object> moreSettings) {
        Map<String, Object> settings = settings();
        settings.putAll(moreSettings);
        settings.put("max.block.ms", timeoutMs());
        settings.put("delivery.timeout.ms", timeoutMs());
        // Kafka's producer would renumber the batches behind one that is refused, and have them stored.
        settings.put("max.in.flight.requests.per.connection", 1);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    public KafkaConsumer<byte[], byte[]> consumer(@Nullable String group) {
        return consumer(settings(), group);
    }

    /** It creates no topic, commits nothing by itself, and fails rather than skip records. */
    public static KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> ofCluster, @Nullable String group) {
        UnpackedLibraries.avoidNoexec();
        Map<String, Object> settings = new HashMap<>(ofCluster);
        settings.put("allow.auto.create.topics", false);
        settings.put("enable.auto.commit", false);
        settings.put("auto.offset.reset", "none");
        // So that a follower soon learns of new partitions.
        settings.put("metadata.max.age.ms", 5000);
        if (group != null) {
            settings.put("group.id", group);
        }
        settings.put("isolation.level", "read_committed");
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Cleave's own client, for what Kafka's can't do with millions of topics. */
    public CleaveClient cleaveClient() {
        ClientOptions options = ClientOptions.DEFAULTS.withTimeout(terminal.timeout());
        Credentials credentials = credentials();
        return CleaveClient.connect(
                Arrays.stream(servers().split(",")).map(KafkaAccess::address).toList(),
                credentials == null ? options : options.withCredentials(credentials));
    }

    /** Throws the client's own exception, which {@link #explain} puts into words. */
    public static <T> T await(Future<T> result) {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new KafkaException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaException(e);
        }
    }

    /** Empty unless the failure comes from one of these clients. */
    public static Optional<AdminException> explain(Exception failure) {
        if (!(failure instanceof KafkaException || failure instanceof CleaveException)) {
            return Optional.empty();
        }
        Throwable cause =
                failure.getClass() == KafkaException.class && failure.getCause() != null ? failure.getCause() : failure;
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof LeaderNotAvailableException) {
            // The node speaks only for the attempt that it saw, and Kafka's client repeats one whose answer is lost.
            return Optional.of(
                    AdminException.unavailable(
                            "no node serves the topic just now, so any change that you asked for may or may not have been made; 'cleave status' says why"));
        }
        return Optional.of(
                cause instanceof TimeoutException
                        ? AdminException.unavailable(
                                "the nodes didn't answer in time, so any change that you asked for may or may not have been made. Is the cluster up? A secure one needs --ca and --client-token-file. ("
                                        + message + ")")
                        : AdminException.invalid(message));
    }

    /** Without an address or credentials. */
    public Map<String, Object> settingsForAnyCluster() {
        System.getProperties().putIfAbsent(CLIENTS_LOG_LEVEL, "off");
        Map<String, Object> settings = new HashMap<>();
        settings.put("client.id", "cleave-command");
        settings.put("default.api.timeout.ms", timeoutMs());
        // It leaves time to ask a frozen owner's heir.
        settings.put("request.timeout.ms", timeoutMs() / 2);
        settings.put("enable.metrics.push", false);
        return settings;
    }

    public Map<String, Object> settings() {
        Map<String, Object> settings = settingsForAnyCluster();
        settings.put("bootstrap.servers", servers());
        Credentials credentials = credentials();
        if (credentials != null) {
            settings.put("security.protocol", "SASL_SSL");
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.truststore.location", credentials.authority().toString());
            settings.put("sasl.mechanism", "PLAIN");
            settings.put(
                    "sasl.jaas.config",
                    "%s required username=\"cleave\" password=\"%s\";"
                            .formatted(PlainLoginModule.class.getName(), credentials.token()));
        }
        return settings;
    }

    private int timeoutMs() {
        return (int) Math.min(terminal.timeout().toMillis(), Integer.MAX_VALUE);
    }

    private String servers() {
        if (bootstrap == null && discovered == null) {
            discovered = terminal.connect().status().nodes().stream()
                    .filter(NodeView::live)
                    .map(node -> node.kafka().toString())
                    .collect(Collectors.joining(","));
        }
        String servers = bootstrap != null ? bootstrap : Objects.requireNonNull(discovered);
        if (servers.isEmpty()) {
            throw AdminException.unavailable("no node is live; 'cleave status' says why");
        }
        return servers;
    }

    private @Nullable Credentials credentials() {
        if (clientTokenFile == null && !terminal.isSecure()) {
            return null;
        }
        if (clientTokenFile == null || !terminal.isSecure()) {
            throw new ConfigException("on a secure cluster this command needs both --ca and --client-token-file");
        }
        try {
            return Credentials.read(terminal.authority(), clientTokenFile);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(String.valueOf(e.getMessage()));
        }
    }

    private static Address address(String text) {
        try {
            return Address.parse(text.strip());
        } catch (IllegalArgumentException e) {
            throw new ConfigException(String.valueOf(e.getMessage()));
        }
    }
}
