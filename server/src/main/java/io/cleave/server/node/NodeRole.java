package io.cleave.server.node;

import io.cleave.client.net.SystemClock;
import io.cleave.core.Invariant;
import io.cleave.core.node.Node;
import io.cleave.core.node.NodeSettings;
import io.cleave.core.node.Rehearsal;
import io.cleave.core.node.Surroundings;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Records;
import io.cleave.core.ring.Address;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.ProcessContext;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.kafka.KafkaFront;
import io.cleave.server.log.BookieLogs;
import io.cleave.server.log.bookie.BookieHost;
import io.cleave.server.log.upkeep.Retention;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Node} to its bookie, its logs, its peers and its clients. */
public final class NodeRole implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRole.class);
    private static final int MAX_QUEUED_MESSAGES = 1024;

    /** After its eviction, for the others' logs to move off its bookie and for clients to be sent on their way. */
    private static final Duration LINGER = Duration.ofMillis(300);

    private final ProcessContext process;
    private final NodeThread thread;
    private final Semaphore messageRoom = new Semaphore(MAX_QUEUED_MESSAGES);
    private final ThreadPoolExecutor background = new ThreadPoolExecutor(
            2, 2, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), task -> new Thread(task, "node-background"));
    private final BookieHost bookie;
    private final BookieLogs logs;
    private final KafkaFront front;
    private final Node node;
    private final CompletableFuture<Boolean> seenOff = new CompletableFuture<>();
    private boolean bookieAdmitted;
    private boolean readsToRehearse;

    private NodeRole(ProcessContext process) {
        this.process = process;
        Config config = process.config();
        NodeInfo info = config.nodeInfo();
        readsToRehearse = !config.flag(Setting.SMALL);
        thread = new NodeThread(config.duration(Setting.LOG_LINGER));
        background.allowCoreThreadTimeOut(true);
        bookie = BookieHost.start(config);
        logs = new BookieLogs(config, process.store(), process.tables()::current);
        front = new KafkaFront(process, thread, logs);
        Surroundings world = new Surroundings(
                process.peers(),
                logs,
                SystemClock.INSTANCE,
                new SplittableRandom(new SecureRandom().nextLong()),
                task -> thread.post(unused -> task.run()),
                background,
                front,
                line -> background.execute(() -> LOG.info(line)));
        node = new Node(
                info,
                NodeSettings.of(
                        config.duration(Setting.LOG_LINGER),
                        Retention.of(config).grain()),
                world);
    }

    public static NodeRole start(ProcessContext process) {
        NodeRole role = new NodeRole(process);
        process.peers().on(Control.LookAt.class, role::deliver);
        process.peers().on(Control.Survey.class, role::deliver);
        process.peers().on(Control.NoTakers.class, role::deliver);
        process.peers().on(Control.Suspected.class, role::deliver);
        process.peers().on(Handover.class, role::deliver);
        process.peers().on(Records.class, role.logs.startBulkReads(role.bookie, process.peers()));
        process.tables().onChange(table -> role.thread.post(node -> node.tableChanged(table)));
        process.tables().onChange(role.logs::prepareForReaders);
        role.front.start();
        role.logs.startRepair();
        role.logs.startScrub(role.bookie);
        role.logs.startRetention(role.bookie);
        role.thread.start(role.node, role::afterTick);
        if (!process.config().flag(Setting.SMALL)) {
            role.background.execute(() -> Invariant.check(Rehearsal.play(), "a rehearsed split lost an append"));
        }
        return role;
    }

    /** Returns once its partitions are elsewhere, or it is clear that they can't be. What is left fails over. */
    public void handOver() throws InterruptedException {
        Duration patience = process.config().duration(Setting.STOP_PATIENCE);
        thread.post(Node::leave);
        if (seenOff.completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join()) {
            Thread.sleep(LINGER.toMillis());
        } else {
            LOG.info(
                    "stops without handing over: no lease holder answers, too few nodes stay, or {} ran out",
                    Setting.STOP_PATIENCE.key());
        }
    }

    private void deliver(Address from, Message message) {
        if (messageRoom.tryAcquire()) {
            thread.post(unused -> {
                messageRoom.release();
                node.receive(from, message);
            });
        }
    }

    private void afterTick() {
        // A node that lived on without its bookie would hide the loss of its copies from repair.
        Invariant.check(bookie.isRunning(), "the bookie has stopped, most likely because its disk failed or is full");
        if (!bookieAdmitted) {
            node.incarnation().ifPresent(first -> {
                bookie.admit(first.joinedAt());
                bookieAdmitted = true;
            });
        }
        if (readsToRehearse && node.isWritable()) {
            readsToRehearse = false;
            node.incarnation().ifPresent(self -> background.execute(() -> logs.rehearseReads(self.logId())));
        }
        if (node.mayStop()) {
            seenOff.complete(node.incarnation().isEmpty());
        }
        if (node.isOutOfTouch()) {
            process.tables().refresh();
        }
    }

    @Override
    public void close() {
        front.close();
        thread.close();
        logs.close();
        bookie.close();
    }
}
