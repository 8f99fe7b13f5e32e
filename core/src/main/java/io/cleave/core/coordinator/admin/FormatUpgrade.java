package io.cleave.core.coordinator.admin;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.FormatSupport;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Raises the table's format level, once every process that the lease holder knows of can read the new one.
 *
 * <p>A node announces its level when it joins, so the table remembers it while the node is down. Other coordinators
 * are known only while they send {@link Control.Standby}. Overlooking one is safe, since a process stops when it finds
 * the table above its level; the check is there so that a raise stops nobody by surprise.
 */
public final class FormatUpgrade {
    /** Standbys ask for news once a second, and must learn of a new lease holder before they can write to it. */
    private static final long STANDBYS_KNOWN_AFTER_MS = 4000;

    /** Long enough to cover a standby's restart. */
    private static final long STANDBY_TIMEOUT_MS = 30_000;

    private record Announcement(int newestLevel, long heardAtMs) {}

    private final TermClock time;
    private final int ownLevel;
    private final Map<Address, Announcement> standbys = new HashMap<>();

    /** @param ownLevel the highest that this process can read */
    public FormatUpgrade(TermClock time, int ownLevel) {
        this.ownLevel = ownLevel;
        this.time = time;
    }

    public void heard(Address from, Control.Standby standby) {
        standbys.put(from, new Announcement(standby.newestFormatLevel(), time.now()));
    }

    public void tick() {
        standbys.values().removeIf(last -> time.since(last.heardAtMs()) > STANDBY_TIMEOUT_MS);
    }

    /** @param fence runs before the raise is drafted, and throws if that must wait */
    public OperatorAnswer raise(int level, Runnable fence, CommitDraft draft, Table table) {
        if (level < table.formatLevel()) {
            throw RefusedException.conflict(
                    "the format level is %d and can't be lowered, since data may have been written at it"
                            .formatted(table.formatLevel()));
        }
        if (level > table.formatLevel()) {
            checkAllCanRead(level, table);
            fence.run();
            draft.add(new Change.RaiseFormatLevel(level));
            draft.because("raised the format level from %d to %d".formatted(table.formatLevel(), level));
        }
        return new OperatorAnswer.OfFormatLevel(level);
    }

    private void checkAllCanRead(int level, Table table) {
        FormatSupport oldest = support(table).get(0);
        if (oldest.newestLevel() < level) {
            throw RefusedException.conflict(
                    ("%s can read only up to format level %d. Upgrade every node and coordinator first;"
                                    + " a node that is gone for good stops counting once it is drained.")
                            .formatted(oldest.describe(), oldest.newestLevel()));
        }
        if (time.now() < STANDBYS_KNOWN_AFTER_MS) {
            throw RefusedException.notYet(
                    "the lease holder is new, and may not have heard from every coordinator; try again shortly");
        }
    }

    /** The oldest first. It always includes this process. */
    public List<FormatSupport> support(Table table) {
        Map<String, Integer> coordinators = new TreeMap<>();
        standbys.forEach((peer, last) -> coordinators.put(peer.toString(), last.newestLevel()));
        coordinators.put(table.leader().peer().toString(), ownLevel);

        Map<Integer, FormatSupport> byLevel = new TreeMap<>();
        for (Member member : table.members()) {
            if (member.live() || !member.draining()) {
                NodeInfo info = member.info();
                byLevel.computeIfAbsent(info.newestFormatLevel(), FormatUpgrade::nobodyAt)
                        .nodes()
                        .add(info.id());
                coordinators.remove(info.peer().toString(), info.newestFormatLevel());
            }
        }
        coordinators.forEach((peer, level) -> byLevel.computeIfAbsent(level, FormatUpgrade::nobodyAt)
                .coordinators()
                .add(peer));
        return List.copyOf(byLevel.values());
    }

    private static FormatSupport nobodyAt(int level) {
        return new FormatSupport(level, new ArrayList<>(), new ArrayList<>());
    }
}
