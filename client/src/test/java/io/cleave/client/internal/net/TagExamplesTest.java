package io.cleave.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.CheckTags;
import io.cleave.common.ListTags;
import io.cleave.common.RangeTags;
import io.cleave.common.RelayTags;
import io.cleave.common.Tags;
import io.cleave.core.Examples;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.HashRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;

/** Pins Cleave's additions to the Kafka protocol. Clients of every release stay in use, so these never change. */
class TagExamplesTest {
    private static final String FILE = "client-tags.txt";

    @Test
    void tagsKeepTheirNumbersAndContents() throws Exception {
        Examples examples = new Examples(FILE);
        for (Field tag : Tags.class.getFields()) {
            examples.add(tag.getName(), Integer.toString(tag.getInt(null)));
        }
        examples.add("request with a ring version", frame(new MetadataRequestData().setTopics(List.of())));
        examples.add("question for a client's unlisted topics", frame(ListTags.subscribedBy("/10.0.0.1", "reader")));
        examples.add("request for a page of names", frame(ListTags.request("tenant-", -2)));
        MetadataResponseData response = new MetadataResponseData();
        ListTags.putPage(List.of("tenant-a", "tenant-b"), OptionalLong.of(-3), response);
        response.unknownTaggedFields()
                .forEach(field -> examples.add("page of names, tag " + field.tag(), field.data()));
        Relayed.Ticket ticket = new Relayed.Ticket(0x0102, 0x0304);
        examples.add("relay ticket", RelayTags.of(ticket).data());
        examples.add(
                "relay advice",
                RelayTags.of(new Relayed.Advice(List.of(5, 6), ticket)).data());
        examples.add(
                "listed ranges", RangeTags.of(List.of(new HashRange(-2, 3))).data());
        examples.add("a topic's life", CheckTags.ofLife(0x0506).data());
        examples.check();

        for (Path version : Examples.everyVersionOf(FILE)) {
            assertThat(Examples.read(Examples.current(FILE)).values())
                    .containsAll(Examples.read(version).values());
        }
    }

    private static byte[] frame(ApiMessage request) {
        ByteBuf frame = Frames.encode(ByteBufAllocator.DEFAULT, 1, request, 0x1122);
        try {
            return ByteBufUtil.getBytes(frame);
        } finally {
            frame.release();
        }
    }
}
