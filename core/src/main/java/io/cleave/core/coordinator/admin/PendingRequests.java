package io.cleave.core.coordinator.admin;

import io.cleave.core.Units;
import io.cleave.core.coordinator.expiry.KeepingMemory;
import io.cleave.core.coordinator.membership.FailureDetector;
import io.cleave.core.coordinator.membership.Membership;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.split.LoadSurveys;
import io.cleave.core.coordinator.split.SplitPlanner;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.Surveyed;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Partition;
import io.cleave.core.table.PastOrders;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The operators' requests that have no answer yet. Each is weighed afresh against the current table until it is
 * granted, refused or too old. Once an intent is committed, nothing depends on its caller.
 *
 * <p>An order is refused if one of its {@link Subjects} has been given another since its {@link Basis}. So that this
 * holds, even an order that finds nothing to change is noted in the table before it is answered.
 */
public final class PendingRequests {
    private static final int MAX_WAITING = 256;
    private static final int MAX_OPEN_SPLITS = 64;
    private static final int LONGEST_KEY = 128;
    private static final long TIMEOUT_MS = 3000;

    /** Nodes report their loads once a second, so a new term soon knows all that it is going to. */
    private static final long LOADS_KNOWN_AFTER_MS = 1500;

    /** An operator who does without absent owners still waits this long for the others. */
    private static final long OWNERS_ABSENT_AFTER_MS = 2000;

    private static final class Waiting {
        final OperatorRequest request;
        final Basis basis;
        final Consumer<OperatorAnswer> reply;
        final long askedAt;
        final String why;

        @Nullable
        Partition surveying;

        Waiting(OperatorRequest request, Basis basis, Consumer<OperatorAnswer> reply, long askedAt, String why) {
            this.why = why;
            this.basis = basis;
            this.request = request;
            this.reply = reply;
            this.askedAt = askedAt;
        }
    }

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final LoadSurveys surveys;
    private final Membership membership;
    private final FormatUpgrade formats;
    private final OwnerPoll poll;
    private final List<Waiting> queue = new ArrayList<>();

    public PendingRequests(
            TermClock time,
            FailureDetector failureDetector,
            PartitionLoads loads,
            LoadSurveys surveys,
            FormatUpgrade formats,
            Membership membership,
            Network network) {
        poll = new OwnerPoll(time, network);
        this.membership = membership;
        this.formats = formats;
        this.time = time;
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.surveys = surveys;
    }

    public boolean isEmpty() {
        return queue.isEmpty();
    }

    public void heard(Control.RetentionPledge pledge) {
        poll.heard(pledge);
    }

    public boolean isPollingOwners(Table table) {
        return poll.isOpen(table);
    }

    public void add(OperatorRequest request, Basis basis, Consumer<OperatorAnswer> reply) {
        add(request, basis, "", reply);
    }

    /** @param why for the table's history, if the request opens a split record */
    public void add(OperatorRequest request, Basis basis, String why, Consumer<OperatorAnswer> reply) {
        if (queue.size() < MAX_WAITING) {
            queue.add(new Waiting(request, basis, reply, time.now(), why));
        } else {
            reply.accept(RefusedException.notYet("too many requests are waiting; try again shortly")
                    .answer());
        }
    }

    /** Drafts the first request that needs a write, and answers those before it that need none. */
    public void weigh(CommitDraft draft, TableIndex index) {
        for (Waiting waiting : List.copyOf(queue)) {
            try {
                OperatorAnswer answer = decide(waiting, draft, index);
                if (!draft.isEmpty()) {
                    draft.onBehalfOf(waiting.request.who());
                    draft.onLanding(() -> answer(waiting, answer));
                    return;
                }
                answer(waiting, answer);
            } catch (RefusedException refusal) {
                if (!refusal.mayPass() || time.since(waiting.askedAt) > TIMEOUT_MS) {
                    answer(waiting, refusal.answer());
                } else if (mayPoll(waiting) && poll.isFresh(index.table())) {
                    // A later request's commit would end the poll before the owners could answer.
                    return;
                }
            }
        }
        if (poll.isOpen(index.table()) && queue.stream().noneMatch(PendingRequests::mayPoll)) {
            poll.releaseOwners(draft);
        }
    }

    private static boolean mayPoll(Waiting waiting) {
        return waiting.request instanceof OperatorRequest.SetRetention
                || waiting.request instanceof OperatorRequest.AddFamily
                || waiting.request instanceof OperatorRequest.RemoveFamily
                || waiting.request instanceof OperatorRequest.RaiseFormatLevel;
    }

