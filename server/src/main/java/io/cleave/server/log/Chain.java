package io.cleave.server.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A log's ledgers in order, as the store keeps them. The last is open while the log is written; so is the one before it
 * during a roll, from when the writer joins a new ledger until it records where it switched.
 *
 * <p>Every change may be applied twice, since the store's answer can be lost. The writer's changes do nothing once the
 * chain is closing, so a closer knows every ledger that can ever hold an acknowledged entry.
 *
 * @param end the number of entries, once closed
 */
record Chain(State state, List<Ledger> ledgers, long end) {
    static final Chain UNWRITTEN = new Chain(State.WRITING, List.of(), Ledger.UNKNOWN);

    enum State {
        WRITING,
        CLOSING,
        CLOSED
    }

    Chain join(Ledger next) {
        if (state != State.WRITING || ledger(next.id()).isPresent()) {
            return this;
        }
        Ledger joined = ledgers.isEmpty() ? next.startingAt(0) : next;
        return new Chain(
                state, Stream.concat(ledgers.stream(), Stream.of(joined)).toList(), end);
    }

    /** Records that the writer has left {@code ended} for the last ledger. */
    Chain switchFrom(Ledger ended) {
        List<Ledger> open = openLedgers();
        if (state != State.WRITING || open.size() < 2 || open.get(0).id() != ended.id()) {
            return this;
        }
        return new Chain(state, replaceOpen(List.of(ended, open.get(1).startingAt(ended.end()))), end);
    }

    Chain closing() {
        return state == State.WRITING ? new Chain(State.CLOSING, ledgers, end) : this;
    }

    /** Takes the open ledgers with their ends found. The first closer to get here decides. */
    Chain closed(List<Ledger> recovered) {
        if (state == State.CLOSED) {
            return this;
        }
        long entries =
                recovered.isEmpty() ? 0 : recovered.get(recovered.size() - 1).end();
        return new Chain(State.CLOSED, replaceOpen(recovered), entries);
    }

    /** Changes which copies an ended ledger has. */
    Chain repair(long ledgerId, UnaryOperator<Ledger> change) {
        return new Chain(
                state,
                ledgers.stream()
                        .map(each -> each.id() == ledgerId ? change.apply(each) : each)
                        .toList(),
                end);
    }

    Optional<Ledger> ledger(long id) {
        return ledgers.stream().filter(ledger -> ledger.id() == id).findFirst();
    }

    List<Ledger> openLedgers() {
        return ledgers.stream().filter(Ledger::isOpen).toList();
    }

    /** Where to look for an entry. Open ledgers are only a guess, because the chain may have grown since it was read. */
    List<Ledger> holding(long entry) {
        List<Ledger> found = new ArrayList<>(2);
        for (int i = ledgers.size() - 1; i >= 0; i--) {
            Ledger ledger = ledgers.get(i);
            if (ledger.mayHold(entry)) {
                found.add(ledger);
            }
            if (ledger.first() != Ledger.UNKNOWN && ledger.first() <= entry) {
                break;
            }
        }
        return found;
    }

    private List<Ledger> replaceOpen(List<Ledger> replacements) {
        return Stream.concat(
                        ledgers.stream().filter(ledger -> !ledger.isOpen()),
                        replacements.stream().filter(ledger -> ledger.first() != ledger.end()))
                .toList();
    }
}
