package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.internal.transport.Transport;
import io.cleave.client.model.ModelCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** A relay says nothing, while the client also sends an append to one of many other nodes every 5 ms. */
class RelayWatchTest {
    private static final int RELAY = 100;
    private static final int STEP_MILLIS = 5;

    private final ModelCluster clock = new ModelCluster();
    private final CommonDelay common = new CommonDelay();
    private boolean wasLeft;
    private final Transport transport = (Transport) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Transport.class}, (self, method, arguments) -> {
                wasLeft |= method.getName().equals("reset");
                return method.getReturnType() == boolean.class
                        ? method.getName().equals("isReady")
                        : self;
            });
    private final RelayWatch watch = new RelayWatch(transport, RELAY, clock, common);

    @Test
    void itIsLeftAsUsualWhileOthersAnswer() {
        assertThat(millisUntilLeft(millis -> true)).isEqualTo(600);
    }

    @Test
    void aFewSilentNodesAreNoExcuse() {
        assertThat(millisUntilLeft(millis -> millis % 50 < 25)).isEqualTo(600);
    }

    @Test
    void itIsKeptThroughAStallOfTheClientsOwnMachine() {
        assertThat(millisUntilLeft(millis -> millis > 1500)).isBetween(1500, 1600);
    }

    @Test
    void butNotForEver() {
        assertThat(millisUntilLeft(millis -> false)).isEqualTo(2600);
    }

    /** @param isAnswered of the append that is sent after so long */
    private int millisUntilLeft(IntPredicate isAnswered) {
        watch.send(
                new InFlightRequest(0, 0, null, false, 1, clock.nanos(), List.of()),
                RelayChoice.NONE,
                Transport.Reply.IGNORED);
        int millis = 0;
        while (!wasLeft) {
            clock.pass(Duration.ofMillis(STEP_MILLIS));
            millis += STEP_MILLIS;
            common.sent(millis / STEP_MILLIS % 50, clock.nanos());
            if (isAnswered.test(millis)) {
                common.answered(clock.nanos());
            }
            assertThat(watch.poll(clock.nanos())).isGreaterThan(clock.nanos());
        }
        return millis;
    }
}
