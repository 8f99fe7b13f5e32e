package io.cleave.gateway.fetch;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.Optional;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * What a response says of a partition whose owner hasn't answered since the fetch arrived. It is left out or has an error that
 * readers retry. Neither states an end, so a wrong guess at the reader costs only time.
 */
final class Unconfirmed {
    private static final short FIRST_WITH_LEADER_EPOCHS = 9;

    private Unconfirmed() {}

    /** Empty if the partition is left out. */
    static Optional<Errors> errorFor(KafkaRequest request, FetchRequestData asked) {
        if (asked.sessionEpoch() == 0) {
            // Java's consumer drops a full response that lacks a partition. After any other error it asks for metadata.
            return Optional.of(
                    request.version() >= FIRST_WITH_LEADER_EPOCHS
                            ? Errors.UNKNOWN_LEADER_EPOCH
                            : Errors.NOT_LEADER_OR_FOLLOWER);
        }
        boolean isLeftOut = asked.sessionEpoch() > 0
                || request.client().toleratesOmittedPartitions()
                || request.client().mayDropAResponseForOnePartitionsError();
        return isLeftOut ? Optional.empty() : Optional.of(Errors.NOT_LEADER_OR_FOLLOWER);
    }
}
