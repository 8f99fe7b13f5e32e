package io.cleave.cli.topic;

import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.core.table.Family;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.FamilyView;
import io.cleave.server.util.ConfigException;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "add",
        description =
                "Declares the topics under a prefix a family, or changes its declaration. What isn't given stays as it is.",
        sortOptions = false,
        footer = "%nExample:%n  cleave family add shipment. --unlisted --carrier 16 --feed 16 --retention 90d")
final class FamilyAddCommand implements Runnable {
    @Parameters(paramLabel = "PREFIX", description = "The start of its members' names.")
    private String prefix;

    @Option(
            names = "--unlisted",
            description =
                    "Leave its members out of Kafka's list of all topics. Pattern subscriptions, MirrorMaker and"
                            + " kafka-topics then no longer find them. Clients that name them still do, and so does 'cleave mirror copy'.")
    private boolean unlisted;

    @Option(
            names = "--carrier",
            paramLabel = "PARTITIONS",
            description =
                    "Create the topic PREFIX with so many partitions. It passes each record on to the member that the key names.")
    private @Nullable Integer carrierPartitions;

    @Option(
            names = "--feed",
            paramLabel = "PARTITIONS",
            description =
                    "Copy all its members' records, old and new, into the topic PREFIX_all, which is created with so many partitions.")
    private @Nullable Integer feedPartitions;

    @Option(
            names = "--retention",
            paramLabel = "TIME",
            description = "How long members without a retention.ms keep their records, or 'forever'."
                    + " With 'auto', as at first, it is the longer of the cluster's and the carrier's.")
    private @Nullable String retention;

    @Option(
            names = "--delete-empty-after",
            paramLabel = "TIME",
            description =
                    "Delete members that have had no records for so long, or 'never', as at first. It needs a --retention."
                            + " Members with settings or several partitions stay.")
    private @Nullable String deleteEmptyAfter;

    @Option(
            names = "--carrier-retention",
            paramLabel = "TIME",
            description = "How long the carrier keeps its own copies, or 'forever'. It needs --carrier.")
    private @Nullable String carrierRetention;

    @Option(
            names = "--feed-retention",
            paramLabel = "TIME",
            description = "How long the feed keeps its own copies, or 'forever'. It needs --feed.")
    private @Nullable String feedRetention;

    @Option(names = "--yes", description = "Accept that a shorter retention deletes records.")
    private boolean yes;

    @Mixin
    private KafkaAccess kafka;

    @Override
    public void run() {
        if ((carrierRetention != null && carrierPartitions == null)
                || (feedRetention != null && feedPartitions == null)) {
            throw new ConfigException("--carrier-retention needs --carrier, and --feed-retention needs --feed");
        }
        FamilyView order = new FamilyView(
                prefix,
                unlisted,
                null,
                0,
                "auto".equals(retention) ? Long.valueOf(Family.Members.UNSET) : retentionMs(retention),
                "never".equals(deleteEmptyAfter) ? Long.valueOf(Family.Members.UNSET) : millis(deleteEmptyAfter),
                null,
                yes);
        if (carrierPartitions == null && feedPartitions == null) {
            show(kafka.terminal().connect().addFamily(order));
            return;
        }
        try (Admin admin = kafka.admin()) {
            show(
                    carrierPartitions == null
                            ? declare(order, admin)
                            : declareWithCarrier(order, carrierPartitions, admin));
        }
    }

    /** The carrier comes last, so that no record passes through it before the family's settings hold. */
    private List<FamilyView> declareWithCarrier(FamilyView order, int partitions, Admin admin) {
        FamilyTopic carrier =
                new FamilyTopic(prefix, TopicSetting.CARRIER, partitions, retentionMs(carrierRetention), yes, admin);
        var unused = carrier.find();
        boolean declaresMore = unlisted || feedPartitions != null || retention != null || deleteEmptyAfter != null;
        List<FamilyView> families = declaresMore
                ? declare(order, admin)
                : kafka.terminal().connect().families();
        carrier.giveRetention(carrier.create());
        kafka.terminal().aside("The carrier is '" + prefix + "', and its records' keys name the members.\n");
        return families;
    }

    private List<FamilyView> declare(FamilyView order, Admin admin) {
        if (feedPartitions == null) {
            return kafka.terminal().connect().addFamily(order);
        }
        FamilyTopic feed = new FamilyTopic(
                Family.feedName(prefix), TopicSetting.FEED, feedPartitions, retentionMs(feedRetention), yes, admin);
        FamilyTopic.Made made = feed.create();
        List<FamilyView> families;
        try {
            families = kafka.terminal()
                    .connect()
                    .addFamily(order.withFeed(made.id().toString(), feed.partitions()));
        } catch (AdminException e) {
            if (e.isRefusal()) {
                feed.deleteIfNew(made);
            }
            throw e;
        }
        feed.giveRetention(made);
        return families;
    }

    private @Nullable Long retentionMs(@Nullable String text) {
        return "forever".equals(text) ? Long.valueOf(FamilyView.FOR_EVER) : millis(text);
    }

    /** No time at all mustn't pass for none. */
    private @Nullable Long millis(@Nullable String text) {
        return text == null ? null : Math.max(1, kafka.terminal().duration(text).toMillis());
    }

    private void show(List<FamilyView> families) {
        kafka.terminal().show(families, FamilyCommands::describe);
    }
}
