package io.cleave.core.group;

import io.cleave.core.group.roster.Roster;
import io.cleave.core.group.roster.RosterChange;
import io.cleave.core.group.roster.RosterChange.Match;
import io.cleave.core.group.roster.RosterChange.PutTopic;
import io.cleave.core.group.roster.SharedTopic;
import io.cleave.core.group.roster.Subscription;
import io.cleave.core.topic.TopicInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a roster's topics up to date: it hands out {@link Survey}s, and applies their findings. */
final class TopicWatch {
    private static final long REST_NANOS = Duration.ofSeconds(2).toNanos();

    /** For a pattern, every owner goes through all its topics. */
    private static final long REST_WITH_A_PATTERN_NANOS = Duration.ofSeconds(5).toNanos();

    /** Surveys take no more than a tenth of the time, unless that would make the rest longer than this. */
    private static final long LONGEST_REST_NANOS = Duration.ofMinutes(1).toNanos();

    private static final int REST_PER_WORK = 9;
    private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

    /** Keeps a log record, and a turn of the node's thread, short. Further changes come with the next survey, at once. */
    private static final int MAX_BYTES_AT_ONCE = 512 << 10;

    private final GroupEditor editor;
    private final Roster roster;
    private final RandomGenerator random;

    /** Subscriptions that have been looked up whole under this coordinator. */
    private final Set<Integer> known = new HashSet<>();

    private final Set<Integer> tooLarge = new HashSet<>();
    private @Nullable Survey open;
    private long beganAtNanos;
    private long dueAtNanos;
    private boolean isWantedAgain;
    private int bytesLeft;

    TopicWatch(GroupEditor editor, RandomGenerator random) {
        this.editor = editor;
        this.random = random;
        roster = editor.group.roster();
        dueAtNanos = editor.nowNanos;
    }

    /** The next survey is due as soon as none is under way. */
    void hurry() {
        isWantedAgain = true;
    }

    @Nullable
    Survey takeIfDue() {
        if (editor.nowNanos - dueAtNanos < 0 && (open != null || !isWantedAgain)) {
            return null;
        }
        isWantedAgain = false;
        beganAtNanos = editor.nowNanos;
        dueAtNanos = beganAtNanos + PATIENCE_NANOS;
        open = new Survey(random.nextLong(), roster.subscriptions());
        return open;
    }

    boolean knows(int subscription) {
        return known.contains(subscription);
    }

    /** Whether the group has no room for some of the subscription's topics. */
    boolean isTooLarge(int subscription) {
        return tooLarge.contains(subscription);
    }

    /** Says whether the roster has changed. */
    boolean learn(Survey.Findings findings) {
        if (open == null || open.ticket() != findings.ticket()) {
            return false;
        }
        int changesBefore = editor.changes.size();
        Map<Integer, Subscription> subscriptions = roster.subscriptions();
        subscriptions.keySet().retainAll(open.subscriptions().keySet());
        known.retainAll(subscriptions.keySet());
        tooLarge.clear();
        tooLarge.addAll(findings.tooWide());
        bytesLeft = MAX_BYTES_AT_ONCE;
        subscriptions.forEach((number, subscription) -> {
            if (learnOf(number, subscription, findings) && bytesLeft > 0) {
                known.add(number);
            }
        });
        boolean hasPattern =
                subscriptions.values().stream().anyMatch(each -> !each.pattern().isEmpty());
        long forWork = Math.min(LONGEST_REST_NANOS, REST_PER_WORK * (editor.nowNanos - beganAtNanos));
        long rest = Math.max(
                hasPattern ? REST_WITH_A_PATTERN_NANOS : REST_NANOS,
                known.containsAll(subscriptions.keySet()) ? forWork : 0);
        dueAtNanos = editor.nowNanos + rest;
        isWantedAgain |= bytesLeft <= 0;
        open = null;
        return editor.changes.size() > changesBefore;
    }

    /** Says whether the findings have all that there is to know of it. */
    private boolean learnOf(int number, Subscription subscription, Survey.Findings findings) {
        Set<String> matches = findings.matches().get(number);
        if (matches != null) {
            match(number, matches);
        }
        boolean isWhole = matches != null || subscription.pattern().isEmpty();
        for (String name : Stream.concat(subscription.names().stream(), roster.matchesOf(number).stream())
                .toList()) {
            TopicInfo found = findings.existing().get(name);
            if (found == null && !findings.missing().contains(name)) {
                isWhole = false;
            } else if (bytesLeft > 0 && !update(name, found)) {
                tooLarge.add(number);
            }
        }
        return isWhole;
    }

    private void match(int number, Set<String> now) {
        Set<String> before = roster.matchesOf(number);
        List<String> removed = affordable(before.stream().filter(name -> !now.contains(name)));
        List<String> added = affordable(now.stream().filter(name -> !before.contains(name)));
        if (!editor.hasRoomFor(added.stream().mapToInt(Subscription::bytesOf).sum())) {
            tooLarge.add(number);
            added.clear();
        }
        if (!added.isEmpty() || !removed.isEmpty()) {
            editor.apply(new Match(number, added, removed));
        }
    }

    private List<String> affordable(Stream<String> names) {
        List<String> taken = new ArrayList<>();
        names.takeWhile(name -> bytesLeft > 0).forEach(name -> {
            bytesLeft -= Subscription.bytesOf(name);
            taken.add(name);
        });
        return taken;
    }

    /** Returns false if there is no room. */
    private boolean update(String name, @Nullable TopicInfo found) {
        SharedTopic shared = roster.topic(name);
        if (shared != null && (found == null || found.life() != shared.id().life())) {
            return shared.hasEnded() || apply(PutTopic.ending(shared), SharedTopic.storedBytes(name, 0));
        }
        if (found == null || (shared != null && shared.slots().size() >= found.partitions())) {
            return true;
        }
        int bytes = SharedTopic.storedBytes(name, found.partitions());
        int bytesBefore = shared == null
                ? 0
                : SharedTopic.storedBytes(name, shared.slots().size());
        return editor.hasRoomFor(bytes - bytesBefore)
                && apply(PutTopic.of(name, found.life(), found.partitions()), bytes);
    }

    private boolean apply(RosterChange change, int bytes) {
        editor.apply(change);
        bytesLeft -= bytes;
        return true;
    }
}
