package io.cleave.server.store;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.data.Stat;

/**
 * One run's right to carry out a procedure of many writes, such as a restore. It is a node with a random name, which
 * every write checks and the next run deletes. So a run that was paused or cut off changes nothing once another has
 * begun, even if the store has been emptied and filled again since, which would start any counter anew.
 *
 * <p>The node's version counts the run's writes. So a write that is sent twice lands once, and the run can tell that it has.
 */
final class Claim {
    private static final long CLOCK_GRAIN_MS = 100;

    private final StoreSession session;
    private final String path;
    private int writes;

    private Claim(StoreSession session, String path) {
        this.session = session;
        this.path = path;
    }

    /**
     * Ends every other run's claim.
     *
     * @param premise what the caller has found, and wouldn't go on without
     * @param firstEdits land together with the claim
     */
    static Claim take(StoreSession session, Fence premise, List<Op> firstEdits) {
        Layout layout = new Layout(session.root());
        String own = layout.claim(UUID.randomUUID().toString());
        Stat root = new Stat();
        List<String> found = session.call(client -> client.getChildren(layout.root(), false, root));
        List<Op> edits = new ArrayList<>(firstEdits);
        // Fails if another claim was made after those were listed.
        edits.add(Op.setData(layout.root(), new byte[0], root.getVersion()));
        found.stream()
                .map(name -> layout.root() + "/" + name)
                .filter(other ->
                        layout.isClaim(other) && session.children(other).isEmpty())
                .forEach(other -> edits.add(Op.delete(other, -1)));
        edits.add(session.creation(own, new byte[0]));
        if (premise.attempt(edits).outcome() != Fence.Outcome.WRITTEN && versionOf(session, own) < 0) {
            throw Fence.overtaken();
        }
        return new Claim(session, own);
    }

    /**
     * Throws if a run has taken a claim since that moment. A run that was held up before it first read the store has no
     * other way to learn that it was overtaken. The claim's age is by the store's own clock, which only a write shows.
     *
     * @param premise holds until the next claim, and was read before this call
     */
    static void checkNoneTakenSince(StoreSession session, Fence premise, long nanos) {
        Layout layout = new Layout(session.root());
        Stat root = session.call(client -> client.exists(layout.root(), false));
        if (root == null || root.getVersion() == 0) {
            return;
        }
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
        String passing = layout.claim(UUID.randomUUID().toString());
        List<OpResult> results = premise.write(List.of(
                session.creation(passing, new byte[0]), Op.setData(passing, new byte[0], -1), Op.delete(passing, -1)));
        long ageMs = ((OpResult.SetDataResult) results.get(1)).getStat().getMtime() - root.getMtime();
        // A negative age means that the store's clock has been set back.
        if (ageMs >= 0 && ageMs + CLOCK_GRAIN_MS < elapsedMs) {
            throw Fence.overtaken();
        }
    }

    Fence fence() {
        return Fence.whileExists(session, path);
    }

    void write(List<Op> edits) {
        if (!attempt(edits, Op.setData(path, new byte[0], writes)) && versionOf(session, path) != writes + 1) {
            throw Fence.overtaken();
        }
        writes++;
    }

    void create(String node, byte[] data) {
        write(List.of(session.creation(node, data)));
    }

    /** In the order given, over as many transactions as it takes. */
    void delete(List<String> nodes) {
        List<Op> deletions = nodes.stream().map(node -> Op.delete(node, -1)).toList();
        Lists.partition(deletions, DataVersions.EDITS_AT_ONCE).forEach(this::write);
    }

    /** Gives the claim up, in the transaction that completes the procedure. */
    void finish(List<Op> lastEdits) {
        finish(lastEdits, () -> false);
    }

    /** @param isDone whether the store holds what the edits write, since the claim isn't there to say so afterwards */
    void finish(List<Op> lastEdits, BooleanSupplier isDone) {
        if (!attempt(lastEdits, Op.delete(path, -1)) && !isDone.getAsBoolean()) {
            throw Fence.overtaken();
        }
    }

    private boolean attempt(List<Op> edits, Op ofClaim) {
        return fence().attempt(Stream.concat(edits.stream(), Stream.of(ofClaim)).toList())
                        .outcome()
                == Fence.Outcome.WRITTEN;
    }

    /** Negative if it is gone. It follows a refused write, so it isn't stale. */
    private static int versionOf(StoreSession session, String claim) {
        Stat found = session.call(client -> client.exists(claim, false));
        return found == null ? -1 : found.getVersion();
    }
}
