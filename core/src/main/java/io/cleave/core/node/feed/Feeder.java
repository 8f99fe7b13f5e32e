package io.cleave.core.node.feed;

import io.cleave.core.Bugs;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.UnfedQueue;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Takes the records of this owner's members to one partition of their feed, with one offer under way at a time. */
final class Feeder {
    /** Between the beginnings of two offers. A longer one makes fuller batches, and the feed's readers wait for them. */
    static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

    private static final long MISSING_FEED_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();

    private static final int MAX_MEMBERS = 2048;

    /** An unreadable member sits out for so many times as long as its read took, so that the others have most of the time. */
    private static final int REST_FACTOR = 4;

    /** But not for longer than this while the others have nothing. */
    private static final long LONGEST_IDLE_NANOS = Duration.ofSeconds(5).toNanos();

    /** What it knew before a proof, as an {@link Fed.Offer} says it. */
    private record Known(long receiptedTo, long confirms) {}

    final UnfedQueue queue;

    private final FeedSite site;
    private final Courier<Fed.Offer, Carried.Reply> courier;
    private final Feeders feeders;
    private long offeredBytes;
    private long heapBytes;
    private long beganAtNanos;
    private long endedAtNanos;
    private long readingNanos;
    private long dueAtNanos = Long.MIN_VALUE;

    /** The highest that the feed's partition has told it. */
    private long receiptedTo;

    /** The last offer that was taken while all its members were served here. */
    private long takenWhole = Fed.Offer.NONE;

    private String unreadable = "";
    private long unreadableUntilNanos = Long.MIN_VALUE;
    private boolean isAbandoned;

    Feeder(UnfedQueue queue, FeedSite site, Courier<Fed.Offer, Carried.Reply> courier, Feeders feeders) {
        this.queue = queue;
        this.site = site;
        this.courier = courier;
        this.feeders = feeders;
    }

    String feedName() {
        return queue.feed.topic();
    }

    long dueAtNanos() {
        return dueAtNanos;
    }

    boolean isCatchingUp() {
        return dueAtNanos == beganAtNanos;
    }

    long offeredBytes() {
        return offeredBytes;
    }

    /** Unlike {@link #offeredBytes}, it counts a draft at its largest from when that is begun until it is built. */
    long heapBytes() {
        return heapBytes;
    }

    boolean isIdle() {
        return queue.places().isEmpty() && !queue.feedIsMissing();
    }

    void abandon() {
        isAbandoned = true;
    }

    /** Returns whether an offer is now under way. */
    boolean begin(long nowNanos) {
        if (isIdle()) {
            return false;
        }
        beganAtNanos = nowNanos;
        dueAtNanos = nowNanos + (queue.feedIsMissing() ? MISSING_FEED_INTERVAL_NANOS : INTERVAL_NANOS);
        List<Stretch> stretches = choose(nowNanos);
        if (queue.feedIsMissing()) {
            askWhetherFeedExists();
        } else if (!stretches.isEmpty()) {
            vouch(known -> feeders.whenHeapHasRoom(this, () -> read(stretches, known)));
        }
        return queue.feedIsMissing() || !stretches.isEmpty();
    }

    Optional<String> trouble(long nowNanos) {
        if (queue.feedIsMissing()) {
            return Optional.of(
                    "the feed %s has been deleted, so nothing is copied to it; run 'cleave family add' with --feed again, or 'cleave family remove'"
                            .formatted(queue.feed.topic()));
        }
        if (nowNanos < unreadableUntilNanos) {
            return Optional.of(unreadable);
        }
        return Feeders.isStuck(queue, nowNanos)
                ? Optional.of("records have waited for over 10 s to be copied to the feed " + queue.feed.label())
                : Optional.empty();
    }

