package io.cleave.core.node.serve;

import io.cleave.core.lifecycle.CreationTokens;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.lifecycle.PartitionDriver;
import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.lifecycle.SecondPartitions;
import io.cleave.core.lifecycle.Siblings;
import io.cleave.core.lifecycle.Tickets;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Partitioning;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out orders to create, grow, configure and delete topics, and gives the {@link PartitionDriver} what it needs. */
public final class TopicOrderHandler implements PartitionDriver.Owner {

    public final PartitionDriver driver;

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final RequestHandler handler;
    private final TopicStore store;
    private final CreationTokens tokens;
    private final LossSweep lossSweep;
    private final TopicOrdering ordering;
    private final SecondPartitions seconds = new SecondPartitions();
    final Tickets tickets = new Tickets();
    final PromiseRevoker revoker;

    public TopicOrderHandler(
            OwnerState state,
            NodeEnvironment environment,
            RequestHandler handler,
            TopicStore store,
            TopicOrdering ordering,
            Recalls recalls) {
        revoker = new PromiseRevoker(recalls);
        this.state = state;
        this.environment = environment;
        this.handler = handler;
        this.store = store;
        tokens = new CreationTokens(environment.random());
        this.ordering = ordering;
        lossSweep = new LossSweep(state, this::reconcile);
        driver = new PartitionDriver(this, environment.network(), environment.clock(), environment.random());
    }

    /** Does what is due, and returns when to be called again. */
    public long step() {
        long now = environment.clock().nanos();
        revoker.step(now);
        boolean more = !handler.isLogBusy() && lossSweep.step(now);
        return Math.min(more ? now : Long.MAX_VALUE, driver.step());
    }

    public void abandon() {
        revoker.abandon();
    }

    public void manage(List<TopicOrder> orders, Consumer<List<TopicResult>> answer) {
        if (handler.isStalled()) {
            answer.accept(Collections.nCopies(orders.size(), TopicResult.NOT_OWNER));
            return;
        }
        handler.submit(
                new ClientRequest<>(
                        Broker.NO_RING, environment.clock().nanos(), orders, TopicResult.NOT_OWNER, answer) {
                    @Override
                    long hashOf(TopicOrder order) {
                        return order.partition().hash();
                    }

                    @Override
                    TopicResult serve(TopicOrder order, LocalPartition local) {
                        if (order.action() == TopicAction.DELETE) {
                            tokens.revoke(order.partition().hash());
                        }
                        Topic topic = store.find(order.partition());
                        long epoch = local.servingEpoch();
                        if (topic != null && breaksPromises(order, topic) && !revoker.takeIfRevoked(topic, epoch)) {
                            if (revoker.hasRoomFor(topic)) {
                                repeatOnceRevoked(order, topic, epoch, answerLater());
                            }
                            return TopicResult.NOT_OWNER;
                        }
                        if (order.action() == TopicAction.DELETE && topic != null && topic.partition() == 1) {
                            seconds.deleted(
                                    topic.hash(), epoch, environment.clock().nanos());
                        }
                        long loggedBefore = store.bytesLogged();
                        TopicResult result = ordering.order(
                                order,
                                topic,
                                () -> topic == null ? performOnMissing(order, epoch) : perform(order, topic, epoch));
                        return result.afterLogging((int) (store.bytesLogged() - loggedBefore));
                    }

                    @Override
                    void answering(List<TopicResult> results) {
                        for (int i = 0; i < results.size(); i++) {
                            results.set(i, ordering.dated(orders.get(i), results.get(i)));
                        }
                    }

                    @Override
                    boolean restsOnPendingAppends(OwnerState owner) {
                        return orders.stream().anyMatch(order -> order.action() != TopicAction.CHECK);
                    }

                    @Override
                    TopicResult deposed() {
                        return TopicResult.UNKNOWN;
                    }
                });
    }

