package io.cleave.core.node.keep;

import io.cleave.core.Bugs;
import io.cleave.core.Futures;
import io.cleave.core.archive.Archive;
import io.cleave.core.node.serve.Keeping;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Establishes, for one round, that the topics of this owner's settled partitions need nothing in the cut.
 *
 * <p>A topic is cleared only by looking at a view that was taken while no rewrite of it ran. Whatever is written after that
 * lies beyond the cut, here or at any later owner, so the finding stays true for good.
 */
final class RoundSweep {
    /** It looks at no further topics while so many wait to be rewritten. */
    private static final int MAX_OPEN = 8192;

    /** Those that have been found to need a rewrite, and haven't been given one. The caller takes them out. */
    final Set<Long> toRewrite = new LinkedHashSet<>();

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final Keeping keeping;
    private final Rewrites rewrites;
    private final LossChecks losses;
    private final int topicsPerStep;
    private final Table table;

    /** What is left to look at of each settled partition. */
    private final Map<LocalPartition, HashRange> unscanned = new LinkedHashMap<>();

    private final Set<LocalPartition> begun = new HashSet<>();
    private final List<LocalPartition> scanned = new ArrayList<>();
    private final NavigableSet<Long> open = new TreeSet<>();
    private final Set<Long> toCheck = new LinkedHashSet<>();
    private final Map<Long, List<Long>> stuckIn = new HashMap<>();
    private final Map<Long, Long> packsNeededFrom = new HashMap<>();
    private List<HashRange> swept = List.of();
    private boolean hasMetKeptRecords;
    private boolean isChecking;
    private boolean mayHaveFinishedSome;

    RoundSweep(
            OwnerState state,
            NodeEnvironment environment,
            Keeping keeping,
            Rewrites rewrites,
            LossChecks losses,
            int topicsPerStep) {
        this.losses = losses;
        this.state = state;
        this.environment = environment;
        this.keeping = keeping;
        this.rewrites = rewrites;
        this.topicsPerStep = topicsPerStep;
        table = state.table();
    }

    boolean isCurrent() {
        return table.tableEpoch() == state.table().tableEpoch()
                && table.rounds().number() == state.table().rounds().number();
    }

    /** Only those whose state is durable. */
    List<HashRange> swept() {
        return swept;
    }

    /** By the id of a pack's log, the first entry that the cleared topics needed. */
    Map<Long, Long> packsNeededFrom() {
        return swept.isEmpty() ? Map.of() : Map.copyOf(packsNeededFrom);
    }

    boolean hasMetKeptRecords() {
        return hasMetKeptRecords;
    }

    /** The hashes of the topics that it has come to and hasn't cleared. */
    Set<Long> open() {
        return open;
    }

    void tableChanged() {
        Set<LocalPartition> settled = state.partitions().stream()
                .filter(local -> state.table().rounds().isOpen()
                        && local.isServing()
                        && local.partition().isSettled())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (LocalPartition local : List.copyOf(begun)) {
            if (!settled.contains(local)) {
                begun.remove(local);
                unscanned.remove(local);
                scanned.remove(local);
                openIn(local).clear();
            }
        }
        toCheck.retainAll(open);
        toRewrite.retainAll(open);
        settled.stream()
                .filter(begun::add)
                .forEach(local -> unscanned.put(local, local.partition().range()));
    }

    /** A rewrite of it has ended, or isn't needed after all. */
    void lookAgain(long hash) {
        if (open.contains(hash)) {
            toCheck.add(hash);
        }
    }

    /** For a topic whose rewrites keep failing. */
    void noteStuck(Topic topic) {
        long hash = topic.hash();
        if (open.contains(hash) && topic.equals(state.served(hash))) {
            // It may need nothing of this cut, and its next pass would keep that from being seen.
            toCheck.add(hash);
            KeptView view = topic.keptView();
            state.log.afterDurable(() -> rewrites.lane.execute(() -> {
                var unused = StuckLogs.of(view, table.rounds().cut(), environment.logs())
                        .thenAcceptAsync(logs -> stuckIn.put(hash, logs), environment.mailbox())
                        .exceptionally(Bugs::report);
            }));
        }
    }

