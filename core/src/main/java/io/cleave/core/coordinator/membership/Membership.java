package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.Join;
import io.cleave.core.protocol.Network;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.OlderBuilds;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Admits the nodes that ask to join, and evicts those that are overdue. A request waits while another process answers
 * under the same id, and one with another disk waits for {@link DiskAdmission}.
 */
public final class Membership {
    /** A node asks at least once a second, so one that has been silent for this long has been stopped. */
    private static final long FORGET_WAITING_MS = 3_000;

    private record Application(Join join, long heardAt) {
        NodeInfo info() {
            return join.info();
        }
    }

    private final TermClock time;
    private final FailureDetector failureDetector;
    private final DiskAdmission disks;
    private final Network network;
    private final Map<Integer, Application> asking = new TreeMap<>();

    /** Found once for each table, since in a restart every node applies. */
    private List<Member> olderBuilds = List.of();

    private long olderBuildsAsOf = -1;

    public Membership(TermClock time, FailureDetector failureDetector, DiskAdmission disks, Network network) {
        this.time = time;
        this.failureDetector = failureDetector;
        this.disks = disks;
        this.network = network;
    }

    public void asked(Join join, Table table) {
        int node = join.info().id();
        Member member = table.member(node);
        if (isCurrent(join, table)) {
            asking.put(node, new Application(join, time.now()));
            obstacle(join.info(), table)
                    .ifPresent(why -> network.send(join.info().peer(), new Control.JoinDeferred(why)));
        } else if (member != null && member.run() == join.run()) {
            failureDetector.heard(member.incarnation());
        }
    }

    public void follow(Table table) {
        asking.values().removeIf(application -> !isCurrent(application.join(), table));
    }

    public void admit(CommitDraft draft, Table table) {
        asking.values()
                .removeIf(application -> time.since(application.heardAt()) > FORGET_WAITING_MS
                        && obstacle(application.info(), table).isPresent());
        Optional<NodeInfo> replacement = disks.next(
                table,
                asking.values().stream()
                        .map(Application::info)
                        .filter(info -> DiskAdmission.changesDisk(info, table) && !isDuplicate(info, table))
                        .filter(info -> olderBuildInTheWay(info, table).isEmpty())
                        .toList());
        for (Application application : asking.values()) {
            boolean allowed = obstacle(application.info(), table).isEmpty()
                    || replacement.equals(Optional.of(application.info()));
            if (allowed && !draft.isFull()) {
                draft.add(new Change.PutMember(admitted(application.join(), draft, table)));
                Member old = table.member(application.info().id());
                if (old != null && DiskAdmission.changesDisk(application.info(), table)) {
                    draft.add(new Change.Ordered(
                            List.of(replacedDisks(old.id()) + old.info().disk())));
                }
            }
        }
    }

    /** The disk with which a node is running, as a member or while it waits to be admitted. */
    public long presentDisk(int node, Table table) {
        Member member = table.member(node);
        if (member == null) {
            throw RefusedException.unknown("there is no node " + node + "; 'cleave node list' shows them");
        }
        Optional<Application> waiting = waitingWithAnotherDisk(node, table);
        if (waiting.isEmpty() && !failureDetector.isHeard(member.incarnation())) {
            throw RefusedException.notYet(
                    "node " + node + " is not running; first start it with the disk that it is to have");
        }
        return waiting.map(Application::info).orElse(member.info()).disk();
    }

    private Optional<Application> waitingWithAnotherDisk(int node, Table table) {
        return Optional.ofNullable(asking.get(node))
                .filter(waiting ->
                        DiskAdmission.changesDisk(waiting.info(), table) && !isDuplicate(waiting.info(), table));
    }

    /**
     * Admits a node that waits with another disk in the same commit, so that no consent is left lying about. The basis
     * names the disk, so that a late order gives up none that was lost after it was given.
     */
    public OperatorAnswer acceptLoss(int node, Basis basis, CommitDraft draft, Table table) {
        long disk = presentDisk(node, table);
        if (!basis.equals(Basis.PRESENT)
                && (!basis.disk().equals(OptionalLong.of(disk)) || hadAnotherDiskSince(basis, node, disk, table))) {
            throw RefusedException.overtaken();
        }
        Member member = waitingWithAnotherDisk(node, table)
                .map(waiting -> admitted(waiting.join(), draft, table))
                .orElse(Objects.requireNonNull(table.member(node)));
        Member accepted = member.withLossAccepted();
        if (!accepted.equals(table.member(node))) {
            draft.add(new Change.PutMember(accepted));
            draft.because("accepted the loss of node " + node + "'s earlier disks");
        }
        return new OperatorAnswer.OfMember(accepted);
    }

