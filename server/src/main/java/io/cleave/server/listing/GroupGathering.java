package io.cleave.server.listing;

import io.cleave.core.Bugs;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers all groups once. Each hash counts only from a node that serves it, and what has moved is asked for again. For one thread. */
final class GroupGathering {
    static final Duration RETRY_AFTER = Duration.ofMillis(50);

    /** Longer than a hand-over. Whoever can wait longer begins again, so that no list is made of parts far apart in time. */
    private static final int MAX_ROUNDS = 10;

    /** Asks one node for a page. It always answers, on the gathering's thread. */
    interface Owners {
        void ask(int node, List<HashRange> ranges, Consumer<Optional<Directory.GroupsListed>> answer);
    }

    private final Owners owners;
    private final Supplier<Table> tables;
    private final ScheduledExecutorService thread;
    private final Consumer<Optional<List<Summary>>> answer;
    private final Map<String, Summary> groups = new TreeMap<>();
    private final List<HashRange> left = new ArrayList<>(List.of(HashRange.ALL));
    private int rounds;
    private int awaited;
    private boolean hasMetSilence;

    GroupGathering(
            Owners owners,
            Supplier<Table> tables,
            ScheduledExecutorService thread,
            Consumer<Optional<List<Summary>>> answer) {
        this.owners = owners;
        this.tables = tables;
        this.thread = thread;
        this.answer = answer;
    }

    void askForWhatIsLeft() {
        Table table = tables.get();
        if (table.partitions().isEmpty() || !table.partitions().stream().allMatch(each -> table.isLive(each.owner()))) {
            answer.accept(Optional.empty());
            return;
        }
        Map<Integer, List<HashRange>> byOwner = new HashMap<>();
        left.sort(Comparator.comparingLong(HashRange::first));
        for (HashRange range : left) {
            for (long next = range.first(); ; ) {
                Partition partition = table.partitionOf(next);
                HashRange part = partition.range().intersection(range);
                byOwner.computeIfAbsent(partition.owner().node(), absent -> new ArrayList<>())
                        .add(part);
                if (part.last() == range.last()) {
                    break;
                }
                next = part.last() + 1;
            }
        }
        left.clear();
        rounds++;
        awaited = byOwner.size();
        byOwner.forEach(this::ask);
    }

    private void ask(int owner, List<HashRange> ranges) {
        owners.ask(owner, ranges, page -> {
            hasMetSilence |= page.isEmpty();
            page.ifPresent(listed -> listed.groups().forEach(group -> groups.put(group.id(), group)));
            List<HashRange> rest = page.map(Directory.GroupsListed::left).orElse(ranges);
            if (!rest.isEmpty() && !rest.equals(ranges)) {
                ask(owner, rest);
                return;
            }
            left.addAll(rest);
            if (--awaited == 0) {
                endRound();
            }
        });
    }

    private void endRound() {
        if (left.isEmpty()) {
            answer.accept(Optional.of(List.copyOf(groups.values())));
        } else if (hasMetSilence || rounds == MAX_ROUNDS) {
            answer.accept(Optional.empty());
        } else {
            var unused =
                    thread.schedule(Bugs.guarded(this::askForWhatIsLeft), RETRY_AFTER.toNanos(), TimeUnit.NANOSECONDS);
        }
    }
}
