package io.cleave.core.coordinator.split;

import io.cleave.core.coordinator.membership.DeadlinePause;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.SplitEdits;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control.CopyProgress;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the destinations have reported of the open splits, and how long each has gone without progress. */
public final class SplitProgress {
    /** After an interruption, at most this much of an operator's pace is waited for again. */
    private static final long RECORD_EVERY_MS = 250;

    private static final long RECORD_STALL_EVERY_MS = 1000;

    private static final class Watch {
        final Map<Long, CopyProgress> copies = new HashMap<>();
        Split split;
        long partiesSetAtVersion;
        long stalledMs;
        long recordedAt;

        /** The graces that restarts have asked for since its last progress, less the time that it has stood still. */
        long owedMs;

        Watch(Split split, long version, long now) {
            this.split = split;
            partiesSetAtVersion = version;
            stalledMs = split.stalledMs();
            recordedAt = now;
        }

        void advanced() {
            stalledMs = 0;
            owedMs = 0;
        }
    }

    private final TermClock time;
    private final Map<Long, Watch> watches = new TreeMap<>();

    public SplitProgress(TermClock time) {
        this.time = time;
    }

    public void follow(TableIndex index) {
        long version = index.table().version();
        watches.keySet().retainAll(index.openSplits().stream().map(Split::id).toList());
        for (Split split : index.openSplits()) {
            Watch watch = watches.computeIfAbsent(split.id(), id -> new Watch(split, version, time.now()));
            if (!parties(split).equals(parties(watch.split))) {
                watch.copies.clear();
                watch.partiesSetAtVersion = version;
            }
            if (!split.equals(watch.split)) {
                watch.recordedAt = time.now();
            }
            if (split.phase() != watch.split.phase()) {
                watch.advanced();
            }
            watch.split = split;
        }
    }

    /** Counts time in which the splits could have advanced. */
    public void passed(long ms, DeadlinePause.Tick pause) {
        for (Watch watch : watches.values()) {
            watch.owedMs += pause.newlyOwedMs();
            if (watch.split.phase() == Phase.INTENT && watch.split.terms().held()) {
                watch.advanced();
            } else if (pause.forAll() || (pause.forThoseOwed() && watch.owedMs > 0)) {
                watch.owedMs = Math.max(0, watch.owedMs - ms);
            } else {
                watch.stalledMs += ms;
            }
        }
    }

    void advanced(Split split) {
        watchOf(split).advanced();
    }

    public void heard(Heartbeat heartbeat, TableIndex index) {
        for (CopyProgress report : heartbeat.copies()) {
            Split split = index.busyWith(report.partition());
            if (split == null || split.phase() != Phase.INTENT) {
                continue;
            }
            Watch watch = watchOf(split);
            for (Child child : split.moving()) {
                if (child.partition() == report.partition()
                        && child.destination().equals(heartbeat.from())
                        && heartbeat.tableVersion() >= watch.partiesSetAtVersion) {
                    heard(watch, child, report);
                }
            }
        }
    }

    long stalledMs(Split split) {
        return watchOf(split).stalledMs;
    }

    boolean isCaughtUp(Split split) {
        Watch watch = watchOf(split);
        return split.moving().stream()
                .map(child -> watch.copies.get(child.partition()))
                .allMatch(report -> report != null && report.caughtUp());
    }

    /** The split's record with everything that is known now. */
    Split current(Split split) {
        Watch watch = watchOf(split);
        List<Child> children = new ArrayList<>();
        for (Child child : split.children()) {
            CopyProgress report = watch.copies.get(child.partition());
            // A new destination's count starts from nothing.
            boolean further = report != null && report.copied() >= Math.max(1, child.copied());
            children.add(report != null && further ? SplitEdits.withCopied(child, report.copied()) : child);
        }
        return SplitEdits.withProgress(split, children, watch.stalledMs);
    }

    public void record(CommitDraft draft) {
        for (Watch watch : watches.values()) {
            if (time.since(watch.recordedAt) >= RECORD_EVERY_MS) {
                Split current = current(watch.split);
                if (!current.children().equals(watch.split.children())
                        || Math.abs(current.stalledMs() - watch.split.stalledMs()) >= RECORD_STALL_EVERY_MS) {
                    draft.put(current);
                    draft.because(Commit.NOTED + "the progress of " + SplitEdits.name(current));
                }
            }
        }
    }

    /**
     * Catching up is progress, and ends because each pass must be markedly shorter than the last. Keeping up isn't, or
     * a split that can't be cut over would stay open for ever.
     */
    private static void heard(Watch watch, Child child, CopyProgress report) {
        CopyProgress before = watch.copies.put(child.partition(), report);
        boolean progressed = before == null
                ? report.copied() > child.copied()
                : (report.copied() > before.copied() && !before.caughtUp())
                        || (!report.caughtUp() && report.steps() > before.steps());
        if (progressed) {
            watch.advanced();
        }
    }

    private Watch watchOf(Split split) {
        return Objects.requireNonNull(watches.get(split.id()), "an open split isn't watched");
    }

    private static List<Incarnation> parties(Split split) {
        return Stream.concat(
                        Stream.of(split.source()), split.children().stream().map(Child::destination))
                .toList();
    }
}