    /** The logs without which it could get further. */
    List<Long> stuckIn() {
        stuckIn.keySet().retainAll(open);
        return stuckIn.values().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    /** Says whether it has more to do at once. */
    boolean step() {
        if (mayScan()) {
            scan();
        }
        if (!isChecking && !toCheck.isEmpty()) {
            check();
        }
        if (mayHaveFinishedSome) {
            mayHaveFinishedSome = false;
            noteFinished();
        }
        return mayScan();
    }

    private boolean mayScan() {
        return !isChecking && !unscanned.isEmpty() && open.size() < MAX_OPEN;
    }

    private void scan() {
        LocalPartition local = unscanned.keySet().iterator().next();
        HashRange left = Objects.requireNonNull(unscanned.get(local));
        int[] visited = {0};
        long through = state.topics.scan(left, 0, (item, stamp) -> {
            if (rewrites.isRunning(item.hash()) || (item instanceof Topic topic && mayNeedEntries(topic))) {
                hasMetKeptRecords |= !(item instanceof Topic kept) || keeping.mayBeKeptForReaders(kept);
                open.add(item.hash());
                toCheck.add(item.hash());
            }
            return ++visited[0] < topicsPerStep;
        });
        if (through < left.last()) {
            unscanned.put(local, new HashRange(through + 1, left.last()));
        } else {
            unscanned.remove(local);
            scanned.add(local);
            mayHaveFinishedSome = true;
        }
    }

    private boolean mayNeedEntries(Topic topic) {
        return topic.heldFrom() < topic.end() && (topic.archive() != null || keeping.mustKeep(topic));
    }

    private void check() {
        Map<Long, KeptView> views = new LinkedHashMap<>();
        for (long hash : toCheck) {
            if (rewrites.isRunning(hash)) {
                continue;
            }
            Topic topic = state.topics.get(hash);
            if (topic == null || !mayNeedEntries(topic)) {
                found(hash, false);
            } else if (!keeping.standingOf(topic).needsSecuring() && !losses.holdsRoundsFor(topic)) {
                views.put(hash, topic.keptView());
            } else {
                found(hash, true);
            }
        }
        toCheck.clear();
        if (!views.isEmpty()) {
            isChecking = true;
            state.log.afterDurable(() -> rewrites.lane.execute(() -> check(views)));
        }
    }

    private void check(Map<Long, KeptView> views) {
        var unused = Futures.all(List.copyOf(views.values()), this::mayReachIntoCut)
                .thenAcceptAsync(
                        findings -> {
                            isChecking = false;
                            Iterator<Boolean> each = findings.iterator();
                            views.forEach((hash, view) -> found(hash, view, each.next()));
                        },
                        environment.mailbox())
                .exceptionally(Bugs::report);
    }

    private CompletableFuture<Boolean> mayReachIntoCut(KeptView view) {
        LogCut cut = table.rounds().cut();
        boolean archiveDoes = view.archive().reachesBelow(cut::of);
        if (archiveDoes || view.archive().hasLapsed()) {
            return CompletableFuture.completedFuture(archiveDoes);
        }
        return CompletableFuture.completedFuture(environment.logs())
                .thenCompose(
                        logs -> view.tailStartUnder(logs, logId -> CompletableFuture.completedFuture(cut.of(logId))))
                .thenApply(start -> start > view.tailStart())
                .exceptionally(unreadable -> true);
    }

    private void found(long hash, KeptView view, boolean needsRewrite) {
        found(hash, needsRewrite);
        for (Archive.Need need : view.archive().needs()) {
            if (!needsRewrite && PackTiers.isPack(need.logId())) {
                packsNeededFrom.merge(need.logId(), need.firstEntry(), Math::min);
            }
        }
    }

    private void found(long hash, boolean needsRewrite) {
        if (!needsRewrite) {
            mayHaveFinishedSome |= open.remove(hash);
        } else if (open.contains(hash)) {
            toRewrite.add(hash);
        }
    }

    private void noteFinished() {
        List<HashRange> finished = new ArrayList<>();
        scanned.removeIf(local ->
                openIn(local).isEmpty() && finished.add(local.partition().range()));
        if (!finished.isEmpty()) {
            state.log.afterDurable(() -> {
                finished.addAll(swept);
                swept = new HashRanges(finished).toList();
            });
        }
    }

    private Set<Long> openIn(LocalPartition local) {
        HashRange range = local.partition().range();
        return open.subSet(range.first(), true, range.last(), true);
    }
}
