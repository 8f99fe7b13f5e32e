package io.cleave.core.node.keep;

import io.cleave.core.archive.Archive;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.ServedSweep;
import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.Topic;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The kept topics that have yet to be checked for what the last restore or accepted loss has cost them. Nothing is stored of a
 * check, so each owner of a topic makes its own.
 */
final class LossChecks {
    private static final int TOPICS_PER_STEP = 2048;

    /** Those that have no check running or waiting for its retry. The caller takes them out. */
    final Set<Long> toStart = new LinkedHashSet<>();

    private final OwnerState state;
    private final Rewrites rewrites;
    private final ServedSweep<Long> sweep;
    private final Set<Long> unchecked = new HashSet<>();
    /** Those whose running check began after they were last added. */
    private final Set<Long> checking = new HashSet<>();

    private final Set<Long> checkedLapsed = new HashSet<>();

    LossChecks(OwnerState state, Rewrites rewrites, Predicate<Topic> isKept) {
        this.state = state;
        this.rewrites = rewrites;
        sweep = new ServedSweep<>(state, TOPICS_PER_STEP, topic -> {
            if (isKept.test(topic)) {
                add(topic);
            }
        });
    }

    /** Says whether it has more to do at once. */
    boolean step(long nowNanos) {
        boolean hasSwept = state.firstSettingsVersion() > 0
                && toStart.size() < TOPICS_PER_STEP
                && sweep.step(state.firstSettingsVersion(), nowNanos);
        if (hasSwept) {
            rewrites.lookAtLogsAgain();
        }
        return hasSwept;
    }

    void add(Topic topic) {
        if (state.firstSettingsVersion() > 0 && topic.mayHaveRecords()) {
            unchecked.add(topic.hash());
            checking.remove(topic.hash());
            toStart.add(topic.hash());
        }
    }

    /**
     * A restore may have cut its packs short, and only the check would take the older copies that the backup has held. Any topic
     * that hasn't lapsed is secured again instead.
     */
    boolean holdsRoundsFor(Topic topic) {
        Archive archive = topic.archive();
        return state.table().tableEpoch() > 0
                && state.firstSettingsVersion() > 0
                && archive != null
                && archive.hasLapsed()
                && topic.mayHaveRecords()
                && archive.needs().stream().anyMatch(need -> PackTiers.isPack(need.logId()))
                && !checkedLapsed.contains(topic.hash());
    }

    Set<Long> unchecked() {
        return unchecked;
    }

    void begins(long hash) {
        checking.add(hash);
    }

    /** For the end of any rewrite. */
    void ended(Topic topic, boolean succeeded) {
        long hash = topic.hash();
        if (checking.remove(hash) && succeeded) {
            unchecked.remove(hash);
            if (holdsRoundsFor(topic)) {
                checkedLapsed.add(hash);
            }
        } else if (succeeded) {
            lookAgain(hash);
        }
    }

    void lookAgain(long hash) {
        if (unchecked.contains(hash)) {
            toStart.add(hash);
        }
    }

    /** It isn't served here any more, or isn't kept. */
    void forget(long hash) {
        unchecked.remove(hash);
    }
}
