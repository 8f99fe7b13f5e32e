package io.cleave.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.RelayTags;
import io.cleave.common.Tags;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import io.cleave.core.table.Incarnation;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.Test;

class RouteVersionTest {
    private static final int SOURCE = 0;
    private static final int BYSTANDER = 1;
    private static final int DESTINATION = 2;

    private final Ring ring = Ring.UNKNOWN
            .apply(new RingUpdate(
                    0,
                    5,
                    List.of(
                            new Route(HashRange.evenShare(0, 2), SOURCE, 2),
                            new Route(HashRange.evenShare(1, 2), BYSTANDER, 4)),
                    List.of()))
            .apply(new RingUpdate(5, 6, List.of(new Route(HashRange.evenShare(1, 4), DESTINATION, 6)), List.of()));

    @Test
    void onlyTheDestinationIsAskedToKnowOfACutover() {
        assertThat(named(new ProduceRequestData(), SOURCE)).containsExactly(2L);
        assertThat(named(new ProduceRequestData(), BYSTANDER)).containsExactly(4L);
        assertThat(named(new FetchRequestData(), BYSTANDER)).containsExactly(4L);
        assertThat(named(new ProduceRequestData(), DESTINATION)).isEmpty();
        assertThat(named(new MetadataRequestData(), BYSTANDER)).isEmpty();
    }

    @Test
    void aRelayedRequestNamesTheOwnersRouteAndKeepsItsTagsInOrder() {
        ApiMessage request = new ProduceRequestData();
        request.unknownTaggedFields().add(RelayTags.of(new Relayed.Ticket(new Incarnation(SOURCE, 1).logId(), 0)));
        request.unknownTaggedFields().add(new RawTaggedField(Tags.FOR_STOCK_PRODUCERS, new byte[0]));

        assertThat(named(request, BYSTANDER)).containsExactly(2L);
        assertThat(request.unknownTaggedFields())
                .extracting(RawTaggedField::tag)
                .isSorted();
    }

    private List<Long> named(ApiMessage request, int node) {
        Frames.nameRoute(request, ring, node);
        return request.unknownTaggedFields().stream()
                .filter(field -> field.tag() == Tags.ROUTE_VERSION)
                .map(field -> ByteBuffer.wrap(field.data()).getLong())
                .toList();
    }
}
