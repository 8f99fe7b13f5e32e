package io.cleave.server.kafka.group;

import io.cleave.server.kafka.wire.KafkaRequest;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Sends a stock client a list of groups, or the news that there is none just now. */
public final class GroupLists {
    private GroupLists() {}

    /** Sarama takes an error for an empty list, so only the clients that are known to look at it are given one. */
    public static void send(KafkaRequest request, ListGroupsResponseData response) {
        if (response.errorCode() == Errors.NONE.code() || request.client().noticesErrorsInGroupLists()) {
            request.answer(response);
        } else {
            request.hangUp("its list of groups would not be whole just now, and it may not notice an error");
        }
    }
}
