package io.cleave.server.store;

import io.cleave.core.access.Token;
import io.cleave.core.format.Formats;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Member;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps the {@link LostSettings} in the store, from the beginning of an epoch until its first commit applies them.
 * Meanwhile each process adds what it remembers, before it vouches for the store. They are stored as a commit with their
 * version, and each node that has had its say leaves a child there. Tokens that don't fit lie in children with negative
 * numbers, which earlier builds take for nodes and remove with the rest. Every method blocks.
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
            LostSettings safe = unheard(first).isEmpty() ? settings : settings.keepingEverything();
            return safe.withTokens(missingFrom(first)).changesAt(first.formatLevel());
        }

        /** The tokens that need a commit of their own first. Empty once {@link #changesTo} fit into one. */
        public List<Change> instalmentFor(Table table) {
            List<List<Token>> parts = inParts(missingFrom(table));
            return parts.size() == 1
                    ? List.of()
                    : parts.get(0).stream().<Change>map(Change.PutToken::new).toList();
        }

        private List<Token> missingFrom(Table table) {
            Map<String, Token> present = new HashMap<>();
            table.tokens().forEach(token -> present.put(token.digest(), token));
            List<Token> missing = new ArrayList<>(settings.tokens());
            missing.removeIf(token -> {
                Token known = present.get(token.digest());
                return known != null && (known.revoked() || known.equals(token));
            });
            if (inParts(missing).size() > 1) {
                // Nobody accepts these, and the table forgets most of them, so instalments of them might never end.
                missing.removeIf(token -> token.revoked() && !token.inFile() && !present.containsKey(token.digest()));
            }
            return missing;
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
                .ifPresent(next -> replace(before, next, Fence.ofRecord(session, checked)));
    }

    /** The children count only once their parent has their version, so an interrupted attempt changes nothing. */
    private void replace(Stored before, LostSettings next, Fence fence) {
        List<Token> first = inParts(next.tokens()).get(0);
        List<Token> rest = new ArrayList<>(
                next.tokens().subList(first.size(), next.tokens().size()));
        if (!rest.isEmpty()) {
            int number = overflow().stream().min(Integer::compare).orElse(0);
            rest.removeAll(new HashSet<>(overflowOf(next.version())));
            for (List<Token> part : inParts(rest)) {
                if (!part.isEmpty()) {
                    fence.write(List.of(session.creation(pathOf(--number), encode(next.withTokens(part)))));
                }
            }
        }
        fence.write(List.of(Op.setData(path, encode(next.withTokens(first)), before.version())));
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
        overflow().forEach(part -> edits.add(Op.delete(pathOf(part), -1)));
        edits.add(Op.delete(path, applied.dataVersion()));
        return new TableWriter(session).write(commit, edits);
    }

    /** Writes a commit with an {@linkplain Pending#instalmentFor instalment}. Whoever compared tokens before it must do so again. */
    public TableWriter.Verdict applyInstalment(Commit commit, Pending from) {
        byte[] same = session.call(client -> client.getData(path, false, null));
        return new TableWriter(session).write(commit, List.of(Op.setData(path, same, from.dataVersion())));
    }

    private List<Integer> heard() {
        return children().filter(number -> number >= 0).toList();
    }

    private List<Integer> overflow() {
        return children()
                .filter(number -> number < 0)
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    private Stream<Integer> children() {
        return session.children(path).stream().map(Integer::valueOf);
    }

    private List<Token> overflowOf(long version) {
        return overflow().stream()
                .flatMap(part -> storedAt(pathOf(part)).stream())
                .filter(part -> part.settings().version() == version)
                .flatMap(part -> part.settings().tokens().stream())
                .toList();
    }

    private String pathOf(int node) {
        return path + "/" + node;
    }

    private boolean isThere(String znode) {
        return session.call(client -> client.exists(znode, false)) != null;
    }

    private Optional<Stored> stored() {
        return storedAt(path).map(head -> {
            LostSettings settings = head.settings();
            Map<String, Token> all = new LinkedHashMap<>();
            Stream.concat(settings.tokens().stream(), overflowOf(settings.version()).stream())
                    .forEach(token -> all.merge(token.digest(), token, (one, other) -> other.revoked() ? other : one));
            return new Stored(settings.withTokens(List.copyOf(all.values())), head.version());
        });
    }

    private Optional<Stored> storedAt(String znode) {
        return session.call(client -> {
            try {
                Stat stat = new Stat();
                Commit commit = Formats.COMMIT.decode(client.getData(znode, false, stat));
                return Optional.of(
                        new Stored(LostSettings.from(commit.version(), commit.changes()), stat.getVersion()));
            } catch (KeeperException.NoNodeException applied) {
                return Optional.empty();
            }
        });
    }

    /** At least one part, each of which fits into a znode or a commit. */
    private static List<List<Token>> inParts(List<Token> tokens) {
        List<List<Token>> parts = new ArrayList<>();
        int from = 0;
        int bytes = 0;
        for (int i = 0; i < tokens.size(); i++) {
            int size = encode(0, List.of(new Change.PutToken(tokens.get(i)))).length;
            if (bytes + size > MAX_BYTES) {
                parts.add(tokens.subList(from, i));
                from = i;
                bytes = 0;
            }
            bytes += size;
        }
        parts.add(tokens.subList(from, tokens.size()));
        return parts;
    }

    private static byte[] encode(LostSettings settings) {
        return encode(settings.version(), settings.changes());
    }

    private static byte[] encode(long version, List<Change> changes) {
        return Formats.COMMIT.encode(new Commit(version, 0, 0, 0, 0, "", "", changes));
    }
}
