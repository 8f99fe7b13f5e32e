import io.cleave.lab.history.Entry;
import io.cleave.lab.history.History;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Says where a run's slowest appends waited, in steps of 20 ms: in the generator, in the client or in earlier attempts, or for
 * the last attempt's answer, and from which node. Times count from the first change of ring. It takes the history's folder, and
 * for how many seconds the clock ran.
 */
public final class WorstMoments {
    private static final long STEP_MICROS = 20_000;
    private static final int STEPS_SHOWN = 12;

    private record Key(int topic, long number) {}

    private record Wait(Entry.Sent sent, Entry.Attempted stored) {
        long micros() {
            return stored.at() - sent.dueAt();
        }
    }

    public static void main(String[] args) {
        History history = new History(Path.of(args[0]));
        Map<Key, Entry.Sent> open = new HashMap<>();
        List<Wait> waits = new ArrayList<>();
        TreeMap<Long, Long> ringTakenAt = new TreeMap<>();
        for (int shard = 0; shard < history.shards(); shard++) {
            history.read(shard, entry -> {
                if (entry instanceof Entry.Sent sent) {
                    open.put(new Key(sent.topic(), sent.number()), sent);
                } else if (entry instanceof Entry.Attempted attempt && attempt.fate() == Entry.Fate.STORED) {
                    waits.add(new Wait(open.remove(new Key(attempt.topic(), attempt.number())), attempt));
                } else if (entry instanceof Entry.RingTaken ring) {
                    ringTakenAt.merge(ring.version(), ring.at(), Math::min);
                }
            });
        }
        long end = waits.stream().mapToLong(wait -> wait.sent.dueAt()).max().orElseThrow();
        long start = end - Long.parseLong(args[1]) * 1_000_000;
        long zero = ringTakenAt.values().stream()
                .filter(at -> at > start)
                .findFirst()
                .orElse(start);
        Map<Long, List<Wait>> steps = waits.stream()
                .filter(wait -> wait.sent.dueAt() > start)
                .collect(Collectors.groupingBy(wait -> Math.floorDiv(wait.sent.dueAt() - zero, STEP_MICROS)));
        steps.replaceAll((step, all) -> slowestTenth(all));
        steps.entrySet().stream()
                .sorted(Comparator.comparingDouble(step -> -meanMillis(step.getValue(), Wait::micros)))
                .limit(STEPS_SHOWN)
                .sorted(Map.Entry.comparingByKey())
                .forEach(step -> show(step.getKey(), step.getValue()));
    }

    private static List<Wait> slowestTenth(List<Wait> waits) {
        waits.sort(Comparator.comparingLong(Wait::micros));
        return waits.subList(waits.size() * 9 / 10, waits.size());
    }

    private static void show(long step, List<Wait> waits) {
        var commonest = waits.stream()
                .collect(Collectors.groupingBy(wait -> wait.stored.node(), Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow();
        System.out.printf(
                "%+.2f s: late %.0f, client %.0f, node %.0f ms (%d%% node %d)%n",
                step * STEP_MICROS / 1e6,
                meanMillis(waits, wait -> wait.sent.at() - wait.sent.dueAt()),
                meanMillis(waits, wait -> wait.stored.sentAt() - wait.sent.at()),
                meanMillis(waits, wait -> wait.stored.at() - wait.stored.sentAt()),
                100 * commonest.getValue() / waits.size(),
                commonest.getKey());
    }

    private static double meanMillis(List<Wait> waits, ToLongFunction<Wait> micros) {
        return waits.stream().mapToLong(micros).average().orElseThrow() / 1000;
    }
}
