package io.cleave.server.kafka.admin;

import static io.cleave.core.ordering.Change.Kind.EDIT;

import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSettings;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Requester;
import io.cleave.server.kafka.common.TopicDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the owners of topics' partitions 0 edit their settings. An owner merges each edit itself, in the order of the
 * tickets that it gave out, so two clients that change different settings both get their way, and no edit counts twice.
 */
record SettingsEditor(TopicDirectory directory) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** One topic's edit. It is over once it is confirmed or refused. */
    static final class Change {
        final String topic;
        private final SettingsEdit edit;

        /** The edit on top of the settings that the owner last showed, unless it was only to be validated. */
        @Nullable
        TopicSettings proposed;

        @Nullable
        Refusal refusal;

        Change(String topic, SettingsEdit edit) {
            this.topic = topic;
            this.edit = edit;
        }

        private TopicOrder order(boolean validateOnly, Requester requester) {
            PartitionRef first = PartitionRef.named(topic);
            return validateOnly
                    ? TopicOrder.of(TopicAction.CHECK, first)
                    : TopicOrder.toConfigure(first, edit).askedBy(requester.asking(EDIT));
        }

        private void take(TopicResult result, boolean validateOnly) {
            // A question that went unanswered has changed nothing.
            refusal = Refusal.ofOrder(validateOnly && !result.isDecided() ? Outcome.NOT_OWNER : result.outcome());
            proposed = validateOnly ? null : edit.applyTo(result.settings());
        }
    }

    /** When the future completes, each change says how it ended. */
    CompletableFuture<Void> apply(List<Change> changes, boolean validateOnly, Requester requester) {
        List<TopicOrder> orders = changes.stream()
                .map(change -> change.order(validateOnly, requester))
                .toList();
        return directory
                .submitEdits(orders, System.nanoTime() + TIMEOUT.toNanos(), requester)
                .thenAccept(results -> {
                    for (int i = 0; i < results.size(); i++) {
                        changes.get(i).take(results.get(i), validateOnly);
                    }
                });
    }
}
