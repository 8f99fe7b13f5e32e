package io.cleave.server.store;

import io.cleave.core.format.Formats;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Member;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps the {@link LostSettings} in the store, from the beginning of an epoch until its first commit applies them.
 * Meanwhile each process adds what it remembers, before it vouches for the store. They are stored as a commit with their
 * version, and each node that has had its say leaves a child there. Every method blocks.
 */
public final class CarriedSettings {
    /** Leaves room for the rest of the first commit. */
    private static final int MAX_BYTES = Layout.MAX_NODE_BYTES / 2;

    private record Stored(LostSettings settings, int version) {}

    /**
     * What the first commit finds.
     *
     * @param dataVersion of the settings in the store
     * @param heard the nodes that have added what they remember
     */
    public record Pending(LostSettings settings, int dataVersion, List<Integer> heard) {
        /** The nodes that may still remember a longer retention. A drained one may be gone for good. */
        public List<Integer> unheard(Table first) {
            return first.members().stream()
                    .filter(member -> !member.draining() && !heard.contains(member.id()))
                    .map(Member::id)
                    .toList();
        }

        /** A deletion can't be undone, so unless every node was heard, everything is kept until an operator decides. */
        public List<Change> changesTo(Table first) {
            Retention safe = unheard(first).isEmpty() ? settings.retention() : Retention.LONGEST;
            return new LostSettings(settings.version(), safe, settings.tokens(), settings.gated(), settings.families())
                    .changesAt(first.formatLevel());
        }
    }

    private final StoreSession session;
    private final String path;

    public CarriedSettings(StoreSession session) {
        this.session = session;
        path = new Layout(session.root()).carriedSettings();
    }

    /** Any that are there already are from an epoch that never had a commit, and still wait for one. */
    void begin(Claim claim, Snapshot from) {
        if (stored().isEmpty()) {
            claim.create(path, encode(LostSettings.of(from)));
        } else {
            claim.delete(heard().stream().map(this::pathOf).toList());
        }
    }

    /** Does nothing once the epoch has had a commit. */
    public void add(Snapshot remembered, StoreRecord.Stored checked) {
        Stored before = stored().orElse(null);
        if (before == null || remembered.version() <= before.settings().version()) {
            return;
        }
        new TableReader(session)
                .load()
                .map(first -> before.settings().with(remembered, first.snapshot()))
                .ifPresent(next -> Fence.ofRecord(session, checked)
                        .write(List.of(Op.setData(path, encode(next), before.version()))));
    }

    /** To be called once that node has {@linkplain #add added} what it remembers, if anything. */
    public void noteHeard(int node, StoreRecord.Stored checked) {
        if (isThere(path) && !isThere(pathOf(node))) {
            Fence.ofRecord(session, checked).write(List.of(session.creation(pathOf(node), new byte[0])));
        }
    }

    /** The nodes are read first, so the settings hold all that those have added. */
    public Optional<Pending> pending() {
        List<Integer> heard = heard();
        return stored().map(found -> new Pending(found.settings(), found.version(), heard));
    }

    public Optional<LostSettings> read() {
        return stored().map(Stored::settings);
    }

    /** Writes a commit that has their changes, and removes them in the same transaction, unless more has been added since. */
    public TableWriter.Verdict applyWith(Commit commit, Pending applied) {
        List<Op> edits = new ArrayList<>();
        applied.heard().forEach(node -> edits.add(Op.delete(pathOf(node), -1)));
        edits.add(Op.delete(path, applied.dataVersion()));
        return new TableWriter(session).write(commit, edits);
    }

    private List<Integer> heard() {
        return session.children(path).stream().map(Integer::valueOf).toList();
    }

    private String pathOf(int node) {
        return path + "/" + node;
    }

    private boolean isThere(String znode) {
        return session.call(client -> client.exists(znode, false)) != null;
    }

    private Optional<Stored> stored() {
        return session.call(client -> {
            try {
                Stat stat = new Stat();
                Commit commit = Formats.COMMIT.decode(client.getData(path, false, stat));
                return Optional.of(
                        new Stored(LostSettings.from(commit.version(), commit.changes()), stat.getVersion()));
            } catch (KeeperException.NoNodeException applied) {
                return Optional.empty();
            }
        });
    }

    /** Thousands of changed tokens may not fit. The revoked ones come first, and always do. */
    private static byte[] encode(LostSettings settings) {
        byte[] bytes = Formats.COMMIT.encode(new Commit(settings.version(), 0, 0, 0, 0, "", "", settings.changes()));
        int kept = settings.tokens().size() * 9 / 10;
        return bytes.length <= MAX_BYTES
                ? bytes
                : encode(new LostSettings(
                        settings.version(),
                        settings.retention(),
                        settings.tokens().subList(0, kept),
                        settings.gated(),
                        settings.families()));
    }
}
