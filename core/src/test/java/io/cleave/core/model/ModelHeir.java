package io.cleave.core.model;

import io.cleave.core.model.ModelEntry.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** How a new owner of the {@link HandOverModel} rebuilds the range from the lineage. It stands for {@code Intake} and its helpers. */
final class ModelHeir {
    private enum Verdict {
        HOLDS,
        CONTINUES,
        LACKS
    }

    private final ModelState state;
    private final PlantedBug bug;

    private boolean readEarly;

    /** Oldest first. */
    private final List<Integer> links = new ArrayList<>();

    int root;
    List<String> items = new ArrayList<>(Collections.nCopies(HandOverModel.ITEMS, ""));

    /** The last log that it has applied, and how much of it. */
    int source;

    int sourceEnd;

    ModelHeir(ModelState state, PlantedBug bug) {
        this.state = state;
        this.bug = bug;
        List<Integer> lineage = state.table.lineage();
        root = lineage.get(0);
        int newest = Integer.MAX_VALUE;
        for (int i = lineage.size() - 1; i > 0; i--) {
            int holder = lineage.get(i);
            Verdict verdict = holder > newest ? Verdict.LACKS : verdictOn(holder, 0);
            if (verdict == Verdict.HOLDS) {
                root = holder;
                break;
            }
            if (verdict == Verdict.CONTINUES && bug != PlantedBug.HEIR_IGNORES_CONTINUATIONS) {
                links.add(0, holder);
                newest = bug == PlantedBug.HEIR_APPLIES_ONLY_THE_NEWEST_CONTINUATION
                        ? -1
                        : find(holder, Kind.CONTINUE).orElseThrow().source();
            }
        }
    }

    /**
     * Replays that stretch of the root's log, and then the later logs from where they began to serve.
     *
     * @param early whether it read entries before they were lost, as a follower may have
     */
    void rebuild(int from, int end, boolean early) {
        readEarly = early;
        ModelNode log = state.node(root);
        int given = IntStream.range(from, end)
                .filter(entry -> log.entries.get(entry).kind() == Kind.GIVEN)
                .filter(entry -> log.entries.get(entry).tableEpoch() < state.table.epoch())
                .findFirst()
                .orElse(end);
        apply(root, given < end ? log.startFor(given) : from, given);
        sourceEnd = end;
        // A continuation is the first entry of its log.
        links.forEach(link -> apply(link, 0, state.node(link).durable));
    }

    private void apply(int holder, int from, int end) {
        ModelNode log = state.node(holder);
        if (from < end && from < log.firstKept) {
            state.violation = "an entry that an heir needs has expired";
        }
        for (int entry = from; entry < end; entry++) {
            ModelEntry record = log.entries.get(entry);
            if (entry == log.lostEntry && !readEarly) {
                continue;
            }
            if (record.kind() == Kind.ITEM) {
                items.set(record.item(), record.history());
            } else if (record.kind() == Kind.APPEND && !items.get(record.item()).isEmpty()) {
                items.set(record.item(), items.get(record.item()) + record.history());
            }
        }
        source = holder;
        sourceEnd = end;
    }

    private Verdict verdictOn(int holder, int endNeeded) {
        if (state.node(holder).durable < endNeeded && bug != PlantedBug.RESTORE_TRUSTS_A_SOURCE_THAT_WAS_CUT_SHORT) {
            return Verdict.LACKS;
        }
        if (holder == state.table.lineage().get(0)) {
            return Verdict.HOLDS;
        }
        ModelNode log = state.node(holder);
        boolean hasGap = log.lostEntry >= log.startFor(log.durable);
        Optional<ModelEntry> adoption = find(holder, Kind.ADOPT).filter(unused -> !hasGap);
        return adoption.or(() -> find(holder, Kind.CONTINUE))
                .filter(claim -> claim.tableEpoch() == state.table.epoch()
                        || verdictOn(claim.source(), claim.sourceEnd()) != Verdict.LACKS)
                .map(claim -> adoption.isPresent() ? Verdict.HOLDS : Verdict.CONTINUES)
                .orElse(Verdict.LACKS);
    }

    /** Every step of a rewrite repeats the continuation, and every checkpoint the adoption, so no lost entry hides either. */
    private Optional<ModelEntry> find(int holder, Kind kind) {
        ModelNode log = state.node(holder);
        return log.entries.subList(kind == Kind.ADOPT ? 0 : log.startFor(log.durable), log.durable).stream()
                .filter(entry -> entry.kind() == kind)
                .findFirst();
    }
}
