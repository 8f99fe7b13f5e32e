package io.cleave.gateway.group;

import io.cleave.gateway.forward.RawMessage;
import io.cleave.server.kafka.common.SchemaReader;
import java.util.Set;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Struct;

/**
 * What is known of the attempts at one change to a group's offsets. Its client knows of only one, so once any may have been
 * stored, a later one's refusal is reported as a timeout. The client meets the refusal again if it retries.
 */
final class EarlierAttempts {
    /** Those that say that nothing was stored, and that an earlier attempt need not have got. */
    private static final Set<Errors> DENIALS = Set.of(
            Errors.UNKNOWN_MEMBER_ID,
            Errors.FENCED_INSTANCE_ID,
            Errors.ILLEGAL_GENERATION,
            Errors.REBALANCE_IN_PROGRESS,
            Errors.INVALID_COMMIT_OFFSET_SIZE,
            Errors.NON_EMPTY_GROUP,
            Errors.GROUP_ID_NOT_FOUND,
            Errors.GROUP_SUBSCRIBED_TO_TOPIC);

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

    /** It is read by its schema, for the reason that the request is. */
    RawMessage answerToDeletion(RawMessage last) {
        if (!mayBeStored) {
            return last;
        }
        Struct response = OffsetDeleteResponseData.SCHEMAS[last.version()].read(last.body());
        boolean denies = isDenial(response)
                || SchemaReader.structs(response, "topics").stream()
                        .flatMap(topic -> SchemaReader.structs(topic, "partitions").stream())
                        .anyMatch(EarlierAttempts::isDenial);
        return denies
                ? RawMessage.of(
                        new OffsetDeleteResponseData().setErrorCode(Errors.REQUEST_TIMED_OUT.code()), last.version())
                : last;
    }

    private static boolean isDenial(Struct answer) {
        return DENIALS.contains(Errors.forCode(answer.getShort("error_code")));
    }
}
