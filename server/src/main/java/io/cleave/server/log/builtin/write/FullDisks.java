package io.cleave.server.log.builtin.write;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** What one writer knows about which bookies have no room, and which of them it should ask next. */
final class FullDisks {
    static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** In a cluster of 400 full nodes, one that has room again is found within a minute. */
    private static final int OUTSIDERS_PER_PROBE = 8;

    private static final long FULL_REMEMBERED_NANOS = TimeUnit.MINUTES.toNanos(5);
    private static final long ROOM_REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Map<Integer, Long> fullAt = new HashMap<>();
    private final Map<Integer, Long> hadRoomAt = new HashMap<>();
    private int nextOutsider;

    /** @param writer so that writers begin their search at different nodes */
    FullDisks(int writer) {
        nextOutsider = writer;
    }

    void note(int node, boolean full, long now) {
        (full ? hadRoomAt : fullAt).remove(node);
        (full ? fullAt : hadRoomAt).put(node, now);
    }

    boolean isFull(int node) {
        return fullAt.containsKey(node);
    }

    /**
     * Disks fill together. So a writer that has met a full one moves only to bookies that have just said that they have
     * room, instead of trying each with a ledger of its own.
     */
    boolean mayBeFull(int node, List<Integer> ensemble) {
        return isFull(node) || (anyFull(ensemble) && !ensemble.contains(node) && !hadRoomAt.containsKey(node));
    }

    boolean anyFull(List<Integer> ensemble) {
        return ensemble.stream().anyMatch(this::isFull);
    }

    void forgetOld(long now) {
        fullAt.values().removeIf(then -> now - then > FULL_REMEMBERED_NANOS);
        hadRoomAt.values().removeIf(then -> now - then > ROOM_REMEMBERED_NANOS);
    }

    /** The ensemble and, if one of those is full, a few others in turn. */
    List<Integer> nextToProbe(Table table, List<Integer> ensemble) {
        if (!anyFull(ensemble)) {
            return ensemble;
        }
        List<Integer> nodes = new ArrayList<>(ensemble);
        List<Integer> outsiders = table.members().stream()
                .filter(member -> member.live() && !ensemble.contains(member.id()))
                .map(Member::id)
                .toList();
        for (int i = 0; i < Math.min(OUTSIDERS_PER_PROBE, outsiders.size()); i++) {
            nextOutsider = (nextOutsider + 1) % outsiders.size();
            nodes.add(outsiders.get(nextOutsider));
        }
        return nodes;
    }
}
