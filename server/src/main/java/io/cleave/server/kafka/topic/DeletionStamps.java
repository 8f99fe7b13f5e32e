package io.cleave.server.kafka.topic;

import com.google.common.primitives.Longs;
import io.cleave.common.Tags;
import java.util.OptionalLong;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The messages with {@link Tags#DELETION_STAMP}. */
public final class DeletionStamps {
    private DeletionStamps() {}

    /** It shows the stamp, or else asks for one. */
    public static ApiMessage request(OptionalLong stamp) {
        ApiMessage request = new DeleteTopicsRequestData();
        byte[] bytes = stamp.isPresent() ? Longs.toByteArray(stamp.getAsLong()) : new byte[0];
        request.unknownTaggedFields().add(new RawTaggedField(Tags.DELETION_STAMP, bytes));
        return request;
    }

    public static OptionalLong in(ApiMessage message) {
        return message.unknownTaggedFields().stream()
                .filter(field -> field.tag() == Tags.DELETION_STAMP && field.size() == Long.BYTES)
                .mapToLong(field -> Longs.fromByteArray(field.data()))
                .findFirst();
    }

    static boolean isAboutOne(ApiMessage request) {
        return request.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.DELETION_STAMP);
    }

    static ApiMessage answer(ApiMessage request, Controller controller, Caller caller) {
        OptionalLong shown = in(request);
        ApiMessage response = new DeleteTopicsResponseData();
        if (shown.isEmpty() || controller.backdate(caller, shown.getAsLong())) {
            (shown.isEmpty() ? controller.newStamp(caller.token) : shown)
                    .ifPresent(stamp -> response.unknownTaggedFields()
                            .add(new RawTaggedField(Tags.DELETION_STAMP, Longs.toByteArray(stamp))));
        }
        return response;
    }
}
