package io.cleave.lab.interop;

import static io.cleave.lab.interop.KafkaTool.CONFIGS;
import static io.cleave.lab.interop.KafkaTool.CONSUMER_GROUPS;
import static io.cleave.lab.interop.KafkaTool.GET_OFFSETS;
import static io.cleave.lab.interop.KafkaTool.TOPICS;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;

/** Kafka's command-line tools. In their arguments, {@code @} stands for the session's prefix. */
enum ToolScript implements Script {
    KAFKA_TOPICS {
        @Override
        public void before(Session session) throws Exception {
            run(session, TOPICS, "--create --topic @orders --partitions 2 --config retention.ms=3600000");
            run(session, TOPICS, "--create --topic @orders");
            run(session, TOPICS, "--alter --topic @orders --partitions 3");
            run(session, TOPICS, "--alter --topic @orders --partitions 1");
            run(session, TOPICS, "--create --topic @doomed --if-not-exists");
            run(session, TOPICS, "--delete --topic @doomed");
        }

        @Override
        public void after(Session session) throws Exception {
            run(session, TOPICS, "--list --topic @.*");
            run(session, TOPICS, "--describe --topic @orders");
            run(session, TOPICS, "--describe --topic @orders --unavailable-partitions");
            run(session, TOPICS, "--describe --topic @doomed");
        }
    },

    KAFKA_CONFIGS {
        @Override
        public void before(Session session) throws Exception {
            session.create(topic(session));
            run(session, CONFIGS, "--topic @orders --alter --add-config retention.ms=3600000,max.message.bytes=1000");
            run(session, CONFIGS, "--topic @orders --alter --delete-config retention.ms");
            run(session, CONFIGS, "--topic @orders --alter --add-config no.such.setting=1");
            run(session, CONFIGS, "--topic @orders --alter --add-config retention.ms=soon");
            run(session, CONFIGS, "--topic @missing --alter --add-config retention.ms=1");
        }

        @Override
        public void after(Session session) throws Exception {
            run(session, CONFIGS, DESCRIBE);
            run(session, CONFIGS, "--topic @missing --describe");
            run(session, CONFIGS, "--broker-defaults --describe");
            run(session, CONFIGS, COMPACT);
        }

        @Override
        public List<Difference> differences() {
            return List.of(Difference.of(
                    DESCRIBE,
                    "exit 0: Dynamic configs for topic orders are:\nmax.message.bytes=1000 sensitive=false"
                            + " synonyms={DYNAMIC_TOPIC_CONFIG:max.message.bytes=1000,"
                            + " DEFAULT_CONFIG:message.max.bytes=1049600}"));
        }
    },

    KAFKA_CONSUMER_GROUPS {
        @Override
        public void before(Session session) throws Exception {
            session.create(topic(session));
            for (int i = 0; i < 6; i++) {
                session.write(session.name("orders"), i % 2, System.currentTimeMillis(), "order");
            }
            run(session, CONSUMER_GROUPS, "--group @kept --topic @orders --reset-offsets --to-earliest --execute");
            run(session, CONSUMER_GROUPS, "--group @kept --topic @orders:1 --reset-offsets --shift-by 2 --execute");
            run(session, CONSUMER_GROUPS, "--group @gone --topic @orders --reset-offsets --to-latest --execute");
            run(session, CONSUMER_GROUPS, "--group @gone --topic @orders:0 --delete-offsets");
            run(session, CONSUMER_GROUPS, "--group @gone --delete");
        }

        @Override
        public void after(Session session) throws Exception {
            run(session, CONSUMER_GROUPS, "--list --state");
            run(session, CONSUMER_GROUPS, "--group @kept --describe");
            run(session, CONSUMER_GROUPS, "--group @gone --describe");
            run(session, CONSUMER_GROUPS, "--group @gone --delete --timeout 30000");
            run(session, GET_OFFSETS, "--topic @orders");
        }
    };

    private static final String DESCRIBE = "--topic @orders --describe";
    private static final String COMPACT = "--topic @orders --alter --add-config cleanup.policy=compact";
    private static final Pattern PROTOCOL_ERROR = Pattern.compile("org\\.apache\\.kafka\\.common\\.errors\\.(\\w+)");

    /** What depends on the cluster's brokers or is drawn at random. */
    private static final Pattern PLACEMENT =
            Pattern.compile("(TopicId|ReplicationFactor|Leader|Replicas|Isr|Elr|LastKnownElr): [^\t\n]*");

    private static NewTopic topic(Session session) {
        return new NewTopic(session.name("orders"), Optional.of(2), Optional.empty());
    }

    private static void run(Session session, KafkaTool tool, String arguments) throws Exception {
        session.ask(arguments, () -> {
            var outcome = tool.run(session.servers, arguments.replace("@", session.name("")));
            Matcher error = PROTOCOL_ERROR.matcher(outcome.output());
            // Brokers word their errors differently, so only the kind is compared.
            String said = error.find() ? error.group(1) : comparable(outcome.output(), session);
            return "exit %d: %s".formatted(outcome.exitCode(), said);
        });
    }

    /** Without other sessions' lines, stack traces, warnings of retries, and differences of alignment or order. */
    private static String comparable(String output, Session session) {
        return PLACEMENT
                .matcher(output)
                .replaceAll("")
                .lines()
                .filter(line -> line.contains(session.name("")) || !line.contains(Oracle.PREFIX))
                .map(line -> line.strip().replaceAll("\\s+", " "))
                .filter(line -> !line.isEmpty() && !line.startsWith("at ") && !line.contains("] WARN "))
                .sorted()
                .collect(Collectors.joining("\n"));
    }
}
