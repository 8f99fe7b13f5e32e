package io.cleave.core.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.bytes.Codec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RingTest {
    private static final Map<Integer, Address> NODES = Map.of(0, new Address("a", 1), 1, new Address("b", 1));
    private static final HashRange LOW = HashRange.evenShare(0, 2);
    private static final HashRange HIGH = HashRange.evenShare(1, 2);
    private final Ring before = new Ring(1, List.of(new Route(HashRange.ALL, 0, 1)), NODES);
    private final Ring after = new Ring(2, List.of(new Route(LOW, 0, 1), new Route(HIGH, 1, 2)), NODES);

    @Test
    void anUpdateCarriesOnlyWhatMoved() {
        RingUpdate update = Codec.decode(RingUpdate.class, Codec.encode(RingUpdate.class, after.updateSince(1)));
        assertThat(update.routes()).containsExactly(new Route(HIGH, 1, 2));
        assertThat(before.apply(update).routes()).isEqualTo(after.routes());
    }

    @Test
    void aRingNeverGoesBackOrSkipsWhatItHasNotSeen() {
        assertThat(after.apply(before.updateSince(0))).isSameAs(after);
        assertThat(Ring.UNKNOWN.apply(after.updateSince(1))).isSameAs(Ring.UNKNOWN);
    }

    @Test
    void aRingWithAGapIsRefused() {
        assertThatThrownBy(() -> new Ring(1, List.of(new Route(HIGH, 0, 1)), NODES))
                .hasMessageContaining("gap");
    }
}
