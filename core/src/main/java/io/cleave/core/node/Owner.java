package io.cleave.core.node;

import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.metrics.Timings;
import io.cleave.core.node.carry.Carriers;
import io.cleave.core.node.carry.PromiseRecalls;
import io.cleave.core.node.courier.TransactionCouriers;
import io.cleave.core.node.feed.Feeds;
import io.cleave.core.node.handover.HandoverDestination;
import io.cleave.core.node.handover.HandoverSource;
import io.cleave.core.node.keep.Keeper;
import io.cleave.core.node.keep.RetentionPledger;
import io.cleave.core.node.recovery.Checkpointer;
import io.cleave.core.node.recovery.LogFollower;
import io.cleave.core.node.recovery.ReplayCache;
import io.cleave.core.node.serve.AppendLatencies;
import io.cleave.core.node.serve.EmptyMembers;
import io.cleave.core.node.serve.Grants;
import io.cleave.core.node.serve.GroupRequestHandler;
import io.cleave.core.node.serve.GrowthRoom;
import io.cleave.core.node.serve.HeldRequests;
import io.cleave.core.node.serve.LoadReporter;
import io.cleave.core.node.serve.LoadSurveyor;
import io.cleave.core.node.serve.MemberHandler;
import io.cleave.core.node.serve.NameScanner;
import io.cleave.core.node.serve.OrphanWatch;
import io.cleave.core.node.serve.ParticipantHandler;
import io.cleave.core.node.serve.ProducerMemory;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.serve.TopicOrderHandler;
import io.cleave.core.node.serve.TopicOrdering;
import io.cleave.core.node.serve.TopicStore;
import io.cleave.core.node.serve.TopicTrimmer;
import io.cleave.core.node.serve.TransactorHandler;
import io.cleave.core.node.state.ClusterUptime;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.quota.TopicQuotas;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One incarnation at work: it serves, gives and takes partitions through one log, until it is deposed. */
public final class Owner implements Logs.Listener {
    private static final long LONGEST_SURVEY_REST_NANOS = Duration.ofMillis(2).toNanos();

    private static final long TROUBLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    final OwnerState state;
    public final RequestHandler handler;
    final TopicOrderHandler topics;
    final GroupRequestHandler groups;
    final TransactorHandler transactors;
    final TopicTrimmer trimmer;
    final NameScanner names;
    final LogFollower follower;
    final TopicQuotas quotas;
    final SweepReporter sweeps;
    final RetentionPledger pledger;
    final LoadReporter loads;
    final ClusterUptime uptime;
    final Carriers carriers;
    final MemberHandler members;
    final PromiseRecalls recalls;
    final Feeds feeds;
    final TransactionCouriers couriers;
    private final NodeEnvironment environment;
    private final NodeSettings settings;
    private final Checkpointer checkpointer;
    private final Keeper keeper;
    private final EmptyMembers empties;
    private final Grants grants;
    private final GrowthRoom growth;
    private final ProducerMemory producers;
    private final ParticipantHandler participants;
    private final OrphanWatch orphans;
    private final AppendLatencies latencies;
    private final HandoverSource source;
    private final ReplayCache replayCache;
    private final HandoverDestination destination;
    private final Queue<LoadSurveyor> surveyors = new ArrayDeque<>();
    private long surveyAtNanos = Long.MIN_VALUE;
    private int milestonesReported;
    private long troubleDueNanos = Long.MIN_VALUE;
    private String deliveryTrouble = "";
    private boolean deposed;