    private List<Stretch> choose(long nowNanos) {
        List<Stretch> stretches = new ArrayList<>();
        List<UnfedQueue.Place> passed = new ArrayList<>();
        offeredBytes = 0;
        boolean othersAreBusy = nowNanos - endedAtNanos < LONGEST_IDLE_NANOS;
        for (UnfedQueue.Place place : queue.places()) {
            Topic topic = site.state().served(place.hash);
            FedOffset fed = topic == null ? null : FedOffset.of(topic, queue.feed.life());
            Stretch stretch = topic == null
                            || fed == null
                            || (othersAreBusy && nowNanos < place.restsUntilNanos)
                            || site.state().unfed.newcomers.contains(topic)
                    ? null
                    : new Stretch(place, topic, fed, site.state());
            if (stretch == null || stretch.isEmpty()) {
                passed.add(place);
            } else {
                stretches.add(stretch);
                offeredBytes += Math.min(stretch.estimatedBytes(), Draft.FULL_BYTES);
            }
            if (offeredBytes >= Draft.FULL_BYTES || stretches.size() + passed.size() == MAX_MEMBERS) {
                break;
            }
        }
        // Their bytes hold nobody back, or an open transaction could keep its own producer from finishing it.
        passed.forEach(place -> requeue(place, Long.MAX_VALUE, nowNanos));
        return stretches;
    }

    /**
     * For members that were just found to be served here. The proof shows that their fed offsets take account of every receipt
     * that it has heard of, and that their records and fed offsets are durable.
     */
    private void vouch(Consumer<Known> proved) {
        Known known = new Known(receiptedTo, takenWhole);
        site.handler().afterConfirmation(site.nanos(), () -> proved.accept(known), () -> {});
    }

    private void read(List<Stretch> stretches, Known known) {
        if (isAbandoned) {
            return;
        }
        heapBytes = Draft.LARGEST_BYTES;
        long readAtNanos = site.nanos();
        NodeEnvironment environment = site.environment();
        Draft.read(stretches, environment)
                .whenCompleteAsync(
                        Bugs.guarded((draft, failure) -> {
                            readingNanos = site.nanos() - readAtNanos;
                            if (failure != null) {
                                stretches.forEach(stretch -> stretch.failed(failure));
                                end(stretches);
                            } else if (stretches.stream().anyMatch(each -> each.mayBeMistaken(site.state()))) {
                                end(stretches);
                            } else if (stretches.stream().anyMatch(Stretch::passesOverRecords)) {
                                // An heir's rewrite may have moved them, too.
                                vouch(later -> offer(draft, known));
                            } else {
                                offer(draft, known);
                            }
                        }),
                        environment.mailbox());
    }

    private void offer(Draft draft, Known known) {
        if (draft.records() == 0) {
            taken(draft, Fed.Offer.NONE);
        } else {
            send(draft, known);
        }
    }

    private void send(Draft draft, Known known) {
        long id = site.environment().random().nextLong();
        send(
                draft.offerTo(queue.feed, site.lossVersion(), known.receiptedTo, id, known.confirms),
                reply -> answered(draft, id, reply));
    }

    /** Only partition 0 can tell, since it has any other made anew after a loss. No feed takes this offer. */
    private void askWhetherFeedExists() {
        send(
                Draft.EMPTY.offerTo(queue.feed.sibling(0), site.lossVersion(), -1, Fed.Offer.NONE, Fed.Offer.NONE),
                reply -> {
                    boolean isMissing = reply.outcome() == Outcome.NO_SUCH_TOPIC;
                    if (queue.feedIsMissing() && !isMissing) {
                        feeders.sweepAgain();
                    }
                    queue.setFeedIsMissing(isMissing);
                    end(List.of());
                });
    }

    private void send(Fed.Offer offer, Consumer<Carried.Reply> answer) {
        offeredBytes = offer.batch().length;
        heapBytes = offeredBytes;
        courier.add(new Courier.Trip<>() {
            @Override
            public Fed.Offer errand() {
                return offer;
            }

            @Override
            public boolean isWanted() {
                return !isAbandoned;
            }

            @Override
            public boolean accepts(Carried.Reply reply) {
                answer.accept(reply);
                return true;
            }
        });
    }

