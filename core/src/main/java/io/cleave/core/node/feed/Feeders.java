package io.cleave.core.node.feed;

import io.cleave.core.Invariant;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.courier.HeapShares;
import io.cleave.core.node.serve.ErrandServer;
import io.cleave.core.node.state.UnfedMembers;
import io.cleave.core.node.state.UnfedQueue;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.ring.Address;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** An incarnation's work for the members that it serves: it offers their records to their feeds, and takes the receipts. */
final class Feeders {
    private static final Courier.Kind<Fed.Offer, Carried.Reply> OFFERS = new Courier.Kind<>(
            1, Fed.Offer::hash, offer -> offer.batch().length, Fed.Offers::new, FeedSite.ASK_AGAIN::equals);

    /** While the offers under way are of about this size, only a feed with few of them begins another. */
    private static final long COMMON_BYTES = 32 << 20;

    /** While so many members wait, the sweep pauses, or passes over those whose queues are stuck and comes back for them. */
    private static final int MAX_SWEPT_PLACES = 1 << 16;

    private final FeedSite site;
    private final UnfedMembers unfed;
    private final Courier<Fed.Offer, Carried.Reply> courier;
    private final ErrandServer<Fed.Receipt, Carried.Reply> receipts;
    private final PacedSweep sweep;
    private final Enrolment enrolment;
    private final Map<Feeder, Runnable> awaitingHeap = new LinkedHashMap<>();

    /** Counted afresh for each use. */
    private final HeapShares shares = HeapShares.ofFeeds(COMMON_BYTES);

    /** An idle one is kept for what it has heard from its feed. */
    private final Map<UnfedQueue, Feeder> feeders = new HashMap<>();

    /** In the order of their turns. */
    private final Set<Feeder> waiting = new LinkedHashSet<>();

    private final Set<Feeder> offering = new LinkedHashSet<>();
    private int generation;
    private int sweeps;
    private long sweepAtNanos;
    private boolean isCrowded;

    /** Offers begin together, so that they share a proof, their reads and their messages. */
    private long roundAtNanos = Long.MIN_VALUE;

    /** When to sweep again for members that were passed over. */
    private long returnAtNanos = Long.MAX_VALUE;

    Feeders(FeedSite site) {
        this.site = site;
        unfed = site.state().unfed;
        courier = new Courier<>(OFFERS, site.state(), site.environment());
        receipts = new ErrandServer<>(
                site.handler(),
                site.environment().clock(),
                Fed.Receipt::hash,
                FeedSite.ASK_AGAIN,
                (receipt, local) -> take(receipt));
        sweep = new PacedSweep(site, this::visit);
        enrolment = new Enrolment(site);
    }

    void receive(Address from, Fed.Receipts message) {
        receipts.receive(message.errands(), site.answerTo(from, message.id()));
    }

    void receive(Carried.Replies answer) {
        courier.receive(answer.id(), answer.replies());
    }

    void tableChanged() {
        if (generation != unfed.generation()) {
            generation = unfed.generation();
            sweeps++;
            feeders.values().forEach(Feeder::abandon);
            feeders.clear();
            waiting.clear();
            offering.clear();
            awaitingHeap.clear();
        }
        courier.tableChanged();
    }

    /** Returns when to be called again. */
    long step(long nowNanos) {
        if (!unfed.hasFeeds()) {
            unfed.newcomers.clear();
            awaitingHeap.clear();
            return courier.step(nowNanos);
        }
        long wakeAt = Math.min(stepSweep(nowNanos), enrolment.step(nowNanos, isCrowded));
        beginDrafts();
        for (UnfedQueue queue : unfed.woken) {
            Feeder feeder = feeders.computeIfAbsent(queue, absent -> new Feeder(queue, site, courier, this));
            if (!offering.contains(feeder)) {
                waiting.add(feeder);
            }
        }
        unfed.woken.clear();
        wakeAt = Math.min(wakeAt, beginOffers(nowNanos));

        return Math.min(wakeAt, courier.step(nowNanos));
    }

    /** The task begins a draft. */
    void whenHeapHasRoom(Feeder feeder, Runnable task) {
        awaitingHeap.put(feeder, task);
    }

    private void beginDrafts() {
        if (awaitingHeap.isEmpty()) {
            return;
        }
        shares.clear();
        offering.forEach(feeder -> shares.add(feeder.feedName(), feeder.heapBytes()));
        for (Feeder feeder : List.copyOf(awaitingHeap.keySet())) {
            if (shares.hasRoomFor(feeder.feedName())) {
                shares.add(feeder.feedName(), Draft.LARGEST_BYTES);
                Objects.requireNonNull(awaitingHeap.remove(feeder)).run();
            }
        }
    }

