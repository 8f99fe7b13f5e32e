package io.cleave.core.lifecycle;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Map;

/** The names of carriers and feeds. If a client's first use made an ordinary topic of one, its records would go nowhere. */
public final class ReservedNames {
    private ReservedNames() {}

    /** Whether only an explicit request may make an ordinary topic of it. */
    public static boolean include(String topic, Table table) {
        for (Family entry : table.familyEntries()) {
            if (topic.equals(entry.prefix()) ? mayHaveHadCarrier(entry, table) : isFeedOf(entry, topic)) {
                return true;
            }
        }
        return false;
    }

    /** For a client that wants the topic created if it is missing. A lost carrier starts again empty, as other topics do. */
    public static TopicOrder automaticCreation(PartitionRef first, Table table) {
        if (!include(first.topic(), table)) {
            return TopicOrder.of(TopicAction.CREATE, first);
        }
        int partitions = table.familyEntry(first.topic()).notes().carrierPartitions();
        return partitions > 0
                ? TopicOrder.of(TopicAction.CREATE, first, partitions)
                        .with(new TopicSettings(1, Map.of(TopicSetting.CARRIER, 1L)))
                : TopicOrder.of(TopicAction.CHECK, first);
    }

    /** Whether the table says otherwise about that carrier, and can be told. */
    public static boolean isNews(Control.CarrierNews news, Table table) {
        return table.formatLevel() >= FormatLevel.FIFTH
                && !entryAfter(news, table).equals(table.familyEntry(news.name()))
                && hasRoomFor(news.name(), table);
    }

    /** No news shortens what members keep, so it does no harm if it is late, or if the carrier is to drop its own copies early. */
    public static Family entryAfter(Control.CarrierNews news, Table table) {
        Family entry = table.familyEntry(news.name());
        long retentionMs = Math.max(entry.notes().carrierRetentionMs(), news.retentionMs());
        boolean isOfNoUse =
                news.partitions() == 0 && retentionMs <= table.retention().ageMs();
        boolean isFollowed =
                table.formatLevel() >= FormatLevel.SEVENTH && !entry.members().hasRetention();
        return entry.with(entry.notes()
                .withCarrier(news.partitions())
                .withCarrierRetention(isFollowed && !isOfNoUse ? retentionMs : 0));
    }

    /** Whether these are a carrier's settings that its members should follow, and couldn't. */
    public static boolean lackRoomFor(String topic, TopicSettings settings, Table table) {
        return table.formatLevel() >= FormatLevel.SEVENTH
                && settings.retentionMsForMembers() > table.retention().ageMs()
                && !hasRoomFor(topic, table);
    }

    private static boolean hasRoomFor(String carrier, Table table) {
        return table.familyEntries().contains(table.familyEntry(carrier))
                || undeclaredEntries(table) < Family.MAX_NOTED_CARRIERS;
    }

    /** Until then a deleted carrier's name stays reserved, so that it can be created anew while its producers run. */
    public static boolean areScarce(Table table) {
        return undeclaredEntries(table) > Family.MAX_NOTED_CARRIERS / 2;
    }

    private static long undeclaredEntries(Table table) {
        return table.familyEntries().stream()
                .filter(entry -> !entry.isDeclared())
                .count();
    }

    /** Below level 5 nothing says whether a family's carrier has been lost. */
    private static boolean mayHaveHadCarrier(Family entry, Table table) {
        return entry.notes().carrierPartitions() != 0
                || (table.formatLevel() < FormatLevel.FIFTH && Losses.firstSettingsVersion(table) > 0);
    }

    private static boolean isFeedOf(Family entry, String topic) {
        return entry.feedLife() != 0
                && topic.endsWith(Family.FEED_SUFFIX)
                && topic.equals(Family.feedName(entry.prefix()));
    }
}
