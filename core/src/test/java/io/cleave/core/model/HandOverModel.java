package io.cleave.core.model;

import static io.cleave.core.model.ModelNode.NONE;

import io.cleave.core.model.ModelEntry.Kind;
import io.cleave.core.model.ModelNode.Role;
import io.cleave.core.model.ModelState.Backup;
import io.cleave.core.model.ModelState.Budget;
import io.cleave.core.model.ModelState.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The protocol of journal/serve-before-rewriting.md, for one range of two items. An item is the string of its changes, so a
 * lost, repeated or reordered one shows. A log has at most one append in flight. Any other entry is durable at once, since losing it
 * would be the same as dying earlier. An eviction stops nothing, so it is one step with the log's close. Whatever may expire does so at once.
 */
record HandOverModel(Budget budget, PlantedBug bug) implements Explorer.Model<ModelState> {
    static final int ITEMS = 2;

    private static final String BORN = "*";

    /** A change that is written only as a part of the whole item, as when a checkpoint forgets a producer. */
    private static final String TIDIED = "t";

    private static final Budget APPEND = new Budget(1, 0, 0, 0, 0, 0);
    private static final Budget CHECKPOINT = new Budget(0, 1, 0, 0, 0, 0);
    private static final Budget INTENT = new Budget(0, 0, 1, 0, 0, 0);
    private static final Budget FAILURE = new Budget(0, 0, 0, 1, 0, 0);
    private static final Budget BACKUP = new Budget(0, 0, 0, 0, 1, 0);
    private static final Budget LOSS = new Budget(0, 0, 0, 0, 0, 1);

    @Override
    public ModelState initial() {
        List<String> items = Collections.nCopies(ITEMS, BORN);
        ModelState state = new ModelState(new Table(0, 0, List.of(), NONE), budget, items);
        ModelNode first = state.node(state.join());
        first.role = Role.SERVING;
        first.items = items;
        IntStream.range(0, ITEMS).forEach(item -> first.write(Kind.ITEM, item, BORN, 0));
        return state;
    }

    @Override
    public long fingerprint(ModelState state) {
        return state.fingerprint();
    }

    @Override
    public Optional<String> violation(ModelState state) {
        return Optional.of(state.violation).filter(what -> !what.isEmpty());
    }

    @Override
    public void steps(ModelState state, BiConsumer<String, ModelState> next) {
        Steps steps = new Steps(state, next);
        steps.ofTheCoordinator();
        steps.ofTheOperator();
        for (int node = 0; node < state.nodes.size(); node++) {
            if (!state.node(node).isClosed) {
                steps.ofTheLog(node);
                steps.ofTheWriter(node);
            }
        }
        steps.ofTheNewOwner();
    }

    /** All that can happen in one state. */
    private final class Steps {
        private final ModelState now;
        private final Table table;
        private final BiConsumer<String, ModelState> next;

        Steps(ModelState now, BiConsumer<String, ModelState> next) {
            this.now = now;
            this.next = next;
            table = now.table;
        }

        private void step(String name, Consumer<ModelState> change) {
            ModelState after = now.copy();
            change.accept(after);
            expire(after);
            next.accept(name, after);
        }

        private void spend(Budget cost, String name, Consumer<ModelState> change) {
            step(name, change.andThen(after -> after.budget = after.budget.minus(cost)));
        }

        void ofTheCoordinator() {
            ModelNode owner = now.node(table.owner());
            boolean maySplit = table.lineage().isEmpty() && !owner.isClosed;
            if (maySplit && table.destination() == NONE && now.budget.intents() > 0) {
                spend(INTENT, "intent", after -> after.table = table.intending(after.join()));
            }
            if (table.destination() != NONE) {
                step("abort", after -> after.table = table.intending(NONE));
            }
            if (maySplit && table.destination() != NONE) {
                step("cutover", after -> after.table = table.passedTo(table.destination()));
            }
            if (owner.isClosed || (bug == PlantedBug.HEIR_DOES_NOT_WAIT_FOR_THE_CLOSE && now.nodes.size() == 1)) {
                step("heir " + (table.lineage().size() + 1), after -> after.table = table.passedTo(after.join()));
            }
            Kind reported = bug == PlantedBug.SETTLES_BEFORE_THE_REWRITE ? Kind.CONTINUE : Kind.ADOPT;
            if (!table.lineage().isEmpty()
                    && owner.entries.subList(0, owner.durable).stream()
                            .anyMatch(entry -> entry.kind() == reported && entry.tableEpoch() == table.epoch())) {
                step("settle", after -> after.table = new Table(table.epoch(), table.owner(), List.of(), NONE));
            }
        }

