package io.cleave.core.passing;

import io.cleave.core.protocol.Passed;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.RecentMoves.Move;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Holds a connection's first batches for a partition that has come to this node, until the former owners have passed on all that the
 * same client sent them. A client turns to a new leader as soon as it hears of it, whatever it still has under way. Batches with
 * sequence numbers wait only once they have met a gap. {@link Emptyings} is the former owner's side.
 */
final class ChangeOvers {
    /** For a former owner that is silent or far behind. A stalled one is usually evicted sooner. */
    static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long REPEAT_NANOS = Duration.ofMillis(500).toNanos();

    /** A node that has outlasted the patience isn't waited for during this time, or a cut would hold up each partition in turn. */
    private static final long SHUNNED_NANOS = Duration.ofSeconds(30).toNanos();

    /** A client that has changed over for so many partitions has done so for all. */
    private static final int MOST_HASHES = 16_384;

    private static final int MOST_ARRIVALS = 4096;

    private static final class Question {
        final Move arrival;
        final List<Line> lines;
        final boolean isPlain;
        final Map<Incarnation, Passed.AskEmptied> unanswered = new LinkedHashMap<>();
        final long askedAtNanos;
        long patientFromNanos;
        long sentAtNanos;
        boolean mayKnowClient;
        long laterFrom = Passed.Emptied.NOTHING_LATER;

        Question(Move arrival, List<Line> lines, boolean isPlain, long nowNanos) {
            this.arrival = arrival;
            this.lines = lines;
            this.isPlain = isPlain;
            askedAtNanos = nowNanos;
            patientFromNanos = nowNanos;
            sentAtNanos = nowNanos;
        }
    }

    private final Passing node;
    private final long lane;
    private final long client;
    private final Map<Long, Question> questions = new LinkedHashMap<>();
    private final Map<Incarnation, Long> shunnedAtNanos = new HashMap<>();

    // What has changed over since each arrival. Forgetting any of it only costs another question.
    private final Map<Move, Set<Long>> hashes = new HashMap<>();
    private final Set<Move> whole = new HashSet<>();
    private int hashCount;
    private long asked;

    ChangeOvers(Passing node, long lane, long client) {
        this.node = node;
        this.lane = lane;
        this.client = client;
    }

    /** For a batch without sequence numbers. */
    boolean isDone(Place place, long hash) {
        return place.formers().isEmpty()
                || whole.contains(place.arrival())
                || hashes.getOrDefault(place.arrival(), Set.of()).contains(hash);
    }

    boolean mustHold(Batch batch, Places places) {
        Place place = batch.cameTo(places);
        return batch.isPlain()
                ? !batch.isAheadOfFormers && !isDone(place, batch.append().hash())
                : batch.followsAGap
                        && !batch.hasAwaitedFormers
                        && !place.formers().isEmpty();
    }

    /**
     * Whether the node that asks must wait for a batch here. As a rule the earlier tenure's goes first, so two nodes never wait for each
     * other. But a client may turn away from a node just as the partition returns there. Then the batches' timestamps decide.
     *
     * @param index of the batch's hash in the question
     */
    boolean goesFirst(Batch batch, Passed.AskEmptied question, int index, Places places) {
        boolean cameBefore = batch.cameBefore(question.epoch(), places);
        if (!batch.isPlain() || !question.isPlain() || index >= question.times().size()) {
            return cameBefore;
        }
        int order = compareTimes(batch, question, index);
        Place place = batch.cameTo(places);
        if (!cameBefore) {
            return place.hasBeenMine() && order < 0;
        }
        boolean awaitsAsker = mustHold(batch, places)
                && place.formers().stream().anyMatch(former -> former.node() == question.node());
        return !awaitsAsker || order <= 0;
    }

    /** A batch may end in the same millisecond as the one before it. But that one has lingered, so it began earlier. */
    private int compareTimes(Batch batch, Passed.AskEmptied question, int index) {
        int byLast = Long.compare(batch.time(), question.times().get(index));
        return byLast != 0 || index >= question.firstTimes().size()
                ? byLast
                : Long.compare(firstTimeOf(batch), question.firstTimes().get(index));
    }

    private long firstTimeOf(Batch batch) {
        return node.firstTimestamp.applyAsLong(batch.append());
    }

