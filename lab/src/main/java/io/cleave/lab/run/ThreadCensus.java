package io.cleave.lab.run;

import io.cleave.lab.history.Observations.ThreadTime;
import io.cleave.lab.os.Proc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds up processes' CPU time by kind of thread. A thread that has ended counts up to the last reading. */
final class ThreadCensus {
    private static final class Sum {
        long ran;
        long queued;
    }

    private final Map<String, Sum> byKind = new TreeMap<>();
    private Map<Integer, Proc.ThreadClock> last = new HashMap<>();
    private boolean begun;

    /** @param roles by process id, what to call the threads of each, or nothing to go by their names alone */
    void read(Map<Long, String> roles) {
        Map<Integer, Proc.ThreadClock> now = new HashMap<>();
        roles.forEach((pid, role) -> Proc.threadClocks(pid).forEach((id, clock) -> {
            now.put(id, clock);
            if (begun) {
                Proc.ThreadClock before = last.getOrDefault(id, new Proc.ThreadClock("", 0, 0));
                Sum sum = byKind.computeIfAbsent(role.isEmpty() ? kindOf(clock.name()) : role, absent -> new Sum());
                sum.ran += Math.max(0, clock.ranNanos() - before.ranNanos());
                sum.queued += Math.max(0, clock.queuedNanos() - before.queuedNanos());
            }
        }));
        last = now;
        begun = true;
    }

    /** The kernel keeps 15 characters of a name. */
    static String kindOf(String thread) {
        if (thread.matches("C[12] Compiler.*|Sweeper.*")) {
            return "compilers";
        }
        if (thread.matches("(Z[A-Z]|G1 |GC |VM Thread|RuntimeWorker).*")) {
            return "collectors";
        }
        return thread.matches("java|server") ? "starting" : thread.replaceFirst("[-#/:. ]*\\d.*", "");
    }

    List<ThreadTime> coresOver(double seconds) {
        return byKind.entrySet().stream()
                .map(kind -> new ThreadTime(
                        kind.getKey(), kind.getValue().ran / 1e9 / seconds, kind.getValue().queued / 1e9 / seconds))
                .toList();
    }
}
