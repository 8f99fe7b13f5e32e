package io.cleave.server.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedRoundsTest {
    private final SharedRounds<String, String> rounds = new SharedRounds<>();
    private final List<CompletableFuture<String>> begun = new ArrayList<>();

    @Test
    void aHundredEqualRequestsTakeTwoRoundsAndNoneGetsOneThatBeganBeforeIt() {
        List<CompletableFuture<String>> answers =
                Stream.generate(() -> ask("orders")).limit(100).toList();
        assertThat(begun).hasSize(1);
        begun.get(0).complete("first");
        CompletableFuture<String> late = ask("orders");
        begun.get(1).complete("second");
        begun.get(2).complete("third");

        assertThat(answers.get(0)).isCompletedWithValue("first");
        assertThat(answers.subList(1, 100))
                .allSatisfy(answer -> assertThat(answer).isCompletedWithValue("second"));
        assertThat(late).isCompletedWithValue("third");
        assertThat(begun).hasSize(3);
    }

    @Test
    void neitherAnotherKeyNorAFailedRoundHoldsAnybodyUp() {
        CompletableFuture<String> failing = ask("orders");
        CompletableFuture<String> following = ask("orders");
        CompletableFuture<String> other = ask("parcels");
        begun.get(1).complete("parcels");
        assertThat(other).isCompletedWithValue("parcels");

        begun.get(0).completeExceptionally(new IllegalStateException());
        begun.get(2).complete("orders");
        assertThat(failing).isCompletedExceptionally();
        assertThat(following).isCompletedWithValue("orders");
    }

    private CompletableFuture<String> ask(String key) {
        return rounds.join(key, () -> {
                    begun.add(new CompletableFuture<>());
                    return begun.get(begun.size() - 1);
                })
                .result();
    }
}
