package io.cleave.cli.topic;

import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.table.Family;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.FamilyView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "family",
        description = "Declares prefixes with so many topics that Kafka's clients can't list them, or read each.")
public final class FamilyCommands {
    @Command(name = "list", description = "Lists the families.")
    void list(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().families(), FamilyCommands::describe);
    }

    @Command(
            name = "add",
            description = "Declares the topics under a prefix a family, or adds to its declaration.",
            footer = "%nExample:%n  cleave family add shipment. --unlisted --feed 16")
    void add(
            @Parameters(paramLabel = "PREFIX", description = "The start of its members' names.") String prefix,
            @Option(
                            names = "--unlisted",
                            description =
                                    "Leave its members out of Kafka's list of all topics. Pattern subscriptions, MirrorMaker and"
                                            + " kafka-topics then no longer find them. Clients that name them still do, and so does 'cleave mirror copy'.")
                    boolean unlisted,
            @Option(
                            names = "--feed",
                            paramLabel = "PARTITIONS",
                            description =
                                    "Copy all its members' records, old and new, into the topic PREFIX_all, which is created with so many partitions.")
                    @Nullable
                    Integer feedPartitions,
            @Mixin KafkaAccess kafka) {
        Terminal terminal = kafka.terminal();
        if (feedPartitions == null) {
            terminal.show(terminal.connect().addFamily(new FamilyView(prefix, unlisted)), FamilyCommands::describe);
            return;
        }
        try (Admin admin = kafka.admin()) {
            FeedTopic feed = createFeed(Family.feedName(prefix), feedPartitions, admin);
            try {
                FamilyView family = new FamilyView(prefix, unlisted, feed.id.toString(), feedPartitions);
                terminal.show(terminal.connect().addFamily(family), FamilyCommands::describe);
            } catch (AdminException e) {
                if (feed.isNew && e.isRefusal()) {
                    KafkaAccess.await(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(feed.id)))
                            .all());
                }
                throw e;
            }
        }
    }

    private record FeedTopic(Uuid id, boolean isNew) {}

    /** One that exists is taken as it is, so that the command can be repeated. */
    private static FeedTopic createFeed(String name, int partitions, Admin admin) {
        String setting = TopicSetting.FEED.key();
        try {
            NewTopic topic = new NewTopic(name, Optional.of(Math.max(0, partitions)), Optional.empty())
                    .configs(Map.of(setting, "true"));
            return new FeedTopic(
                    KafkaAccess.await(admin.createTopics(List.of(topic)).topicId(name)), true);
        } catch (TopicExistsException e) {
            TopicDescription found = KafkaAccess.await(
                            admin.describeTopics(List.of(name)).allTopicNames())
                    .values()
                    .iterator()
                    .next();
            Config settings = KafkaAccess.await(
                            admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, name)))
                                    .all())
                    .values()
                    .iterator()
                    .next();
            if (settings.get(setting) == null
                    || !Boolean.parseBoolean(settings.get(setting).value())) {
                throw AdminException.invalid("the topic " + name + " exists and isn't a feed; delete it first");
            }
            if (found.partitions().size() != partitions) {
                throw AdminException.invalid(
                        "the feed %s exists with %d partitions; give that number, or delete it first"
                                .formatted(name, found.partitions().size()));
            }
            return new FeedTopic(found.topicId(), false);
        }
    }

    @Command(
            name = "remove",
            description =
                    "Removes a declaration. The topics stay, and are listed again. A feed gets no further records.")
    void remove(
            @Parameters(paramLabel = "PREFIX", description = "As it was declared.") String prefix,
            @Mixin Terminal terminal) {
        terminal.show(terminal.connect().removeFamily(prefix), FamilyCommands::describe);
    }

    private static String describe(List<FamilyView> families) {
        if (families.isEmpty()) {
            return "No family is declared, so Kafka's list of all topics leaves none out.";
        }
        return families.stream().map(FamilyCommands::describeOne).collect(Collectors.joining("\n"));
    }

    private static String describeOne(FamilyView family) {
        return family.prefix()
                + (family.unlisted()
                        ? "\n  Kafka's list of all topics leaves its members out, so pattern subscriptions don't find them."
                        : "")
                + (family.feedId() == null
                        ? ""
                        : "\n  Its members' records are copied to %s.".formatted(Family.feedName(family.prefix())));
    }
}
