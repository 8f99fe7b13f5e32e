package io.cleave.server.util;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedRoundsTest {
    private final List<CompletableFuture<String>> begun = new ArrayList<>();
    private final SharedRounds<String> rounds = new SharedRounds<>(() -> {
        begun.add(new CompletableFuture<>());
        return begun.get(begun.size() - 1);
    });

    @Test
    void allWhoAskDuringOneRoundShareTheNextEvenIfOneGivesUp() {
        CompletableFuture<String> first = rounds.next();
        List<CompletableFuture<String>> later =
                Stream.generate(rounds::next).limit(100).toList();
        later.get(0).cancel(false);
        assertThat(begun).hasSize(1);

        begun.get(0).complete("old");
        assertThat(first).isCompletedWithValue("old");
        assertThat(later.get(1)).isNotDone();

        begun.get(1).complete("new");
        assertThat(later.subList(1, 100)).allMatch(each -> each.join().equals("new"));
        assertThat(begun).hasSize(2);
    }

    @Test
    void aFailedRoundFailsOnlyItsOwnCallers() {
        CompletableFuture<String> first = rounds.next();
        CompletableFuture<String> second = rounds.next();

        begun.get(0).completeExceptionally(new IllegalStateException());
        begun.get(1).complete("fine");

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedWithValue("fine");
    }
}
