package io.cleave.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.NodeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node n is in zone n % 3, and the first six of nine are asked. Port 9 is the holder's. */
class SilentPartyTest {
    @Test
    void aZoneWhoseWitnessesAreAllSilentHasGoneAsAWhole() {
        SilentParty party = heardFrom(1, 2, 4, 5);

        assertThat(party.isJustOneZone()).isTrue();
        assertThat(party.peers()).map(Address::port).containsExactly(9, 0, 3, 6);
    }

    @Test
    void oneAnswerClearsAZone() {
        SilentParty party = heardFrom(0, 1, 2, 4, 5);

        assertThat(party.isJustOneZone()).isFalse();
        assertThat(party.peers()).map(Address::port).containsExactly(9);
    }

    @Test
    void nothingIsConcludedEarlyWhileOthersAreSlowToo() {
        assertThat(heardFrom(1, 2, 4).isJustOneZone()).isFalse();
        assertThat(heardFrom(1, 4).isJustOneZone()).isFalse();
    }

    private static SilentParty heardFrom(Integer... heard) {
        List<NodeInfo> nodes = IntStream.range(0, 9)
                .mapToObj(id -> new NodeInfo(id, "m" + id, at(id), at(id), at(id)).inZone("z" + id % 3))
                .toList();
        return new SilentParty(
                List.of(at(9)),
                nodes.subList(0, 6),
                nodes,
                address -> List.of(heard).contains(address.port()));
    }

    private static Address at(int port) {
        return new Address("host", port);
    }
}
