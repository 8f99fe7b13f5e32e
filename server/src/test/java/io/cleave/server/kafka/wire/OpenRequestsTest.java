package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenRequestsTest {
    private final OpenRequests open = new OpenRequests(1 << 20);

    @Test
    void aCoordinatorIsNotNamedAheadOfAConnectionsFirstMetadata() {
        Slot metadata = start(Api.METADATA);
        Slot search = answered(start(Api.FIND_COORDINATOR));
        Slot append = answered(start(Api.PRODUCE));
        assertThat(sent()).containsExactly(append);

        answered(metadata);
        assertThat(sent()).containsExactly(metadata, search);

        start(Api.METADATA);
        Slot laterSearch = answered(start(Api.FIND_COORDINATOR));
        assertThat(sent()).containsExactly(laterSearch);
    }

    @SuppressWarnings("NullAway") // No memory is given back.
    private Slot start(Api api) {
        Slot slot = new Slot(null, 0);
        open.admit(slot);
        open.start(slot, api);
        return slot;
    }

    private static Slot answered(Slot slot) {
        slot.response = Unpooled.EMPTY_BUFFER;
        return slot;
    }

    private List<Slot> sent() {
        return Stream.generate(() -> open.takeAnswered(true))
                .takeWhile(Objects::nonNull)
                .toList();
    }
}
