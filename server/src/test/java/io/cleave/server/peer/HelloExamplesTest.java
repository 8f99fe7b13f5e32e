package io.cleave.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.ring.Address;
import io.cleave.server.net.Hello;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Pins the first frame on a connection between servers, and so the framing of all that follow. */
class HelloExamplesTest {
    private static final String FILE = "hello.txt";
    private static final Hello HELLO = new Hello("cluster", new Address("from", 1), new Address("to", 2));

    @Test
    void theBytesAreThoseCheckedInAndEveryVersionIsRead() throws IOException {
        new Examples(FILE)
                .add("frame", ByteBufUtil.getBytes(Transport.partOfFrame(HELLO.toBytes(), 0, HELLO.toBytes().length)))
                .check();

        for (Path version : Examples.everyVersionOf(FILE)) {
            ByteReader frame = new ByteReader(
                    Objects.requireNonNull(Examples.readBytes(version).get("frame")));
            assertThat(Hello.parse(frame.raw(frame.int32()))).isEqualTo(HELLO);
        }
    }
}