    public Owner(Incarnation self, NodeEnvironment environment, NodeSettings settings, NodeLatencies totals) {
        this.environment = environment;
        this.settings = settings;
        state = new OwnerState(
                self,
                new OwnLog(
                        self.logId(),
                        environment.logs().open(self.logId(), this),
                        environment.clock(),
                        settings.linger(),
                        totals.logWrites()));
        checkpointer = new Checkpointer(state, environment.clock(), settings);
        HeldRequests waiting = new HeldRequests(state, 4 * settings.chunkTopics());
        couriers = new TransactionCouriers(state, environment);
        grants = new Grants(state, environment.clock(), couriers.enlists);
        orphans = new OrphanWatch(state, environment.clock(), couriers.inquiries, this::abort);
        latencies = new AppendLatencies(state, totals);
        quotas = new TopicQuotas(self, state.topics, state::servedRanges, environment.network(), environment.clock());
        TopicStore store = new TopicStore(state, environment, settings.memory(), quotas, checkpointer::cutEntry);
        growth = new GrowthRoom(state, environment, settings.memory());
        producers = new ProducerMemory(state, settings.memory(), growth);
        handler = new RequestHandler(state, environment, producers, waiting, store, latencies, grants, this::carry);
        carriers = new Carriers(state, environment, handler, store, settings.relayBytes() / 2);
        feeds = new Feeds(state, environment, handler, store);
        uptime = new ClusterUptime(state, environment);
        TopicOrdering ordering = new TopicOrdering(state, store, uptime, environment.clock());
        recalls = new PromiseRecalls(state, environment, handler, carriers);
        topics = new TopicOrderHandler(state, environment, handler, store, ordering, recalls);
        empties = new EmptyMembers(state, store, topics, recalls);
        members = new MemberHandler(state, environment, handler, store, topics, empties);
        groups = new GroupRequestHandler(
                state,
                environment,
                settings.memory(),
                growth,
                waiting,
                grants,
                orphans::lookAt,
                checkpointer::cutEntry);
        participants = new ParticipantHandler(state, environment, handler, store, groups, grants);
        transactors =
                new TransactorHandler(state, environment, settings, waiting, couriers.ends, checkpointer::cutEntry);
        trimmer = new TopicTrimmer(state, handler, store, ordering, environment.clock());
        keeper = new Keeper(state, environment, settings, store, trimmer, this::lookAfter, this::fenced);
        sweeps = new SweepReporter(state, environment, keeper::report);
        pledger = new RetentionPledger(state, store.keeping, environment.network(), 4 * settings.chunkTopics());
        names = new NameScanner(state, environment, groups, 4 * settings.chunkTopics());
        source = new HandoverSource(state, environment);
        replayCache = new ReplayCache(environment, this::rangesToReplay, this::roomToInherit, settings.unpackedBytes());
        follower = new LogFollower(state, environment, replayCache);
        destination =
                new HandoverDestination(state, environment, checkpointer, replayCache, settings, totals.handOvers());
        loads = new LoadReporter(state, environment.clock().nanos());
    }

    public void tableChanged(Table table) {
        // A new lease holder may have heirs to choose at once, and knows nobody's load.
        if (!table.leader().equals(state.table().leader())) {
            loads.reportAtOnce();
        }
        state.follow(table, environment.clock().nanos());
        checkpointer.followLosses(table);
        latencies.tableChanged();
        paceCheckpoints();
        destination.tableChanged();
        source.tableChanged();
        keeper.tableChanged();
        feeds.tableChanged();
        carriers.tableChanged();
        recalls.tableChanged();
        couriers.tableChanged();
        quotas.tableChanged(table);
        handler.reconsiderHeld();
    }

    public void receive(Address from, Handover message) {
        if (message instanceof Handover.Pull pull) {
            source.receive(from, pull);
        } else {
            destination.receive(message);
        }
    }

    void receive(Address from, Transacted message) {
        if (message instanceof Transacted.Replies replies) {
            couriers.receive(replies);
        } else if (message instanceof Transacted.Ends ends) {
            participants.receive(from, ends);
        } else if (message instanceof Transacted.Enlists enlists) {
            transactors.receive(from, enlists);
        } else if (message instanceof Transacted.Inquiries inquiries) {
            transactors.receive(from, inquiries);
        }
    }

