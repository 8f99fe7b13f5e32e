package io.cleave.core.protocol;

import io.cleave.core.ordering.Asker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSettings;
import org.jspecify.annotations.Nullable;

/**
 * One action for the owner of one of a topic's partitions.
 *
 * @param count a number of partitions, for the actions that say so
 * @param token for {@link TopicAction#CREATE_PARTITION}, or the ticket of an action that takes one
 * @param settings for the actions that create a partition, or copy settings to it
 * @param edit for {@link TopicAction#CONFIGURE}
 * @param asker null unless the order is a step of a client's request to change the topic
 */
public record TopicOrder(
        TopicAction action,
        PartitionRef partition,
        int count,
        long token,
        TopicSettings settings,
        SettingsEdit edit,
        @Nullable Asker asker) {
    /** In place of a ticket: the order changes nothing, and is answered with one if it would have to. */
    public static final long WANTS_TICKET = -1;

    /** In a check of partition 1: if that is missing, a client is going to be told that the topic has one partition. */
    public static final long RELIES_ON_ABSENCE = -2;

    public TopicOrder(TopicAction action, PartitionRef partition, int count, long token, TopicSettings settings) {
        this(action, partition, count, token, settings, SettingsEdit.NONE, null);
    }

    public static TopicOrder toConfigure(PartitionRef first, SettingsEdit edit) {
        return new TopicOrder(TopicAction.CONFIGURE, first, 1, WANTS_TICKET, TopicSettings.NONE, edit, null);
    }

    public static TopicOrder of(TopicAction action, PartitionRef partition) {
        return of(action, partition, 1);
    }

    public static TopicOrder of(TopicAction action, PartitionRef partition, int count) {
        return new TopicOrder(action, partition, count, 0, TopicSettings.NONE);
    }

    public TopicOrder with(TopicSettings newSettings) {
        return new TopicOrder(action, partition, count, token, newSettings, edit, asker);
    }

    public TopicOrder askedBy(@Nullable Asker newAsker) {
        return new TopicOrder(action, partition, count, token, settings, edit, newAsker);
    }

    /** The form in which it is first sent. */
    public TopicOrder wantingTicket() {
        return action.takesTicket()
                ? new TopicOrder(action, partition, count, WANTS_TICKET, settings, edit, asker)
                : this;
    }

    /** The same order with the ticket in an owner's answer, for the life of the topic that the owner found. */
    public TopicOrder withTicketFrom(TopicResult answer) {
        PartitionRef target = answer.topic() == null
                ? partition
                : partition.inLife(answer.found().life());
        Asker informed = asker == null ? null : asker.knowing(answer.clock());
        return new TopicOrder(action, target, count, answer.token(), settings, edit, informed);
    }

    /** Whether it may change something that a client asked to be changed. */
    public boolean isChangeForClient() {
        return switch (action) {
            case CHECK, PREPARE_PARTITION, CREATE_PARTITION -> false;
            case CREATE, CONFIGURE -> token != WANTS_TICKET;
            case GROW, DELETE -> true;
        };
    }

    /** An owner carries out no other that comes over the network, so each change names a ticket, a token or a life. */
    public boolean isWellFormed() {
        boolean named = TopicNames.isLegal(partition.topic())
                && partition.hash()
                        == PartitionRef.named(partition.topic(), partition.index())
                                .hash();
        if ((partition.hasName() && !named)
                || (asker != null && !asker.purpose().isAskedOfAnyNode())
                || count < 1
                || count > TopicNames.MAX_PARTITIONS
                || settings.partitions() < 0
                || settings.partitions() > TopicNames.MAX_PARTITIONS
                || partition.index() < 0
                || partition.index() >= TopicNames.MAX_PARTITIONS) {
            return false;
        }
        return switch (action) {
            case CHECK, DELETE -> true;
            case CREATE -> named && partition.index() == 0 && partition.life() == TopicId.ANY_LIFE && token != 0;
            case GROW -> partition.index() == 0 && partition.life() > 0;
            case CONFIGURE -> partition.index() == 0 && (token == WANTS_TICKET || (token > 0 && partition.life() > 0));
            case PREPARE_PARTITION -> named && partition.index() > 0;
            case CREATE_PARTITION -> named && partition.index() > 0 && partition.life() > 0;
        };
    }
}
