package io.cleave.lab.audit;

import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.SplitView;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Holds the evidence to the rules, and prints what was done and found. */
final class Verdict {
    private Verdict() {}

    /** Says whether the run finished and broke no rule. */
    static boolean print(Evidence evidence, Duration retention, long seed, Path folder) {
        List<String> findings = new ArrayList<>(evidence.complaints);
        findings.addAll(RecordRules.check(evidence, retention));
        findings.addAll(TableRules.check(evidence));
        summarise(evidence);
        findings.stream()
                .collect(Collectors.groupingBy(
                        finding -> finding.substring(0, Math.max(0, finding.indexOf(':'))),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((kind, all) -> {
                    System.out.printf("FOUND %d times: %s%n", all.size(), kind);
                    all.stream().limit(5).forEach(finding -> System.out.println("    " + finding));
                });
        boolean finished = evidence.unfinished == null;
        if (!finished) {
            System.out.println(
                    "the audit couldn't finish, so it can't say whether anything was lost: " + evidence.unfinished);
        }
        String verdict =
                !findings.isEmpty() ? "FAILED, see " + folder : finished ? "PASSED" : "UNFINISHED, see " + folder;
        System.out.printf("seed %d: %s%n", seed, verdict);
        return finished && findings.isEmpty();
    }

    private static void summarise(Evidence evidence) {
        Map<Long, SplitView> splits = new HashMap<>();
        evidence.looks.forEach(look -> look.splits().forEach(split -> splits.put(split.id(), split)));
        System.out.println("appends: "
                + count(
                        evidence.answers,
                        answer -> answer.sent().writer().replaceAll("\\d+$", "")
                                + (answer.fate() == Fate.ACKNOWLEDGED ? "" : " " + answer.fate())));
        System.out.println("read: "
                + count(
                        evidence.steps,
                        step -> step instanceof Evidence.Start
                                ? "expiries"
                                : step.reader().replaceAll("-\\d+", "")));
        System.out.println("changes: " + count(splits.values(), split -> split.kind() + " " + split.phase()));
        System.out.println("looks, by how many rings the nodes were using: " + count(evidence.looks, Verdict::ringsIn));
        System.out.println("lists: " + count(evidence.lists, lister -> lister));
        System.out.printf(
                "%d ends, %d deletions, %d commits, %d fences%n",
                evidence.ends.size(),
                evidence.deleted.size(),
                evidence.commits.size(),
                count(evidence.commits, commit -> Long.toString(commit.fence())).size());
    }

    private static String ringsIn(Evidence.Look look) {
        return Long.toString(look.status().nodes().stream()
                .filter(node -> node.live() && node.ringVersion() > 0 && node.silentMs() >= 0 && node.silentMs() < 500)
                .mapToLong(NodeView::ringVersion)
                .distinct()
                .count());
    }

    static <T> Map<String, Long> count(Collection<T> things, Function<T, String> kind) {
        return things.stream().collect(Collectors.groupingBy(kind, TreeMap::new, Collectors.counting()));
    }
}