    void mayInherit(Control.Suspected warning) {
        follower.warned(warning);
        replayCache.readAhead(warning.suspect(), warning.ranges());
    }

    public void survey(Address from, Control.Survey survey) {
        LocalPartition local = state.partitionOf(survey.range().first());
        if (local == null
                || !local.isServing()
                || !local.partition().range().contains(survey.range().last())) {
            environment.network().send(from, new Control.Surveyed(survey.id(), List.of(), List.of()));
        } else if (surveyors.stream().noneMatch(running -> running.id() == survey.id())) {
            surveyors.add(new LoadSurveyor(
                    from,
                    survey,
                    state,
                    local.meter.lastReported(),
                    environment.clock().nanos()));
        }
    }

    /** Does what is due, and returns when to be called again. */
    public long step() {
        long now = environment.clock().nanos();
        state.sample.tick(now);
        long wakeAt = Math.min(destination.step(this::adopted), handler.serveHeld());
        wakeAt = Math.min(wakeAt, stepSurvey());
        names.step();
        wakeAt = pledger.step() ? now : wakeAt;
        wakeAt = Math.min(wakeAt, keeper.step(now, handler::isLogBusy));
        wakeAt = Math.min(wakeAt, Math.min(groups.step(), topics.step()));
        wakeAt = Math.min(wakeAt, feeds.step(now));
        wakeAt = Math.min(wakeAt, Math.min(transactors.step(), producers.step(now)));
        wakeAt = Math.min(wakeAt, Math.min(follower.step(now), carriers.step(now)));
        wakeAt = Math.min(wakeAt, Math.min(quotas.step(), uptime.step(now)));
        wakeAt = Math.min(wakeAt, recalls.step(now));
        wakeAt = !handler.isLogBusy() && empties.step(settings.chunkTopics(), now) ? now : wakeAt;
        orphans.step(now);
        growth.step();
        wakeAt = Math.min(wakeAt, Math.min(grants.step(now), couriers.step(now)));
        if (checkpointer.dueAtNanos() <= now) {
            state.log.writeAfter(now);
        }
        if (state.log.isFull() || state.log.dueAtNanos() <= now) {
            checkpointer.cutEntry();
        }
        state.log.checkIfWanted();
        state.topics.packIdleAbove(settings.unpackedBytes());
        if (checkpointer.dueAtNanos() > now) {
            wakeAt = Math.min(wakeAt, checkpointer.dueAtNanos());
        }
        return names.hasWork() ? now : Math.min(wakeAt, state.log.dueAtNanos());
    }

    private void adopted(Partition partition) {
        growth.adopted(partition);
        handler.reconsiderHeld();
        transactors.lookForArrivals();
        producers.adopted();
        if (!partition.isSettled()) {
            environment.watcher().arrived();
        }
    }