    /** Promises stand from level 8 on, but this node's table may lag behind that of the member's former owner. */
    private boolean breaksPromises(TopicOrder order, Topic topic) {
        if (state.log.formatLevel() < FormatLevel.SEVENTH
                || topic.partitioning().deleting()) {
            return false;
        }
        TopicSettings settings = topic.settings();
        return order.action() == TopicAction.DELETE
                || (order.action() == TopicAction.CONFIGURE
                        && order.token() != TopicOrder.WANTS_TICKET
                        && order.edit().applyTo(settings, order.token()).maxMessageBytes()
                                < settings.maxMessageBytes());
    }

    private void repeatOnceRevoked(TopicOrder order, Topic topic, long epoch, Consumer<TopicResult> answer) {
        revoker.revoke(topic, epoch, environment.clock().nanos(), isRevoked -> {
            if (isRevoked) {
                manage(List.of(order), results -> answer.accept(results.get(0)));
            } else {
                answer.accept(TopicResult.NOT_OWNER);
            }
        });
    }

    private TopicResult perform(TopicOrder order, Topic topic, long epoch) {
        Partitioning partitioning = topic.partitioning();
        if (order.action() == TopicAction.CONFIGURE
                && (order.token() == TopicOrder.WANTS_TICKET
                        || order.edit().wouldBeLost(topic.settings(), order.token()))
                && partitioning.isPublished()) {
            // A restored table may have older epochs than the tickets in the logs.
            long ticket = Math.max(tickets.issue(epoch), topic.settings().lastTicket() + 1);
            return new TopicResult(Outcome.NEEDS_TICKET, topic.info(), ticket, topic.settings());
        }
        if (order.action() == TopicAction.CHECK && partitioning.target() > 1 && !state.log.isOutOfSpace()) {
            // The sweep misses a range that was between owners when the format level was raised.
            reconcile(topic);
        }
        Outcome outcome = switch (order.action()) {
            case DELETE -> delete(order, topic);
            case CREATE -> partitioning.isPublished() ? Outcome.ALREADY_EXISTS : Outcome.PENDING;
            case PREPARE_PARTITION, CREATE_PARTITION -> configure(topic, order.settings(), Outcome.ALREADY_EXISTS);
            case CONFIGURE ->
                partitioning.isPublished()
                        ? configureAll(topic, order.edit().applyTo(topic.settings(), order.token()))
                        : Outcome.PENDING;
            case GROW -> partitioning.isPublished() ? grow(topic, order.count()) : Outcome.PENDING;
            case CHECK -> partitioning.hasReached(order.count()) ? Outcome.OK : Outcome.PENDING;
        };
        TopicResult result = resultFor(topic, outcome);
        return order.action() == TopicAction.CHECK && outcome == Outcome.OK
                ? ordering.withLastDeletion(topic, result)
                : result;
    }

    private static TopicResult resultFor(Topic topic, Outcome outcome) {
        return new TopicResult(outcome, topic.info(), 0, topic.settings());
    }

    private Outcome configureAll(Topic first, TopicSettings settings) {
        if (ReservedNames.lackRoomFor(first.name(), settings, state.table())) {
            return Outcome.TOO_MANY_CARRIERS;
        }
        Outcome outcome = configure(first, settings, Outcome.OK);
        return outcome == Outcome.OK && first.partitioning().isCopyingSettings() ? Outcome.PENDING : outcome;
    }

    /** @param done the outcome once these settings or later ones are in force for the partition */
    private Outcome configure(Topic topic, TopicSettings settings, Outcome done) {
        if (settings.isNewerThan(topic.settings())) {
            if (state.log.isOutOfSpace()) {
                return Outcome.DISK_FULL;
            }
            if (!store.keeping.admits(settings)) {
                return Outcome.NOT_OWNER;
            }
            record(topic, settings);
        }
        return store.keeping.honours(topic) ? done : Outcome.PENDING;
    }

