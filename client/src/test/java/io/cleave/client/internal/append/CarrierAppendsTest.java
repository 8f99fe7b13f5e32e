package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.model.ModelCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CarrierAppendsTest {
    @Test
    void aCarrierThatWaitsHoldsUpNoOtherTopic() {
        Writer writer = new Writer(Duration.ofMinutes(1));
        writer.cluster.move(ModelCluster.CARRIER, 0);
        writer.cluster.move("plain", 0);
        writer.network.heal();
        Written carried = writer.append(ModelCluster.CARRIER);
        Written plain = writer.append("plain");

        for (int round = 0; round < 10; round++) {
            writer.pass(Duration.ofMillis(5));
            writer.network.roundTrip(0);
        }
        assertThat(plain.isAcknowledged()).isTrue();
        assertThat(carried.offset()).isNotDone();

        writer.network.heal();
        assertThat(writer.cluster.topic(ModelCluster.CARRIER).values()).containsExactly(carried.value());
        assertThat(carried.isAcknowledged()).isTrue();
    }
}
