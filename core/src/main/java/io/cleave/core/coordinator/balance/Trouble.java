package io.cleave.core.coordinator.balance;

import io.cleave.core.table.Member;

/**
 * Why one owner needs relief.
 *
 * @param words what an operator is told
 * @param ways into how many parts its load should be divided; 1 if it is the machine's fault, and any quick node could take it all
 * @param isBehind whether its appends queue
 * @param isSlow whether its machine causes waits
 * @param isFull whether they queue for its load, and not just for its machine
 * @param isClimbing whether its load is about to fill it
 * @param forMs how long it has had trouble of any kind
 */
record Trouble(
        Member owner,
        double load,
        String words,
        int ways,
        boolean isBehind,
        boolean isSlow,
        boolean isFull,
        boolean isClimbing,
        long forMs) {
    /** Whether it keeps up with its load, and has CPU to spare. */
    boolean isOnlySlow() {
        return !isBehind && ways == 1;
    }

    Trouble spreadWidely() {
        return new Trouble(owner, load, words, Troubles.MOST_WAYS, isBehind, isSlow, isFull, isClimbing, forMs);
    }
}
