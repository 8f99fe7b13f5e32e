package io.cleave.core.node.serve;

import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where requests wait while the log is {@linkplain io.cleave.core.log.OwnLog#isCrowded crowded}. Each partition has a line, so its requests
 * keep their order whatever their kind, and the oldest goes first. The lines share the log's bytes equally, so a quiet partition's
 * is always short. A request about several partitions stands in each one's line, and is served a part at a time.
 */
final class PartitionLines {
    private static final class Line {
        final LocalPartition local;
        final Deque<HeldRequest> requests = new ArrayDeque<>();
        long servedBytes;

        Line(LocalPartition local, long servedBytes) {
            this.local = local;
            this.servedBytes = servedBytes;
        }
    }

    private final OwnerState state;
    private final Map<LocalPartition, Line> lines = new LinkedHashMap<>();

    /** What the line that was served last had had until then. A new line begins there, so it goes next. */
    private long levelBytes;

    private long waitingBytes;

    PartitionLines(OwnerState state) {
        this.state = state;
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    /** Of the appends in requests that stand in any line. */
    long waitingBytes() {
        return waitingBytes;
    }

    long longestWaitNanos(long nowNanos) {
        long longest = 0;
        for (Line line : lines.values()) {
            longest = Math.max(longest, nowNanos - line.requests.element().enteredAtNanos);
        }
        return longest;
    }

    /**
     * Whether the request's items in that partition may be served now. If not, it is put in that line.
     *
     * @param mayWrite false if it has appends, and the log is crowded
     */
    boolean mayServe(HeldRequest held, LocalPartition local, boolean mayWrite) {
        Line line = lines.isEmpty() ? null : lines.get(local);
        if (mayWrite && (line == null || held.equals(line.requests.peek()))) {
            return true;
        }
        if (!held.lines.contains(local)) {
            waitingBytes += held.lines.isEmpty() ? held.request.appendBytes() : 0;
            held.lines = new ArrayList<>(held.lines);
            held.lines.add(local);
            lines.computeIfAbsent(local, absent -> new Line(local, levelBytes))
                    .requests
                    .add(held);
        }
        return false;
    }

    /** The first in the line that has had least, or null if all are empty. */
    @Nullable
    HeldRequest next() {
        Line least = null;
        for (Line line : lines.values()) {
            least = least == null || line.servedBytes < least.servedBytes ? line : least;
        }
        if (least == null) {
            return null;
        }
        levelBytes = least.servedBytes;
        return least.requests.element();
    }

    /** Takes the request out of each line in which it was first, and charges those lines with what it has written. */
    void served(HeldRequest held, long bytes) {
        List<Line> led = new ArrayList<>(held.lines.size());
        for (LocalPartition local : held.lines) {
            Line line = lines.get(local);
            if (line != null && held.equals(line.requests.peek())) {
                led.add(line);
            }
        }
        for (Line line : led) {
            line.requests.remove();
            line.servedBytes += 1 + bytes / led.size();
            held.lines.remove(line.local);
            if (line.requests.isEmpty()) {
                lines.remove(line.local);
            }
        }
        waitingBytes -= held.lines.isEmpty() ? held.request.appendBytes() : 0;
    }

    /** Whether each line's partition is still served here, undivided. */
    boolean areCurrent() {
        return lines.keySet().stream()
                .allMatch(local -> local.isServing()
                        && local.equals(
                                state.partitionOf(local.partition().range().first())));
    }

    /** Empties every line into a collection, in which a request may then be several times. */
    void dissolveInto(Collection<HeldRequest> all) {
        for (Line line : lines.values()) {
            line.requests.forEach(held -> held.lines = List.of());
            all.addAll(line.requests);
        }
        lines.clear();
        waitingBytes = 0;
    }
}
