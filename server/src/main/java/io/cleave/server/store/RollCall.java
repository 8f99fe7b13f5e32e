package io.cleave.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cleave.core.rollback.SilentNodes;
import io.cleave.core.table.Member;
import io.cleave.core.table.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;

/**
 * Finds out which nodes are connected to the store, and so would hear of a new epoch. The call and its answers are
 * ephemeral nodes, and a store that is barred takes them too. A node could be cut off just after its answer, so a second call
 * follows, which it answers only once it has stopped acknowledging for good. Every method blocks.
 */
public final class RollCall {
    /** A node whose store has been exchanged under it needs two leases to find that out. */
    public static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Follows the cluster's id in the second call. An earlier version takes that for another cluster's, and stays silent. */
    private static final String DISMISSAL = " stop";

    private final StoreSession session;
    private final Layout layout;
    private final Fence anyStore;

    public RollCall(StoreSession session) {
        this.session = session;
        layout = new Layout(session.root());
        anyStore = Fence.whileExists(session, layout.root());
    }

    /** Throws {@link StoreException} unless each of the table's nodes answers, or is stopped, or is declared to be. */
    public void checkNoneIsSilent(Snapshot table, Set<Integer> declaredStopped, Duration patience) {
        SilentNodes.objection(silentAfter(table.clusterId(), table, declaredStopped, patience))
                .ifPresent(why -> {
                    throw new StoreException(why);
                });
    }

    /** As {@link #checkNoneIsSilent}, but each node stops before it answers. The store must be barred, or it would join again. */
    public void dismissAll(Snapshot table, Set<Integer> declaredStopped, Duration patience) {
        SilentNodes.lateObjection(silentAfter(table.clusterId() + DISMISSAL, table, declaredStopped, patience))
                .ifPresent(why -> {
                    throw new StoreException(why);
                });
    }

    private List<Member> silentAfter(String call, Snapshot table, Set<Integer> declaredStopped, Duration patience) {
        String answers = layout.answersTo(begin(call));
        Set<Integer> accountedFor = new HashSet<>(declaredStopped);
        long deadline = System.nanoTime() + patience.toNanos();
        List<Member> silent;
        do {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            pathsBeginningWith(answers)
                    .forEach(path -> accountedFor.add(Integer.valueOf(path.substring(answers.length()))));
            silent = PortProbe.notStopped(SilentNodes.among(table, accountedFor));
        } while (!silent.isEmpty() && System.nanoTime() - deadline < 0);
        end();
        return silent;
    }

    /**
     * Answers the call that is under way, if there is one. The watcher hears of the next.
     *
     * @param clusterId empty for a node with a new disk
     * @param stop returns once this process will acknowledge nothing more of the present epoch
     */
    public void answer(int node, String clusterId, Runnable stop, Watcher watcher) {
        Stat call = session.call(client -> client.exists(layout.rollCall(), watcher));
        if (call == null) {
            return;
        }
        String text = textOfCall();
        boolean dismisses = text.equals(clusterId + DISMISSAL);
        if (dismisses) {
            stop.run();
        }
        if (dismisses || clusterId.isEmpty() || clusterId.equals(text)) {
            Fence.whileExists(session, layout.rollCall())
                    .attempt(List.of(ephemeral(layout.answersTo(call.getCzxid()) + node, "")));
        }
    }

    /** It takes the place of any other run's call, which may be paused. Returns the number that its answers bear. */
    private long begin(String text) {
        anyStore.attempt(List.of(Op.delete(layout.rollCall(), -1)));
        anyStore.write(List.of(ephemeral(layout.rollCall(), text)));
        Stat call = session.call(client -> client.exists(layout.rollCall(), false));
        if (call == null) {
            throw Fence.overtaken();
        }
        return call.getCzxid();
    }

    /** The call goes first, so that no answer comes afterwards. */
    private void end() {
        anyStore.attempt(List.of(Op.delete(layout.rollCall(), -1)));
        List<Op> deletions = new ArrayList<>();
        pathsBeginningWith(layout.rollCall() + ".").forEach(path -> deletions.add(Op.delete(path, -1)));
        anyStore.attempt(deletions);
    }

    private List<String> pathsBeginningWith(String prefix) {
        return session.children(layout.root()).stream()
                .map(name -> layout.root() + "/" + name)
                .filter(path -> path.startsWith(prefix))
                .toList();
    }

    private String textOfCall() {
        return session.call(client -> {
            try {
                return new String(client.getData(layout.rollCall(), false, null), UTF_8);
            } catch (KeeperException.NoNodeException ended) {
                return "";
            }
        });
    }

    private Op ephemeral(String path, String text) {
        return Op.create(path, text.getBytes(UTF_8), session.acl(), CreateMode.EPHEMERAL);
    }
}
