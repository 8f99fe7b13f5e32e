package io.cleave.gateway.group;

import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.group.CommitPace;
import java.util.Set;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * What is known of the attempts at one commit of a member's. Its client knows of only one, so once any may have been
 * stored, a later one's refusal is reported as a timeout. The client meets the refusal again if it retries.
 */
final class EarlierAttempts {
    /** Those that say that nothing was stored, and that an earlier attempt need not have got. */
    private static final Set<Errors> DENIALS = Set.of(
            Errors.UNKNOWN_MEMBER_ID,
            Errors.FENCED_INSTANCE_ID,
            Errors.ILLEGAL_GENERATION,
            Errors.REBALANCE_IN_PROGRESS,
            CommitPace.OVER_THE_RATE,
            Errors.INVALID_COMMIT_OFFSET_SIZE);

    private boolean mayBeStored;

    void mayBeStored() {
        mayBeStored = true;
    }

    RawMessage answerToCommit(RawMessage last) {
        if (!mayBeStored) {
            return last;
        }
        OffsetCommitResponseData response = last.parse(new OffsetCommitResponseData());
        response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> DENIALS.contains(Errors.forCode(partition.errorCode())))
                .forEach(partition -> partition.setErrorCode(Errors.REQUEST_TIMED_OUT.code()));
        return RawMessage.of(response, last.version());
    }
}
