package io.cleave.server.log.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChainTest {
    private final Ledger one = Ledger.on(1, List.of(0, 1, 2));
    private final Ledger two = Ledger.on(2, List.of(1, 2, 3));
    private final Chain rolling = Chain.UNWRITTEN.join(one).join(two);

    @Test
    void theLargestChainFitsInTheStoreWhateverItsNumbers() {
        long big = Long.MAX_VALUE / 2;
        List<Copy> copies =
                Collections.nCopies(Chain.MAX_COPIES / Chain.MAX_LEDGERS, new Copy(0xffff, big, big, big, -1));
        Chain largest = new Chain(
                Chain.State.WRITING,
                Collections.nCopies(
                        Chain.MAX_LEDGERS,
                        new Ledger(
                                big,
                                big,
                                big,
                                copies,
                                big,
                                0,
                                new StoreMoment(big, big),
                                new StoreMoment(big, big),
                                Holes.NONE,
                                null)),
                big,
                big,
                big,
                big);

        assertThat(ChainFormats.CHAIN.encode(largest).length).isLessThan(900_000);
        assertThat(largest.join(Ledger.on(big + 1, List.of(0, 1, 2)))).isEqualTo(largest.closing());
        assertThat(largest.repair(big, ledger -> ledger.with(new Copy(1, 0, 0, 0, 0))))
                .isEqualTo(largest);
        assertThat(largest.repair(big, ledger -> ledger.withHole(new Holes.Run(0, 1, false))))
                .isEqualTo(largest);
    }

    @Test
    void holesJoinTheirOwnKindAndNeverOverlap() {
        Holes holes = Holes.NONE
                .with(new Holes.Run(8, 10, false))
                .with(new Holes.Run(2, 4, true))
                .with(new Holes.Run(3, 6, true))
                .with(new Holes.Run(7, 12, true));

        assertThat(holes.runs())
                .containsExactly(new Holes.Run(2, 6, true), new Holes.Run(7, 8, true), new Holes.Run(8, 10, false));
        assertThat(LongStream.of(1, 2, 6, 7).map(holes::skip)).containsExactly(1L, 6L, 6L, 10L);
    }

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

    @Test
    void damageThatWasReportedOfAnOpenLedgerOutlastsItsEnd() {
        Chain damaged = rolling.repair(1, ledger -> ledger.doubting(2));

        for (Chain ended :
                List.of(damaged.switchFrom(oneEndingAt(10)), damaged.closing().closed(List.of(oneEndingAt(10))))) {
            assertThat(ended.ledgers().get(0).copies()).extracting(Copy::whole).containsExactly(10L, 10L, 0L);
        }
    }

    @Test
    void theFrontOfALedgerGoesOnlyAsFarAsNoReplayNeedsIt() {
        Chain rolled = rolling.switchFrom(oneEndingAt(10)).checkpointed(4);

        assertThat(rolled.dropBelow(7, true, Long.MAX_VALUE).firstKept()).isEqualTo(4);
        assertThat(rolled.dropBelow(7, false, Long.MAX_VALUE).firstKept()).isEqualTo(7);
        assertThat(rolled.dropBelow(12, false, Long.MAX_VALUE).firstKept()).isEqualTo(10);
    }

    private Ledger oneEndingAt(long end) {
        return one.startingAt(0).endingAt(end, place -> end);
    }
}
