package io.cleave.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    @Test
    void theLastAddressIsUsedUntilASlowNameServerGivesTheNext() throws Exception {
        InetAddress first = InetAddress.getByName("127.0.0.1");
        InetAddress second = InetAddress.getByName("127.0.0.2");
        var answer = new AtomicReference<>(CompletableFuture.completedFuture(first));
        HostNames names =
                new HostNames(host -> Objects.requireNonNull(answer.get()).join());
        assertThat(names.lastKnown("node")).contains(first);

        CompletableFuture<InetAddress> slow = new CompletableFuture<>();
        answer.set(slow);
        assertThat(names.lastKnown("node")).contains(first);

        slow.complete(second);
        await().until(() -> names.lastKnown("node").equals(Optional.of(second)));
    }
}