        void ofTheLog(int number) {
            ModelNode node = now.node(number);
            if (node.durable < node.entries.size()) {
                step("durable", after -> becomeDurable(after, after.node(number)));
            }
            boolean matters = isNamed(table, number) && number != table.destination();
            for (int end = node.durable; matters && now.budget.failures() > 0 && end <= node.entries.size(); end++) {
                int chosen = end;
                spend(FAILURE, "evict and close", after -> after.node(number).close(chosen));
            }
        }

        void ofTheWriter(int number) {
            ModelNode node = now.node(number);
            if (node.items.isEmpty() || node.durable < node.entries.size()) {
                return;
            }
            boolean isHeld = node.replayFrom < node.heldUntilStart;
            for (int each = 0; each < ITEMS; each++) {
                int item = each;
                if (node.role == Role.SERVING && !isHeld && now.budget.appends() > 0) {
                    spend(APPEND, "append", after -> append(after.node(number), item));
                }
                if (node.role != Role.STAGING && !isHeld && now.budget.checkpoints() > 0) {
                    spend(CHECKPOINT, "checkpoint", after -> checkpoint(after.node(number), item));
                }
            }
            if (isHeld && node.unwritten == NONE) {
                step("whole checkpoint", after -> checkpointWhole(after.node(number)));
            }
            if (node.unwritten != NONE) {
                step(node.unwritten < ITEMS ? "rewrite" : "adopt", after -> rewrite(after.node(number)));
            }
            int start = latestStart(node);
            if (start > node.replayFrom && node.role != Role.STAGING) {
                step("move the start", after -> startAt(after.node(number), start, Kind.START));
            }
            if (node.role == Role.SEALED
                    && (!isNamed(table, number) || bug == PlantedBug.SOURCE_FORGETS_WHAT_IT_HAS_SEALED)) {
                step("forget", after -> {
                    startAt(after.node(number), node.entries.size(), Kind.GIVEN);
                    after.node(number).items = List.of();
                });
            }
        }

        private void append(ModelNode node, int item) {
            if (node.items.get(item).isEmpty()) {
                node.change(item, BORN);
                node.write(Kind.ITEM, item, BORN, table.epoch());
            }
            String change = Integer.toString(now.budget.appends());
            node.change(item, node.items.get(item) + change);
            node.write(Kind.APPEND, item, change, table.epoch());
        }

        private void checkpoint(ModelNode node, int item) {
            boolean mayChange = node.role == Role.SERVING || bug == PlantedBug.SEALED_ITEMS_STILL_CHANGE;
            if (mayChange && !node.items.get(item).isEmpty()) {
                node.change(item, node.items.get(item) + TIDIED);
            }
            node.write(Kind.ITEM, item, node.items.get(item), table.epoch());
        }

        private void checkpointWhole(ModelNode node) {
            int start = node.entries.size();
            IntStream.range(0, ITEMS).forEach(item -> node.write(Kind.ITEM, item, node.items.get(item), table.epoch()));
            startAt(node, start, Kind.START);
        }

        private void rewrite(ModelNode node) {
            if (node.unwritten < ITEMS) {
                node.write(Kind.ITEM, node.unwritten, node.items.get(node.unwritten++), table.epoch());
            } else {
                node.write(Kind.ADOPT, 0, "", table.epoch());
                node.unwritten = node.continuedAt = NONE;
                node.role = Role.SERVING;
            }
        }