    private void answered(Draft draft, long id, Carried.Reply reply) {
        receiptedTo = Math.max(receiptedTo, reply.ticket());

        List<Stretch> stretches = draft.stretches();
        if (reply.outcome() == Outcome.OK) {
            taken(draft, id);
        } else if (reply.outcome() == Outcome.NEEDS_TICKET
                && !stretches.isEmpty()
                && stretches.stream().allMatch(each -> each.isCurrent(site.state()))) {
            vouch(known -> send(draft, known));
        } else if (reply.outcome() == Outcome.NO_SUCH_TOPIC) {
            askWhetherFeedExists();
        } else {
            end(stretches);
        }
    }

    /** It needn't wait for the feed's receipts to know this, and its next offer can spare the feed those. */
    private void taken(Draft draft, long id) {
        boolean isWhole = !isAbandoned && id != Fed.Offer.NONE;
        for (Fed.Span span : isAbandoned ? List.<Fed.Span>of() : draft.spans()) {
            isWhole &= site.state().serves(span.hash());
            feeders.take(new Fed.Receipt(span.hash(), span.life(), queue.feed.life(), site.lossVersion(), span.to()));
        }
        takenWhole = isWhole ? id : takenWhole;
        // A feed that is catching up goes on at once.
        dueAtNanos =
                offeredBytes >= Draft.FULL_BYTES / 2 || draft.spans().size() == MAX_MEMBERS ? beganAtNanos : dueAtNanos;
        end(draft.stretches());
    }

    private void end(List<Stretch> stretches) {
        if (isAbandoned) {
            return;
        }
        heapBytes = 0;
        long now = site.nanos();
        endedAtNanos = now;
        boolean hasEndedARest = false;
        for (Stretch stretch : stretches) {
            Throwable failure = stretch.failure();
            if (failure != null) {
                setAside(stretch, failure, now);
            } else if (now < stretch.place.restsUntilNanos) {
                stretch.place.restsUntilNanos = now;
                hasEndedARest = true;
            }
            // One that was crowded out keeps its turn.
            if (failure != null || stretch.hasAdvanced()) {
                requeue(stretch.place, stretch.isCurrent(site.state()) ? 0 : stretch.copiedBytes(), now);
            }
        }
        if (hasEndedARest && queue.places().stream().noneMatch(place -> now < place.restsUntilNanos)) {
            unreadableUntilNanos = Long.MIN_VALUE;
        }
        feeders.offerEnded(this);
    }

    private void setAside(Stretch stretch, Throwable failure, long nowNanos) {
        boolean hasFailedBefore = stretch.place.restsUntilNanos > beganAtNanos - Courier.WORRYING_WAIT_NANOS;
        stretch.place.restsUntilNanos =
                nowNanos + (hasFailedBefore ? REST_FACTOR * (readingNanos + INTERVAL_NANOS) : 0);
        if (hasFailedBefore) {
            unreadableUntilNanos =
                    stretch.place.restsUntilNanos + 2 * (nowNanos - beganAtNanos) + MISSING_FEED_INTERVAL_NANOS;
            unreadable = "the feed %s waits for the topic %s, which can't be read: %s"
                    .formatted(queue.feed.topic(), stretch.member.label(), failure.getMessage());
        }
    }

    /** To the back, if the member is still behind. */
    private void requeue(UnfedQueue.Place place, long fedBytes, long nowNanos) {
        long bytes = queue.remove(place);
        Topic topic = site.state().served(place.hash);
        if (topic != null && site.state().unfed.owes(topic)) {
            queue.add(place.hash, Math.max(0, bytes - fedBytes), nowNanos).restsUntilNanos = place.restsUntilNanos;
        } else {
            site.state().unfed.inHand.forget(place.hash);
        }
    }
}