    private OperatorAnswer decide(Waiting waiting, CommitDraft draft, TableIndex index) {
        if (waiting.basis.equals(Basis.PRESENT)) {
            return grant(waiting, draft, index);
        }
        Subjects subjects = Subjects.of(waiting.request);
        OperatorAnswer answer;
        try {
            if (subjects.orderedSince(waiting.basis, index.table())) {
                // What overtook it may be another copy of itself.
                answer = grantIfItStands(waiting, draft, index, RefusedException.overtaken());
            } else if (waiting.basis.assumed()
                    && (waiting.request instanceof OperatorRequest.AcceptLoss || subjects.everOrdered(index.table()))) {
                answer = grantIfItStands(waiting, draft, index, RefusedException.needsBasis());
            } else {
                answer = grant(waiting, draft, index);
            }
        } catch (RefusedException refusal) {
            // If another copy may be on its way, the refusal is noted like an order, which refuses that copy too.
            if (!waiting.basis.repeated() || !refusal.dependsOnTheTable()) {
                throw refusal;
            }
            if (subjects.orderedSince(waiting.basis, index.table())) {
                throw refusal.asOvertaken();
            }
            answer = refusal.answer();
        }
        List<String> toNote = subjects.notOrderedSince(waiting.basis, index.table());
        if (!toNote.isEmpty()) {
            if (draft.isEmpty()) {
                draft.because(Commit.NOTED + "an order that changes nothing, about " + String.join(", ", toNote));
            }
            draft.add(new Change.Ordered(toNote));
        }
        return answer;
    }

    /** Succeeds only if things already stand as it asks. */
    private OperatorAnswer grantIfItStands(
            Waiting waiting, CommitDraft draft, TableIndex index, RefusedException otherwise) {
        CommitDraft discarded = new CommitDraft(index, draft.wallMillis());
        OperatorAnswer answer = grant(waiting, discarded, index);
        if (!discarded.isEmpty()) {
            throw otherwise;
        }
        return answer;
    }

    private OperatorAnswer grant(Waiting waiting, CommitDraft draft, TableIndex index) {
        if (waiting.request instanceof OperatorRequest.Start start) {
            return start(start, waiting, draft, index);
        }
        if (waiting.request instanceof OperatorRequest.RaiseFormatLevel raise) {
            long ageMs = index.table().retention().ageMs();
            return formats.raise(
                    raise.level(), () -> poll.fence(ageMs, raise.level(), false, draft, index), draft, index.table());
        }
        if (waiting.request instanceof OperatorRequest.SetRetention set) {
            boolean waived = set.withoutAbsentOwners() && time.since(waiting.askedAt) > OWNERS_ABSENT_AFTER_MS;
            int level = index.table().formatLevel();
            return new ClusterChanges(draft, index.table()).setRetention(set, after -> {
                checkMemoryFor(after, index.table());
                poll.fence(after.ageMs(), level, waived, draft, index);
            });
        }
        if (waiting.request instanceof OperatorRequest.AddFamily add) {
            return familyChanges(draft, index).add(add);
        }
        if (waiting.request instanceof OperatorRequest.RemoveFamily remove) {
            return familyChanges(draft, index).remove(remove);
        }
        if (waiting.request instanceof OperatorRequest.AddToken add) {
            return TokenChanges.add(add, draft, index.table());
        }
        if (waiting.request instanceof OperatorRequest.LimitToken limit) {
            return TokenChanges.limit(limit, draft, index.table());
        }
        if (waiting.request instanceof OperatorRequest.RevokeToken revoke) {
            return TokenChanges.revoke(revoke, draft, index.table());
        }
        if (waiting.request instanceof OperatorRequest.AcceptLoss loss) {
            return membership.acceptLoss(loss.node(), waiting.basis, draft, index.table());
        }
        return new ClusterChanges(draft, index.table()).apply(waiting.request);
    }

    private FamilyChanges familyChanges(CommitDraft draft, TableIndex index) {
        return new FamilyChanges(draft, index.table(), () -> poll.awaitPledges(false, index));
    }

