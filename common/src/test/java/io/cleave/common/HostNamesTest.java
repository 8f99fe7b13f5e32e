package io.cleave.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.Address;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    private static final Address NODE = new Address("node", 1);

    @Test
    void theLastAddressIsUsedUntilASlowNameServerGivesTheNext() throws Exception {
        InetAddress first = InetAddress.getByName("127.0.0.1");
        InetAddress second = InetAddress.getByName("127.0.0.2");
        var answer = new AtomicReference<>(CompletableFuture.completedFuture(first));
        HostNames names = new HostNames(
                host -> List.of(Objects.requireNonNull(answer.get()).join()));
        assertThat(names.lastKnown(NODE)).contains(first);

        CompletableFuture<InetAddress> slow = new CompletableFuture<>();
        answer.set(slow);
        assertThat(names.lastKnown(NODE)).contains(first);

        slow.complete(second);
        await().until(() -> names.lastKnown(NODE).equals(Optional.of(second)));
    }

    @Test
    void aNameThatWasFoundOnceIsUsedWhileTheNameServerFailsOrIsSilent() throws Exception {
        var answer = new AtomicReference<>(CompletableFuture.completedFuture(addresses("127.0.0.1")));
        HostNames names =
                new HostNames(host -> Objects.requireNonNull(answer.get()).join());
        InetSocketAddress found = names.resolve(NODE);

        answer.set(CompletableFuture.failedFuture(new UnknownHostException()));
        assertThat(names.resolve(NODE)).isEqualTo(found);
        assertThat(names.resolve(new Address("other", 1)).isUnresolved()).isTrue();
        answer.set(new CompletableFuture<>());
        assertThat(names.resolve(NODE)).isEqualTo(found).isEqualTo(new InetSocketAddress("127.0.0.1", 1));
    }

    @Test
    void anAddressIsKeptUntilItFailsThoughTheNameServerRotatesThem() throws Exception {
        List<InetAddress> all = new ArrayList<>(addresses("127.0.0.1", "127.0.0.2", "127.0.0.3"));
        HostNames names = new HostNames(host -> {
            Collections.rotate(all, 1);
            return List.copyOf(all);
        });
        Set<InetSocketAddress> tried = new HashSet<>();
        for (int attempt = 0; attempt < 3; attempt++) {
            InetSocketAddress chosen = names.resolve(NODE);
            assertThat(names.resolve(NODE)).isEqualTo(chosen);
            tried.add(chosen);
            List.of(names.onFailure(NODE), names.onFailure(NODE), names.onFailure(NODE))
                    .forEach(Runnable::run);
        }

        assertThat(tried).hasSize(3);
    }

    @Test
    void theAddressOfAnotherFamilyIsNotTriedAfterAFailure() throws Exception {
        HostNames names = new HostNames(host -> addresses("127.0.0.1", "::1"));
        InetSocketAddress first = names.resolve(NODE);

        names.onFailure(NODE).run();

        assertThat(names.resolve(NODE)).isEqualTo(first);
    }

    private static List<InetAddress> addresses(String... literals) {
        return Stream.of(literals)
                .map(NetUtil::createInetAddressFromIpAddressString)
                .toList();
    }
}
