package io.cleave.cli.mirror;

import io.cleave.cli.terminal.KafkaAccess;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Tells whether MirrorMaker's notes are older than a restore or an accepted loss at either site, after which it skips records. The
 * sites' last losses are remembered in a group's offset for the topic of those notes, so deleting that topic makes a fresh start.
 */
record LossWatch(Site source, Site target, Source settings) {
    Optional<String> problem() {
        String topic = settings.progressTopic();
        if (target.shapesOf(List.of(topic)).isEmpty()) {
            return Optional.empty();
        }
        String now = source.lastLoss() + " " + target.lastLoss();
        String group = settings.alias() + ".losses" + CopyNotes.GROUP_ENDING;
        try {
            return remembered(group, new TopicPartition(topic, 0), now).equals(now)
                    ? Optional.empty()
                    : Optional.of(
                            ("A site has been restored or has accepted a loss, so MirrorMaker may have skipped records."
                                            + " Stop it, delete the topic %s here, and start it again.")
                                    .formatted(topic));
        } catch (AuthorizationException e) {
            return now.equals(Site.NO_LOSS + " " + Site.NO_LOSS)
                    ? Optional.empty()
                    : Optional.of(
                            "A site has had a loss, and the token may not use the group %s, which says whether MirrorMaker has begun anew since."
                                    .formatted(group));
        }
    }

    /** It is written every time, or it would expire. */
    private String remembered(String group, TopicPartition place, String now) {
        OffsetAndMetadata held = KafkaAccess.await(
                        target.admin().listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                .get(place);
        OffsetAndMetadata note = held == null ? new OffsetAndMetadata(0, now) : held;
        KafkaAccess.await(target.admin()
                .alterConsumerGroupOffsets(group, Map.of(place, note))
                .all());
        return note.metadata();
    }
}
