package io.cleave.common;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.listing.ListQuery;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** How a page of topics' names is asked for and answered, in the {@link Tags} of a Metadata request without topics. */
public final class ListTags {
    /** A broker's setting with the prefixes that Kafka's list leaves out, with spaces between them. */
    public static final String UNLISTED_FAMILIES = "unlisted.families";

    /** A broker's setting whose value changes with every restore or accepted loss. It is absent until the first. */
    public static final String LAST_LOSS = "last.loss";

    /** No name has a space in it. */
    private static final String SEPARATOR = " ";

    /** @param next where the next page starts, unless this is the last */
    public record Page(List<String> names, OptionalLong next) {}

    private ListTags() {}

    public static MetadataRequestData request(String prefix, long from) {
        MetadataRequestData request =
                new MetadataRequestData().setTopics(List.of()).setAllowAutoTopicCreation(false);
        request.unknownTaggedFields().add(cursor(from));
        request.unknownTaggedFields().add(text(Tags.LIST_PREFIX, prefix));
        return request;
    }

    /** Empty if the request is about something else. */
    public static Optional<ListQuery> query(MetadataRequestData request) {
        OptionalLong from = cursorIn(request);
        if (from.isEmpty()) {
            return Optional.empty();
        }
        String prefix = textIn(request, Tags.LIST_PREFIX).orElse("");
        if (!ListQuery.isLegalPrefix(prefix)) {
            throw new MalformedException("no topic's name can have that prefix");
        }
        return Optional.of(ListQuery.page(prefix, from.getAsLong(), ListQuery.MAX_PAGE_NAMES));
    }

    public static MetadataRequestData subscribedBy(String host, String clientId) {
        MetadataRequestData request =
                new MetadataRequestData().setTopics(List.of()).setAllowAutoTopicCreation(false);
        request.unknownTaggedFields().add(text(Tags.SUBSCRIBED_BY, host + SEPARATOR + clientId));
        return request;
    }

    /** Empty if the request is about something else. */
    public static <C> Optional<C> subscriber(MetadataRequestData request, BiFunction<String, String, C> ofHostAndId) {
        return textIn(request, Tags.SUBSCRIBED_BY)
                .map(name -> name.split(SEPARATOR, 2))
                .filter(parts -> parts.length == 2)
                .map(parts -> ofHostAndId.apply(parts[0], parts[1]));
    }

    public static void putPage(List<String> names, OptionalLong next, MetadataResponseData response) {
        next.ifPresent(hash -> response.unknownTaggedFields().add(cursor(hash)));
        response.unknownTaggedFields().add(text(Tags.LISTED_NAMES, String.join(SEPARATOR, names)));
    }

    /** Empty if the node could list nothing, which is worth a retry. */
    public static Optional<Page> page(ApiMessage response) {
        return textIn(response, Tags.LISTED_NAMES)
                .map(names -> names.isEmpty() ? List.<String>of() : List.of(names.split(SEPARATOR)))
                .map(names -> new Page(names, cursorIn(response)));
    }

    private static RawTaggedField cursor(long hash) {
        return new RawTaggedField(
                Tags.LIST_CURSOR, ByteBuffer.allocate(Long.BYTES).putLong(hash).array());
    }

    private static RawTaggedField text(int tag, String text) {
        return new RawTaggedField(tag, text.getBytes(StandardCharsets.UTF_8));
    }

    private static OptionalLong cursorIn(ApiMessage message) {
        Optional<byte[]> cursor = bytesIn(message, Tags.LIST_CURSOR);
        if (cursor.isEmpty()) {
            return OptionalLong.empty();
        }
        if (cursor.get().length != Long.BYTES) {
            throw new MalformedException("a listing's cursor must be 8 bytes");
        }
        return OptionalLong.of(ByteBuffer.wrap(cursor.get()).getLong());
    }

    private static Optional<String> textIn(ApiMessage message, int tag) {
        return bytesIn(message, tag).map(bytes -> new String(bytes, StandardCharsets.UTF_8));
    }

    private static Optional<byte[]> bytesIn(ApiMessage message, int tag) {
        return message.unknownTaggedFields().stream()
                .filter(field -> field.tag() == tag)
                .map(RawTaggedField::data)
                .findFirst();
    }
}