        private void startAt(ModelNode node, int start, Kind kind) {
            node.replayFrom = start;
            node.write(kind, 0, "", table.epoch());
        }

        /** The last entry since which every item has been written whole. That stands for checkpoints and their bookmarks. */
        private int latestStart(ModelNode node) {
            int[] writtenAt = new int[ITEMS];
            for (int entry = 0; entry < node.entries.size(); entry++) {
                if (node.entries.get(entry).kind() == Kind.ITEM) {
                    writtenAt[node.entries.get(entry).item()] = entry;
                }
            }
            int start = IntStream.of(writtenAt).min().orElseThrow();
            return node.continuedAt == NONE || bug == PlantedBug.REPLAYS_START_AFTER_AN_OPEN_CONTINUATION
                    ? start
                    : Math.min(start, node.continuedAt);
        }

        private void becomeDurable(ModelState after, ModelNode node) {
            ModelEntry entry = node.entries.get(node.durable++);
            if (entry.kind() != Kind.APPEND || node.replayFrom < node.heldUntilStart) {
                return;
            }
            String history = node.items.get(entry.item());
            String before = after.acknowledged.get(entry.item());
            if (!keeps(after, history, before)) {
                after.violation = "two nodes have acknowledged appends to one item";
            }
            after.acknowledged = new ArrayList<>(after.acknowledged);
            after.acknowledged.set(entry.item(), after.hasLoss ? before + entry.history() : history);
        }

        void ofTheNewOwner() {
            ModelNode owner = now.node(table.owner());
            if (owner.role != Role.IDLE) {
                return;
            }
            int rootNumber = new ModelHeir(now, bug).root;
            ModelNode root = now.node(rootNumber);
            if (root.isClosed || bug == PlantedBug.HEIR_DOES_NOT_WAIT_FOR_THE_CLOSE) {
                take(root.startFor(root.durable), root.durable);
            } else if (root.role == Role.SERVING) {
                step("seal", after -> after.node(rootNumber).role = Role.SEALED);
            } else if (owner.sealedAt == NONE) {
                if (root.durable == root.entries.size() || bug == PlantedBug.SEAL_IS_ANSWERED_BEFORE_IT_IS_DURABLE) {
                    step("answer the seal", after -> after.node(table.owner()).sealedAt = root.durable);
                }
            } else {
                for (int end = owner.sealedAt; end <= root.durable; end++) {
                    // It may have read further than the seal. A follower may have read before entries expired.
                    int from = root.startFor(bug == PlantedBug.READ_THAT_BROKE_OFF_COUNTS ? root.durable : end);
                    if (from >= root.firstKept) {
                        take(from, end);
                    }
                }
            }
        }

        private void take(int from, int end) {
            for (boolean readEarly : now.hasLoss ? List.of(false, true) : List.of(false)) {
                step("take after " + table.lineage().size(), after -> {
                    ModelHeir heir = new ModelHeir(after, bug);
                    heir.rebuild(from, end, readEarly);
                    check(after, heir.items);
                    ModelNode owner = after.node(table.owner());
                    owner.items = heir.items;
                    owner.source = heir.source;
                    owner.sourceEnd = heir.sourceEnd;
                    owner.sealedAt = NONE;
                    owner.unwritten = 0;
                    owner.role = Role.STAGING;
                    if (!after.hasLoss || bug == PlantedBug.CONTINUES_A_LOG_AFTER_A_LOSS) {
                        owner.role = Role.SERVING;
                        owner.continuedAt = 0;
                        owner.write(Kind.CONTINUE, 0, "", table.epoch());
                    }
                });
            }
        }

        private void check(ModelState after, List<String> items) {
            for (int item = 0; item < ITEMS; item++) {
                if (!keeps(after, items.get(item), after.acknowledged.get(item))) {
                    after.violation = "a new owner has '%s', but '%s' was acknowledged"
                            .formatted(items.get(item), after.acknowledged.get(item));
                }
                if (table.epoch() > 0
                        && items.get(item).chars().anyMatch(change -> Character.isDigit(change) && !isStored(change))) {
                    after.violation = "a new owner's item points to a record that a restore has cut off";
                }
            }
        }

