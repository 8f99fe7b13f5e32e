package io.cleave.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenChecksTest {
    private final Queue<Runnable> thread = new ArrayDeque<>();
    private final List<String> asked = new ArrayList<>();
    private final List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    private final TokenChecks checks = new TokenChecks(thread::add, secret -> {
        asked.add(secret);
        probes.add(new CompletableFuture<>());
        return probes.get(probes.size() - 1);
    });

    @Test
    void aFloodFromOneAddressKeepsNoOtherWaiting() {
        flood("stranger");
        assertThat(asked).hasSize(TokenChecks.AT_ONCE_FOR_AN_ADDRESS);

        CompletableFuture<Boolean> tenant = logIn("right", "tenant");
        answer(asked.indexOf("right"), true);

        assertThat(tenant).isCompletedWithValue(true);
    }

    @Test
    void whenAllPlacesAreTakenTheAddressWithTheFewestGoesNext() {
        List.of("a", "b", "c").forEach(this::flood);
        assertThat(asked).hasSize(TokenChecks.AT_ONCE);
        var unused = logIn("right", "tenant");

        answer(0, false);
        answer(1, false);

        assertThat(asked).contains("right");
    }

    @Test
    void callersWithOneTokenShareTheNextCheckButNotOneThatHasBegun() {
        CompletableFuture<Boolean> early = logIn("new", "a");
        List<CompletableFuture<Boolean>> later =
                IntStream.range(0, 100).mapToObj(i -> logIn("new", "a")).toList();
        assertThat(asked).hasSize(1);

        answer(0, false);
        later.get(0).cancel(false);
        answer(1, true);

        assertThat(early).isCompletedWithValue(false);
        assertThat(later.subList(1, 100)).allMatch(each -> each.getNow(false));
        assertThat(asked).hasSize(2);
    }

    @Test
    void callersThatHaveGoneGiveUpTheirPlaces() {
        flood("a").forEach(caller -> caller.cancel(false));
        run();
        assertThat(probes).hasSize(TokenChecks.AT_ONCE_FOR_AN_ADDRESS).allMatch(CompletableFuture::isCancelled);

        var unused = logIn("right", "a");

        assertThat(asked).endsWith("right");
    }

    private List<CompletableFuture<Boolean>> flood(String source) {
        return IntStream.range(0, 500).mapToObj(i -> logIn(source + i, source)).toList();
    }

    private CompletableFuture<Boolean> logIn(String secret, String source) {
        CompletableFuture<Boolean> verdict = checks.isAccepted(secret, source);
        run();
        return verdict;
    }

    private void answer(int probe, boolean accepted) {
        probes.get(probe).complete(accepted);
        run();
    }

    private void run() {
        while (!thread.isEmpty()) {
            thread.remove().run();
        }
    }
}
