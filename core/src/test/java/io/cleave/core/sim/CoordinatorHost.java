package io.cleave.core.sim;

import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.metrics.LatencyHistory;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.sim.StoreClient.Trust;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Competes for the lease, and drives the shipped {@link Coordinator} while it believes that it holds it. */
public final class CoordinatorHost extends FollowingHost {
    private static final long TICK = 50 * World.MS;
    private static final long RENEWAL = 300 * World.MS;
    private static final long NO_FENCE = -1;
    private static final long WRITE_TIMEOUT = 200 * World.MS;

    /** The lease that it believes it holds, or 0. */
    private long fence;

    private @Nullable Coordinator coordinator;
    private @Nullable Commit writing;
    private boolean hasInput;
    private long silentFence = NO_FENCE;
    private List<Host> silentWithHolder = List.of();

    CoordinatorHost(Cluster cluster, int index) {
        super(cluster, "coordinator" + index);
    }

    long fence() {
        return fence;
    }

    public boolean isLeading() {
        return isRunning() && coordinator != null;
    }

    /** What the status would say that it waits for. */
    public List<String> waitingFor() {
        return isLeading() ? overview().waitingFor() : List.of();
    }

    Overview overview() {
        return Objects.requireNonNull(coordinator).overview();
    }

    LatencyHistory latencies() {
        return Objects.requireNonNull(coordinator).latencies();
    }

    public void request(OperatorRequest request, Consumer<OperatorAnswer> reply) {
        execute(() -> {
            if (coordinator != null) {
                world.trace(() -> this + " is asked " + request);
                coordinator.request(request, Basis.PRESENT, answer -> {
                    world.trace(() -> this + " answers " + answer);
                    reply.accept(answer);
                });
            }
        });
    }

    /** Hears that nothing listens at this host's address. It may be late, or untrue. */
    void seesVanish(Host host) {
        if (wire.reaches(host.address(), address())) {
            after(wire.latency(), () -> {
                if (coordinator != null) {
                    world.trace(() -> this + " sees " + host + " vanish");
                    coordinator.vanished(host.address());
                    hasInput = true;
                } else if (fence == 0 && table().leader().peer().equals(host.address())) {
                    campaign(table().leader().fence());
                }
            });
        }
    }

    /** Takes the lease of this fence early, and tells its term that these nodes have gone. Both may be wrong. */
    void findsHolderSilent(long holdersFence, List<Host> silentNodes) {
        execute(() -> {
            if (fence == 0) {
                world.trace(() -> this + " finds the holder of fence " + holdersFence + " silent");
                silentFence = holdersFence;
                silentWithHolder = silentNodes;
                campaign(holdersFence);
            }
        });
    }

    @Override
    protected void boot() {
        super.boot();
        silentFence = NO_FENCE;
        fence = 0;
        coordinator = null;
        writing = null;
        every(RENEWAL, this::tendLease);
        every(TICK, () -> hasInput = true);
    }

    @Override
    protected void receive(Address from, Message message) {
        if (message instanceof Gossip gossip) {
            follower().receive(from, gossip);
        } else if (message instanceof Control control && coordinator != null) {
            coordinator.receive(from, control);
            // Otherwise it waits for company, as when the real thread takes a batch from its queue.
            hasInput |= world.chance(0.5) || !(control instanceof Control.Heartbeat);
        }
    }

    @Override
    protected void afterTask() {
        if (!rememberTable()) {
            return;
        }
        if (fence != 0 && !store.isAtLeast(Trust.UNCHECKED)) {
            resign();
        }
        Coordinator deciding = coordinator;
        if (deciding != null && writing == null && hasInput && store.isAtLeast(Trust.CONFIRMED)) {
            hasInput = false;
            deciding.tick();
            deciding.decide()
                    .ifPresent(decision -> write(decision.commit(), decision.after(), () -> deciding.landed(decision)));
        }
    }

    private void tendLease() {
        long held = fence;
        if (held == 0) {
            campaign(NO_FENCE);
        } else {
            store.call(at -> at.renewLease(held), holds -> {
                if (!holds && fence == held) {
                    resign();
                }
            });
        }
    }

    private void campaign(long abandonedFence) {
        boolean confirmed = store.isAtLeast(Trust.CONFIRMED);
        long heard = table().version();
        store.call(
                at -> confirmed || at.table().version() == 0
                        ? at.takeLease(abandonedFence)
                        : Optional.<FakeStore.Grant>empty(),
                grant -> grant.ifPresent(granted -> {
                    if (granted.table().version() < heard) {
                        store.doubt();
                    } else {
                        lead(granted);
                    }
                }));
    }

    private void beginTerm(Table first) {
        Coordinator term = new Coordinator(
                cluster.shape.patience(),
                first,
                this,
                world.random.split(),
                this::sendIfConnected,
                cluster.logs.at(this),
                this);
        coordinator = term;
        if (fence == silentFence + 1) {
            silentWithHolder.forEach(node -> term.vanished(node.address()));
            cluster.moments.announce(ProtocolStep.SILENT_HOLDER_REPLACED, List.of(this));
        }
        // Some of the processes that are down refuse its calls, and the others are on machines that are down too.
        cluster.nodes.stream()
                .filter(node -> node.isDown() && world.chance(0.5))
                .forEach(this::seesVanish);
    }

    private void sendIfConnected(Address to, Message message) {
        if (store.isConnected()) {
            send(to, message);
        }
    }

    private void lead(FakeStore.Grant grant) {
        if (fence != 0) {
            return;
        }
        fence = grant.fence();
        Table before = grant.table();
        List<Change> changes = new ArrayList<>();
        if (before.version() == 0) {
            changes.add(new Change.Seed("cluster" + fence, cluster.shape.partitions()));
            changes.add(new Change.RaiseFormatLevel(cluster.shape.formatLevel()));
            changes.addAll(cluster.logs.foundingChanges());
        }
        changes.add(new Change.Lead(new Leader(fence, toString(), address(), address())));
        Commit commit = new Commit(
                before.version() + 1,
                Math.max(1, before.ringVersion()),
                fence,
                world.random.nextLong(),
                wallMillis(),
                toString(),
                "took the lease",
                changes);
        Table after = before.apply(commit);
        write(commit, after, () -> beginTerm(after));
    }

    private void write(Commit commit, Table after, Runnable onLanding) {
        writing = commit;
        cluster.moments.announce(ProtocolStep.DECIDED, List.of(this));
        // A step of its own, so that a pause can fall between the decision and the write.
        after(World.MS / 10, () -> attempt(commit, after, onLanding));
    }

    private void attempt(Commit commit, Table after, Runnable onLanding) {
        if (writing != commit) {
            return;
        }
        // Each attempt waits: a store that has gone back to this holder's time would accept its fence and its version.
        if (commit.version() == 1 || store.isAtLeast(Trust.CONFIRMED)) {
            store.call(at -> at.write(commit), landed -> {
                if (writing == commit && landed) {
                    writing = null;
                    follower().committed(after, commit);
                    onLanding.run();
                    hasInput = true;
                } else if (writing == commit) {
                    resign();
                }
            });
        }
        after(WRITE_TIMEOUT, () -> attempt(commit, after, onLanding));
    }

    private void resign() {
        world.trace(() -> this + " resigns");
        if (coordinator != null) {
            coordinator.resign();
        }
        coordinator = null;
        writing = null;
        fence = 0;
    }
}
