package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.model.ModelCluster;
import io.cleave.client.model.ModelNetwork;
import io.cleave.common.Tags;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.RingUpdate;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.Test;

class EarlyConnectionTest {
    private final Writer writer = new Writer(Duration.ofSeconds(10));
    private final ModelCluster cluster = writer.cluster;
    private final ModelNetwork network = writer.network;

    @Test
    void aWriterConnectsToADestinationBeforeItsTopicsMoveThere() {
        var destination = new RingUpdate.Endpoint(2, new Address("destination", 1));
        network.learn(cluster.ring().apply(new RingUpdate(1, 2, List.of(), List.of(destination))));
        writer.append("a");
        network.roundTrip(0);
        assertThat(network.greeted).isEmpty();

        writer.append("a");
        network.arrive(0);
        network.nextAnswer(0).unknownTaggedFields().add(new RawTaggedField(Tags.DESTINATIONS, new byte[] {0, 0, 0, 2}));
        network.answer(0, true);

        assertThat(network.greeted).containsExactly(2);
    }
}
