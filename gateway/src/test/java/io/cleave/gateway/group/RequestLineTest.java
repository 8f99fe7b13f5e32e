package io.cleave.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestLineTest {
    private final RequestLine line = new RequestLine();
    private final List<String> events = new ArrayList<>();
    private final List<Consumer<Optional<Runnable>>> attempts = new ArrayList<>();
    private final List<Runnable> retries = new ArrayList<>();

    @Test
    void commitsAreUnderWayTogetherAndALeaveWaitsForThem() {
        commit(0);
        commit(1);
        line.add(done -> events.add("leave"));
        assertThat(events).containsExactly("try 0", "try 1");

        succeed(0);
        succeed(1);

        assertThat(events).containsExactly("try 0", "try 1", "answer 0", "answer 1", "leave");
    }

    @Test
    void aRefusedCommitIsSentAgainAheadOfAllThatFollowedIt() {
        commit(0);
        commit(1);
        commit(2);
        succeed(0);
        attempts.get(1).accept(Optional.empty());
        commit(3);
        succeed(2);
        assertThat(events).containsExactly("try 0", "try 1", "try 2", "answer 0", "retry 1");

        retries.get(0).run();
        retries.get(1).run();

        assertThat(events).endsWith("retry 1", "retry 2", "try 3");
    }

    private void commit(int number) {
        line.addCommit(
                outcome -> {
                    events.add("try " + number);
                    attempts.add(outcome);
                },
                done -> {
                    events.add("retry " + number);
                    retries.add(done);
                });
    }

    private void succeed(int number) {
        attempts.get(number).accept(Optional.of(() -> events.add("answer " + number)));
    }
}