    /** The client has begun to send these partitions' batches by way of another node, and so will change over again. */
    void forget(Place place) {
        whole.remove(place.arrival());
        hashCount -= Objects.requireNonNullElse(hashes.remove(place.arrival()), Set.of())
                .size();
    }

    void hold(Place place, List<Line> lines, long nowNanos) {
        boolean isPlain = lines.stream().anyMatch(line -> line.waiting.element().isPlain());
        Question question = new Question(Objects.requireNonNull(place.arrival()), lines, isPlain, nowNanos);
        List<Long> held = lines.stream().map(line -> line.hash).toList();
        List<Long> times = lines.stream().map(line -> line.oldest().time()).toList();
        List<Long> firstTimes =
                lines.stream().map(line -> firstTimeOf(line.oldest())).toList();
        lines.forEach(line -> line.isHeld = true);
        long id = ++asked;
        int self = node.places().self.node();
        questions.put(id, question);
        shunnedAtNanos.values().removeIf(at -> nowNanos - at >= SHUNNED_NANOS);
        for (Incarnation former : place.formers()) {
            if (shunnedAtNanos.containsKey(former)) {
                question.mayKnowClient = true;
            } else {
                question.unanswered.put(
                        former,
                        new Passed.AskEmptied(
                                lane, id, client, question.arrival.epoch(), isPlain, held, times, firstTimes, self));
            }
        }
        question.unanswered.forEach(node::send);
    }

    void answered(Passed.Emptied answer) {
        Question question = questions.get(answer.id());
        if (question != null && question.unanswered.keySet().removeIf(former -> former.node() == answer.node())) {
            question.mayKnowClient |= answer.knowsClient();
            question.laterFrom = Math.min(question.laterFrom, answer.laterFrom());
        }
    }

    /** Lets the lines go that have waited enough, and repeats questions. */
    void step(Places places, long nowNanos) {
        for (var each = questions.values().iterator(); each.hasNext(); ) {
            Question question = each.next();
            question.unanswered.keySet().removeIf(former -> !places.table.isLive(former));
            if (mayBePaused(question, places, nowNanos)) {
                question.patientFromNanos = nowNanos;
            }
            if (!question.unanswered.isEmpty() && nowNanos - question.patientFromNanos >= PATIENCE_NANOS) {
                question.unanswered.keySet().forEach(former -> shunnedAtNanos.put(former, nowNanos));
                question.unanswered.clear();
                question.mayKnowClient = true;
            }
            if (question.unanswered.isEmpty()) {
                each.remove();
                release(question);
            } else if (nowNanos - question.sentAtNanos >= REPEAT_NANOS) {
                question.sentAtNanos = nowNanos;
                question.unanswered.forEach(node::send);
            }
        }
    }

    /** A former owner can't store its batches while their new owner doesn't serve, and keeps trying for some time. */
    private static boolean mayBePaused(Question question, Places places, long nowNanos) {
        return question.isPlain
                && nowNanos - question.askedAtNanos < Lane.PLAIN_PATIENCE.toNanos()
                && question.lines.stream()
                        .anyMatch(line -> !places.of(line.hash).partition().isSettled());
    }

    private void release(Question question) {
        for (Line line : question.lines) {
            line.isHeld = false;
            line.waiting.forEach(batch -> batch.hasAwaitedFormers = true);
        }
        if (!question.isPlain) {
            return;
        }
        if (question.laterFrom != Passed.Emptied.NOTHING_LATER) {
            // The client has turned away, and will change over again.
            for (Line line : question.lines) {
                line.waiting.forEach(batch ->
                        batch.isAheadOfFormers |= batch == line.waiting.element() || batch.time() < question.laterFrom);
            }
            return;
        }
        if (hashes.size() + whole.size() >= MOST_ARRIVALS) {
            whole.clear();
            hashes.clear();
            hashCount = 0;
        }
        if (question.mayKnowClient) {
            Set<Long> done = hashes.computeIfAbsent(question.arrival, first -> new HashSet<>());
            question.lines.forEach(line -> hashCount += done.add(line.hash) ? 1 : 0);
        } else {
            whole.add(question.arrival);
        }
        if (hashCount > MOST_HASHES) {
            whole.addAll(hashes.keySet());
            hashes.clear();
            hashCount = 0;
        }
    }
}
