package io.cleave.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.Test;

class FramesTest {
    @Test
    void tagsMayBeAddedInAnyOrder() {
        assertThat(fetchWith(10086, 10027)).isEqualTo(fetchWith(10027, 10086));
    }

    private static ByteBuf fetchWith(int... tags) {
        FetchRequestData request = new FetchRequestData();
        IntStream.of(tags).forEach(tag -> request.unknownTaggedFields().add(new RawTaggedField(tag, new byte[0])));
        return Frames.encode(UnpooledByteBufAllocator.DEFAULT, 1, request, 7);
    }
}
