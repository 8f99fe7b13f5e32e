package io.cleave.server.log.chain;

import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides whether a node may join with another disk than the table lists for it. Records are acknowledged on two disks
 * on two machines, so one machine's disks may be replaced at a time, and the next once repair has made up for those.
 * Anything more is likelier a volume that wasn't mounted than a loss, and must change nothing until somebody has looked.
 * Once all ledgers are spread over three zones, one zone's disks count as one machine's.
 */
public final class DiskReplacement {
    private static final int NAMED = 8;

    private final Table table;
    private final List<Ledger> ledgers;
    private final List<NodeInfo> applicants;
    private final Set<Integer> awaited;
    private final boolean zonesAreApart;

    /**
     * @param applicants all the nodes that wait to join with another disk
     * @param awaited nodes that are away, and may be about to do the same
     */
    public DiskReplacement(Table table, List<Ledger> ledgers, List<NodeInfo> applicants, Set<Integer> awaited) {
        this.table = table;
        this.ledgers = ledgers;
        this.applicants = applicants;
        this.awaited = awaited;
        zonesAreApart = Zones.canSpareOne(table) && ledgers.stream().allMatch(this::survivesAnyZone);
    }

    /** By node, as phrases that follow its name. */
    public Map<Integer, String> objections() {
        Set<Long> inUse = ledgers.stream()
                .flatMap(ledger -> ledger.copies().stream())
                .map(Copy::disk)
                .collect(Collectors.toSet());
        List<NodeInfo> strangers =
                applicants.stream().filter(each -> !inUse.contains(each.disk())).toList();
        List<NodeInfo> losses = strangers.stream()
                .filter(each -> isCountedOn(listed(each.id())))
                .toList();
        Set<Integer> underRepair = underRepair();
        Map<Integer, String> objections = new TreeMap<>();
        for (NodeInfo applicant : applicants) {
            // A disk that ledgers still count on is coming back, and that only helps.
            Optional<String> reason =
                    strangers.contains(applicant) ? notAlone(applicant, losses, underRepair) : Optional.empty();
            reason.or(() -> lastCopy(applicant))
                    .or(() -> strangers.contains(applicant) ? othersAway(applicant) : Optional.empty())
                    .ifPresent(why -> objections.put(applicant.id(), explain(applicant, why)));
        }
        return objections;
    }

    private Optional<String> notAlone(NodeInfo applicant, List<NodeInfo> losses, Set<Integer> underRepair) {
        List<Integer> others = losses.stream()
                .filter(other -> other.id() != applicant.id() && !failsWith(applicant, other))
                .map(NodeInfo::id)
                .limit(NAMED)
                .toList();
        if (!others.isEmpty()) {
            return Optional.of("so have nodes " + others);
        }
        List<Integer> earlier = underRepair.stream()
                .filter(node -> node != applicant.id() && !failsWith(applicant, listed(node)))
                .limit(NAMED)
                .toList();
        return earlier.isEmpty()
                ? Optional.empty()
                : Optional.of("repair has not yet restored the replaced disks of nodes " + earlier);
    }

    /** Ledgers that began on this disk and an absent node's would have lost two copies, if neither disk stayed. */
    private Optional<String> othersAway(NodeInfo applicant) {
        List<Integer> away = awaited.stream()
                .sorted()
                .filter(node ->
                        node != applicant.id() && !failsWith(applicant, listed(node)) && isCountedOn(listed(node)))
                .limit(NAMED)
                .toList();
        return away.isEmpty()
                ? Optional.empty()
                : Optional.of("nodes " + away + " have yet to show that they have theirs");
    }

    /** False once a node's copies have been made again elsewhere, because it was drained or long away. */
    private boolean isCountedOn(NodeInfo node) {
        Predicate<Copy> own = copy -> copy.node() == node.id();
        return ledgers.stream()
                .anyMatch(ledger -> ledger.copies().stream().anyMatch(own)
                        && wholeCopies(ledger, own.or(copy -> copy.isReplaced(table))) < Ledger.COPIES);
    }

    /** Whether the listed disk is needed because, without it, too many of some ledger's disks would be gone. */
    private Optional<String> lastCopy(NodeInfo applicant) {
        long listedDisk = listed(applicant.id()).disk();
        Predicate<Copy> gone =
                copy -> copy.node() == applicant.id() ? copy.disk() != applicant.disk() : copy.isReplaced(table);
        return ledgers.stream()
                .filter(ledger -> ledger.copyOn(applicant.id())
                        .filter(copy -> copy.disk() == listedDisk)
                        .isPresent())
                .filter(ledger -> {
                    int quorum = Ledger.quorum(ledger.copies().size());
                    return ledger.copies().stream().filter(gone).count() >= quorum
                            && wholeCopies(ledger, gone) < quorum;
                })
                .findFirst()
                .map(ledger -> "the one it had may hold the last copy of ledger " + ledger.id());
    }

    /** The nodes whose replaced disks some ledger still counts on, unless an operator has written that ledger off. */
    private Set<Integer> underRepair() {
        Predicate<Copy> replaced = copy -> copy.isReplaced(table);
        return ledgers.stream()
                .filter(ledger -> wholeCopies(ledger, replaced) < Ledger.COPIES)
                .filter(ledger -> !ledger.isWrittenOff(table))
                .flatMap(ledger -> ledger.copies().stream().filter(replaced))
                .map(Copy::node)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static long wholeCopies(Ledger ledger, Predicate<Copy> gone) {
        return ledger.copies().stream()
                .filter(copy -> !ledger.isOpen() && copy.whole() == ledger.end() && !gone.test(copy))
                .count();
    }

    /** A node that is started on a new machine has yet to be listed there, so either the old or the new one counts. */
    private boolean failsWith(NodeInfo applicant, NodeInfo other) {
        return Placement.hasMachineForEachCopy(table)
                && (applicant.machine().equals(other.machine())
                        || listed(applicant.id())
                                .machine()
                                .equals(listed(other.id()).machine())
                        || (zonesAreApart && listed(applicant.id()).failsWith(listed(other.id()))));
    }

    /** Whether it would keep two copies without any one zone. */
    private boolean survivesAnyZone(Ledger ledger) {
        List<String> zones = ledger.nodes().stream()
                .map(table::zoneOf)
                .filter(zone -> !zone.isEmpty())
                .toList();
        return zones.stream().allMatch(zone -> ledger.copies().size() - Collections.frequency(zones, zone) >= 2);
    }

    private NodeInfo listed(int node) {
        return Objects.requireNonNull(table.member(node)).info();
    }

    private static String explain(NodeInfo applicant, String why) {
        return ("has another disk than before, and %s. It waits: check that its data.dir is mounted, or if its disk"
                        + " is lost for good, run 'cleave node accept-loss %d'")
                .formatted(why, applicant.id());
    }
}
