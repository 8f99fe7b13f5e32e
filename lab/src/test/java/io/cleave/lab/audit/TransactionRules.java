package io.cleave.lab.audit;

import io.cleave.lab.audit.TransactionHistory.FetchedOffset;
import io.cleave.lab.audit.TransactionHistory.Outcome;
import io.cleave.lab.audit.TransactionHistory.Reading;
import io.cleave.lab.audit.TransactionHistory.Seen;
import io.cleave.lab.audit.TransactionHistory.Transaction;
import io.cleave.lab.audit.TransactionHistory.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/** Judges a history by its {@link Evidence#READ_BACK}, which was made after every transaction had ended. */
final class TransactionRules {
    private final TransactionHistory history;
    private final List<String> findings = new ArrayList<>();
    private final Map<TopicPartition, NavigableMap<Long, Write>> logs = new HashMap<>();
    private final Set<Write> left = new HashSet<>();
    private final Set<Transaction> committed = new HashSet<>();
    private final Map<Write, Long> firstSeenAt = new HashMap<>();

    private TransactionRules(TransactionHistory history) {
        this.history = history;
        for (Reading reading : history.readings) {
            if (reading.reader().equals(Evidence.READ_BACK)) {
                reading.seen().forEach(seen -> logOf(reading).put(seen.offset(), seen.write()));
                left.addAll(logOf(reading).values());
            }
        }
        for (Transaction each : history.transactions) {
            if (each.outcome == Outcome.COMMITTED
                    || (each.outcome == Outcome.UNKNOWN && each.writes.stream().anyMatch(left::contains))) {
                committed.add(each);
            }
        }
    }

    static List<String> check(TransactionHistory history) {
        TransactionRules rules = new TransactionRules(history);
        rules.commitsAreWhole();
        history.readings.forEach(rules::showsJustWhatIsCommitted);
        rules.offsetsFollowCommits();
        return rules.findings;
    }

    private NavigableMap<Long, Write> logOf(Reading reading) {
        return logs.computeIfAbsent(reading.partition(), partition -> new TreeMap<>());
    }

    private void commitsAreWhole() {
        Map<String, Write> newest = new HashMap<>();
        Set<String> keysLeft = new HashSet<>();
        for (Transaction transaction : committed) {
            for (Write write : transaction.writes) {
                if (write.partition().topic().equals(TransactionHistory.WHOLE)) {
                    demand(write);
                } else if (write.partition().topic().equals(TransactionHistory.COMPACTED)) {
                    String key = write.partition() + " " + write.key();
                    newest.merge(key, write, (one, other) -> one.precedes(other) ? other : one);
                    if (left.contains(write)) {
                        keysLeft.add(key);
                    }
                }
            }
        }
        newest.forEach((key, write) -> {
            if (write.bytes() != Write.TOMBSTONE || keysLeft.contains(key)) {
                demand(write);
            }
        });
    }

    private void demand(Write write) {
        if (!left.contains(write)) {
            findings.add(
                    (write.transaction().outcome == Outcome.COMMITTED ? "lost write: " : "torn transaction: ") + write);
        }
    }

    private void showsJustWhatIsCommitted(Reading reading) {
        Map<String, Write> latest = new HashMap<>();
        long next = reading.from();
        for (Seen seen : reading.seen()) {
            Write write = seen.write();
            Write before = latest.put(write.transaction().writer, write);
            if (!committed.contains(write.transaction())) {
                report("aborted read", reading, seen);
            } else if (seen.at() < write.transaction().commitAskedAt) {
                report("read before its commit", reading, seen);
            }
            if (firstSeenAt.computeIfAbsent(write, first -> seen.offset()) != seen.offset()) {
                report("duplicated", reading, seen);
            } else if (history.acknowledged.getOrDefault(write, seen.offset()) != seen.offset()
                    || !logOf(reading).getOrDefault(seen.offset(), write).equals(write)
                    || !write.partition().equals(reading.partition())) {
                report("misplaced", reading, seen);
            } else if (seen.offset() < next || (before != null && !before.precedes(write))) {
                report("reordered", reading, seen);
            }
            Map.Entry<Long, Write> due = logOf(reading).ceilingEntry(next);
            if (due != null && due.getKey() < seen.offset()) {
                report("skipped: " + due, reading, seen);
            }
            next = seen.offset() + 1;
        }
    }

    private void report(String breach, Reading reading, Seen seen) {
        findings.add("%s: %s, reading from %d, got %s at %d"
                .formatted(breach, reading.reader(), reading.from(), seen.write(), seen.offset()));
    }

    private void offsetsFollowCommits() {
        Map<String, NavigableSet<Long>> byWriter = new HashMap<>();
        committed.stream()
                .filter(each -> each.hasOffset)
                .forEach(each -> byWriter.computeIfAbsent(each.writer, writer -> new TreeSet<>())
                        .add(each.number));
        for (FetchedOffset fetched : history.offsets) {
            long due = Objects.requireNonNullElse(
                    byWriter.getOrDefault(fetched.writer(), new TreeSet<>()).floor(fetched.after()), 0L);
            if (fetched.offset() != due) {
                findings.add("wrong offset: %s, instead of %d".formatted(fetched, due));
            }
        }
    }
}
