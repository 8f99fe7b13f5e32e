import io.cleave.lab.history.Entry;
import io.cleave.lab.history.History;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Shows who waited in a run with one hot partition, before any split: that partition, its owner's other partitions, or other nodes', and how
 * evenly the hot partition's writers. It takes the history's folder, for how many seconds the clock ran, and spans of seconds such as 3-18.
 */
public final class WhoWaits {
    private static final long SECOND = 1_000_000;

    private record Key(int topic, long number) {}

    private record Wait(Entry.Named topic, int writer, int node, long dueAt, long micros) {}

    private final List<Wait> waits = new ArrayList<>();
    private long failedAttempts;

    private WhoWaits(History history) {
        for (int shard = 0; shard < history.shards(); shard++) {
            Map<Integer, Entry.Named> topics = new HashMap<>();
            Map<Key, Entry.Sent> open = new HashMap<>();
            history.read(shard, entry -> {
                if (entry instanceof Entry.Named named) {
                    topics.put(named.topic(), named);
                } else if (entry instanceof Entry.Sent sent) {
                    open.put(new Key(sent.topic(), sent.number()), sent);
                } else if (entry instanceof Entry.Attempted attempt && attempt.fate() != Entry.Fate.STORED) {
                    failedAttempts++;
                } else if (entry instanceof Entry.Attempted attempt) {
                    Entry.Sent sent = open.remove(new Key(attempt.topic(), attempt.number()));
                    long micros = attempt.at() - sent.dueAt();
                    waits.add(new Wait(topics.get(sent.topic()), sent.writer(), attempt.node(), sent.dueAt(), micros));
                }
            });
        }
    }

    public static void main(String[] args) {
        WhoWaits run = new WhoWaits(new History(Path.of(args[0])));
        long start = run.waits.stream().mapToLong(Wait::dueAt).max().orElseThrow() - SECOND * Long.parseLong(args[1]);
        for (String span : List.of(args).subList(2, args.length)) {
            String[] ends = span.split("-");
            String figures =
                    run.describe(start + SECOND * Long.parseLong(ends[0]), start + SECOND * Long.parseLong(ends[1]));
            System.out.println(span + " s: " + figures);
        }
        System.out.println("failed attempts: " + run.failedAttempts);
    }

    private String describe(long from, long to) {
        List<Wait> ofHot = waits.stream().filter(wait -> wait.topic().hot()).toList();
        LongSummaryStatistics range =
                ofHot.stream().mapToLong(wait -> wait.topic().hash()).summaryStatistics();
        int owner = ofHot.get(0).node();
        Predicate<Wait> isHot =
                wait -> wait.topic().hash() >= range.getMin() && wait.topic().hash() <= range.getMax();
        List<Wait> due = waits.stream()
                .filter(wait -> wait.dueAt() >= from && wait.dueAt() < to)
                .toList();
        List<Long> worstOfEach = new ArrayList<>(due.stream()
                .filter(isHot)
                .collect(Collectors.toMap(Wait::writer, Wait::micros, Math::max))
                .values());
        Collections.sort(worstOfEach);
        long acknowledged = waits.stream()
                .filter(wait -> wait.node() == owner)
                .mapToLong(wait -> wait.dueAt() + wait.micros())
                .filter(at -> at >= from && at < to)
                .count();
        return "p50/p99/worst ms: hot %s, same node %s, elsewhere %s; writers' worst, median/highest: %d/%d; owner %d/s"
                .formatted(
                        quantiles(due, isHot),
                        quantiles(due, isHot.negate().and(wait -> wait.node() == owner)),
                        quantiles(due, wait -> wait.node() != owner),
                        worstOfEach.get(worstOfEach.size() / 2) / 1000,
                        worstOfEach.get(worstOfEach.size() - 1) / 1000,
                        acknowledged * SECOND / (to - from));
    }

    private static String quantiles(List<Wait> all, Predicate<Wait> chosen) {
        long[] micros =
                all.stream().filter(chosen).mapToLong(Wait::micros).sorted().toArray();
        return micros.length == 0
                ? "-"
                : LongStream.of(50, 99, 100)
                        .mapToObj(percent -> "" + micros[(int) ((micros.length - 1) * percent / 100)] / 1000)
                        .collect(Collectors.joining("/"));
    }
}
