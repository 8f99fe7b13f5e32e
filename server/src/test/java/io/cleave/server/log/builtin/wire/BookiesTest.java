package io.cleave.server.log.builtin.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BookiesTest {
    private static final int MB = 1 << 20;
    private static final LogResources BUDGET = new LogResources(4 * MB, 4 * MB, 64, 8 * MB, 4 * MB, 16 * MB, 1, 7);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** A lease holder that stepped down in the middle of closing a log used to hang like this, and keep its lease. */
    @Test
    void closingEndsThoughTheIoThreadTurnsToANewBookieMeanwhile() throws IOException {
        Bookies bookies = Bookies.forReading(Optional.empty(), () -> Table.UNSEEDED, BUDGET, BUDGET.newAllocator());
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Address connected = new Address(port.getInetAddress().getHostAddress(), port.getLocalPort(), 1);
            var unanswered = bookies.fenceAndRead(connected, 1, 0);
            try (Socket accepted = port.accept()) {
                assertThat(accepted.getInputStream().read()).as("its hello").isNotNegative();
                Thread closer = new Thread(bookies::close);
                closer.setDaemon(true);

                CompletableFuture<BookieAnswer> late = CompletableFuture.supplyAsync(
                                () -> {
                                    closer.start();
                                    await().atMost(TIMEOUT).until(() -> closer.getState() != Thread.State.RUNNABLE);
                                    return bookies.fenceAndRead(connected.onDisk(2), 1, 0);
                                },
                                bookies.loop())
                        .thenCompose(answer -> answer);

                assertThat(late)
                        .succeedsWithin(TIMEOUT)
                        .extracting(BookieAnswer::kind)
                        .isEqualTo(BookieAnswer.Kind.SILENT);
                assertThat(unanswered).succeedsWithin(TIMEOUT);
                await().atMost(TIMEOUT).until(() -> !closer.isAlive());
            }
        }
    }
}
