package io.cleave.server.log.retention;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import io.cleave.server.log.builtin.repair.RepairPlan;
import io.cleave.server.log.chain.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How well the logs are replicated, for an operator.
 *
 * @param shortLedgers how many ledgers have fewer copies than they should that are whole, up, on different machines, and
 *     checked since their node last joined
 * @param shortEntries how many entries those hold, not counting ledgers that are still being written
 * @param fewestCopies the fewest such copies that any ledger has
 * @param longestUnscrubbedMs the longest that any such copy has gone without being read through
 * @param awaited the nodes that are down and hold a copy of a short ledger, or may hold the last of one whose disks were given up
 * @param draining for each draining node, how many ledgers still count on it. At 0 it can be switched off
 * @param storageProblems what an engine with storage outside the cluster has to say of it, short ledgers included
 * @param unspreadLedgers how many others have their copies in fewer zones than they could be in
 * @param awaitedDisks the nodes whose replaced disks may hold the last copies of some entries
 */
public record CopyReport(
        int ledgers,
        int shortLedgers,
        long shortEntries,
        int fewestCopies,
        long longestUnscrubbedMs,
        List<Integer> awaited,
        Map<Integer, Integer> draining,
        List<String> storageProblems,
        int unspreadLedgers,
        List<Integer> awaitedDisks) {
    /** An older server's report has no storage problems, and awaits no disks. */
    public CopyReport {
        storageProblems = Objects.requireNonNullElse(storageProblems, List.of());
        awaitedDisks = Objects.requireNonNullElse(awaitedDisks, List.of());
    }

    public static CopyReport of(List<Ledger> ledgers, Table table) {
        int wanted = Math.min(Ledger.COPIES, table.members().size());
        List<Ledger> lacking = ledgers.stream()
                .filter(ledger -> RepairPlan.soundCopies(ledger, table) < wanted)
                .toList();
        int zones = Zones.usable(table);
        int unspread = zones < 2
                ? 0
                : (int) ledgers.stream()
                        .filter(ledger -> RepairPlan.soundCopies(ledger, table) >= wanted
                                && RepairPlan.soundZones(ledger, table) < zones)
                        .count();
        List<Integer> awaited = lacking.stream()
                .flatMap(ledger -> possibleHolders(ledger, table))
                .distinct()
                .map(table::member)
                .filter(member -> member != null && !member.live())
                .map(Member::id)
                .sorted()
                .toList();
        Map<Integer, Integer> draining = new TreeMap<>();
        for (Member member : table.members()) {

            if (member.draining()) {
                draining.put(member.id(), countOn(member, ledgers, table));
            }
        }
        return new CopyReport(
                ledgers.size(),
                lacking.size(),
                lacking.stream()
                        .filter(ledger -> !ledger.isOpen())
                        .mapToLong(ledger -> ledger.end() - ledger.first())
                        .sum(),
                lacking.stream()
                        .mapToInt(ledger -> RepairPlan.soundCopies(ledger, table))
                        .min()
                        .orElse(wanted),
                longestUnscrubbedMs(ledgers, table),
                awaited,
                draining,
                List.of(),
                unspread,
                lacking.stream()
                        .filter(ledger -> ledger.mayNeedReplacedDisks(table) || ledger.isPackAwaitingDisks(table))
                        .flatMap(ledger -> ledger.awaitedDisks(table).stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** Of reports that {@link #of} has made of different ledgers, with the same members. There must be at least one. */
    public static CopyReport sum(List<CopyReport> parts) {
        Map<Integer, Integer> draining = new TreeMap<>();
        parts.forEach(part -> part.draining.forEach((node, held) -> draining.merge(node, held, Integer::sum)));
        return new CopyReport(
                parts.stream().mapToInt(CopyReport::ledgers).sum(),
                parts.stream().mapToInt(CopyReport::shortLedgers).sum(),
                parts.stream().mapToLong(CopyReport::shortEntries).sum(),
                parts.stream().mapToInt(CopyReport::fewestCopies).min().orElseThrow(),
                parts.stream().mapToLong(CopyReport::longestUnscrubbedMs).max().orElseThrow(),
                parts.stream()
                        .flatMap(part -> part.awaited.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                draining,
                List.of(),
                parts.stream().mapToInt(CopyReport::unspreadLedgers).sum(),
                parts.stream()
                        .flatMap(part -> part.awaitedDisks.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** In plain words, and empty if all is well. */
    public List<String> problems() {
        List<String> problems = new ArrayList<>(storageProblems);
        if (shortLedgers > 0 && problems.isEmpty()) {
            problems.add("%d of %d ledgers are short of copies (the worst has %d checked and whole); %s"
                    .formatted(
                            shortLedgers,
                            ledgers,
                            fewestCopies,
                            awaited.isEmpty()
                                    ? "repair is restoring them, on disks that have room" + adviceWithoutProgress()
                                    : "nodes " + awaited
                                            + " are down, and after repair.delay their copies are made again if another machine is free"
                                            + adviceWithoutCopies()));
        }
        if (!awaitedDisks.isEmpty()) {
            problems.add(
                    ("the disks that nodes %s had before may hold the last copies of some records. If this lasts, put them"
                                    + " back, or give them up with 'cleave node accept-loss %s'")
                            .formatted(
                                    awaitedDisks,
                                    awaitedDisks.stream().map(String::valueOf).collect(Collectors.joining(" "))));
        }
        if (unspreadLedgers > 0) {
            problems.add(
                    "%d of %d ledgers have several copies in one zone; repair moves them when another zone is up and has room"
                            .formatted(unspreadLedgers, ledgers));
        }
        draining.forEach((node, held) -> {
            if (held > 0) {
                problems.add("node %d is draining, and still holds copies of %d ledgers".formatted(node, held));
            }
        });
        return problems;
    }

    private String adviceWithoutProgress() {
        return fewestCopies > 0 ? "" : ". If it stands still, the nodes' logs say why, after \"can't repair ledger\"";
    }

    private String adviceWithoutCopies() {
        return fewestCopies > 0
                ? ""
                : ". They may hold the last copies: start them, or if their disks are gone for good, nodes with the same node.id and empty disks";
    }

    private static Stream<Integer> possibleHolders(Ledger ledger, Table table) {
        return !ledger.isOpen() && ledger.isWrittenOff(table) && RepairPlan.soundCopies(ledger, table) == 0
                ? Stream.concat(
                        ledger.nodes().stream(),
                        ledger.possibleHolders(table).stream().boxed())
                : ledger.nodes().stream();
    }

    private static long longestUnscrubbedMs(List<Ledger> ledgers, Table table) {
        return ledgers.stream()
                .flatMapToLong(ledger -> ledger.copies().stream()
                        .filter(copy -> RepairPlan.isSound(copy, ledger, table))
                        .mapToLong(ledger::unscrubbedMs))
                .max()
                .orElse(0);
    }

    private static int countOn(Member member, List<Ledger> ledgers, Table table) {
        return (int) ledgers.stream()
                .filter(ledger -> ledger.copyOn(member.id()).isPresent() && !ledger.doesWithout(member.id(), table))
                .count();
    }
}
