package io.cleave.client.internal.net;

import io.cleave.core.ring.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds a newer ring, by leaving a {@link RingQuery} with a few nodes. None waits for another, so neither a frozen
 * node nor a queue of held appends delays the news. Connections are dear when a thousand clients doubt at once, so once
 * enough nodes have been heard, others are asked only in case those are behind, and ever more rarely.
 */
final class RingFinder {
    private static final int ENOUGH_HEARD = 2;
    private static final int MOST_HEARD = 3;
    private static final long EAGER_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PATIENT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long FIRST_RELAXED_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long EAGER_FOR_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long NEW_SEARCH_AFTER_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A doubt that lasts is repeated at least at every look at the connections. */
    private static final long DOUBT_LASTS_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final ClientLoop engine;
    private final List<Address> seeds;
    private final Random random = new Random();
    private final List<Address> notYetAsked = new ArrayList<>();
    private final List<RingQuery> questions = new ArrayList<>();
    private long lastAskedNanos = System.nanoTime() - NEW_SEARCH_AFTER_NANOS;
    private long searchingSinceNanos = lastAskedNanos;
    private long doubtedAtNanos = lastAskedNanos;
    private long wokenAtNanos = lastAskedNanos;
    private long relaxedGapNanos = FIRST_RELAXED_GAP_NANOS;
    private long searchedVersion;

    RingFinder(ClientLoop engine, List<Address> seeds) {
        this.engine = engine;
        this.seeds = List.copyOf(seeds);
    }

    /** Asks one more node, if that is due. */
    void doubt(long now) {
        boolean isNewSearch = now - doubtedAtNanos >= NEW_SEARCH_AFTER_NANOS;
        if (now - doubtedAtNanos >= DOUBT_LASTS_NANOS && !questions.isEmpty()) {
            // The sockets that were kept go first.
            wokenAtNanos = now;
            lastAskedNanos = isNewSearch ? now : lastAskedNanos;
        }
        if (isNewSearch || engine.ring().version() != searchedVersion) {
            searchedVersion = engine.ring().version();
            relaxedGapNanos = FIRST_RELAXED_GAP_NANOS;
        }
        searchingSinceNanos = isNewSearch ? now : searchingSinceNanos;
        doubtedAtNanos = now;
        List<RingQuery> heard = questions.stream().filter(RingQuery::isHeard).toList();
        if (heard.size() < ENOUGH_HEARD) {
            if (now - Math.max(lastAskedNanos, wokenAtNanos) >= eagerGapNanos(questions.size() - heard.size(), now)) {
                askAnother(now);
            }
        } else if (now - lastAskedNanos >= relaxedGapNanos) {
            relaxedGapNanos = Math.min(LONGEST_GAP_NANOS, 2 * relaxedGapNanos);
            heard.subList(0, heard.size() + 1 - Math.min(heard.size() + 1, MOST_HEARD))
                    .forEach(RingQuery::end);
            askAnother(now);
        }
    }

    private void askAnother(long now) {
        lastAskedNanos = now;
        questions.add(new RingQuery(new Connection(engine, nextAddress(), Connection.ANY_NODE, null), now));
    }

    /** Nodes that don't answer may only be busy, so each of them lengthens the gap. */
    private long eagerGapNanos(int unheard, long now) {
        long least = now - searchingSinceNanos < EAGER_FOR_NANOS ? EAGER_GAP_NANOS : PATIENT_GAP_NANOS;
        return Math.max(least, Math.min(PATIENT_GAP_NANOS, EAGER_GAP_NANOS * unheard));
    }

    private Address nextAddress() {
        if (notYetAsked.isEmpty()) {
            Set<Address> known = new LinkedHashSet<>(seeds);
            known.addAll(engine.ring().endpoints().values());
            notYetAsked.addAll(known);
            Collections.shuffle(notYetAsked, random);
        }
        return notYetAsked.remove(notYetAsked.size() - 1);
    }

    /** Moves the questions along, and returns whether any awaits an answer. */
    boolean poll(long now) {
        if (questions.isEmpty()) {
            return false;
        }
        boolean inDoubt = now - doubtedAtNanos < DOUBT_LASTS_NANOS;
        boolean anyWaits = false;
        for (int i = questions.size() - 1; i >= 0; i--) {
            RingQuery question = questions.get(i);
            question.poll(now, engine.ring().version(), inDoubt);
            if (question.isOver()) {
                questions.remove(i);
            } else if (question.isWaiting()) {
                anyWaits = true;
            } else {
                engine.watchBy(question.endsAtNanos());
            }
        }
        return anyWaits;
    }

    void close() {
        questions.forEach(RingQuery::end);
        questions.clear();
    }
}
