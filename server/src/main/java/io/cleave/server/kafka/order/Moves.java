package io.cleave.server.kafka.order;

import io.cleave.core.ring.HashRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The ranges that have left this node, have come back to it, or are leaving it now. Not thread-safe. */
final class Moves {
    private static final int MAX_HAND_OVERS = 1024;

    /** @param connections how many had begun when this node stopped serving the range, or got it back */
    record Loss(HashRange range, long connections, long ringVersion, long date) {}

    /** The newest comes first. */
    private final Deque<Loss> handOvers = new ArrayDeque<>();

    private List<HashRange> leaving = List.of();

    void add(Loss loss) {
        handOvers.addFirst(loss);
        if (handOvers.size() > MAX_HAND_OVERS) {
            handOvers.removeLast();
        }
    }

    void leaving(List<HashRange> ranges) {
        leaving = ranges;
    }

    void forget() {
        handOvers.clear();
    }

    /** @param places hashes, in order */
    boolean concernAnyOf(long[] places, Predicate<Loss> isSinceTheConnectionBegan) {
        Stream<HashRange> moved =
                handOvers.stream().takeWhile(isSinceTheConnectionBegan).map(Loss::range);
        return Stream.concat(leaving.stream(), moved).anyMatch(range -> {
            int found = Arrays.binarySearch(places, range.first());
            int next = found < 0 ? -found - 1 : found;
            return next < places.length && range.contains(places[next]);
        });
    }
}
