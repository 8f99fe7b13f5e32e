import io.cleave.lab.history.Entry;
import io.cleave.lab.history.History;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Shows the waits around a run's first cutover, and where the slowest appends of its worst moments waited: in the generator, in the
 * client or in earlier attempts, or for the last attempt's answer, and from which node. Times count from when the first client took
 * the new ring. It takes the history's folder, for how many seconds the clock ran, and the second of the cutover's commit.
 */
public final class WorstMoments {
    private static final long STEP_MICROS = 20_000;
    private static final int MOMENTS_SHOWN = 6;
    private static final int STEPS_BETWEEN_MOMENTS = 4;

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
        long committed = start + (long) (Double.parseDouble(args[2]) * 1e6);
        long zero = ringTakenAt.values().stream()
                .filter(at -> at > start && at < committed + 1_000_000)
                .findFirst()
                .orElse(committed);
        waits.removeIf(wait -> wait.sent.dueAt() <= start);
        showTimeline(waits, zero, -800, 400, 40);
        showTimeline(waits, zero, -40, 60, 4);
        showWorst(slowestTenths(waits, zero, STEP_MICROS), zero);
    }

    private static Map<Long, List<Wait>> slowestTenths(List<Wait> waits, long zero, long stepMicros) {
        Map<Long, List<Wait>> steps = waits.stream()
                .collect(Collectors.groupingBy(wait -> Math.floorDiv(wait.sent.dueAt() - zero, stepMicros)));
        steps.values().forEach(all -> all.sort(Comparator.comparingLong(Wait::micros)));
        steps.replaceAll((step, all) -> all.subList(all.size() * 9 / 10, all.size()));
        return steps;
    }

    private static void showTimeline(List<Wait> waits, long zero, int fromMillis, int toMillis, int stepMillis) {
        Map<Long, List<Wait>> steps = slowestTenths(waits, zero, stepMillis * 1000L);
        System.out.printf("every %d ms from %d:", stepMillis, fromMillis);
        for (long step = fromMillis / stepMillis; step < toMillis / stepMillis; step++) {
            System.out.printf(
                    step == 0 ? " | %.0f" : " %.0f", meanMillis(steps.getOrDefault(step, List.of()), Wait::micros));
        }
        System.out.println();
    }

    /** The cutover is shown whether or not it was among the worst. */
    private static void showWorst(Map<Long, List<Wait>> steps, long zero) {
        TreeSet<Long> shown = new TreeSet<>(steps.containsKey(0L) ? List.of(0L) : List.of());
        List<Long> worstFirst = new ArrayList<>(steps.keySet());
        worstFirst.sort(Comparator.comparingDouble(step -> -meanMillis(steps.get(step), Wait::micros)));
        for (long step : worstFirst) {
            if (shown.size() < MOMENTS_SHOWN
                    && shown.subSet(step - STEPS_BETWEEN_MOMENTS, step + STEPS_BETWEEN_MOMENTS)
                            .isEmpty()) {
                shown.add(step);
            }
        }
        shown.forEach(step -> show(zero, step, steps.get(step)));
    }

    /** The line begins with the moment in microseconds since 1970. */
    private static void show(long zero, long step, List<Wait> waits) {
        var commonest = waits.stream()
                .collect(Collectors.groupingBy(wait -> wait.stored.node(), Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow();
        System.out.printf(
                "%d %+.2f s: late %.0f client %.0f node %.0f ms (%d%% n%d)%n",
                zero + step * STEP_MICROS,
                step * STEP_MICROS / 1e6,
                meanMillis(waits, wait -> wait.sent.at() - wait.sent.dueAt()),
                meanMillis(waits, wait -> wait.stored.sentAt() - wait.sent.at()),
                meanMillis(waits, wait -> wait.stored.at() - wait.stored.sentAt()),
                100 * commonest.getValue() / waits.size(),
                commonest.getKey());
    }

    private static double meanMillis(List<Wait> waits, ToLongFunction<Wait> micros) {
        return waits.stream().mapToLong(micros).average().orElse(0) / 1000;
    }
}
