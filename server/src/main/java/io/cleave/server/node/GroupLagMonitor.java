package io.cleave.server.node;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupLag;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how far behind the groups that this node coordinates are. A scrape, or the console, gets the last measurement and starts the next,
 * so it never waits for other nodes, and a node that nobody asks measures nothing.
 */
final class GroupLagMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(GroupLagMonitor.class);
    private static final int MAX_EXPORTED_GROUPS = 100;

    /** Groups that are read together share their questions to owners, and the log writes that those wait for. */
    private static final int GROUPS_PER_BATCH = 32;

    /** The rest between measurements grows with their size, so owners get a thousand look-ups a second from each node at most. */
    private static final Duration REST_PER_OFFSET = Duration.ofMillis(1);

    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);

    /** After the next one was due, a measurement is shown for this long, which covers the usual scrape intervals. */
    private static final Duration MAX_OVERDUE = Duration.ofMinutes(3);

    private record Measurement(
            int groups, List<GroupLag> worst, long beyondEnd, long beganAtNanos, long nextDueAtNanos) {}

    private final GroupBroker groups;
    private final Function<Collection<PartitionRef>, Map<PartitionRef, Long>> endOffsets;
    private final Executor background;
    private final IntervalLimiter warnings = new IntervalLimiter(Duration.ofMinutes(1));
    private final AtomicBoolean measuring = new AtomicBoolean();
    private volatile Measurement last = new Measurement(0, List.of(), 0, 0, System.nanoTime() - MAX_OVERDUE.toNanos());

    /** @param endOffsets as {@link EndOffsets#read} */
    GroupLagMonitor(
            GroupBroker groups,
            Function<Collection<PartitionRef>, Map<PartitionRef, Long>> endOffsets,
            Executor background) {
        this.groups = groups;
        this.endOffsets = endOffsets;
        this.background = background;
    }

    void collect(Samples samples) {
        latest().ifPresent(shown -> {
            samples.add(Metric.GROUPS, shown.groups());
            samples.add(Metric.COMMITS_BEYOND_END, shown.beyondEnd());
            shown.worst().stream()
                    .filter(group -> group.lag() != GroupLag.UNKNOWN)
                    .forEach(group -> samples.add(Metric.GROUP_LAG_RECORDS, group.lag(), group.id()));
        });
    }

    Optional<Directory.Lags> answer(Directory.ListLags question) {
        return latest().map(shown -> new Directory.Lags(
                question.id(),
                shown.worst().stream().limit(Math.max(0, question.limit())).toList(),
                shown.groups(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - shown.beganAtNanos())));
    }

    private Optional<Measurement> latest() {
        if (System.nanoTime() - last.nextDueAtNanos() >= 0 && measuring.compareAndSet(false, true)) {
            background.execute(() -> {
                last = measure();
                measuring.set(false);
            });
        }
        return Optional.of(last).filter(shown -> System.nanoTime() - shown.nextDueAtNanos() < MAX_OVERDUE.toNanos());
    }

    private Measurement measure() {
        long beganAtNanos = System.nanoTime();
        Optional<GroupList> listed =
                GroupLagMonitor.<Optional<GroupList>>ask(groups::listGroups).join();
        if (listed.isEmpty()) {
            // Partitions are on their way here. That passes, and the last figures are better than none meanwhile.
            return last;
        }
        List<String> ids =
                listed.get().groups().stream().map(GroupResponse.Summary::id).toList();
        Map<String, Long> lags = new HashMap<>();
        long lookUps = 0;
        long beyondEnd = 0;
        for (int from = 0; from < ids.size(); from += GROUPS_PER_BATCH) {
            Map<String, Map<PartitionRef, Long>> committed =
                    committedOffsets(ids.subList(from, Math.min(ids.size(), from + GROUPS_PER_BATCH)));
            Map<PartitionRef, Long> ends = endOffsets.apply(committed.values().stream()
                    .flatMap(offsets -> offsets.keySet().stream())
                    .collect(Collectors.toSet()));
            committed.forEach((group, offsets) -> lagOf(offsets, ends).ifPresent(lag -> lags.put(group, lag)));
            beyondEnd += countBeyond(committed, ends);
            lookUps += committed.values().stream().mapToLong(Map::size).sum();
        }
        return new Measurement(
                ids.size(),
                listed.get().groups().stream()
                        .map(group -> new GroupLag(
                                group.id(),
                                group.state(),
                                group.members(),
                                lags.getOrDefault(group.id(), GroupLag.UNKNOWN)))
                        .sorted(GroupLag.FURTHEST_BEHIND)
                        .limit(MAX_EXPORTED_GROUPS)
                        .toList(),
                beyondEnd,
                beganAtNanos,
                System.nanoTime()
                        + SHORTEST_REST
                                .plus(REST_PER_OFFSET.multipliedBy(lookUps))
                                .toNanos());
    }

    /** Without the groups that have moved away since they were listed. */
    private Map<String, Map<PartitionRef, Long>> committedOffsets(List<String> ids) {
        Map<String, CompletableFuture<GroupResponse.Fetched>> answers = new HashMap<>();
        for (String id : ids) {
            answers.put(id, ask(answer -> groups.coordinate(new GroupRequest.WatchOffsets(id), answer)));
        }
        Map<String, Map<PartitionRef, Long>> committed = new HashMap<>();
        answers.forEach((id, answer) -> {
            GroupResponse.Fetched fetched = answer.join();
            if (fetched.error() == GroupError.NONE) {
                committed.put(id, byPartition(fetched.offsets()));
            }
        });
        return committed;
    }

    /** Each names the life of its topic, so the offsets of a deleted one find no topic, and count for nothing. */
    private static Map<PartitionRef, Long> byPartition(Map<OffsetKey, CommittedOffset> offsets) {
        Map<PartitionRef, Long> byPartition = new HashMap<>();
        offsets.forEach((key, committed) -> {
            if (committed.offset() >= 0) {
                byPartition.put(
                        PartitionRef.named(key.topic(), key.partition()).inLife(committed.topicLife()),
                        committed.offset());
            }
        });
        return byPartition;
    }

    /** The ends were read after the offsets, so a reader that has kept up isn't among them. */
    private long countBeyond(Map<String, Map<PartitionRef, Long>> committed, Map<PartitionRef, Long> ends) {
        long count = 0;
        for (Map.Entry<String, Map<PartitionRef, Long>> group : committed.entrySet()) {
            for (Map.Entry<PartitionRef, Long> offset : group.getValue().entrySet()) {
                long end = ends.getOrDefault(offset.getKey(), Long.MAX_VALUE);
                if (end != Directory.Ends.NO_SUCH_TOPIC && offset.getValue() > end) {
                    count++;
                    warnOfCommit(group.getKey(), offset.getKey(), offset.getValue(), end);
                }
            }
        }
        return count;
    }

    private void warnOfCommit(String group, PartitionRef partition, long offset, long end) {
        if (warnings.isDue()) {
            LOG.warn(
                    "group {} has committed offset {} of partition {} of topic {}, which ends at {}. If it had read that"
                            + " far, records were lost",
                    group,
                    offset,
                    partition.index(),
                    partition.topic(),
                    end);
        }
    }

    /** Empty without a commit, or if an end is unknown, since a partial sum would look like a group that is catching up. */
    private static OptionalLong lagOf(Map<PartitionRef, Long> committed, Map<PartitionRef, Long> ends) {
        long lag = 0;
        for (Map.Entry<PartitionRef, Long> offset : committed.entrySet()) {
            Long end = ends.get(offset.getKey());
            if (end == null) {
                return OptionalLong.empty();
            }
            lag += Math.max(0, end - offset.getValue());
        }
        return committed.isEmpty() ? OptionalLong.empty() : OptionalLong.of(lag);
    }

    private static <T> CompletableFuture<T> ask(Consumer<Consumer<T>> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        question.accept(answer::complete);
        return answer;
    }
}
