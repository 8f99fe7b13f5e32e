package io.cleave.server.store;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The answers that a starting member got, its own included, and what they allow it to do.
 *
 * <p>A commit is on a majority of the disks, so any majority of honest members includes one that has it. A member that
 * has just started can't know that it is honest. Empty disks never count, and one of the restarted members is assumed
 * to have been rolled back. With three members that takes two that have kept running, or all three; with five, three
 * that have kept running, or any four.
 */
record RollCall(int members, List<Standing> answers) {
    /** Whether some member that answered certainly holds every commit. */
    boolean isConclusive() {
        if (answers.size() == members && count(Standing.Trust.FOUNDING) == members) {
            return true;
        }
        long withData = answers.stream().filter(Standing::hasData).count();
        // When everybody has answered, there is no better copy to wait for.
        boolean mayHideBetter = answers.size() < members && count(Standing.Trust.RESTARTED) > 0;
        return withData - (mayHideBetter ? 1 : 0) >= members - members / 2;
    }

    /** Whether {@code candidate} certainly holds every commit. */
    boolean vouchesFor(Standing candidate) {
        return new RollCall(
                        members,
                        answers.stream()
                                .filter(each -> !each.isAheadOf(candidate))
                                .toList())
                .isConclusive();
    }

    /** The most that can be said without a conclusive roll call. */
    boolean knowsNoBetterThan(Standing candidate) {
        return candidate.hasData() && answers.stream().noneMatch(each -> each.isAheadOf(candidate));
    }

    boolean foundData() {
        return answers.stream().anyMatch(Standing::hasData);
    }

    long highestPromise() {
        return answers.stream().mapToLong(Standing::promisedEpoch).max().orElse(0);
    }

    List<Integer> absent() {
        return IntStream.rangeClosed(1, members)
                .filter(id -> answers.stream().noneMatch(each -> each.id() == id))
                .boxed()
                .toList();
    }

    private long count(Standing.Trust trust) {
        return answers.stream().filter(each -> each.trust() == trust).count();
    }
}
