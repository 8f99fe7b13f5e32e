package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.memory.EarlyBytes;
import io.cleave.server.kafka.wire.OpenRequests.Slot;

/** A request that has only partly come, and waits for its turn at the memory. It is read meanwhile, within the {@link EarlyBytes}. */
final class WaitingRequest {
    /** The most that one read of a socket brings. */
    private static final int READ_BYTES = 64 << 10;

    final Slot slot;
    private final String machine;
    private final Runnable granted;
    private final EarlyBytes.Account early;
    private boolean beingRead;

    /** @param granted what it waits in its slot's budget with */
    WaitingRequest(Connection connection, Slot slot, String machine, Runnable granted) {
        this.slot = slot;
        this.machine = machine;
        this.granted = granted;
        EarlyBytes all = connection.budgets.early();
        early = all.new Account(connection.principal().name(), machine, (long) slot.cost + READ_BYTES);
    }

    boolean isBeingRead() {
        return beingRead;
    }

    /** Takes the memory for one more read, if it needs one. */
    void hasCome(int bytes, boolean whole) {
        beingRead = !whole && early.growTo((long) bytes + READ_BYTES);
    }

    /** For when all of it has come. Returns whether it now has its memory, without its turn. */
    boolean overtake() {
        if (!early.growTo(slot.cost) || !slot.budget.withdraw(machine, granted)) {
            return false;
        }
        slot.budget.charge(slot.cost);
        slot.whenReleased(early::giveBack);
        return true;
    }

    void hasItsTurn() {
        early.giveBack();
    }

    /** If its turn is already on its way, whoever hears of that releases the slot. */
    void abandon() {
        early.giveBack();
        if (slot.budget.withdraw(machine, granted)) {
            slot.budget.charge(slot.cost);
            slot.release();
        }
    }
}
