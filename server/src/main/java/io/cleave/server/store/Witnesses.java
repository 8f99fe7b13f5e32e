package io.cleave.server.store;

import io.cleave.core.rollback.WitnessQuorum.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;

/**
 * The nodes that have checked the store in its present run, as one connection sees them. They say so in the store
 * itself, because after a full restart that is the only address that everybody knows.
 *
 * <p>A snapshot holds the witnesses of its own time, so each is named for a run. The store begins a new epoch whenever
 * it starts or elects a leader, and that is its run, numbered by the zxid at which it begins. Those of earlier runs count too if only elections lie between. Every method blocks.
 */
public final class Witnesses {
    private static final Pattern NAME = Pattern.compile("(\\d+)-(\\d+)(-new)?");

    private final StoreSession session;
    private final String folder;
    private final long run;
    private long firstRunThatCounts;

    private record Entry(String name, long run, Witness witness) {}

    private Witnesses(StoreSession session, String folder, Stat touched) {
        this.session = session;
        this.folder = folder;
        run = touched.getMzxid() >>> Integer.SIZE << Integer.SIZE;
        firstRunThatCounts = run;
    }

    /** To be called once for each connection, before it is checked. */
    public static Witnesses open(StoreSession session, StoreRecord.Stored record) {
        String folder = new Layout(session.root()).witnesses();
        Fence fence = Fence.whileExists(session, record.path());
        if (session.call(client -> client.exists(folder, false)) == null) {
            fence.attempt(List.of(session.creation(folder, new byte[0])));
        }
        List<OpResult> touched = fence.write(List.of(Op.setData(folder, new byte[0], -1)));
        return new Witnesses(session, folder, ((OpResult.SetDataResult) touched.get(0)).getStat());
    }

    /** Edits that have the nodes check this store again before anything changes in it, as if it had restarted. */
    static List<Op> clearing(StoreSession session) {
        String folder = new Layout(session.root()).witnesses();
        return session.children(folder).stream()
                .map(name -> Op.delete(folder + "/" + name, -1))
                .toList();
    }

    /** Replaces the node's earlier word, unless the store's record has changed since the check. */
    public void add(Witness witness, StoreRecord.Stored checked) {
        String name = run + "-" + witness.node() + (witness.hasMarks() ? "" : "-new");
        List<String> names = session.children(folder);
        List<Op> edits = new ArrayList<>();
        if (!names.contains(name)) {
            edits.add(session.creation(folder + "/" + name, new byte[0]));
        }
        for (Entry entry : entries(names)) {
            if (entry.witness().node() == witness.node() && entry.run() != run) {
                edits.add(Op.delete(folder + "/" + entry.name(), -1));
            }
        }
        if (!edits.isEmpty()) {
            Fence.ofRecord(session, checked).write(edits);
        }
    }

    /** @param unbrokenSince takes the store's epoch, and gives the earliest since which it is known to have lost nothing */
    public void countEarlierRuns(LongUnaryOperator unbrokenSince) {
        firstRunThatCounts =
                Math.min(firstRunThatCounts, unbrokenSince.applyAsLong(run >>> Integer.SIZE) << Integer.SIZE);
    }

    /** The watcher hears of the next change. */
    public List<Witness> list(Watcher watcher) {
        return entries(session.call(client -> client.getChildren(folder, watcher))).stream()
                .filter(entry -> entry.run() >= firstRunThatCounts)
                .map(Entry::witness)
                .toList();
    }

    private static List<Entry> entries(List<String> names) {
        return names.stream().flatMap(name -> parse(name).stream()).toList();
    }

    private static Optional<Entry> parse(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(new Entry(
                        name,
                        Long.parseLong(parts.group(1)),
                        new Witness(Integer.parseInt(parts.group(2)), parts.group(3) == null)))
                : Optional.empty();
    }
}
