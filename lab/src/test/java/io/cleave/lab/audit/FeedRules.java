package io.cleave.lab.audit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** A feed has each record of a member once and in order, or a notice in the place of those that were old enough to expire. */
final class FeedRules {
    /** Numbers rise with time. */
    record Append(String member, long offset, long number, long sentAtMs) {}

    sealed interface Entry {
        String member();
    }

    record Copy(String member, long offset, long number) implements Entry {}

    record Notice(String member, long first, long last, long atMs) implements Entry {}

    private FeedRules() {}

    /** @param due every append from some time on; what the feed has from before that time is passed over */
    static List<String> check(List<Append> due, List<Entry> feed, Duration retention) {
        Append oldest =
                due.stream().min(Comparator.comparingLong(Append::number)).orElseThrow();
        Map<String, Queue<Append>> members = new HashMap<>();
        due.stream()
                .sorted(Comparator.comparingLong(Append::offset))
                .forEach(append -> members.computeIfAbsent(append.member(), member -> new ArrayDeque<>())
                        .add(append));
        List<String> findings = new ArrayList<>();
        for (Entry entry : feed) {
            Queue<Append> left = members.getOrDefault(entry.member(), new ArrayDeque<>());
            if (entry instanceof Copy copy && copy.number() >= oldest.number()) {
                takeBelow(copy.offset(), left).forEach(append -> findings.add("skipped by the feed: " + append));
                if (takeBelow(copy.offset() + 1, left).stream().noneMatch(append -> append.number() == copy.number())) {
                    findings.add("repeated or misplaced in the feed: " + copy);
                }
            } else if (entry instanceof Notice notice && notice.atMs() >= oldest.sentAtMs()) {
                takeBelow(notice.first(), left).forEach(append -> findings.add("skipped by the feed: " + append));
                takeBelow(notice.last() + 1, left).stream()
                        .filter(append -> notice.atMs() - append.sentAtMs() < retention.toMillis())
                        .forEach(append -> findings.add("given up early: %s by %s".formatted(append, notice)));
            }
        }
        members.values().forEach(left -> left.forEach(append -> findings.add("missing from the feed: " + append)));
        return findings;
    }

    private static List<Append> takeBelow(long offset, Queue<Append> left) {
        List<Append> taken = new ArrayList<>();
        while (!left.isEmpty() && left.element().offset() < offset) {
            taken.add(left.remove());
        }
        return taken;
    }
}
