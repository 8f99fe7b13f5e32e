package io.cleave.core.node.feed;

import io.cleave.core.Bugs;
import io.cleave.core.Futures;
import io.cleave.core.archive.Archive;
import io.cleave.core.item.ItemMap;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.UnfedMembers;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Enrols every member as soon as its feed is declared, however far behind the feed is, and finds where its records begin. So
 * what had expired before the declaration is passed over in silence, and any later gap gets a notice.
 */
final class Enrolment {
    private static final int MEMBERS_PER_STEP = 1024;

    private record Newcomer(Topic topic, @Nullable Archive archive, TopicView view) {}

    private final FeedSite site;
    private final UnfedMembers unfed;
    private final PacedSweep sweep;
    private boolean mustSweep;
    private boolean isFindingStarts;

    Enrolment(FeedSite site) {
        this.site = site;
        unfed = site.state().unfed;
        sweep = new PacedSweep(site, unfed::enrol);
    }

    /**
     * Returns when to be called again.
     *
     * @param feedersAreCrowded their own sweep enrols the members too, but may now pause or pass some over
     */
    long step(long nowNanos, boolean feedersAreCrowded) {
        mustSweep |= feedersAreCrowded;
        if (mustSweep
                && nowNanos >= sweep.dueAtNanos()
                && site.maySweep()
                && unfed.newcomers.size() < 2 * MEMBERS_PER_STEP) {
            mustSweep = sweep.step(unfed.generation(), nowNanos);
        }
        if (!isFindingStarts && !unfed.newcomers.isEmpty()) {
            isFindingStarts = true;
            List<Newcomer> newcomers = unfed.newcomers.stream()
                    .limit(MEMBERS_PER_STEP)
                    .map(topic -> new Newcomer(topic, topic.archive(), topic.heldView()))
                    .toList();
            site.handler().afterConfirmation(nowNanos, () -> findStarts(newcomers), () -> {});
        }
        return sweep.dueAtNanos() > nowNanos ? sweep.dueAtNanos() : Long.MAX_VALUE;
    }

    /** A member whose start can't be found keeps its fed offset, which at worst costs a notice too many. */
    private void findStarts(List<Newcomer> newcomers) {
        NodeEnvironment environment = site.environment();
        var unused = CompletableFuture.completedFuture(newcomers)
                .thenComposeAsync(
                        all -> Futures.all(
                                all,
                                each -> CompletableFuture.completedFuture(environment.logs())
                                        .thenCompose(each.view::start)
                                        .exceptionally(failure -> 0L)),
                        environment.background())
                .thenAccept(starts -> environment.mailbox().execute(() -> {
                    isFindingStarts = false;
                    for (int i = 0; i < starts.size(); i++) {
                        begin(newcomers.get(i), starts.get(i));
                    }
                }))
                .exceptionally(Bugs::report);
    }

    private void begin(Newcomer newcomer, long start) {
        Topic topic = newcomer.topic;
        unfed.newcomers.remove(topic);
        FedOffset fed = FedOffset.ofAnyFeed(topic);
        ItemMap topics = site.state().topics;
        if (fed == null || site.state().served(topic.hash()) != topic) {
            return;
        }
        fed.setAwaitsStart(false);
        topics.put(topic, topics.stampOf(topic.hash()));
        // A rewrite may have saved what seems to have expired.
        if (fed.fedTo() < Math.min(start, fed.owedFrom()) && Objects.equals(topic.archive(), newcomer.archive)) {
            fed.moveTo(Math.min(start, fed.owedFrom()), topic, site.state().log);
            site.store().restamp(topic);
        }
    }
}