    void offerEnded(Feeder feeder) {
        offering.remove(feeder);
        waiting.add(feeder);
    }

    /** A feed that was missing is there after all. */
    void sweepAgain() {
        sweeps++;
    }

    /** For a member that may be served here. */
    Carried.Reply take(Fed.Receipt receipt) {
        Topic topic = site.state().served(receipt.hash());
        FedOffset fed =
                topic == null || topic.ref().life() != receipt.life() ? null : FedOffset.of(topic, receipt.feedLife());
        if (topic != null
                && fed != null
                && fed.fedTo() < receipt.fedTo()
                && receipt.lossVersion() >= site.lossVersion()) {
            if (receipt.lossVersion() > site.lossVersion()) {
                return FeedSite.ASK_AGAIN;
            }
            Invariant.check(receipt.fedTo() <= topic.end(), "a feed has records that their member lacks");
            fed.moveTo(receipt.fedTo(), topic, site.state().log);
            site.store().restamp(topic);
        }
        return Carried.Reply.of(Outcome.OK);
    }

    private long stepSweep(long nowNanos) {
        if (nowNanos < sweep.dueAtNanos()) {
            return sweep.dueAtNanos();
        }
        sweepAtNanos = nowNanos;
        isCrowded = places(waiting) + places(offering) > MAX_SWEPT_PLACES;
        if (!site.maySweep() || (isCrowded && placesThatMove() > MAX_SWEPT_PLACES)) {
            return Long.MAX_VALUE;
        }
        if (sweep.step(sweeps, nowNanos)) {
            return sweep.dueAtNanos();
        }
        if (!isCrowded && nowNanos >= returnAtNanos) {
            returnAtNanos = Long.MAX_VALUE;
            sweeps++;
        }
        return Long.MAX_VALUE;
    }

    private void visit(Topic topic) {
        UnfedQueue queue = isCrowded ? unfed.queueOf(topic) : null;
        if (queue != null && isStuck(queue, sweepAtNanos)) {
            returnAtNanos = Math.min(returnAtNanos, sweepAtNanos + Courier.WORRYING_WAIT_NANOS);
        } else {
            unfed.lookAt(topic, sweepAtNanos);
        }
    }

    static boolean isStuck(UnfedQueue queue, long nowNanos) {
        return !queue.places().isEmpty()
                && nowNanos - queue.places().iterator().next().sinceNanos > Courier.WORRYING_WAIT_NANOS;
    }

    private int placesThatMove() {
        return Stream.concat(waiting.stream(), offering.stream())
                .filter(feeder -> !isStuck(feeder.queue, sweepAtNanos))
                .mapToInt(feeder -> feeder.queue.places().size())
                .sum();
    }

    private static int places(Set<Feeder> feeders) {
        int places = 0;
        for (Feeder feeder : feeders) {
            places += feeder.queue.places().size();
        }
        return places;
    }

    private long beginOffers(long nowNanos) {
        long wakeAt = Long.MAX_VALUE;
        if (waiting.isEmpty()) {
            return wakeAt;
        }
        shares.clear();
        offering.forEach(feeder -> shares.add(feeder.feedName(), feeder.offeredBytes()));
        long thisRoundAtNanos = roundAtNanos;
        for (Iterator<Feeder> each = waiting.iterator(); each.hasNext(); ) {
            Feeder feeder = each.next();
            if (!shares.hasRoomFor(feeder.feedName())) {
                continue;
            }
            boolean isDue = feeder.dueAtNanos() <= nowNanos && (thisRoundAtNanos <= nowNanos || feeder.isCatchingUp());
            if (isDue && feeder.begin(nowNanos)) {
                roundAtNanos = thisRoundAtNanos <= nowNanos ? nowNanos + Feeder.INTERVAL_NANOS : roundAtNanos;
                offering.add(feeder);
                shares.add(feeder.feedName(), feeder.offeredBytes());
                each.remove();
            } else if (feeder.isIdle()) {
                each.remove();
            } else {
                wakeAt = Math.min(wakeAt, Math.max(feeder.dueAtNanos(), thisRoundAtNanos));
            }
        }
        return wakeAt;
    }

    Stream<String> trouble(long nowNanos) {
        Stream<String> refusal = unfed.heldBack().stream()
                .map(family -> "appends under '%s' are refused, since their feed is too far behind"
                        .formatted(family.prefix()));
        Stream<String> cause = Stream.concat(offering.stream(), waiting.stream())
                .flatMap(feeder -> feeder.trouble(nowNanos).stream())
                .limit(1);
        return Stream.concat(refusal, cause);
    }
}
