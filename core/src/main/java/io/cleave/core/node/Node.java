package io.cleave.core.node;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.load.Delivery;
import io.cleave.core.log.OwnLog;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.metrics.NodeStatus;
import io.cleave.core.metrics.StageMeter;
import io.cleave.core.metrics.Timings;
import io.cleave.core.node.serve.Crowding;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.serve.RingFetcher;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.relay.RelayReceiver;
import io.cleave.core.relay.Relaying;
import io.cleave.core.relay.Relays;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.OlderBuilds;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.transaction.TransactionBroker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's state machine. It joins, is an {@link Owner} until the table evicts it or its log is fenced, and joins again
 * with nothing.
 *
 * <p>One thread makes every call, and calls {@link #tick} after each batch of other calls and mailbox tasks.
 */
public final class Node implements Broker, GroupBroker, Relaying, RelayReceiver.Owner {
    private static final long BRISK_HEARTBEAT_NANOS = Duration.ofMillis(200).toNanos();

    private static final int OUT_OF_TOUCH_HEARTBEATS = 3;

    private final NodeInfo info;
    private final NodeSettings settings;
    private final NodeEnvironment environment;
    private final RingFetcher catchUp;
    private final NodeLatencies latencies = new NodeLatencies();
    private final StageMeter stages;
    private final Relays relays;
    private Table table = Table.UNSEEDED;
    private @Nullable Owner owner;
    private Map<Long, Long> acknowledgedBefore = Map.of();
    private long run;
    private long highestFence;
    private long heartbeatNanos = BRISK_HEARTBEAT_NANOS;
    private long nextHeartbeatNanos;
    private long heardFromCoordinatorNanos;
    private int machineBusyPercent;
    private boolean leaving;
    private boolean toldOfNoDestinations;
    private Incarnation lastOwn = Incarnation.NONE;
    private String lastDeferral = "";
    private volatile String feedTrouble = "";
    private volatile Set<Long> knownCarriers = Set.of();

    public Node(NodeInfo info, NodeSettings settings, NodeEnvironment environment) {
        this.info = info;
        this.settings = settings;
        this.environment = environment;
        catchUp = new RingFetcher(environment);
        stages = new StageMeter(latencies, environment.clock());
        run = environment.random().nextLong();
        relays = new Relays(settings, environment, run, latencies, this);
        nextHeartbeatNanos = environment.clock().nanos();
        heardFromCoordinatorNanos = nextHeartbeatNanos;
    }

    @Override
    public Table table() {
        return table;
    }

    @Override
    public Optional<Incarnation> incarnation() {
        Owner current = owner();
        return current == null ? Optional.empty() : Optional.of(current.state.self);
    }

    /** Whether it has an incarnation whose log has taken a write. */
    public boolean isWritable() {
        Owner current = owner();
        return current != null && current.state.log.hasTakenAWrite();
    }

    public NodeStatus status() {
        Owner current = owner();
        if (current == null) {
            return new NodeStatus(false, false, leaving, false, 0);
        }
        OwnLog log = current.state.log;
        boolean owns = !current.state.servedRanges().isEmpty();
        return new NodeStatus(log.hasTakenAWrite(), owns, leaving, log.isOutOfSpace(), log.stalledNanos() / 1_000_000);
    }

    /** Unlike the rest, any thread may call this. */
    public NodeLatencies latencies() {
        return latencies;
    }

    public StageMeter stages() {
        return stages;
    }

    /** What holds a feed up here, in words for an operator, or nothing. Any thread may call this too. */
    public String feedTrouble() {
        return feedTrouble;
    }

    @Override
    public boolean isKnownCarrier(long hash) {
        return !knownCarriers.isEmpty() && knownCarriers.contains(hash);
    }

    /** For what its thread asks between two turns. Null while it has no incarnation. */
    public @Nullable RequestHandler handler() {
        Owner current = owner();
        return current == null ? null : current.handler;
    }

    public Crowding crowding() {
        Owner current = owner();
        return current == null ? Crowding.NONE : current.handler.crowding();
    }

    /** Whether the coordinator that it knows of has stopped answering, so that the store should be asked for news. */
    public boolean isOutOfTouch() {
        return environment.clock().nanos() - heardFromCoordinatorNanos
                > OUT_OF_TOUCH_HEARTBEATS * Math.max(BRISK_HEARTBEAT_NANOS, heartbeatNanos);
    }

    /**
     * The other process that has joined under this node's id since this one did, if any. This one must then stop for
     * good: its bookie would vouch for ledgers that were written to the other's.
     */
    public Optional<NodeInfo> displacedBy() {
        return Optional.ofNullable(table.member(info.id()))
                .filter(listed -> !lastOwn.equals(Incarnation.NONE)
                        && !listed.incarnation().equals(lastOwn))
                .map(Member::info);
    }

    /** For its heartbeats, by which the coordinator keeps new load off busy machines. */
    public void setMachineBusyPercent(int percent) {
        machineBusyPercent = percent;
    }

    /** Asks for its partitions to be handed over, and never joins again. It serves them until they are. */
    public void leave() {
        leaving = true;
        nextHeartbeatNanos = environment.clock().nanos();
    }

    /** Whether a leaving node has nothing more to wait for: it has been seen off, or nobody is there to do so. */
    public boolean mayStop() {
        return leaving && (owner() == null || toldOfNoDestinations || isOutOfTouch());
    }

    public void tableChanged(Table newer) {
        if (newer.version() <= table.version()) {
            return;
        }
        if (!newer.leader().equals(table.leader())) {
            nextHeartbeatNanos = environment.clock().nanos();
        }
        table = newer;
        highestFence = Math.max(highestFence, table.leader().fence());
        Member listed = table.member(info.id());
        Owner current = owner();
        if (current != null && !table.isLive(current.state.self)) {
            current.depose();
        } else if (current == null && listed != null && listed.run() == run) {
            begin(listed);
        }
        current = owner();
        if (current != null) {
            current.tableChanged(table);
        }
    }

    public void receive(Address from, Message message) {
        Owner current = owner();
        if (message instanceof Control.LookAt look && acceptsFence(from, look.fence())) {
            heardFromCoordinatorNanos = environment.clock().nanos();
            relays.advisor.avoid(look.slowNodes());
            if (current != null) {
                current.state.log.avoid(look.slowNodes());
            }
            heartbeatNanos = TimeUnit.MILLISECONDS.toNanos(Control.LookAt.heartbeatMsFor(look.nodeTimeoutMs()));
            relays.advisor.setMeanAppends(look.meanAppends());
            if (look.version() > table.version()) {
                environment.network().send(from, new Gossip.Behind(table.version()));
            }
        } else if (message instanceof Control.Survey survey && acceptsFence(from, survey.fence()) && current != null) {
            current.survey(from, survey);
        } else if (message instanceof Control.JoinDeferred deferred
                && !deferred.why().equals(lastDeferral)) {
            lastDeferral = deferred.why();
            environment.events().accept("can't join yet: " + deferred.why());
        } else if (message instanceof Control.NoDestinations answer && current != null) {
            toldOfNoDestinations |= answer.leaver().equals(current.state.self);
        } else if (message instanceof Control.RetentionPoll poll && current != null) {
            current.pledger.receive(from, poll);
        } else if (message instanceof Control.Shed order) {
            if (!environment.logs().shed(order.taker(), order.lackingBytes(), order.roomBytes())) {
                environment.network().send(from, new Control.NothingToShed(info.id(), order.taker()));
            }
        } else if (message instanceof Control.Suspected warning && current != null) {
            current.mayInherit(warning);
        } else if (message instanceof Control.Follow order && current != null) {
            current.follower.follow(order);
        } else if (message instanceof Handover handover && current != null) {
            if (handover instanceof Handover.Pull pull) {
                relays.advisor.destinationHeard(
                        pull.destination(),
                        pull.destinationNanos(),
                        environment.clock().nanos());
            }
            current.receive(from, handover);
        } else if (message instanceof Relayed relayed) {
            if (current != null && relayed instanceof Relayed.Requests requests) {
                current.state.topics.prefetch(requests.appends());
            }
            relays.receive(from, relayed);
        } else if (message instanceof Quotas.TopicGrants grants && current != null) {
            current.quotas.receive(grants);
        } else if (message instanceof Directory.ListTopics question) {
            if (current == null) {
                environment.network().send(from, question.refusal());
            } else {
                current.names.receive(from, question);
            }
        } else if (current != null) {
            OwnersMail.deliver(current, from, message, this::heardOfRing);
        }
    }

    /** Does what is due, and returns when it must be called again at the latest. */
    public long tick() {
        Owner current = owner();
        long wakeAt = Math.min(relays.sender.step(), current == null ? Long.MAX_VALUE : current.step());
        long now = environment.clock().nanos();
        if (current != null) {
            relays.advise(current.state.self, now);
        }
        if (now >= nextHeartbeatNanos || (current != null && current.hasNews())) {
            // A copy is resumed from its last report, so that mustn't be old.
            boolean copying = current != null && current.isTaking();
            nextHeartbeatNanos = now + (copying ? Math.min(BRISK_HEARTBEAT_NANOS, heartbeatNanos) : heartbeatNanos);
            if (table.leader().fence() > 0) {
                report(current);
            }
        }
        return Math.min(Math.min(wakeAt, catchUp.step(table)), stages.running(now, nextHeartbeatNanos));
    }

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        append(ringVersion, environment.clock().nanos(), appends, answer);
    }

    /** @param arrivedAtNanos when the request reached this process, from which its latency is measured */
    public void append(long ringVersion, long arrivedAtNanos, List<Append> appends, Consumer<List<Appended>> answer) {
        RequestHandler handler = handlerFor(ringVersion);
        if (handler == null) {
            answer.accept(Collections.nCopies(appends.size(), RequestHandler.REFUSED_APPEND));
        } else {
            relays.advisor.count(appends);
            handler.append(ringVersion, arrivedAtNanos, appends, answer);
        }
    }

    @Override
    public Relayed.Advice advice() {
        return owner() == null ? Relayed.Advice.DIRECT : relays.advisor.advice();
    }

    @Override
    public void relay(Relayed.Request request, Consumer<Relaying.Answer> answer) {
        relays.sender.add(request, table, answer);
    }

    @Override
    public void readState(
            long ringVersion,
            long askedAtNanos,
            List<PartitionRef> partitions,
            Consumer<List<TopicStateResult>> answer) {
        RequestHandler handler = handlerFor(ringVersion);
        if (handler == null) {
            answer.accept(Collections.nCopies(partitions.size(), RequestHandler.REFUSED_LOOK));
        } else {
            handler.readState(ringVersion, askedAtNanos, partitions, answer);
        }
    }

    @Override
    public void delivered(List<Delivery> deliveries) {
        Owner current = owner();
        if (current != null) {
            current.loads.delivered(deliveries);
        }
    }

    @Override
    public void manage(List<TopicOrder> orders, Consumer<List<TopicResult>> answer) {
        for (TopicOrder order : orders) {
            if (order.action() == TopicAction.DELETE) {
                relays.receiver.deleting(order.partition().hash());
            }
        }
        Owner current = owner();
        if (current == null) {
            answer.accept(Collections.nCopies(orders.size(), TopicResult.NOT_OWNER));
        } else {
            current.topics.manage(orders, answer);
        }
    }

    @Override
    public void listPartitions(long firstHash, Consumer<PartitionPage> answer) {
        Owner current = owner();
        answer.accept(current == null ? PartitionPage.EMPTY : current.trimmer.partitionsFrom(firstHash));
    }

    @Override
    public void deleteRecords(
            long ringVersion, List<RecordDeletion> deletions, Consumer<List<TopicStateResult>> answer) {
        Owner current = ownerFor(ringVersion);
        if (current == null) {
            answer.accept(Collections.nCopies(deletions.size(), RequestHandler.REFUSED_LOOK));
        } else {
            current.trimmer.deleteRecords(ringVersion, deletions, answer);
        }
    }

    @Override
    public <R> void coordinate(long ringVersion, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
        Owner current = owner();
        if (current == null) {
            answer.accept(request.failure(GroupError.NOT_COORDINATOR));
        } else {
            current.groups.coordinate(ringVersion, request, written, answer);
        }
    }

    @Override
    public <R> void change(long ringVersion, ClientsChange<R> change, Written written, Consumer<Optional<R>> answer) {
        Owner current = owner();
        if (current == null) {
            answer.accept(Optional.of(change.request().failure(GroupError.NOT_COORDINATOR)));
        } else {
            current.groups.change(ringVersion, change, written, answer);
        }
    }

    @Override
    public void listGroups(Consumer<Optional<GroupList>> answer) {
        Owner current = owner();
        if (current == null) {
            answer.accept(Optional.empty());
        } else {
            current.groups.list(answer);
        }
    }

    public TransactionBroker transactors() {
        Owner current = owner();
        return current == null ? new NoTransactors() : current.transactors;
    }

    private @Nullable RequestHandler handlerFor(long ringVersion) {
        Owner current = ownerFor(ringVersion);
        return current == null ? null : current.handler;
    }

    private @Nullable Owner ownerFor(long ringVersion) {
        heardOfRing(ringVersion);
        return owner();
    }

    private void heardOfRing(long ringVersion) {
        if (ringVersion > table.ringVersion()) {
            catchUp.shown(ringVersion);
        }
    }

    /** By log id, how many entries this node has taken for durable, in its present log and in the one before. */
    public Map<Long, Long> acknowledged() {
        Owner current = owner();
        Map<Long, Long> entries = new TreeMap<>(acknowledgedBefore);
        if (current != null) {
            entries.put(current.state.self.logId(), current.state.log.entriesDurable());
        }
        return entries;
    }

    private @Nullable Owner owner() {
        if (owner != null && owner.isDeposed()) {
            environment
                    .events()
                    .accept("incarnation " + owner.state.self
                            + (leaving ? " has left" : " was deposed; joining again"));
            acknowledgedBefore = Map.of(owner.state.self.logId(), owner.state.log.entriesDurable());
            owner = null;
            nextHeartbeatNanos = environment.clock().nanos();
        }
        return owner;
    }

    private void begin(Member listed) {
        // Each request to join is good for one incarnation, even one that was evicted before we heard of it.
        run = environment.random().nextLong();
        lastOwn = listed.incarnation();
        if (listed.live()) {
            environment.events().accept("joined as " + listed.incarnation());
            if (!listed.info().zone().equals(info.zone())) {
                environment.events().accept("node.zone has no effect until the format level is raised to 3");
            }
            owner = new Owner(listed.incarnation(), environment, settings, latencies);
            knownCarriers = owner.carriers.known;
        }
    }

    private void report(@Nullable Owner current) {
        Address coordinator = table.leader().peer();
        feedTrouble = current == null ? "" : current.deliveryTrouble();
        if (current != null) {
            long now = environment.clock().nanos();
            Timings timings = stages.report(current.state.log.copyRoundTrips(), relays.advisor.roundTrips(now));
            relays.advisor.setHot(
                    () -> current.loads.hotRanges(now), timings.stages().queueMicros());
            environment.network().send(coordinator, current.heartbeat(machineBusyPercent, timings));
            current.sweeps.report();
            if (leaving) {
                environment.network().send(coordinator, new Control.Leaving(current.state.self));
            }
            if (table.formatLevel() >= FormatLevel.THIRD
                    && !table.zoneOf(info.id()).equals(info.zone())) {
                environment.network().send(coordinator, new Control.InZone(current.state.self, info.zone()));
            }
        } else if (!leaving && displacedBy().isEmpty()) {
            environment.network().send(coordinator, joinRequest());
        }
    }

    private Control joinRequest() {
        Member listed = table.member(info.id());
        var join = new Control.Join(info, run, listed == null ? Incarnation.NONE : listed.incarnation());
        return OlderBuilds.liveIn(table).isEmpty() ? join : new Control.JoinAfterOlderBuilds(join);
    }

    private boolean acceptsFence(Address from, long fence) {
        if (fence < highestFence) {
            environment.network().send(from, new Control.StaleFence(fence, highestFence));
            return false;
        }
        highestFence = fence;
        return true;
    }
}
