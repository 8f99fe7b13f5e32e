package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.junit.jupiter.api.Test;

class BoundedReaderTest {
    @Test
    void aNameThatNoAnswerCouldRepeatIsRefused() {
        assertThatThrownBy(() -> parsed(notUtf8(10_923))).isInstanceOf(MalformedException.class);
    }

    @Test
    void anyOtherNameIsRead() {
        String longest = "\u20ac".repeat(10_922) + "x";

        assertThat(parsed(longest.getBytes(StandardCharsets.UTF_8))).isEqualTo(longest);
        assertThat(parsed(notUtf8(10_922))).hasSize(10_922);
    }

    private static byte[] notUtf8(int length) {
        byte[] name = new byte[length];
        Arrays.fill(name, (byte) 0xff);
        return name;
    }

    private static String parsed(byte[] name) {
        ByteBuffer body = ByteBuffer.allocate(name.length + 12)
                .putInt(1)
                .put((byte) 2)
                .putShort((short) name.length)
                .put(name)
                .putInt(-1)
                .put((byte) 0)
                .flip();
        DescribeConfigsRequestData request =
                new DescribeConfigsRequestData(BoundedReader.of(Api.DESCRIBE_CONFIGS, body), (short) 1);
        return request.resources().get(0).resourceName();
    }
}
