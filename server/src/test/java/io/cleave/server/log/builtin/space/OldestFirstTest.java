package io.cleave.server.log.builtin.space;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Retention;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.builtin.disk.Stretch;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.StoreMoment;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OldestFirstTest {
    /** The log simulator found it. */
    @Test
    void aLogThatWasClosedLateDoesNotMakeItsNodesLaterLogsYoung() {
        Ledger closedLate = ledger(0, 10, 34);
        Ledger next = ledger(0, 16, 29);
        Ledger young = ledger(1, 32, 33);
        List<Ledger> onRebuiltDisk = List.of(young, next, closedLate);

        OldestFirst order = new OldestFirst(
                onRebuiltDisk.stream()
                        .map(ledger ->
                                new Stretch(new FileId(onRebuiltDisk.indexOf(ledger), 0), ledger.id(), 0, 0, 1, 1))
                        .toList(),
                onRebuiltDisk.stream().collect(Collectors.toMap(Ledger::id, ledger -> ledger)),
                new LedgerTimeline(
                        onRebuiltDisk.stream().map(OldestFirstTest::logOf).toList(), large -> false),
                stretch -> stretch.ledgerId() != young.id());

        assertThat(Stream.generate(order::next)
                        .limit(3)
                        .flatMap(Optional::stream)
                        .map(Stretch::ledgerId))
                .containsExactly(closedLate.id(), next.id(), young.id());
    }

    /** Its writer made its id at version 24, but was cut off from the store, and wrote all of it at version 33. */
    @Test
    void aLedgerThatBeganLateIsNotTakenForOld() {
        Ledger late = new Ledger(Ledger.id(24, 0, 0), 0, 10, List.of(), 0)
                .withBeginning(new StoreMoment(33, 1))
                .withEnding(new StoreMoment(33, 2));
        Ledger older = ledger(1, 25, 28);
        Stretch olderEntries = new Stretch(new FileId(0, 0), older.id(), 0, 0, 1, 1);

        OldestFirst order = new OldestFirst(
                List.of(olderEntries, new Stretch(new FileId(1, 0), late.id(), 0, 0, 1, 1)),
                Map.of(late.id(), late, older.id(), older),
                new LedgerTimeline(List.of(logOf(late), logOf(older)), large -> large == late.id()),
                stretch -> stretch.ledgerId() == late.id());

        assertThat(order.next()).contains(olderEntries);
    }

    /** The log simulator found it. */
    @ParameterizedTest
    @CsvSource({"1000, 0", "800, 1"})
    void whatIsOnlyGuessedToBeOlderStaysIfTheOtherMakesRoomEnough(int writtenBytes, int dropped) {
        Ledger written = ledger(0, 10, 40);
        Ledger repaired = ledger(1, 20, 30);
        List<Stretch> stretches = List.of(
                new Stretch(new FileId(0, 0), written.id(), 0, 0, writtenBytes, writtenBytes),
                new Stretch(new FileId(1, 0), repaired.id(), 0, 0, 200, 200));
        OldestFirst order = new OldestFirst(
                stretches,
                Map.of(written.id(), written, repaired.id(), repaired),
                new LedgerTimeline(List.of(logOf(written), logOf(repaired)), large -> true),
                stretch -> stretch.ledgerId() == repaired.id());

        List<Stretch> excess = new SizePlan(new Retention(86_400_000, 1000, 0), stretches).excess(order, false);

        assertThat(excess).containsExactly(stretches.get(dropped));
    }

    private static Ledger ledger(int writer, long beganAt, long endedAt) {
        return new Ledger(Ledger.id(beganAt, writer, 0), 0, 1, List.of(), 0).withEnding(new StoreMoment(endedAt, 0));
    }

    private static Chain logOf(Ledger only) {
        return new Chain(Chain.State.CLOSED, List.of(only), 1, only.id(), 0);
    }
}
