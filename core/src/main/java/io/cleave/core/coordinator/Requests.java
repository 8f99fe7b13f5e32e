package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control.Surveyed;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The operators' requests that have no answer yet. Each is weighed afresh against the current table until it is
 * granted, refused or too old. Once an intent is committed, nothing depends on its caller.
 */
final class Requests {
    private static final int MOST_WAITING = 256;
    private static final int MOST_OPEN_SPLITS = 64;
    private static final int LONGEST_KEY = 128;
    private static final long PATIENCE_MS = 3000;

    /** Nodes report their loads once a second, so a new term soon knows all that it is going to. */
    private static final long LOADS_KNOWN_AFTER_MS = 1500;

    private static final class Waiting {
        final Request request;
        final Consumer<Answer> reply;
        final long askedAt;

        @Nullable
        Partition surveying;

        Waiting(Request request, Consumer<Answer> reply, long askedAt) {
            this.request = request;
            this.reply = reply;
            this.askedAt = askedAt;
        }
    }

    private final Attention time;
    private final Liveness liveness;
    private final Loads loads;
    private final Surveys surveys;
    private final List<Waiting> queue = new ArrayList<>();

    Requests(Attention time, Liveness liveness, Loads loads, Surveys surveys) {
        this.time = time;
        this.liveness = liveness;
        this.loads = loads;
        this.surveys = surveys;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    void add(Request request, Consumer<Answer> reply) {
        if (queue.size() < MOST_WAITING) {
            queue.add(new Waiting(request, reply, time.now()));
        } else {
            reply.accept(Refusal.notYet("too many requests are waiting; try again shortly")
                    .answer());
        }
    }

    /** Drafts the first request that needs a write, and answers those before it that need none. */
    void weigh(Draft draft, Holdings holdings) {
        for (Waiting waiting : List.copyOf(queue)) {
            try {
                Answer answer = waiting.request instanceof Request.Start start
                        ? start(start, waiting, draft, holdings)
                        : new Steering(draft, holdings.table()).apply(waiting.request);
                if (!draft.isEmpty()) {
                    draft.onBehalfOf(waiting.request.who());
                    draft.onLanding(() -> answer(waiting, answer));
                    return;
                }
                answer(waiting, answer);
            } catch (Refusal refusal) {
                if (!refusal.mayPass() || time.since(waiting.askedAt) > PATIENCE_MS) {
                    answer(waiting, refusal.answer());
                }
            }
        }
    }

    void resign() {
        Answer lost = new Answer.Refused(
                Answer.Reason.LEASE_LOST,
                "the lease changed hands; repeat the request, with the same key if it has one");
        List.copyOf(queue).forEach(waiting -> answer(waiting, lost));
    }

    private void answer(Waiting waiting, Answer answer) {
        if (queue.remove(waiting)) {
            surveys.forgetAllBut(queue.stream()
                    .map(other -> other.surveying)
                    .filter(Objects::nonNull)
                    .map(Partition::range)
                    .collect(Collectors.toSet()));
            waiting.reply.accept(answer);
        }
    }

    private Answer start(Request.Start request, Waiting waiting, Draft draft, Holdings holdings) {
        String key = request.terms().key();
        for (Split earlier : holdings.table().splits()) {
            if (!key.isEmpty() && earlier.terms().key().equals(key)) {
                return new Answer.OfSplit(earlier, List.of("an earlier request with this key started it"));
            }
        }
        check(request, holdings);
        Partition parent = request.partition() == Request.BUSIEST
                ? busiest(waiting, holdings)
                : known(request.partition(), holdings);
        Set<Split> inTheWay = new LinkedHashSet<>();
        claim(parent, holdings).ifPresent(inTheWay::add);
        if (request.terms().isMerge()) {
            claim(neighbour(parent, request, holdings), holdings).ifPresent(inTheWay::add);
        }
        waiting.surveying = parent;
        Surveyed survey = surveys.of(parent, holdings)
                .filter(answer -> holdings.table().isLive(parent.owner()))
                .orElseThrow(() -> Refusal.notYet(
                        "partition %d isn't being served just now; 'cleave status' says why".formatted(parent.id())));
        Answer.OfSplit plan =
                new SplitPlanner(request, parent, holdings, liveness, loads).plan(survey, draft.wallMillis());
        if (!request.dryRun()) {
            Split split = plan.split();
            inTheWay.forEach(move -> draft.put(
                    Splits.ended(move, Phase.ABORTED, draft.wallMillis(), "it gave way to " + Splits.name(split))));
            draft.put(split);
            draft.because("intent of %s, of partition %d".formatted(Splits.name(split), parent.id()));
        }
        return plan;
    }

    private static void check(Request.Start request, Holdings holdings) {
        Steering.checkPace(request.terms().topicsPerSecond());
        if (request.terms().key().length() > LONGEST_KEY) {
            throw Refusal.invalid("a key has at most " + LONGEST_KEY + " characters");
        }
        if (request.who().equals(Split.REBALANCER)) {
            throw Refusal.invalid(
                    "the name " + Split.REBALANCER + " is the coordinator's own; call yourself something else");
        }
        if (holdings.openSplits().size() >= MOST_OPEN_SPLITS) {
            throw Refusal.conflict(MOST_OPEN_SPLITS + " splits are open already; wait for one to end, or abort one");
        }
    }

    /** It stays the same partition while its survey is under way. */
    private Partition busiest(Waiting waiting, Holdings holdings) {
        Partition chosen = waiting.surveying == null ? null : holdings.partition(waiting.surveying.id());
        if (chosen != null) {
            return chosen;
        }
        if (time.now() < LOADS_KNOWN_AFTER_MS && !loads.coversAll(holdings.table())) {
            throw Refusal.notYet("the nodes haven't reported their loads yet; try again shortly");
        }
        return loads.busiest(holdings.table());
    }

    private static Partition known(long id, Holdings holdings) {
        Partition partition = holdings.partition(id);
        if (partition != null) {
            return partition;
        }
        for (Split split : holdings.table().splits()) {
            if (split.parent() == id && (split.phase() == Phase.CUTOVER || split.phase() == Phase.DONE)) {
                throw Refusal.unknown("partition %d is gone: %s made it into %s"
                        .formatted(
                                id,
                                Splits.name(split),
                                split.children().stream().map(Child::partition).toList()));
            }
        }
        throw Refusal.unknown("there is no partition " + id + "; 'cleave partition list' shows them");
    }

    private static Partition neighbour(Partition parent, Request.Start request, Holdings holdings) {
        Partition other = known(request.terms().mergeWith(), holdings);
        HashRange lower = parent.range().first() < other.range().first() ? parent.range() : other.range();
        HashRange upper = lower.equals(parent.range()) ? other.range() : parent.range();
        if (other.equals(parent) || lower.last() + 1 != upper.first()) {
            throw Refusal.invalid("partitions %d and %d aren't neighbours; 'cleave partition list' shows them in order"
                    .formatted(parent.id(), other.id()));
        }
        if (request instanceof Request.Divide || !request.destinations().isEmpty()) {
            throw Refusal.invalid("a merge takes no cut and no destination: it goes to its neighbour's owner");
        }
        return other;
    }

    /** Refuses a partition that is spoken for, unless only by a rebalancing move, which is returned to be aborted. */
    private static Optional<Split> claim(Partition partition, Holdings holdings) {
        Split open = holdings.busyWith(partition.id());
        if (open == null || (open.kind() == Split.Kind.REBALANCE && open.phase() == Phase.INTENT)) {
            return Optional.ofNullable(open);
        }
        String busy = "partition %d is part of %s".formatted(partition.id(), Splits.name(open));
        throw open.kind() == Split.Kind.REBALANCE
                ? Refusal.notYet(busy + ", which is about to end; try again shortly")
                : Refusal.conflict(busy + "; wait for that to end, or abort it");
    }
}