    /** Topics that exist can't be refused their memory later, so they would take it from the reserve for failovers. */
    private void checkMemoryFor(Retention wanted, Table table) {
        long earlyAgeMs = table.rounds().earlyAgeMs();
        if (table.retention().keepsEveryTopic(earlyAgeMs)
                || !wanted.keepsEveryTopic(wanted.allowsEarlyReclaim() ? earlyAgeMs : 0)) {
            return;
        }
        if (!loads.coversAll(table)) {
            throw RefusedException.notYet("nothing was changed, because not every partition's owner has said how much"
                    + " memory its topics take; try again once 'cleave status' shows all of them served");
        }
        KeepingMemory memory = KeepingMemory.of(loads, failureDetector);
        if (!memory.suffices()) {
            throw RefusedException.conflict(
                    ("with a reclaim age below the retention, the topics would take %s of the nodes' memory, where %s can be"
                                    + " spared; add nodes or heap, delete topics, or use '--reclaim-after auto'")
                            .formatted(Units.bytes(memory.neededBytes()), Units.bytes(memory.allowedBytes())));
        }
    }

    public void resign() {
        OperatorAnswer lost = new OperatorAnswer.Refused(
                OperatorAnswer.Reason.LEASE_LOST,
                "the lease changed hands; repeat the request, with the same key if it has one");
        List.copyOf(queue).forEach(waiting -> answer(waiting, lost));
    }

    private void answer(Waiting waiting, OperatorAnswer answer) {
        if (queue.remove(waiting)) {
            surveys.forgetAllBut(queue.stream()
                    .map(other -> other.surveying)
                    .filter(Objects::nonNull)
                    .map(Partition::range)
                    .collect(Collectors.toSet()));
            waiting.reply.accept(answer);
        }
    }

    private OperatorAnswer start(OperatorRequest.Start request, Waiting waiting, CommitDraft draft, TableIndex index) {
        String key = request.terms().key();
        for (Split earlier : index.table().splits()) {
            if (!key.isEmpty() && earlier.terms().key().equals(key)) {
                return new OperatorAnswer.OfSplit(earlier, List.of("an earlier request with this key started it"));
            }
        }
        Optional<PastOrders.UsedKey> used = index.table().pastOrders().use(key);
        if (used.isPresent()) {
            throw RefusedException.conflict(
                    "an earlier request with this key started split %d, which was %s too long ago to be listed; nothing new was started"
                            .formatted(used.get().split(), used.get().completed() ? "completed" : "aborted"));
        }
        check(request, index);
        Partition parent = request.partition() == OperatorRequest.BUSIEST
                ? busiest(waiting, index)
                : known(afterPolicysMoves(request, index.table()), index);
        Set<Split> inTheWay = new LinkedHashSet<>();
        claim(parent, index).ifPresent(inTheWay::add);
        if (request.terms().isMerge()) {
            claim(neighbour(parent, request, index), index).ifPresent(inTheWay::add);
        }
        waiting.surveying = parent;
        Surveyed survey = surveyFor(request, parent, index)
                .filter(answer -> index.table().isLive(parent.owner()))
                .orElseThrow(() -> RefusedException.notYet(
                        "partition %d isn't being served just now; 'cleave status' says why".formatted(parent.id())));
        OperatorAnswer.OfSplit plan =
                new SplitPlanner(request, parent, index, failureDetector, loads).plan(survey, draft.wallMillis());
        if (!request.dryRun()) {
            Split split = plan.split();
            inTheWay.forEach(move -> draft.put(SplitEdits.ended(
                    move, Phase.ABORTED, draft.wallMillis(), "it gave way to " + SplitEdits.name(split))));
            draft.put(split);
            draft.onLanding(() -> loads.planned(split, plan.loads()));
            draft.because("intent of %s, of partition %d".formatted(SplitEdits.name(split), parent.id()));
            if (!waiting.why.isEmpty()) {
                draft.because(waiting.why);
            }
        }
        return plan;
    }

    /** What is moved whole needs no cut, and an owner that the policy relieves would be slow to answer. */
    private Optional<Surveyed> surveyFor(OperatorRequest.Start request, Partition parent, TableIndex index) {
        if (request instanceof OperatorRequest.Move && request.who().equals(Policy.NAME)) {
            Control.PartitionLoad known = loads.of(parent);
            return Optional.of(new Surveyed(
                    0, List.of(new Control.Slice(parent.range(), known.topics(), known.load())), List.of()));
        }
        // A dry run is in no hurry, and should show the best plan.
        boolean mayGuess = !request.dryRun() && parent.isSettled() && failureDetector.isHeard(parent.owner());
        return surveys.of(parent, index)
                .or(() -> surveys.guess(parent, loads.of(parent), request instanceof OperatorRequest.Divide)
                        .filter(guess -> mayGuess));
    }

