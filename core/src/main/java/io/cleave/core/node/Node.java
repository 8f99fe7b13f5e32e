package io.cleave.core.node;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's state machine. It joins, is an {@link Owner} until the table evicts it or its log is fenced, and joins again
 * with nothing.
 *
 * <p>One thread makes every call, and calls {@link #tick} after each batch of other calls and mailbox tasks.
 */
public final class Node implements Broker {
    private static final long BRISK_HEARTBEAT_NANOS = Duration.ofMillis(200).toNanos();
    private static final long SLOWEST_HEARTBEAT_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int HEARTBEATS_PER_TIMEOUT = 5;
    private static final int OUT_OF_TOUCH_HEARTBEATS = 3;

    private final NodeInfo info;
    private final NodeSettings settings;
    private final Surroundings world;
    private final CatchUp catchUp;
    private Table table = Table.UNSEEDED;
    private @Nullable Owner owner;
    private long run;
    private long highestFence;
    private long heartbeatNanos = BRISK_HEARTBEAT_NANOS;
    private long nextHeartbeatNanos;
    private long heardFromCoordinatorNanos;
    private boolean leaving;
    private boolean toldOfNoTakers;

    public Node(NodeInfo info, NodeSettings settings, Surroundings world) {
        this.info = info;
        this.settings = settings;
        this.world = world;
        catchUp = new CatchUp(world);
        run = world.random().nextLong();
        nextHeartbeatNanos = world.clock().nanos();
        heardFromCoordinatorNanos = nextHeartbeatNanos;
    }

    public Optional<Incarnation> incarnation() {
        Owner current = owner();
        return current == null ? Optional.empty() : Optional.of(current.estate.self);
    }

    /** Whether it has an incarnation whose log has taken a write. */
    public boolean isWritable() {
        Owner current = owner();
        return current != null && current.estate.log.hasTakenAWrite();
    }

    /** Whether the coordinator that it knows of has stopped answering, so that the store should be asked for news. */
    public boolean isOutOfTouch() {
        return world.clock().nanos() - heardFromCoordinatorNanos > OUT_OF_TOUCH_HEARTBEATS * heartbeatNanos;
    }

    /** Asks for its partitions to be handed over, and never joins again. It serves them until they are. */
    public void leave() {
        leaving = true;
        nextHeartbeatNanos = world.clock().nanos();
    }

    /** Whether a leaving node has nothing more to wait for: it has been seen off, or nobody is there to do so. */
    public boolean mayStop() {
        return leaving && (owner() == null || toldOfNoTakers || isOutOfTouch());
    }

    public void tableChanged(Table newer) {
        if (newer.version() <= table.version()) {
            return;
        }
        if (!newer.leader().equals(table.leader())) {
            nextHeartbeatNanos = world.clock().nanos();
        }
        table = newer;
        highestFence = Math.max(highestFence, table.leader().fence());
        Member listed = table.member(info.id());
        Owner current = owner();
        if (current != null && !table.isLive(current.estate.self)) {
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
            heardFromCoordinatorNanos = world.clock().nanos();
            long asked = TimeUnit.MILLISECONDS.toNanos(look.nodeTimeoutMs()) / HEARTBEATS_PER_TIMEOUT;
            heartbeatNanos = Math.max(BRISK_HEARTBEAT_NANOS, Math.min(SLOWEST_HEARTBEAT_NANOS, asked));
            if (look.version() > table.version()) {
                world.network().send(from, new Gossip.Behind(table.version()));
            }
        } else if (message instanceof Control.Survey survey && acceptsFence(from, survey.fence()) && current != null) {
            current.survey(from, survey);
        } else if (message instanceof Control.NoTakers answer && current != null) {
            toldOfNoTakers |= answer.leaver().equals(current.estate.self);
        } else if (message instanceof Control.Suspected warning && current != null) {
            current.mayInherit(warning.suspect());
        } else if (message instanceof Handover handover && current != null) {
            current.receive(from, handover);
        }
    }

    /** Does what is due, and returns when it must be called again at the latest. */
    public long tick() {
        Owner current = owner();
        long wakeAt = current == null ? Long.MAX_VALUE : current.step();
        long now = world.clock().nanos();
        if (now >= nextHeartbeatNanos || (current != null && current.hasNews())) {
            // A copy is resumed from its last report, so that mustn't be old.
            boolean copying = current != null && current.isTaking();
            nextHeartbeatNanos = now + (copying ? BRISK_HEARTBEAT_NANOS : heartbeatNanos);
            if (table.leader().fence() > 0) {
                report(current);
            }
        }
        return Math.min(Math.min(wakeAt, catchUp.step(table)), nextHeartbeatNanos);
    }

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        Desk desk = deskFor(ringVersion);
        if (desk == null) {
            answer.accept(Collections.nCopies(appends.size(), Desk.REFUSED_APPEND));
        } else {
            desk.append(ringVersion, appends, answer);
        }
    }

    @Override
    public void look(long ringVersion, long askedAtNanos, List<String> topics, Consumer<List<Sighting>> answer) {
        Desk desk = deskFor(ringVersion);
        if (desk == null) {
            answer.accept(Collections.nCopies(topics.size(), Desk.REFUSED_LOOK));
        } else {
            desk.look(ringVersion, askedAtNanos, topics, answer);
        }
    }

    @Override
    public void manage(TopicAction action, long mark, List<String> topics, Consumer<List<Outcome>> answer) {
        Desk desk = deskFor(NO_RING);
        if (desk == null) {
            answer.accept(Collections.nCopies(topics.size(), Outcome.NOT_OWNER));
        } else {
            desk.manage(action, mark, topics, answer);
        }
    }

    @Override
    public void list(int limit, Consumer<List<String>> answer) {
        Desk desk = deskFor(NO_RING);
        answer.accept(desk == null ? List.of() : desk.list(limit));
    }

    private @Nullable Desk deskFor(long ringVersion) {
        if (ringVersion > table.ringVersion()) {
            catchUp.shown(ringVersion);
        }
        Owner current = owner();
        return current == null ? null : current.desk;
    }

    private @Nullable Owner owner() {
        if (owner != null && owner.isDeposed()) {
            world.events()
                    .accept("incarnation " + owner.estate.self
                            + (leaving ? " has left" : " was deposed; joining again"));
            owner = null;
            nextHeartbeatNanos = world.clock().nanos();
        }
        return owner;
    }

    private void begin(Member listed) {
        // Each request to join is good for one incarnation, even one that was evicted before we heard of it.
        run = world.random().nextLong();
        if (listed.live()) {
            world.events().accept("joined as " + listed.incarnation());
            owner = new Owner(listed.incarnation(), world, settings);
        }
    }

    private void report(@Nullable Owner current) {
        Address coordinator = table.leader().peer();
        if (current != null) {
            world.network().send(coordinator, current.heartbeat());
            if (leaving) {
                world.network().send(coordinator, new Control.Leaving(current.estate.self));
            }
        } else if (!leaving) {
            world.network().send(coordinator, joinRequest());
        }
    }

    private Control.Join joinRequest() {
        Member listed = table.member(info.id());
        return new Control.Join(info, run, listed == null ? Incarnation.NONE : listed.incarnation());
    }

    private boolean acceptsFence(Address from, long fence) {
        if (fence < highestFence) {
            world.network().send(from, new Control.StaleFence(fence, highestFence));
            return false;
        }
        highestFence = fence;
        return true;
    }
}
