package io.cleave.server.node;

import io.cleave.common.SystemClock;
import io.cleave.core.Invariant;
import io.cleave.core.lifecycle.PartitionDriver;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.node.Node;
import io.cleave.core.node.Opening;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.warmup.JitWarmup;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.ring.Address;
import io.cleave.core.table.EngineKind;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Retention;
import io.cleave.core.topic.TopicMemory;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.kafka.KafkaFront;
import io.cleave.server.kafka.common.KafkaBatchFormat;
import io.cleave.server.kafka.memory.AppendGate;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.log.NodeLogs;
import io.cleave.server.log.NoteSender;
import io.cleave.server.log.WriterWitness;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Monitored;
import io.cleave.server.metrics.Samples;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.IntervalLimiter;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Node} to its logs, its peers and its clients. */
public final class NodeRole implements Monitored, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRole.class);
    private static final Duration MAX_WARMUP_DELAY = Duration.ofMinutes(10);
    private static final Duration IDLE_ANSWER_AFTER = Duration.ofMillis(800);
    private static final int MAX_QUEUED_MESSAGES = 1024;

    /** The warm-up's own nodes and topics take tens of megabytes, which the limit on topics doesn't count. */
    private static final long MIN_HEAP_FOR_WARMUP = 256L << 20;

    /** After its eviction, for the others' logs to move off its bookie and for clients to be sent on their way. */
    private static final Duration LINGER = Duration.ofMillis(300);

    private final ProcessContext process;
    private final NodeThread thread;
    private final Semaphore messageRoom = new Semaphore(MAX_QUEUED_MESSAGES);
    private final Semaphore relayedRoom = new Semaphore(MAX_QUEUED_MESSAGES);
    private final ThreadPoolExecutor background = new ThreadPoolExecutor(
            2, 2, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), task -> new Thread(task, "node-background"));
    private final NodeLogs logs;
    private final WriterWitness witness;
    private final KafkaFront front;
    private final Node node;
    private final NodeMonitor monitor;
    private final EndOffsets endOffsets;
    private final GroupLagMonitor groupLag;
    private final CompletableFuture<Boolean> seenOff = new CompletableFuture<>();
    private final MachineCpu machineCpu = new MachineCpu();
    private final IntervalLimiter machineSamples = new IntervalLimiter(Duration.ofSeconds(3));
    private final Opening opening = new Opening(SystemClock.INSTANCE);

    /** Known once the node lets clients in. */
    private final CompletableFuture<Duration> hush;

    private final boolean measuresMachine;
    private Runnable witnessQuestion = () -> {};
    private boolean isOpen;
    private boolean joined;
    private boolean warmupReadsLeft;
    private List<Integer> lastRelays = List.of();

    private NodeRole(ProcessContext process) {
        this.process = process;
        Config config = process.config();
        NodeInfo info = config.nodeInfo(process.peers().self().disk());
        warmupReadsLeft = !config.flag(Setting.SMALL);
        // No client waits for a node that has never been in a cluster.
        isOpen = process.identity().wasNew();
        hush = isOpen ? CompletableFuture.completedFuture(Duration.ZERO) : new CompletableFuture<>();
        measuresMachine = !isOnLoopback(config);
        AppendGate gate = new AppendGate();
        thread = new NodeThread(config.duration(Setting.LOG_LINGER), gate);
        background.allowCoreThreadTimeOut(true);
        logs = process.logEngine().forNode(process.store(), process.tables()::current, thread.loop());
        witness = new WriterWitness(
                config.dataDir(),
                process.store(),
                process.tables()::current,
                new NoteSender(info.id(), process.peers(), SystemClock.INSTANCE));
        front = new KafkaFront(process, thread, thread, thread, thread, gate, logs.logs());
        NodeEnvironment environment = new NodeEnvironment(
                this::sendForNode,
                logs.logs(),
                SystemClock.INSTANCE,
                new SplittableRandom(new SecureRandom().nextLong()),
                task -> thread.post(unused -> task.run()),
                background,
                front,
                line -> background.execute(() -> LOG.info(line)),
                new KafkaBatchFormat());
        NodeSettings settings = NodeSettings.of(config.duration(Setting.LOG_LINGER), Retention.DEFAULT.grain())
                .withMemory(TopicMemory.ofHeap(Runtime.getRuntime().maxMemory()))
                .withRelayAbove(relayAbove(config))
                .withRelayBytes(Limits.ofThisMachine(config.flag(Setting.SMALL)).relayedRequestBytes());
        boolean hasPacks = config.logEngine() == EngineKind.BUILTIN;
        node = new Node(info, settings.withRewrites(settings.rewrites().withPacks(hasPacks)), environment);
        logs.showDiskTo(node.stages());
        node.stages().watchCpu(new ProcessCpu()::busyPercent);
        monitor = new NodeMonitor(node, gate);
        endOffsets = new EndOffsets(thread, process.peers(), process.tables()::current);
        groupLag = new GroupLagMonitor(
                thread,
                endOffsets::read,
                Executors.newSingleThreadExecutor(new DefaultThreadFactory("group-lag", true)));
    }

    /** A cluster on the loopback address is one machine, where relays spare it no packet and only cost it CPU. */
    private static int relayAbove(Config config) {
        return isOnLoopback(config) && !config.given().containsKey(Setting.RELAY_ABOVE)
                ? 0
                : config.number(Setting.RELAY_ABOVE);
    }

    private static boolean isOnLoopback(Config config) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(
                config.nodeInfo().peer().host());
        return literal != null && literal.isLoopbackAddress();
    }

    public static NodeRole start(ProcessContext process) {
        NodeRole role = new NodeRole(process);
        process.peers().on(Control.LookAt.class, role::deliver);
        process.peers().on(Control.Survey.class, role::deliver);
        process.peers().on(Control.RetentionPoll.class, role::deliver);
        process.peers().on(Control.NoDestinations.class, role::deliver);
        process.peers().on(Control.JoinDeferred.class, role::deliver);
        process.peers().on(Control.Suspected.class, role::deliver);
        process.peers().on(Control.Follow.class, role::deliver);
        process.peers().on(Control.Shed.class, role::deliver);
        process.peers().on(Handover.class, role::deliver);
        process.peers().on(Quotas.TopicGrants.class, role::deliver);
        process.peers().on(Relayed.class, role::deliverAppends);
        process.peers().on(Fed.class, role::deliverAppends);
        process.peers().on(Carried.class, role::deliverAppends);
        process.peers().on(Transacted.class, role::deliverAppends);
        process.peers().on(Directory.ListTopics.class, role::deliver);
        process.peers().on(Directory.AskUptime.class, role::deliver);
        process.peers().on(Directory.Uptime.class, role::deliver);
        process.peers().on(Directory.Managed.class, (from, answer) -> {
            if (PartitionDriver.isForDriver(answer)) {
                role.deliver(from, answer);
            }
        });
        process.peers().on(Directory.class, role.endOffsets::receive);
        process.peers()
                .on(
                        Directory.ListLags.class,
                        (from, question) -> role.groupLag
                                .answer(question)
                                .ifPresent(lags -> process.peers().send(from, lags)));
        process.tables()
                .onChange(new OlderBuildWatch(process.config().nodeInfo().id())::tableChanged);
        process.tables().onChange(table -> role.thread.post(node -> node.tableChanged(table)));
        role.logs.start(process.peers(), process.tables());
        role.front.start(role.isOpen);
        role.thread.start(role.node, role::afterTick);
        process.store().trust().onDismissal(role::stopAcknowledging);
        process.peers().on(Directory.LogNote.class, (from, sent) -> role.witness.keep(sent.note()));
        role.witness.start(role::acknowledged);
        if (!process.config().flag(Setting.SMALL) && Runtime.getRuntime().maxMemory() >= MIN_HEAP_FOR_WARMUP) {
            Thread warmup = new Thread(role::warmUp, "node-warmup");
            warmup.setDaemon(true);
            warmup.start();
        }
        return role;
    }

    /** It takes seconds of CPU, which a machine whose nodes are all working off an outage's backlog doesn't have. */
    private void warmUp() {
        try {
            Thread.sleep(hush.join().toMillis());
            new MachineCpu().awaitSpare(MAX_WARMUP_DELAY);
            Invariant.check(JitWarmup.play(), "the warm-up's split lost an append");
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns once its partitions are elsewhere, or it is clear that they can't be. What is left fails over. */
    public void handOver() throws InterruptedException {
        Duration timeout = process.config().duration(Setting.STOP_TIMEOUT);
        thread.post(Node::leave);
        if (seenOff.completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            Thread.sleep(LINGER.toMillis());
        } else {
            LOG.info(
                    "stops without handing over: no lease holder answers, too few nodes stay, or {} ran out",
                    Setting.STOP_TIMEOUT.key());
        }
        front.finishWithClients();
    }

    public boolean diskHangs() {
        return logs.diskHangs();
    }

    public ExpiryTrouble expiryTrouble() {
        return logs.expiryTrouble();
    }

    public int lossReports() {
        return witness.reports();
    }

    public TurnedAway turnedAway() {
        return front.turnedAway();
    }

    public String feedTrouble() {
        return node.feedTrouble();
    }

    public LatencyTotal logWriteLatencies() {
        return node.latencies().logWrites();
    }

    /** Runs a task on the node's thread. */
    public void execute(Runnable task) {
        thread.post(unused -> task.run());
    }

    @Override
    public Optional<String> readinessProblem() {
        return monitor.readinessProblem()
                .map(problem -> process.store().trust().obstacle().orElse(problem));
    }

    @Override
    public void collect(Samples samples) {
        monitor.collect(samples);
        groupLag.collect(samples);
        front.collect(samples);
        logs.collect(samples);
        samples.add(Metric.LOSS_REPORTS, witness.reports());
    }

    /** The node knows nothing of connections. */
    private void sendForNode(Address to, Message message) {
        process.peers()
                .send(
                        to,
                        message instanceof Control.Leaving leaving
                                ? new Control.Leaving(leaving.from(), front.hasClientsToSendAway())
                                : message);
    }

    private void deliver(Address from, Message message) {
        if (messageRoom.tryAcquire()) {
            thread.post(unused -> {
                messageRoom.release();
                node.receive(from, message);
            });
        }
    }

    /** Relayed and carried appends are clients' load, so they neither go ahead of a hand-over nor take its room. */
    private void deliverAppends(Address from, Message message) {
        if (relayedRoom.tryAcquire()) {
            thread.postRelayed(message, unused -> {
                relayedRoom.release();
                node.receive(from, message);
            });
        }
    }

    private void stopAcknowledging() {
        thread.stopNode();
        // It may be in the middle of a turn.
        CompletableFuture.runAsync(() -> {}, thread.loop()).join();
    }

    /** An idle node answers only now and then, which spares both threads most of their wake-ups. */
    private CompletableFuture<Map<Long, Long>> acknowledged(Map<Long, Long> known) {
        CompletableFuture<Map<Long, Long>> answer = new CompletableFuture<>();
        long askedAt = System.nanoTime();
        thread.post(unused -> witnessQuestion = () -> {
            Map<Long, Long> now = node.acknowledged();
            if (!now.equals(known) || System.nanoTime() - askedAt > IDLE_ANSWER_AFTER.toNanos()) {
                witnessQuestion = () -> {};
                answer.complete(now);
            }
        });
        return answer;
    }

    /** The rehearsal's logs are in memory, so a hand-over's pause would otherwise be the first to run this code. */
    private void warmUpLogs(long ownLog) {
        var unused = logs.logs().knownStarts();
        logs.logs().learn(KnownStarts.NONE);
        logs.warmUp(ownLog);
    }

    private void sampleMachine() {
        int percent = machineCpu.busyPercent();
        thread.post(unused -> node.setMachineBusyPercent(percent));
    }

    private void afterTick() {
        front.runsAs(node.incarnation().orElse(Incarnation.NONE));
        if (!isOpen && opening.isDue(node)) {
            isOpen = true;
            front.open();
            hush.complete(opening.hush());
        }
        logs.checkHealth();
        monitor.afterTick();
        witnessQuestion.run();
        if (measuresMachine && machineSamples.isDue()) {
            background.execute(this::sampleMachine);
        }
        node.displacedBy().ifPresent(other -> {
            throw new ConfigException(("the process at %s has joined with this one's node.id, %d, so this one stops."
                            + " Run one process for each node.id; nothing in this data.dir has been deleted")
                    .formatted(other.peer(), other.id()));
        });
        if (!joined) {
            node.incarnation().ifPresent(first -> {
                logs.joined(first);
                joined = true;
            });
        }
        if (warmupReadsLeft && node.isWritable()) {
            warmupReadsLeft = false;
            node.incarnation().ifPresent(self -> background.execute(() -> warmUpLogs(self.logId())));
        }
        List<Integer> relays = node.advice().relays();
        if (relays.isEmpty() != lastRelays.isEmpty()) {
            background.execute(() -> LOG.info(
                    relays.isEmpty()
                            ? "takes appends directly again"
                            : "has many writers, and sends them through the relays " + relays));
        }
        lastRelays = relays;
        if (node.mayStop()) {
            seenOff.complete(node.incarnation().isEmpty());
        }
        if (node.isOutOfTouch()) {
            process.tables().refresh();
        }
    }

    @Override
    public void close() {
        witness.close();
        front.close();
        thread.stopNode();
        logs.close();
        thread.close();
    }
}
