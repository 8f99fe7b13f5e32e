package io.cleave.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayAdvisorTest {
    private static final Incarnation SELF = new Incarnation(0, 1);

    @Test
    void manyWritersWithAnAppendEachGetRelays() {
        assertThat(relaysFor(1000, 45_000, 1)).hasSize(12).doesNotContain(SELF.node());
    }

    /** At full size a swamped owner stayed without relays for minutes, since its clients had backed off. */
    @Test
    void soDoWritersThatHaveBackedOffBecauseTheOwnerIsSwamped() {
        assertThat(relaysFor(1000, 4000, 11)).hasSize(12);
    }

    @Test
    void fewWritersOrWellFilledRequestsOrALightLoadGetNone() {
        assertThat(relaysFor(32, 15_000, 3)).isEmpty();
        assertThat(relaysFor(1000, 1000, 100)).isEmpty();
        assertThat(relaysFor(1000, 5000, 1)).isEmpty();
    }

    @Test
    void amongBusyNodesOnlyOneThatIsFarBusierGetsAny() {
        assertThat(relaysAmongNodesWith(16_000, 1000, 20_000, 1)).isEmpty();
        assertThat(relaysAmongNodesWith(16_000, 1000, 45_000, 1)).hasSize(12);
        assertThat(relaysAmongNodesWith(1000, 1000, 20_000, 1)).hasSize(12);
    }

    @Test
    void aSwampedOwnerStandsOutByItsAppendsThoughItsRequestsAreFew() {
        assertThat(relaysAmongNodesWith(16_000, 1000, 2000, 15)).hasSize(12);
    }

    /** Otherwise a split's clients would all have to connect to other, cold relays. */
    @Test
    void aDestinationNamesItsSourcesRelaysWhateverItsOwnTrafficWas() {
        Table table = RelayWarmup.seededTable();
        RelayAdvisor destination = new RelayAdvisor(10_000, 0);
        for (int i = 0; i < 30; i++) {
            destination.count(List.of(append(Long.MIN_VALUE, i)));
        }
        Relayed.Request followed = new Relayed.Request(1, new Relayed.Ticket(SELF.logId(), 0), List.of(append(1, 0)));
        destination.relayHeard(new Address("relay", 1), new Relayed.Requests(1, 1, List.of(followed)), 0, table, SELF);

        assertThat(destination.advice().relays()).isEqualTo(relaysFor(1000, 45_000, 1));
    }

    @Test
    void soDoesOneWhoseNewWritersComeDirectlyInTheMiddleOfAPeriod() {
        RelayAdvisor destination = new RelayAdvisor(10_000, 0);
        for (int i = 0; i < 3000; i++) {
            destination.count(List.of(append(i < 300 ? Long.MIN_VALUE : 1, i)));
        }
        destination.tick(50_000_000, RelayWarmup.seededTable(), SELF);

        assertThat(destination.advice().relays()).isEqualTo(relaysFor(1000, 45_000, 1));
    }

    @Test
    void anOwnerKeepsItsRelaysWhileItIsBehindHoweverFewRequestsItTakes() {
        Table table = RelayWarmup.seededTable();
        RelayAdvisor advisor = new RelayAdvisor(10_000, 0);
        for (int i = 0; i < 3000; i++) {
            advisor.count(List.of(append(1, i)));
        }
        advisor.tick(50_000_000, table, SELF);

        advisor.keepRelays(5_000_000_000L);
        advisor.tick(5_000_000_000L, table, SELF);
        assertThat(advisor.advice().relays()).hasSize(12);

        advisor.tick(8_000_000_000L, table, SELF);
        assertThat(advisor.advice().relays()).isEmpty();
    }

    @Test
    void aRelayThatStallsIsReplacedWithinAFifthOfASecondAndTheOthersStay() {
        HotOwner owner = new HotOwner();
        List<Integer> before = owner.relaysAfter(500, relay -> 1);
        int starved = before.get(3);

        List<Integer> after = owner.relaysAfter(200, relay -> relay == starved ? 25 : 1);

        assertThat(after).hasSize(12).doesNotContain(starved).containsAll(before.subList(4, 12));
        assertThat(owner.relaysAfter(10_000, relay -> 1)).isEqualTo(after);
    }

    @Test
    void anOwnerThatIsSlowItselfKeepsItsRelays() {
        HotOwner owner = new HotOwner();
        List<Integer> before = owner.relaysAfter(500, relay -> 1);

        assertThat(owner.relaysAfter(2000, relay -> 40 + relay % 10)).isEqualTo(before);
    }

    @Test
    void nodesThatTheLeaseHolderFindsSlowAreLeftOutUnlessTooFewRemain() {
        HotOwner owner = new HotOwner();
        List<Integer> before = owner.relaysAfter(500, relay -> 1);

        owner.advisor.avoid(before);
        assertThat(owner.relaysAfter(50, relay -> 1)).hasSize(12).doesNotContainAnyElementsOf(before);

        owner.advisor.avoid(IntStream.range(3, 64).boxed().toList());
        assertThat(owner.relaysAfter(50, relay -> 1)).isEqualTo(before);
    }

    /** Each of its relays sends a message whenever the last has made its round trip. */
    private static final class HotOwner {
        final Table table = RelayWarmup.seededTable();
        final RelayAdvisor advisor = new RelayAdvisor(10_000, 0);
        long millis;

        List<Integer> relaysAfter(long duration, IntUnaryOperator roundTripMillis) {
            for (long end = millis + duration; millis < end; ) {
                long now = ++millis * 1_000_000;
                for (int i = 0; i < 45; i++) {
                    advisor.count(List.of(append(1, (int) (45 * millis + i) % 1000)));
                }
                for (int relay : advisor.advice().relays()) {
                    long trip = roundTripMillis.applyAsInt(relay);
                    if (millis % trip == 0) {
                        var message = new Relayed.Requests(relay, millis, List.of(), now - trip * 1_000_000);
                        Address from = Objects.requireNonNull(table.member(relay))
                                .info()
                                .peer();
                        advisor.relayHeard(from, message, now, table, SELF);
                    }
                }
                advisor.tick(now, table, SELF);
            }
            return advisor.advice().relays();
        }
    }

    private static Append append(long hash, int writer) {
        return new Append("t", hash, writer, 0, 0, 1, 0, ByteBuffer.allocate(0));
    }

    private static List<Integer> relaysFor(int writers, int requestsPerSecond, int appendsPerRequest) {
        return relaysAmongNodesWith(0, writers, requestsPerSecond, appendsPerRequest);
    }

    private static List<Integer> relaysAmongNodesWith(
            int meanAppends, int writers, int requestsPerSecond, int appendsPerRequest) {
        Table table = RelayWarmup.seededTable();
        RelayAdvisor advisor = new RelayAdvisor(10_000, 0);
        advisor.setMeanAppends(meanAppends);
        for (int request = 0; request < requestsPerSecond; request++) {
            advisor.count(Collections.nCopies(appendsPerRequest, append(1, request % writers)));
            advisor.tick(request * 1_000_000_000L / requestsPerSecond, table, SELF);
        }
        return advisor.advice().relays();
    }
}
