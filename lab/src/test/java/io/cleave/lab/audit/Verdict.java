package io.cleave.lab.audit;

import io.cleave.core.testlogs.LogFolders;
import io.cleave.lab.audit.Evidence.Fate;
import io.cleave.lab.audit.Evidence.Got;
import io.cleave.lab.audit.Evidence.Value;
import io.cleave.lab.os.Folders;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.SplitView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds the evidence to the rules, and prints what was done and found. The verdict is saved in the folder too. */
final class Verdict {
    /** So many of the run's last steps are saved with the verdict. */
    private static final int LAST_STEPS = 15;

    private Verdict() {}

    /** Says whether the run finished and broke no rule. */
    static boolean print(Evidence evidence, Duration retention, long seed, Path folder) {
        List<String> findings = new ArrayList<>(evidence.complaints);
        findings.addAll(RecordRules.check(evidence, retention));
        findings.addAll(TableRules.check(evidence));
        summarise(evidence);
        List<String> lines = new ArrayList<>();
        findings.stream()
                .collect(Collectors.groupingBy(
                        finding -> finding.substring(0, Math.max(0, finding.indexOf(':'))),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((kind, all) -> {
                    lines.add("FOUND %d times: %s".formatted(all.size(), kind));
                    all.stream().limit(5).forEach(finding -> lines.add("    " + finding));
                });
        boolean finished = evidence.unfinished == null;
        if (!finished) {
            lines.add("the audit couldn't finish, so it can't say whether anything was lost: " + evidence.unfinished);
        }
        lines.add(coverage(evidence));
        String verdict =
                !findings.isEmpty() ? "FAILED, see " + folder : finished ? "PASSED" : "UNFINISHED, see " + folder;
        lines.add("seed %d: %s".formatted(seed, verdict));
        lines.forEach(System.out::println);
        save(lines, List.copyOf(evidence.story), folder);
        return finished && findings.isEmpty();
    }

    /** A run with expiry can pass although little was left to read back, so this says how much was. */
    private static String coverage(Evidence evidence) {
        Set<Value> readBack = evidence.steps.stream()
                .filter(step -> step.reader().equals(Evidence.READ_BACK))
                .flatMap(step -> step instanceof Got got ? Stream.of(got.value()) : Stream.empty())
                .collect(Collectors.toSet());
        List<Value> acknowledged = evidence.answers.stream()
                .filter(answer -> answer.fate() == Fate.ACKNOWLEDGED)
                .filter(answer -> !evidence.deleted.contains(answer.sent().topic()))
                .map(answer -> answer.sent().value())
                .toList();
        return "read back %d of %d acknowledged records"
                .formatted(acknowledged.stream().filter(readBack::contains).count(), acknowledged.size());
    }

    private static void save(List<String> verdict, List<String> story, Path folder) {
        List<String> lines = new ArrayList<>(verdict);
        lines.addAll(story.subList(Math.max(0, story.size() - LAST_STEPS), story.size()));
        try {
            Files.write(Folders.create(folder).resolve(LogFolders.FINDINGS), lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
        System.out.println("asked for by: " + count(splits.values(), SplitView::requestedBy));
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
