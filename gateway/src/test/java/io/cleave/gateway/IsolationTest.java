package io.cleave.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IsolationTest {
    private static final List<Address> NODES =
            IntStream.range(0, 1000).mapToObj(i -> new Address("node" + i, 1)).toList();

    private List<Address> reached = List.of();
    private final Isolation isolation =
            new Isolation(() -> NODES, node -> CompletableFuture.completedFuture(reached.contains(node)));

    @Test
    void aGatewayIsCutOffFromWhenItHasLongLostAllNodesUntilOneAnswers() {
        assertThat(isEverCutOff(List.of(), 100))
                .as("before its cluster has started")
                .isFalse();
        assertThat(isEverCutOff(NODES, 1)).isFalse();
        assertThat(isEverCutOff(List.of(), Isolation.ROUNDS - 1)).isFalse();
        assertThat(isEverCutOff(List.of(), 1)).isTrue();
        assertThat(isEverCutOff(NODES, 1)).isFalse();
    }

    @Test
    void anyOneNodeIsEnough() {
        isEverCutOff(NODES, 1);

        assertThat(List.of(999, 0, 500)).noneMatch(node -> isEverCutOff(List.of(NODES.get(node)), 100));
    }

    @Test
    void itReachesNoNodeOnlyOnceEachHasFailed() {
        assertThat(isolation.reachesNoNode()).isFalse();
        isEverCutOff(List.of(), 9);
        assertThat(isolation.reachesNoNode()).isFalse();
        isEverCutOff(List.of(), 1);
        assertThat(isolation.reachesNoNode()).isTrue();
        isEverCutOff(List.of(NODES.get(500)), 10);
        assertThat(isolation.reachesNoNode()).isFalse();
    }

    private boolean isEverCutOff(List<Address> answering, int rounds) {
        reached = answering;
        boolean wasCutOff = false;
        for (int i = 0; i < rounds; i++) {
            isolation.runRound();
            wasCutOff |= isolation.isCutOff();
        }
        return wasCutOff;
    }
}