    /** For a partition 0 that has others. It has them visited after one of the {@link Losses}, or if they have yet to learn its count. */
    private void reconcile(Topic first) {
        recount(first, first.partitioning());
    }

    /** The same, in one write with a change of its partitioning. While the count is changing the settings have none: see {@link Siblings}. */
    private void recount(Topic first, Partitioning changed) {
        TopicSettings settings = first.settings();
        boolean mayStore = state.log.formatLevel() >= FormatLevel.SECOND || settings.partitions() > 0;
        TopicSettings counted = settings.withPartitions(
                        mayStore && changed.count() == changed.target() ? changed.count() : 0)
                .raisedTo(state.firstSettingsVersion());
        if (counted.equals(settings) || changed.deleting()) {
            repartition(first, changed);
        } else {
            first.repartition(changed);
            record(first, counted.isNewerThan(settings) ? counted : counted.raisedTo(settings.version() + 1));
        }
    }

    private void record(Topic topic, TopicSettings settings) {
        store.keeping.configure(topic, settings);
        topic.repartition(topic.partitioning().copyingSettings(settings.version()));
        store.amend(topic);
        if (topic.isChanging()) {
            driver.wake();
        }
    }

    private Outcome grow(Topic topic, int target) {
        Partitioning partitioning = topic.partitioning();
        if (target <= partitioning.count() || target < partitioning.target()) {
            return Outcome.ALREADY_EXISTS;
        }
        // Either would move a member to another partition, where its later records could overtake the earlier ones.
        if (!topic.settings().mayBeMember()) {
            return Outcome.IS_FEED;
        }
        Outcome admitted = store.admit(topic.ref(), target - partitioning.target());
        if (admitted == Outcome.OK) {
            recount(topic, partitioning.growingTo(target));
        }
        return admitted;
    }

    private Outcome delete(TopicOrder order, Topic topic) {
        if (order.partition().life() == TopicId.ANY_LIFE) {
            return Outcome.NO_SUCH_TOPIC;
        }
        if (topic.partition() == 0) {
            tickets.deleted(topic.hash());
        }
        if (!awaitsFeed(topic) && topic.partitioning().target() == 1) {
            store.replaceWith(topic.tombstone());
            return Outcome.OK;
        }
        if (state.unfed.owes(topic) && !topic.partitioning().deleting()) {
            // From now on only what the feed lacks is kept.
            topic.deleteBefore(RecordDeletion.END);
        }
        repartition(topic, topic.partitioning().beingDeleted());
        return Outcome.PENDING;
    }

    private boolean awaitsFeed(Topic doomed) {
        state.unfed.lookAt(doomed, environment.clock().nanos());
        return state.unfed.owes(doomed);
    }

    private void repartition(Topic topic, Partitioning changed) {
        if (!changed.equals(topic.partitioning())) {
            topic.repartition(changed);
            store.amend(topic);
            driver.wake();
        }
    }

    private TopicResult performOnMissing(TopicOrder order, long epoch) {
        PartitionRef partition = order.partition();
        if (order.action() == TopicAction.CREATE_PARTITION && !store.keeping.admits(order.settings())) {
            return TopicResult.NOT_OWNER;
        }
        if (partition.index() == 1 && mustWaitAtSecond(order, epoch)) {
            return TopicResult.of(Outcome.PENDING);
        }
        return switch (order.action()) {
            case CHECK, GROW, CONFIGURE, DELETE -> TopicResult.of(Outcome.NO_SUCH_TOPIC);
            case CREATE -> ifCreatable(partition, store.hasRoomForTopic(), () -> create(order, epoch));
            case PREPARE_PARTITION ->
                ifCreatable(
                        partition,
                        hasRoomFor(partition),
                        () -> new TopicResult(
                                Outcome.OK, null, tokens.issue(partition.hash(), epoch), TopicSettings.NONE));
            case CREATE_PARTITION ->
                tokens.redeem(partition.hash(), epoch, order.token())
                        ? ifCreatable(
                                partition, hasRoomFor(partition), () -> add(Topic.created(partition), order.settings()))
                        : TopicResult.NOT_OWNER;
        };
    }

