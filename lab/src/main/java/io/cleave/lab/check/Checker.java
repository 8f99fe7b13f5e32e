package io.cleave.lab.check;

import io.cleave.core.load.Load;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.History;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks a run against the promises, from what clients sent and got back and from the table's history. First each load
 * machine's history is checked and reduced to {@link Findings}; then the verdict adds what needs all of them.
 */
public final class Checker {
    private static final int MAX_THREADS = 12;
    private static final long HEAP_PER_THREAD = 512 << 20;

    private final History history;
    private final RunRecord run;
    private final Ownership ownership;
    private final List<SplitHistory.Offspring> children;
    private final Set<Integer> livesCutShort;

    private Checker(History history, RunRecord run, long skew) {
        this.history = history;
        this.run = run;
        ownership = new Ownership(run.commits(), skew);
        children = SplitHistory.commandedIn(run).stream()
                .flatMap(split -> split.offspring(run.trafficEnd()).stream())
                .toList();
        livesCutShort = IntStream.range(0, history.lives())
                .filter(life -> !history.isComplete(life))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** For a run on one machine. */
    public static Findings check(Path history, RunRecord run) {
        return check(history, run, Duration.ZERO);
    }

    /**
     * @param run with the commits as this same machine saw them
     * @param skew how far the coordinators' clocks may be from this machine's
     */
    public static Findings check(Path folder, RunRecord run, Duration skew) {
        History history = new History(folder);
        if (history.lives() == 0 || !history.isComplete(history.lives() - 1)) {
            throw new IllegalStateException("there is no finished history in " + folder);
        }
        return new Checker(history, run, LabClock.micros(skew)).checkShards();
    }

    private Findings checkShards() {
        Runtime runtime = Runtime.getRuntime();
        long threads =
                Math.min(Math.min(MAX_THREADS, runtime.availableProcessors()), runtime.maxMemory() / HEAP_PER_THREAD);
        ExecutorService pool = Executors.newFixedThreadPool((int) Math.max(1, threads));
        Tally total = new Tally(run);
        try {
            IntStream.range(0, history.shards())
                    .mapToObj(shard -> CompletableFuture.runAsync(() -> checkShard(shard, total), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            pool.shutdownNow();
        }
        return total.findings();
    }

    private void checkShard(int shard, Tally total) {
        Tally tally = new Tally(run);
        Int2ObjectMap<TopicHistory> stories = new Int2ObjectOpenHashMap<>();
        history.read(shard, entry -> {
            if (entry instanceof Entry.RingTaken ring) {
                tally.clientRings.add(ring);
            } else if (entry instanceof Entry.Rebalanced rebalance) {
                if (rebalance.at() >= run.clockStart()) {
                    tally.count(Findings.Count.REBALANCES);
                }
            } else if (entry instanceof Entry.Deleted deleted) {
                tally.count(Findings.Count.TOPICS_DELETED);
                if (deleted.end() > 0) {
                    tally.violations.add(Violation.REVIVED, () -> deleted.name() + " still has its record");
                }
            } else if (entry instanceof Entry.Transacted ended) {
                tally.count(
                        ended.fate() == Entry.Fate.STORED
                                ? Findings.Count.TRANSACTIONS
                                : Findings.Count.TRANSACTIONS_FAILED);
                tally.recordWait(Waits.Of.TRANSACTION, ended.dueAt(), ended.at());
            } else if (entry instanceof Entry.CaughtUp read) {
                tally.count(Findings.Count.BACKLOG_RECORDS, read.records());
                tally.recordWait(Waits.Of.BACKLOG, read.at() - read.gap(), read.at());
                tally.recordWait(Waits.Of.BACKLOG_TOPIC, read.at() - read.topicGap(), read.at());
            } else if (entry instanceof Entry.Torn torn) {
                tally.violations.add(Violation.TORN, torn::evidence);
            } else if (entry instanceof Entry.Named named && !stories.containsKey(named.topic())) {
                stories.put(named.topic(), new TopicHistory(named, ownership, livesCutShort::contains, tally));
            } else {
                stories.get(entry.topic()).add(entry);
            }
        });
        long gaveUpAt =
                stories.values().stream().mapToLong(story -> story.lastHeardAt).reduce(run.trafficEnd(), Math::max);
        for (TopicHistory story : stories.values()) {
            new TopicAudit(story, tally).run(gaveUpAt);
            countLoad(story, tally);
        }
        synchronized (total) {
            total.add(tally);
        }
    }

    private void countLoad(TopicHistory story, Tally tally) {
        List<SplitHistory.Offspring> homes = children.stream()
                .filter(child -> child.range().contains(story.topic.hash()))
                .toList();
        for (AppendHistory append : story.appends.values()) {
            tally.nodeLoads.count(append, story.grants);
            if (append.isAcknowledged()
                    && append.answeredAt >= run.clockStart()
                    && append.answeredAt < run.trafficEnd()) {
                tally.timedTraffic = tally.timedTraffic.plus(append.load());
            }
            for (SplitHistory.Offspring child : homes) {
                if (append.dueAt >= child.since()) {
                    tally.childLoads.merge(child, append.load(), Load::plus);
                }
            }
        }
    }

    /**
     * Everything that broke in the whole run.
     *
     * @param skew how far apart two load machines' clocks may be
     */
    public static List<Violations.OfKind> verdict(RunRecord run, List<Findings> parts, Duration skew) {
        Violations violations = new Violations();
        Timestamps moments = new Timestamps(run.clockStart());
        TableAudit.run(run, violations);
        SplitAudit.run(run, moments, violations);
        Acknowledgements.checkHandovers(parts, LabClock.micros(skew), moments, violations);
        for (Findings part : parts) {
            violations.addAll(part.violations());
            Map<String, Long> newest = new HashMap<>();
            part.clientRings()
                    .forEach(ring -> checkRing(
                            "client " + ring.client(), ring.version(), moments.format(ring.at()), newest, violations));
        }
        Map<String, Long> newest = new HashMap<>();
        run.nodeRings()
                .forEach(ring -> checkRing(
                        "node %d (life %d)".formatted(ring.node(), ring.life()),
                        ring.ringVersion(),
                        moments.format(ring.at()),
                        newest,
                        violations));
        return violations.byKind();
    }

    private static void checkRing(
            String who, long version, String when, Map<String, Long> newest, Violations violations) {
        Long before = newest.put(who, version);
        if (before != null && before > version) {
            violations.add(
                    Violation.VERSION_WENT_BACK,
                    () -> "%s went from ring %d to %d at %s".formatted(who, before, version, when));
        }
    }
}