    /** Only a hot owner is surveyed, so its appends get the thread for three times as long as each step has taken. */
    private long stepSurvey() {
        if (surveyors.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long began = environment.clock().nanos();
        if (began >= surveyAtNanos) {
            LoadSurveyor surveyor = surveyors.element();
            int stretches = surveyor.stretchesAt(began, surveyAtNanos);
            if (surveyor.step(stretches * 2 * settings.chunkTopics(), environment.network())) {
                surveyors.remove();
            }
            long now = environment.clock().nanos();
            surveyAtNanos = now + Math.min(3 * (now - began), LONGEST_SURVEY_REST_NANOS);
        }
        return surveyAtNanos;
    }

    /** Whether a split or a failover is waiting for something that the next heartbeat will say. */
    public boolean hasNews() {
        int milestones = milestones();
        milestonesReported = Math.min(milestonesReported, milestones);
        return milestones > milestonesReported;
    }

    public Control.Heartbeat heartbeat(int machineBusyPercent, Timings timings) {
        milestonesReported = milestones();
        follower.ownAppendsQueue(
                1000 * timings.strain().queueMicros() - settings.linger().toNanos());
        Table table = state.table();
        long now = environment.clock().nanos();
        boolean loadsDue = loads.isDue(now);
        LoadReporter.Report report = loadsDue ? loads.report(now) : LoadReporter.Report.NONE;
        return new Control.Heartbeat(
                state.self,
                table.version(),
                table.ringVersion(),
                state.log.hasTakenAWrite(),
                state.log.stalledNanos() / 1_000_000,
                report.partitions(),
                report.heaviest(),
                loadsDue ? latencies.report() : List.of(),
                destination.adoptions(),
                destination.copies(),
                settings.memory(),
                new Control.Storage(environment.logs().diskUsage(), state.log.isOutOfSpace(), state.log.laggingNodes()),
                follower.writer(),
                machineBusyPercent,
                timings);
    }

    /** What holds a feed, a carrier or a producer up here, in words for an operator, or nothing. */
    String deliveryTrouble() {
        long now = environment.clock().nanos();
        if (now >= troubleDueNanos) {
            troubleDueNanos = now + TROUBLE_INTERVAL_NANOS;
            deliveryTrouble = Stream.of(feeds.trouble(now), carriers.trouble(now).stream(), producers.trouble(now))
                    .flatMap(each -> each)
                    .collect(Collectors.joining("; "));
        }
        return deliveryTrouble;
    }

    boolean isTaking() {
        return destination.isTaking();
    }

    boolean isDeposed() {
        return deposed;
    }

    public void depose() {
        if (!deposed) {
            deposed = true;
            state.log.abandon();
            handler.abandonHeld();
            carriers.abandon();
            topics.abandon();
            keeper.abandon();
            groups.abandon();
            grants.abandon();
            transactors.abandon();
            environment.watcher().left(HashRange.ALL);
            environment.watcher().deposed();
        }
    }

    @Override
    public void durable(long entries) {
        unlessDeposed(() -> state.log.durable(entries));
    }

    @Override
    public void checked(long checks) {
        unlessDeposed(() -> state.log.checked(checks));
    }

    @Override
    public void full(boolean full) {
        unlessDeposed(() -> {
            state.log.setOutOfSpace(full);
            paceCheckpoints();
        });
    }

    @Override
    public void checkpointWanted(long maxBytes) {
        unlessDeposed(() -> checkpointer.hurry(maxBytes));
    }

    @Override
    public void fenced() {
        environment.mailbox().execute(this::depose);
    }

    private void carry(Topic carrier, Append append, Consumer<Appended> answer) {
        carriers.carry(carrier, append, answer);
    }

    private void lookAfter(Topic topic) {
        carriers.lookAfter(topic);
        feeds.lookAfter(topic);
        orphans.lookAt(topic);
        empties.lookAt(topic);
    }

    private void abort(Transacted.End orphan) {
        participants.end(orphan);
    }

    /** What this node has held before, it can hold again. */
    private long roomToInherit(Incarnation writer) {
        return writer.node() == state.self.node()
                ? Long.MAX_VALUE
                : settings.memory().producerLimitBytes() - state.topicHeapBytes();
    }

    private List<HashRange> rangesToReplay() {
        return destination.rangesToReplay();
    }

    private void unlessDeposed(Runnable task) {
        environment.mailbox().execute(() -> {
            if (!deposed) {
                task.run();
            }
        });
    }

    /** On full disks the reserve must last for a whole retention period, in which expiry needs only a few checkpoints. */
    private void paceCheckpoints() {
        Retention retention = state.table().logRetention();
        checkpointer.setMaxAge(
                state.log.isOutOfSpace()
                        ? retention.longestGrain()
                        : Collections.min(List.of(settings.checkpointAge(), retention.grain())));
    }

    private int milestones() {
        return destination.milestones() + (state.log.hasTakenAWrite() ? 1 : 0);
    }
}
