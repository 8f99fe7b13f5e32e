package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionRef;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Asks coordinators about the transactions that stay open in a participant, and aborts one that its coordinator doesn't list.
 * Only a restore or an accepted loss can leave such a transaction, and it would stop committed readers for ever.
 */
public final class OrphanWatch {
    private static final long ASK_AFTER_NANOS = Duration.ofSeconds(5).toNanos();

    private record Seen(long hash, List<TransactionRef> open, long atNanos) {}

    private final OwnerState state;
    private final Clock clock;
    private final Courier<Transacted.Inquiry, Transacted.Reply> courier;
    private final Consumer<Transacted.End> abort;

    /** By participant, oldest first. */
    private final Map<Long, Seen> seen = new LinkedHashMap<>();

    public OrphanWatch(
            OwnerState state,
            Clock clock,
            Courier<Transacted.Inquiry, Transacted.Reply> courier,
            Consumer<Transacted.End> abort) {
        this.state = state;
        this.clock = clock;
        this.courier = courier;
        this.abort = abort;
    }

    /** To be called now and then for each participant that is served here. */
    public void lookAt(RingItem item) {
        List<TransactionRef> open = seen.containsKey(item.hash()) ? List.of() : item.openTransactions();
        if (!open.isEmpty()) {
            seen.put(item.hash(), new Seen(item.hash(), open, clock.nanos()));
        }
    }

    /** Heartbeats wake the node often enough for it. */
    public void step(long nowNanos) {
        while (!seen.isEmpty()) {
            Seen oldest = seen.values().iterator().next();
            if (nowNanos - oldest.atNanos < ASK_AFTER_NANOS) {
                return;
            }
            seen.remove(oldest.hash);
            oldest.open.stream()
                    .map(transaction -> new Question(oldest.hash, transaction, nowNanos))
                    .filter(Question::isWanted)
                    .forEach(courier::add);
        }
    }

    private final class Question implements Courier.Trip<Transacted.Inquiry, Transacted.Reply> {
        private final long hash;
        private final TransactionRef transaction;
        private final long askedAtNanos;

        Question(long hash, TransactionRef transaction, long askedAtNanos) {
            this.hash = hash;
            this.transaction = transaction;
            this.askedAtNanos = askedAtNanos;
        }

        @Override
        public Transacted.Inquiry errand() {
            return new Transacted.Inquiry(
                    transaction.coordinator(), transaction.producer(), transaction.serial(), hash);
        }

        /** By then the next question has taken its place. */
        @Override
        public boolean isWanted() {
            return clock.nanos() - askedAtNanos < ASK_AFTER_NANOS && isOpenHere();
        }

        @Override
        public boolean accepts(Transacted.Reply reply) {
            if (reply.verdict() == Transacted.Verdict.UNLISTED && isOpenHere()) {
                abort.accept(new Transacted.End(hash, transaction.producer(), transaction.serial(), false));
            }
            return true;
        }

        private boolean isOpenHere() {
            RingItem item = state.serves(hash) ? state.topics.item(hash) : null;
            return item != null && transaction.equals(item.openTransactionOf(transaction.producer()));
        }
    }
}
