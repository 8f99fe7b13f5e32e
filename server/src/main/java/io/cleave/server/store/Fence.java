package io.cleave.server.store;

import io.cleave.core.Invariant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * What must still be true of the store for a write to land, and the only way to write. A writer may be paused or cut off
 * for any time between deciding and writing, so the store compares the fence in the write's own transaction.
 * docs/internals/store-writes.md lists every write with its fence.
 */
public final class Fence {
    /** The store's final word on a write. Unless it was written, it has not landed and never will. */
    public enum Outcome {
        WRITTEN,
        FENCED_OUT,
        /** The fence held, but an edit found another version than it expected, or a node that is there or missing. */
        CONFLICT
    }

    /** @param code of the edit that failed, or {@code OK} */
    public record Answer(Outcome outcome, Code code, List<OpResult> ofEdits) {}

    private final StoreSession session;
    private final List<Op> checks;

    private Fence(StoreSession session, List<Op> checks) {
        this.session = session;
        this.checks = checks;
    }

    /** Holds while a node has that data version. */
    static Fence atVersion(StoreSession session, String path, long version) {
        return new Fence(session, List.of()).andAtVersion(path, version);
    }

    /** Holds while a node exists. */
    static Fence whileExists(StoreSession session, String path) {
        return atVersion(session, path, -1);
    }

    /** Holds until another takes the lease or bars the store. */
    static Fence ofLease(StoreSession session, long fence) {
        Invariant.check(fence > 0, "a write without a fence");
        Fence highest = atVersion(session, new Layout(session.root()).fence(), fence);
        return session.marker().map(marker -> highest.andAtVersion(marker, -1)).orElse(highest);
    }

    /** Holds until the store's record changes, as it does when the store is barred, retired or given a new epoch. */
    public static Fence ofRecord(StoreSession session, StoreRecord.Stored record) {
        return atVersion(session, record.path(), record.version());
    }

    /** The record as this process last checked it. A session that checks nothing gets whatever store has its root. */
    public static Fence ofCheckedRecord(StoreSession session) {
        return session.trust()
                .checkedRecord()
                .map(record -> ofRecord(session, record))
                .orElseGet(() -> whileExists(session, session.marker().orElse(session.root())));
    }

    Fence andAtVersion(String path, long version) {
        return and(Op.check(path, Math.toIntExact(version)));
    }

    /** The store has no check for a missing node, so the transaction makes one and deletes it again. */
    Fence andWithout(String path) {
        return and(session.creation(path, new byte[0]), Op.delete(path, -1));
    }

    /**
     * Blocks, and returns the edits' results.
     *
     * @throws StoreException unless they were written
     */
    List<OpResult> write(List<Op> edits) {
        Answer answer = attempt(edits);
        if (answer.outcome() != Outcome.WRITTEN) {
            throw overtaken();
        }
        return answer.ofEdits();
    }

    /** Blocks. Throws {@link StoreException} if there is no answer. */
    Answer attempt(List<Op> edits) {
        return session.call(client -> {
            try {
                return answer(Code.OK, client.multi(before(edits)));
            } catch (KeeperException.BadVersionException
                    | KeeperException.NodeExistsException
                    | KeeperException.NoNodeException
                    | KeeperException.NotEmptyException e) {
                return answer(e.code(), e.getResults());
            }
        });
    }

    /** Like {@link #attempt} in a given session, without blocking. A lost connection shows as a conflict with that code. */
    public void send(ZooKeeper client, List<Op> edits, Consumer<Answer> whenAnswered) {
        client.multi(
                before(edits),
                (code, path, context, results) -> whenAnswered.accept(answer(Code.get(code), results)),
                null);
    }

    static StoreException overtaken() {
        return new StoreException("another command or process has changed the store meanwhile, so this one has stopped."
                + " If that was a second run of this command, its result stands. Otherwise run this again");
    }

    private Fence and(Op... more) {
        return new Fence(
                session, Stream.concat(checks.stream(), Stream.of(more)).toList());
    }

    private List<Op> before(List<Op> edits) {
        return Stream.concat(checks.stream(), edits.stream()).toList();
    }

    private Answer answer(Code code, @Nullable List<OpResult> results) {
        if (results == null) {
            return new Answer(Outcome.CONFLICT, code, List.of());
        }
        if (code == Code.OK) {
            return new Answer(Outcome.WRITTEN, code, results.subList(checks.size(), results.size()));
        }
        boolean held = results.subList(0, checks.size()).stream()
                .allMatch(each -> each instanceof OpResult.ErrorResult check && check.getErr() == Code.OK.intValue());
        return new Answer(held ? Outcome.CONFLICT : Outcome.FENCED_OUT, code, List.of());
    }
}
