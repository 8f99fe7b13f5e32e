package io.cleave.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.ring.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a client does when no node ever answers. The lab's integration tests give it a real cluster. */
class CleaveClientTest {
    private final ServerSocket silent = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));

    CleaveClientTest() throws IOException {}

    @AfterEach
    void closeSocket() throws IOException {
        silent.close();
    }

    private CleaveClient connect(ClientOptions options) {
        return CleaveClient.connect(List.of(new Address("127.0.0.1", silent.getLocalPort())), options);
    }

    private static void assertNotStored(CompletableFuture<Long> append) {
        assertThatThrownBy(() -> append.get(30, TimeUnit.SECONDS))
                .cause()
                .isInstanceOfSatisfying(
                        AppendException.class, e -> assertThat(e.fate()).isEqualTo(AppendException.Fate.NOT_STORED));
    }

    @Test
    void aFullBufferTakesNoMoreAndClosingFailsWhatItHolds() {
        CleaveClient client = connect(ClientOptions.DEFAULTS.withBufferBytes(1500));
        CompletableFuture<Long> held = client.append("a", new byte[1000]);

        assertThat(client.tryAppend("a", new byte[1000])).isEmpty();
        client.close();

        assertNotStored(held);
        assertNotStored(client.append("a", new byte[1000]));
    }

    @Test
    void requestsTimeOutAndFreeTheirRoom() {
        try (CleaveClient client =
                connect(ClientOptions.DEFAULTS.withBufferBytes(1500).withTimeout(Duration.ofMillis(100)))) {
            assertNotStored(client.append("a", new byte[1000]));
            assertThat(client.tryAppend("a", new byte[1000])).isPresent();
            assertThatThrownBy(() -> client.endOffset("a").get(30, TimeUnit.SECONDS))
                    .hasMessageContaining("timed out");
        }
    }

    @Test
    void mistakesAreRefusedAtOnce() {
        try (CleaveClient client = connect(ClientOptions.DEFAULTS)) {
            assertThatThrownBy(() -> client.append("a b", new byte[0])).hasMessageContaining("printable ASCII");
            assertThatThrownBy(() -> client.append("a", new byte[CleaveClient.MAX_VALUE_BYTES + 1]))
                    .hasMessageContaining("at most");
            NewRecord half = NewRecord.of(new byte[CleaveClient.MAX_VALUE_BYTES / 2]);
            assertThatThrownBy(() -> client.append("a", half.withKey(half.value())))
                    .hasMessageContaining("at most");
            assertThatThrownBy(() -> client.tryAppend("a", half.withHeader("h", half.value())))
                    .hasMessageContaining("at most");
            assertThatThrownBy(() -> half.withTimestamp(-1)).hasMessageContaining("negative");
            assertThatThrownBy(() -> client.read("a", -1)).hasMessageContaining("offsets start at 0");
        }
    }

    @Test
    void closingFailsThousandsOfCommitsThatWaitForTheirTurn() {
        CleaveClient client = connect(ClientOptions.DEFAULTS);
        List<CompletableFuture<Void>> commits = commit(client, 20_000);

        client.close();

        assertThat(commits.get(commits.size() - 1))
                .failsWithin(Duration.ofSeconds(10))
                .withThrowableThat()
                .withMessageContaining("closed");
    }

    @Test
    void commitsThatWaitForTheirTurnTimeOutTogether() {
        try (CleaveClient client = connect(ClientOptions.DEFAULTS.withTimeout(Duration.ofMillis(100)))) {
            List<CompletableFuture<Void>> commits = commit(client, 1000);

            assertThat(commits.get(commits.size() - 1))
                    .failsWithin(Duration.ofSeconds(20))
                    .withThrowableThat()
                    .withMessageContaining("timed out");
        }
    }

    @Test
    void theLargestRecordAndTheLongestTimeoutAreAccepted() {
        try (CleaveClient client = connect(ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(Long.MAX_VALUE)))) {
            assertThat(client.append("a", NewRecord.of(new byte[CleaveClient.MAX_VALUE_BYTES])))
                    .isNotDone();
        }
    }

    private static List<CompletableFuture<Void>> commit(CleaveClient client, int count) {
        return LongStream.range(0, count)
                .mapToObj(offset -> client.commit("group", Map.of("a", offset)))
                .toList();
    }
}
