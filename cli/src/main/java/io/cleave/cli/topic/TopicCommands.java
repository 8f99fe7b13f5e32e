package io.cleave.cli.topic;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.cli.terminal.Terminal;
import io.cleave.client.CleaveClient;
import io.cleave.client.TopicListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.TopicListView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "topic",
        description = "Lists, describes, creates and deletes topics, and writes and reads their records.",
        subcommands = {ProduceCommand.class, ConsumeCommand.class})
public final class TopicCommands {
    public record Created(String topic, String id, int partitions) {}

    public record Deleted(String topic, String id) {}

    @Command(
            name = "list",
            description =
                    "Prints the topics' names as they arrive, in the order of their hashes. With -o json it prints"
                            + " one object for each page. The list is whole only if the command exits with 0."
                            + " With --bootstrap it asks the Kafka port, and lists what a client's token may see.",
            footer = "%nExample:%n  cleave topic list --prefix orders/ | sort")
    int list(
            @Option(
                            names = "--prefix",
                            paramLabel = "TEXT",
                            defaultValue = "",
                            description = "Only names that start with this.")
                    String prefix,
            @Mixin KafkaAccess kafka) {
        if (!kafka.hasBootstrap()) {
            AdminClient admin = kafka.terminal().connect();
            return print(cursor -> admin.topics(prefix, cursor), kafka.terminal());
        }
        if (!ListQuery.isLegalPrefix(prefix)) {
            throw AdminException.invalid("no topic can have that prefix: " + TopicNames.RULE);
        }
        try (CleaveClient client = kafka.cleaveClient()) {
            return print(
                    cursor -> {
                        TopicListPage page = KafkaAccess.await(
                                cursor.isEmpty() ? client.listTopics(prefix) : client.listTopics(prefix, cursor));
                        return new TopicListView(page.names(), page.next().orElse(""));
                    },
                    kafka.terminal());
        }
    }

    private static int print(Function<String, TopicListView> pages, Terminal terminal) {
        String cursor = "";
        do {
            TopicListView page = pages.apply(cursor);
            if (!page.topics().isEmpty() || !terminal.isForPeople()) {
                terminal.show(page, shown -> String.join("\n", shown.topics()));
            }
            // A full disk or a closed pipe throws nothing, and must not pass for a whole list.
            if (System.out.checkError()) {
                terminal.aside("cleave: can't write the list, so it is incomplete\n");
                return ExitCodes.REFUSED;
            }
            cursor = page.next();
        } while (!cursor.isEmpty());
        return 0;
    }

    @Command(
            name = "describe",
            description = "Shows a topic's settings, and where each of its partitions is, starts and ends.",
            footer = "%nExample:%n  cleave topic describe orders/eu")
    void describe(@Parameters(paramLabel = "NAME") String name, @Mixin KafkaAccess kafka) {
        try (Admin admin = kafka.admin()) {
            kafka.terminal().show(TopicReport.of(name, admin), TopicReport::forPeople);
        }
    }

    @Command(
            name = "create",
            description =
                    "Creates a topic. A first record creates one too, with one partition and the default settings.",
            footer = "%nExample:%n  cleave topic create orders/eu --partitions 4 --set retention.ms=3600000")
    void create(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--partitions",
                            paramLabel = "N",
                            defaultValue = "1",
                            description =
                                    "The topic's own partitions, as in Kafka. They are not routing partitions. Default: 1.")
                    int partitions,
            @Option(
                            names = "--set",
                            paramLabel = "KEY=VALUE",
                            description = "A setting, such as retention.ms or max.message.bytes.")
                    @Nullable
                    Map<String, String> settings,
            @Mixin KafkaAccess kafka) {
        try (Admin admin = kafka.admin()) {
            NewTopic topic = new NewTopic(name, Optional.of(partitions), Optional.empty()).configs(settings);
            String id = create(topic, admin).toString();
            kafka.terminal()
                    .show(
                            new Created(name, id, partitions),
                            created -> "Created the topic %s, with %s."
                                    .formatted(name, Columns.counted(partitions, "partition")));
        }
    }

    /** Kafka's client repeats a creation whose answer is lost, so only a trial can show that the topic is somebody else's. */
    private static Uuid create(NewTopic topic, Admin admin) {
        KafkaAccess.await(admin.createTopics(List.of(topic), new CreateTopicsOptions().validateOnly(true))
                .all());
        try {
            return KafkaAccess.await(admin.createTopics(List.of(topic)).topicId(topic.name()));
        } catch (TopicExistsException e) {
            throw AdminException.unavailable(
                    "the topic has just been created, either by an attempt of this command whose answer was lost or by somebody else; 'cleave topic describe' shows it");
        }
    }

    @Command(
            name = "delete",
            description = "Deletes a topic and its records, after asking.",
            footer = "%nExample:%n  cleave topic delete orders/eu --yes")
    int delete(
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--yes", description = "Don't ask.") boolean confirmed,
            @Mixin KafkaAccess kafka) {
        try (Admin admin = kafka.admin()) {
            // By its id, so that a topic that takes the name while the question is open is safe.
            Uuid id = TopicReport.find(name, admin).topicId();
            if (!confirmed && !Terminal.confirmsDeletion()) {
                kafka.terminal().aside("cleave: nothing was deleted. To delete without being asked, add --yes\n");
                return ExitCodes.REFUSED;
            }
            try {
                KafkaAccess.await(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id)))
                        .all());
            } catch (UnknownTopicIdException e) {
                // It has gone, perhaps by an attempt whose answer was lost.
            }
            kafka.terminal().show(new Deleted(name, id.toString()), deleted -> "Deleted the topic " + name + ".");
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "undelete",
            description =
                    "Gives a topic back the records that commit 3aceeb6 hid after an upgrade, as far as the cluster's"
                            + " retention has kept them. Records of that topic that were deleted on purpose come back too.",
            footer = "%nExample:%n  cleave topic undelete orders/eu")
    void undelete(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--emptied",
                            description = "Instead, undoes each partition's last deletion of records to the end,"
                                    + " such as one that the network had held up.")
                    boolean emptied,
            @Mixin KafkaAccess kafka) {
        try (Admin admin = kafka.admin()) {
            if (emptied) {
                Undeletion.undoEmptying(name, admin);
            } else {
                Undeletion.undoSizeLimit(name, admin);
            }
            kafka.terminal().show(TopicReport.of(name, admin), TopicReport::forPeople);
        }
    }

    @Command(
            name = "locate",
            description =
                    "Says which routing partition and node one of a topic's partitions falls to, whether or not it exists.",
            footer = "%nExample:%n  cleave topic locate orders/eu")
    void locate(
            @Parameters(paramLabel = "NAME") String name,
            @Option(
                            names = "--partition",
                            paramLabel = "N",
                            defaultValue = "0",
                            description =
                                    "Which of the topic's own partitions, as Kafka's clients number them. The default is 0.")
                    int partition,
            @Mixin Terminal terminal) {
        terminal.show(terminal.connect().locate(PartitionRef.label(name, partition)), location -> """
                topic partition    %d
                hash               %s
                routing partition  %d (%s), in ring version %d
                node               %d, at %s""".formatted(
                        partition,
                        location.hash(),
                        location.partition().id(),
                        Columns.word(location.partition().state()),
                        location.ringVersion(),
                        location.partition().owner(),
                        location.kafka()));
    }
}
