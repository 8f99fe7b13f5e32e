package io.cleave.lab.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.core.ring.Address;
import io.cleave.lab.kafka.Stock;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's admin client repeats a request unseen, so a command mustn't report the repeat's refusal as its own. */
@Timeout(180)
class LostAnswersIT {
    private final AtomicBoolean hasLostOne = new AtomicBoolean();

    @Test
    void aCommandThatCreatedItsTopicIsNotRefused(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        try (Stock stock = Stock.start(folder);
                ServerSocket link = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
            Address gateway = stock.cluster().startGateway().address();
            var unused = threads.submit(() -> {
                while (!link.isClosed()) {
                    Socket caller = link.accept();
                    var unusedToo = threads.submit(() -> pass(caller, gateway));
                }
                return null;
            });
            String[] create = {
                "topic", "create", "t", "--timeout", "60s", "--bootstrap", gateway.host() + ":" + link.getLocalPort()
            };

            Invocation first = Invocation.of(create);

            assertThat(first.exitCode()).as(first.output()).isEqualTo(ExitCodes.UNREACHABLE);
            assertThat(first.output()).contains("has just been created");
            assertThat(Invocation.of(create).exitCode()).isEqualTo(ExitCodes.REFUSED);
        } finally {
            threads.shutdownNow();
        }
    }

    @Test
    void norIsOneWhoseRepeatFoundNoOwner() {
        var failure = KafkaAccess.explain(new LeaderNotAvailableException("nothing was changed"))
                .orElseThrow();

        assertThat(failure.isRefusal()).isFalse();
        assertThat(failure).hasMessageNotContaining("nothing was changed");
    }

    /** It gives its own port as the gateway's, and hangs up instead of passing on the first creation's answer. */
    private boolean pass(Socket caller, Address gateway) throws IOException {
        try (caller;
                Socket onward = new Socket(gateway.host(), gateway.port())) {
            while (true) {
                byte[] request = frameFrom(caller);
                onward.getOutputStream().write(request);
                String response = new String(frameFrom(onward), ISO_8859_1);
                if (creates(request) && !hasLostOne.getAndSet(true)) {
                    return true;
                }
                response = response.replace(
                        gateway.host() + bytesOf(gateway.port()), gateway.host() + bytesOf(caller.getLocalPort()));
                caller.getOutputStream().write(response.getBytes(ISO_8859_1));
            }
        }
    }

    private static boolean creates(byte[] frame) {
        ByteBuffer bytes = ByteBuffer.wrap(frame).position(Integer.BYTES).slice();
        RequestHeader header = RequestHeader.parse(bytes);
        return header.apiKey() == ApiKeys.CREATE_TOPICS
                && !CreateTopicsRequest.parse(new ByteBufferAccessor(bytes), header.apiVersion())
                        .data()
                        .validateOnly();
    }

    private static byte[] frameFrom(Socket socket) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        int size = in.readInt();
        return ByteBuffer.allocate(Integer.BYTES + size)
                .putInt(size)
                .put(in.readNBytes(size))
                .array();
    }

    private static String bytesOf(int port) {
        return new String(ByteBuffer.allocate(Integer.BYTES).putInt(port).array(), ISO_8859_1);
    }
}
