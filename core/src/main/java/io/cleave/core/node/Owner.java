package io.cleave.core.node;

import io.cleave.core.log.Logs;
import io.cleave.core.log.OwnLog;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One incarnation at work: it serves, gives and takes partitions through one log, until it is deposed. */
final class Owner implements Logs.Listener {
    private static final long LOAD_REPORT_NANOS = Duration.ofMillis(950).toNanos();

    final Estate estate;
    final Desk desk;
    private final Surroundings world;
    private final NodeSettings settings;
    private final Checkpointer checkpointer;
    private final Giver giver;
    private final Archives archives;
    private final Taker taker;
    private final Queue<Surveyor> surveyors = new ArrayDeque<>();
    private long loadReportedAtNanos;
    private int milestonesReported;
    private boolean deposed;

    Owner(Incarnation self, Surroundings world, NodeSettings settings) {
        this.world = world;
        this.settings = settings;
        estate = new Estate(
                self,
                new OwnLog(self.logId(), world.logs().open(self.logId(), this), world.clock(), settings.linger()));
        checkpointer = new Checkpointer(estate, world.clock(), settings);
        desk = new Desk(estate, world, new WaitingRoom(estate, 4 * settings.chunkTopics()), checkpointer::cutEntry);
        giver = new Giver(estate, world);
        archives = new Archives(world);
        taker = new Taker(estate, world, checkpointer, archives, settings.chunkTopics());
        loadReportedAtNanos = world.clock().nanos();
    }

    void tableChanged(Table table) {
        estate.follow(table, world.clock().nanos());
        taker.tableChanged();
        giver.tableChanged();
        desk.reconsiderHeld();
    }

    void receive(Address from, Handover message) {
        if (message instanceof Handover.Pull pull) {
            giver.receive(from, pull);
        } else {
            taker.receive((Handover.Chunk) message);
        }
    }

    void mayInherit(Incarnation suspect) {
        archives.readAhead(suspect);
    }

    void survey(Address from, Control.Survey survey) {
        Holding holding = estate.holdingOf(survey.range().first());
        if (holding == null
                || !holding.isServing()
                || !holding.partition().range().contains(survey.range().last())) {
            world.network().send(from, new Control.Surveyed(survey.id(), List.of(), List.of()));
        } else if (surveyors.stream().noneMatch(running -> running.id() == survey.id())) {
            surveyors.add(new Surveyor(
                    from,
                    survey,
                    estate.topics,
                    holding.meter.appendsPerSecond(),
                    world.clock().nanos()));
        }
    }

    /** Does what is due, and returns when to be called again. */
    long step() {
        long now = world.clock().nanos();
        long wakeAt = Math.min(taker.step(desk::reconsiderHeld), desk.serveHeld());
        if (!surveyors.isEmpty() && surveyors.element().step(4 * settings.chunkTopics(), world.network())) {
            surveyors.remove();
        }
        if (checkpointer.dueAtNanos() <= now) {
            estate.log.writeAfter(now);
        }
        if (estate.log.isFull() || estate.log.dueAtNanos() <= now) {
            checkpointer.cutEntry();
        }
        if (checkpointer.dueAtNanos() > now) {
            wakeAt = Math.min(wakeAt, checkpointer.dueAtNanos());
        }
        return surveyors.isEmpty() ? Math.min(wakeAt, estate.log.dueAtNanos()) : now;
    }

    /** Whether a split or a failover is waiting for something that the next heartbeat will say. */
    boolean hasNews() {
        int milestones = milestones();
        milestonesReported = Math.min(milestonesReported, milestones);
        return milestones > milestonesReported;
    }

    Control.Heartbeat heartbeat() {
        milestonesReported = milestones();
        Table table = estate.table();
        return new Control.Heartbeat(
                estate.self,
                table.version(),
                table.ringVersion(),
                estate.log.hasTakenAWrite(),
                estate.log.stalledNanos() / 1_000_000,
                loadsIfDue(),
                taker.adoptions(),
                taker.copies());
    }

    boolean isTaking() {
        return !estate.stages.isEmpty();
    }

    boolean isDeposed() {
        return deposed;
    }

    void depose() {
        if (!deposed) {
            deposed = true;
            estate.log.abandon();
            desk.abandonHeld();
            world.watcher().left(HashRange.ALL);
        }
    }

    @Override
    public void durable(long entries) {
        world.mailbox().execute(() -> {
            if (!deposed) {
                estate.log.durable(entries);
            }
        });
    }

    @Override
    public void fenced() {
        world.mailbox().execute(this::depose);
    }

    private int milestones() {
        return taker.milestones() + (estate.log.hasTakenAWrite() ? 1 : 0);
    }

    private List<Control.PartitionLoad> loadsIfDue() {
        long now = world.clock().nanos();
        List<Control.PartitionLoad> loads = new ArrayList<>();
        if (now - loadReportedAtNanos >= LOAD_REPORT_NANOS) {
            loadReportedAtNanos = now;
            for (Holding holding : estate.holdings()) {
                if (holding.isServing()) {
                    Partition partition = holding.partition();
                    loads.add(holding.meter.report(partition.id(), estate.topics.count(partition.range()), now));
                }
            }
        }
        return loads;
    }
}