    /** For a missing partition 1. Only a trial is kept from creating it, since a change that has begun can't be taken back. */
    private boolean mustWaitAtSecond(TopicOrder order, long epoch) {
        long hash = order.partition().hash();
        long now = environment.clock().nanos();
        if (order.action() == TopicAction.PREPARE_PARTITION) {
            return !seconds.want(hash, now) && order.partition().life() == TopicId.ANY_LIFE;
        }
        return order.action() == TopicAction.CHECK
                && order.token() == TopicOrder.RELIES_ON_ABSENCE
                && !seconds.vouch(hash, epoch, state.tenures.adoptedAtNanos(hash), now);
    }

    /** An order without a life is a trial, which a node makes before it asks for a topic to be created or to grow. */
    private boolean hasRoomFor(PartitionRef partition) {
        return partition.life() == TopicId.ANY_LIFE ? store.hasRoomForTopic() : store.hasRoomForPromisedPartition();
    }

    private TopicResult ifCreatable(PartitionRef partition, boolean hasRoom, Supplier<TopicResult> creation) {
        if (!store.isOrphanInPlaceOf(partition) && store.twinOf(partition) != null) {
            return TopicResult.of(Outcome.NAME_COLLIDES);
        }
        if (state.log.isOutOfSpace()) {
            return TopicResult.of(Outcome.DISK_FULL);
        }
        return hasRoom ? creation.get() : TopicResult.of(Outcome.TOO_MANY_TOPICS);
    }

    private TopicResult create(TopicOrder order, long epoch) {
        PartitionRef first = order.partition();
        if (order.token() != 0) {
            if (!tickets.canJudge(order.token(), epoch)) {
                return new TopicResult(Outcome.NEEDS_TICKET, null, tickets.issue(epoch), TopicSettings.NONE);
            }
            if (tickets.isOlderThanDeletion(order.token(), epoch, first.hash())) {
                return TopicResult.of(Outcome.NO_SUCH_TOPIC);
            }
        }
        if (ReservedNames.lackRoomFor(first.topic(), order.settings(), state.table())) {
            return TopicResult.of(Outcome.TOO_MANY_CARRIERS);
        }
        if (!store.keeping.admits(order.settings())) {
            return TopicResult.NOT_OWNER;
        }
        Outcome admitted = store.admit(first, order.count());
        if (admitted != Outcome.OK) {
            return TopicResult.of(admitted);
        }
        Topic topic = store.newLife(first);
        topic.repartition(Partitioning.ofNewTopic(order.count()));
        if (topic.isChanging()) {
            driver.wake();
        }
        TopicSettings settings = order.settings().raisedTo(order.count() > 1 ? state.firstSettingsVersion() : 0);
        return add(topic, settings.withPartitions(0));
    }

    private TopicResult add(Topic topic, TopicSettings settings) {
        store.keeping.configure(topic, settings);
        store.replaceWith(topic);
        seconds.created(topic.hash());
        return resultFor(topic, Outcome.OK);
    }

    @Override
    public Table table() {
        return state.table();
    }

    @Override
    public Collection<Topic> changingTopics() {
        return state.topics.changing();
    }

    @Override
    public @Nullable Topic served(PartitionRef first) {
        LocalPartition local = state.partitionOf(first.hash());
        return local != null && local.isServing() ? store.find(first) : null;
    }

    @Override
    public void afterConfirmation(Runnable task) {
        state.log.confirmAfter(environment.clock().nanos());
        state.log.afterDurable(task);
    }

    @Override
    public void finish(Topic first) {
        recount(first, first.partitioning().finished());
    }

    @Override
    public void finishDeleting(Topic doomed) {
        // The driver tries again in its next round.
        if (!awaitsFeed(doomed)) {
            store.amend(doomed.tombstone());
        }
    }
}