    /** A move gives a partition a new id, which an operator can't foresee. One that has been given orders since is another matter. */
    private static long afterPolicysMoves(OperatorRequest.Start request, Table table) {
        long id = request.partition();
        for (Split split : request.who().equals(Policy.NAME) ? List.<Split>of() : table.splits()) {
            long child = split.children().get(0).partition();
            if (split.parent() == id
                    && split.kind() == Split.Kind.MOVE
                    && split.isPolicys()
                    && (split.phase() == Phase.CUTOVER || split.phase() == Phase.DONE)
                    && !Subjects.ofPartition(child).everOrdered(table)) {
                id = child;
            }
        }
        return id;
    }

    private static void check(OperatorRequest.Start request, TableIndex index) {
        ClusterChanges.checkPace(request.terms().topicsPerSecond());
        if (request.terms().key().length() > LONGEST_KEY) {
            throw RefusedException.invalid("a key has at most " + LONGEST_KEY + " characters");
        }
        if (request.who().equals(Split.REBALANCER)) {
            throw RefusedException.invalid(
                    "the name " + Split.REBALANCER + " is the coordinator's own; call yourself something else");
        }
        if (index.openSplits().size() >= MAX_OPEN_SPLITS) {
            throw RefusedException.conflict(
                    MAX_OPEN_SPLITS + " splits are open already; wait for one to end, or abort one");
        }
    }

    /** It stays the same partition while its survey is under way. */
    private Partition busiest(Waiting waiting, TableIndex index) {
        Partition chosen = waiting.surveying == null ? null : index.partition(waiting.surveying.id());
        if (chosen != null) {
            return chosen;
        }
        if (time.now() < LOADS_KNOWN_AFTER_MS && !loads.coversAll(index.table())) {
            throw RefusedException.notYet("the nodes haven't reported their loads yet; try again shortly");
        }
        return loads.busiest(index.table());
    }

    private static Partition known(long id, TableIndex index) {
        Partition partition = index.partition(id);
        if (partition != null) {
            return partition;
        }
        for (Split split : index.table().splits()) {
            if (split.parent() == id && (split.phase() == Phase.CUTOVER || split.phase() == Phase.DONE)) {
                throw RefusedException.unknown("partition %d is gone: %s made it into %s"
                        .formatted(
                                id,
                                SplitEdits.name(split),
                                split.children().stream().map(Child::partition).toList()));
            }
        }
        throw RefusedException.unknown("there is no partition " + id + "; 'cleave partition list' shows them");
    }

    private static Partition neighbour(Partition parent, OperatorRequest.Start request, TableIndex index) {
        Partition other = known(request.terms().mergeWith(), index);
        HashRange lower = parent.range().first() < other.range().first() ? parent.range() : other.range();
        HashRange upper = lower.equals(parent.range()) ? other.range() : parent.range();
        if (other.equals(parent) || lower.last() + 1 != upper.first()) {
            throw RefusedException.invalid(
                    "partitions %d and %d aren't neighbours; 'cleave partition list' shows them in order"
                            .formatted(parent.id(), other.id()));
        }
        if (request instanceof OperatorRequest.Divide) {
            throw RefusedException.invalid("a merge takes no cut");
        }
        int node = other.owner().node();
        if (!request.destinations().isEmpty() && !request.destinations().equals(List.of(node))) {
            throw RefusedException.conflict("a merge goes to its neighbour's owner, and partition %d is now on node %d"
                    .formatted(other.id(), node));
        }
        return other;
    }

    /** Refuses a partition that is spoken for, unless only by a rebalancing move, which is returned to be aborted. */
    private static Optional<Split> claim(Partition partition, TableIndex index) {
        Split open = index.busyWith(partition.id());
        if (open == null || (open.kind() == Split.Kind.REBALANCE && open.phase() == Phase.INTENT)) {
            return Optional.ofNullable(open);
        }
        String busy = "partition %d is part of %s".formatted(partition.id(), SplitEdits.name(open));
        throw open.phase() == Phase.CUTOVER || open.isPolicys()
                ? RefusedException.notYet(busy + ", which is about to end; try again shortly")
                : RefusedException.conflict(busy + "; wait for that to end, or abort it");
    }
}