        private boolean isStored(int change) {
            return now.nodes.stream()
                    .flatMap(node -> node.entries.stream())
                    .anyMatch(entry ->
                            entry.kind() == Kind.APPEND && entry.history().charAt(0) == change);
        }

        void ofTheOperator() {
            if (now.budget.backups() > 0) {
                spend(
                        BACKUP,
                        "back up",
                        after -> after.backup = new Backup(
                                table,
                                now.nodes.stream().map(node -> node.durable).toList(),
                                IntStream.range(0, now.nodes.size())
                                        .mapToObj(node ->
                                                neededFrom(now, node, bug == PlantedBug.BACKUP_OVERLOOKS_THE_LINEAGE))
                                        .toList(),
                                now.acknowledged));
            }
            if (now.backup != null && table.epoch() == 0) {
                restore(now.backup, new ArrayList<>());
            }
            for (int number = 0; now.budget.losses() > 0 && number < now.nodes.size(); number++) {
                for (int entry = now.node(number).firstKept; entry < now.node(number).durable; entry++) {
                    lose(number, entry);
                }
            }
        }

        /** The store knows each log as far as it did then, or further. */
        private void restore(Backup backup, List<Integer> ends) {
            int number = ends.size();
            if (number == now.nodes.size()) {
                step("restore", after -> {
                    IntStream.range(0, number).forEach(node -> after.node(node).close(ends.get(node)));
                    after.table =
                            new Table(1, backup.table().owner(), backup.table().lineage(), NONE);
                    after.acknowledged = backup.acknowledged();
                });
                return;
            }
            boolean isKnown = number < backup.lengths().size();
            int most = isKnown ? now.node(number).durable : 0;
            for (int end = isKnown ? backup.lengths().get(number) : 0; end <= most; end++) {
                ends.add(end);
                restore(backup, ends);
                ends.remove(number);
            }
        }

        private void lose(int number, int entry) {
            spend(LOSS, "accept a loss", after -> {
                after.node(number).lostEntry = entry;
                after.hasLoss = true;
                after.acknowledged = Collections.nCopies(ITEMS, "");
                for (ModelNode node : after.nodes) {
                    if (!node.items.isEmpty() && bug != PlantedBug.ACKNOWLEDGES_BEFORE_A_CHECKPOINT_AFTER_A_LOSS) {
                        node.heldUntilStart = node.entries.size();
                    }
                }
            });
        }
    }

    private static boolean keeps(ModelState state, String history, String acknowledged) {
        return state.hasLoss
                ? acknowledged.chars().allMatch(change -> history.indexOf(change) >= 0)
                : history.startsWith(acknowledged);
    }

    private void expire(ModelState state) {
        for (int number = 0; number < state.nodes.size(); number++) {
            int needed = neededFrom(state, number, bug == PlantedBug.EXPIRY_OVERLOOKS_THE_LINEAGE);
            List<Integer> pins = state.backup == null
                    ? List.of()
                    : Objects.requireNonNull(state.backup).pins();
            ModelNode node = state.node(number);
            if (budget.backups() == 0 && !isNamed(state.table, number) && node.durable == node.entries.size()) {
                // Nothing that it has or does can matter any more, so its states needn't be told apart.
                node.close(0);
                node.firstKept = needed = 0;
                node.lostEntry = NONE;
            }
            node.firstKept =
                    Math.max(node.firstKept, Math.min(needed, number < pins.size() ? pins.get(number) : needed));
        }
    }

    private static boolean isNamed(Table table, int node) {
        return table.owner() == node
                || table.destination() == node
                || table.lineage().contains(node);
    }

    private static int neededFrom(ModelState state, int number, boolean overlooksLineage) {
        ModelNode node = state.node(number);
        boolean mayBeReplayed = !node.isClosed
                || state.table.owner() == number
                || (!overlooksLineage && state.table.lineage().contains(number));
        return mayBeReplayed ? node.startFor(node.durable) : node.durable;
    }
}