    /** The node may have run with another disk and be back with the first. Only that one's own admission is harmless. */
    private boolean hadAnotherDiskSince(Basis basis, int node, long disk, Table table) {
        List<String> replaced = table.pastOrders().subjectsAfter(basis.tableVersion(), replacedDisks(node));
        return replaced.size() > (waitingWithAnotherDisk(node, table).isPresent() ? 0 : 1)
                || replaced.contains(replacedDisks(node) + disk);
    }

    /** Each disk that a node gives up for another is noted like an order, as this followed by the disk. */
    private static String replacedDisks(int node) {
        return "node/" + node + "/disk/";
    }

    /** @param overdue with the reason for each */
    public void evict(Map<Incarnation, String> overdue, CommitDraft draft, TableIndex index) {
        overdue.forEach((incarnation, why) -> {
            // One that is about to replace its old self can then have its partitions back.
            Application application = asking.get(incarnation.node());
            boolean rejoins = application != null
                    && ownObstacle(application.info(), index.table()).isEmpty()
                    && !OlderBuilds.include(application.info());
            if (!draft.isFull() && !rejoins) {
                draft.evict(index.memberOf(incarnation), why);
            }
        });
    }

    /** How many nodes {@link #admit} looks at. */
    public int applicants() {
        return asking.size();
    }

    public List<String> waitingFor(Table table) {
        return asking.values().stream()
                .flatMap(application -> obstacle(application.info(), table).stream())
                .toList();
    }

    private Optional<String> obstacle(NodeInfo applicant, Table table) {
        return olderBuildInTheWay(applicant, table).or(() -> ownObstacle(applicant, table));
    }

    private Optional<String> ownObstacle(NodeInfo applicant, Table table) {
        if (isDuplicate(applicant, table)) {
            return Optional.of(("two processes have node.id %d. The one at %s is a member, and the one at %s waits:"
                            + " stop it, or give it a node.id and an empty data.dir of its own")
                    .formatted(
                            applicant.id(),
                            Objects.requireNonNull(table.member(applicant.id()))
                                    .info()
                                    .peer(),
                            applicant.peer()));
        }
        return DiskAdmission.changesDisk(applicant, table)
                ? Optional.of("node " + applicant.id() + " " + disks.objectionTo(applicant.id()))
                : Optional.empty();
    }

    /** A listed node of an older build may be running, until it has been evicted or its successor asks to join. */
    private Optional<String> olderBuildInTheWay(NodeInfo applicant, Table table) {
        if (OlderBuilds.include(applicant)) {
            return Optional.of("node " + applicant.id() + " " + OlderBuilds.ADVICE);
        }
        if (olderBuildsAsOf != table.version()) {
            olderBuildsAsOf = table.version();
            olderBuilds = OlderBuilds.liveIn(table);
        }
        return olderBuilds.stream()
                .filter(listed -> !hasSuccessor(listed, table))
                .findFirst()
                .map(listed -> "node " + listed.id() + " hasn't come back yet, and its last run " + OlderBuilds.ADVICE);
    }

    private boolean hasSuccessor(Member listed, Table table) {
        Application next = asking.get(listed.id());
        return next != null && !OlderBuilds.include(next.info()) && !isDuplicate(next.info(), table);
    }

    /** One that has the member's own host and port is its successor, whatever its disk. */
    private boolean isDuplicate(NodeInfo applicant, Table table) {
        Member listed = table.member(applicant.id());
        return listed != null
                && !listed.info().peer().onDisk(applicant.disk()).equals(applicant.peer())
                && failureDetector.isHeard(listed.incarnation());
    }

    private static Member admitted(Join join, CommitDraft draft, Table table) {
        Member old = table.member(join.info().id());
        Incarnation fresh = new Incarnation(join.info().id(), draft.version());
        draft.because((old != null && old.live() ? fresh + " replaced " + old.incarnation() : fresh + " joined")
                + (DiskAdmission.changesDisk(join.info(), table) ? " with another disk" : ""));
        NodeInfo info = table.formatLevel() >= FormatLevel.THIRD
                ? join.info()
                : join.info().inZone("");
        return old == null
                ? new Member(info, join.run(), fresh, true, false)
                : new Member(info, join.run(), fresh, true, old.draining(), old.lossAcceptedAt());
    }

    /** A delayed request must not end the incarnation that came after it. */
    private static boolean isCurrent(Join join, Table table) {
        Member member = table.member(join.info().id());
        return join.replaces().equals(member == null ? Incarnation.NONE : member.incarnation());
    }
}
