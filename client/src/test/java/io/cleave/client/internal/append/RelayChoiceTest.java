package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.internal.transport.Transport;
import io.cleave.client.model.ModelNetwork;
import io.cleave.core.protocol.Relayed;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node 0 owns everything, and names nodes 1 and 2 as its relays. */
class RelayChoiceTest {
    private static final List<Integer> TO_RELAYS = List.of(ModelNetwork.TO_RELAYS + 1, ModelNetwork.TO_RELAYS + 2);

    private final Writer writer = new Writer(Duration.ofMinutes(1));
    private final ModelNetwork network = writer.network;

    RelayChoiceTest() {
        writer.cluster.recommendRelays();
        writer.append("a");
        network.roundTrip(0);
    }

    @Test
    void appendsFollowTheOwnersAdvice() {
        Written append = writer.append("a");
        TO_RELAYS.forEach(network::roundTrip);
        assertThat(append.offset()).isCompletedWithValue(1L);
    }

    @Test
    void whenARelayFailsAnotherIsUsedAndTheLateCopyIsHarmless() {
        Written append = writer.append("a");
        TO_RELAYS.forEach(network::disconnect);
        writer.pass(Duration.ofMillis(1));
        TO_RELAYS.forEach(network::roundTrip);
        network.deliverStragglers();

        assertThat(append.offset()).isCompletedWithValue(1L);
        assertThat(network.ringWasDoubted()).isTrue();
        assertThat(writer.cluster.topic("a").values()).hasSize(2);
    }

    @Test
    void whenTwoRelaysFailTheOwnerIsAskedDirectly() {
        Written append = writer.append("a");
        for (int failures = 0; failures < 2; failures++) {
            TO_RELAYS.forEach(network::disconnect);
            writer.pass(Duration.ofMillis(5));
        }
        network.roundTrip(0);

        assertThat(append.offset()).isCompletedWithValue(1L);
    }

    @Test
    void aSlowOwnerThatHasRelaysIsNotSentTheBacklogDirectly() {
        for (int topic = 0; topic < 40; topic++) {
            writer.append("topic-" + topic, 5000);
        }
        for (int failures = 0; failures < 3; failures++) {
            writer.pass(Duration.ofMillis(100));
            writer.pass(Duration.ofMillis(600));
            TO_RELAYS.forEach(network::disconnect);
            network.disconnect(0);
        }
        writer.pass(Duration.ofSeconds(1));
        network.roundTrip(0);

        assertThat(writer.unfinished).isEqualTo(39);
    }

    @Test
    void aRelayThatIsNoLongerNamedServesUntilTheNextIsConnected() {
        RelayChoice choice = new RelayChoice(1);
        Set<Integer> connected = new HashSet<>(Set.of(1));
        Transport transport = (Transport) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Transport.class},
                (self, method, arguments) ->
                        method.getName().equals("isReady") ? connected.contains((Integer) arguments[0]) : self);
        Relayed.Ticket ticket = new Relayed.Ticket(1, 0);
        choice.answered(null, new Relayed.Advice(List.of(1), ticket), 0);
        RelayChoice.Relay first = choice.pick(transport, 0);

        choice.answered(first, new Relayed.Advice(List.of(2), ticket), 0);
        assertThat(choice.pick(transport, 0)).isEqualTo(new RelayChoice.Relay(1, ticket));

        connected.add(2);
        assertThat(choice.pick(transport, 0)).isEqualTo(new RelayChoice.Relay(2, ticket));
    }

    @Test
    void oldAdviceIsNotFollowed() {
        writer.pass(Duration.ofSeconds(3));
        Written append = writer.append("a");
        network.roundTrip(0);
        assertThat(append.offset()).isCompletedWithValue(1L);
    }
}
