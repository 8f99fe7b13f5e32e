package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChainTest {
    private final Ledger one = Ledger.on(1, List.of(0, 1, 2));
    private final Ledger two = Ledger.on(2, List.of(1, 2, 3));
    private final Chain rolling = Chain.UNWRITTEN.join(one).join(two);

    @Test
    void aChangeAppliedTwiceIsAppliedOnce() {
        Chain rolled = rolling.switchFrom(oneEndingAt(10));
        assertThat(rolling.join(two)).isEqualTo(rolling);
        assertThat(rolled.switchFrom(oneEndingAt(10))).isEqualTo(rolled);
    }

    @Test
    void theWriterCannotChangeAClosingChain() {
        Chain closing = rolling.closing();
        assertThat(closing.switchFrom(oneEndingAt(10)).join(Ledger.on(3, List.of(0))))
                .isEqualTo(closing);
    }

    @Test
    void theFirstCloserDecides() {
        Chain closed = Chain.UNWRITTEN.join(one).closing().closed(List.of(oneEndingAt(10)));
        assertThat(closed.closing().closed(List.of(oneEndingAt(11))).end()).isEqualTo(10);
    }

    @Test
    void readersLookInBothLedgersUntilTheSwitchIsRecorded() {
        assertThat(rolling.holding(10)).extracting(Ledger::id).containsExactly(2L, 1L);
        assertThat(rolling.switchFrom(oneEndingAt(10)).holding(9))
                .extracting(Ledger::id)
                .containsExactly(1L);
        assertThat(rolling.switchFrom(oneEndingAt(10)).holding(10))
                .extracting(Ledger::id)
                .containsExactly(2L);
    }

    @Test
    void aLedgerThatSavedNothingLeavesTheChain() {
        assertThat(rolling.switchFrom(oneEndingAt(0)).ledgers()).containsExactly(two.startingAt(0));
    }

    private Ledger oneEndingAt(long end) {
        return one.startingAt(0).endingAt(end, place -> end);
    }
}
