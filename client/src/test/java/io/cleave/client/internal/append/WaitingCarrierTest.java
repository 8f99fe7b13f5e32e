package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.Attempt;
import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.model.ModelCluster;
import io.cleave.client.model.ModelNetwork;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaitingCarrierTest {
    private final Writer writer = new Writer(Duration.ofSeconds(10));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsBatchesShareNeitherAConnectionNorARelayWithOtherTopics(boolean ownerIsHot) {
        writer.cluster.makeCarrier("carrier.");
        if (ownerIsHot) {
            writer.cluster.recommendRelays();
        }
        for (int round = 0; round < 3; round++) {
            Written carried = writer.append("carrier.");
            Written plain = writer.append("plain");
            answerOnSharedConnections();
            assertThat(plain.isAcknowledged()).isTrue();
            assertThat(carried.offset()).isNotDone();

            writer.network.roundTrip(ModelNetwork.LANES);
            assertThat(carried.attempts()).hasSize(round == 0 ? 2 : 1).endsWith(Attempt.Result.STORED);
        }
    }

    private void answerOnSharedConnections() {
        for (int turn = 0; turn < 5; turn++) {
            writer.pass(Duration.ofMillis(10));
            writer.network.roundTrip(0);
            for (int relay = 0; relay < ModelCluster.NODES; relay++) {
                writer.network.roundTrip(ModelNetwork.TO_RELAYS + relay);
            }
        }
    }
}
