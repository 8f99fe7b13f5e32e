package io.cleave.lab.traffic;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.ClientThreads;
import io.cleave.client.RecordHandler;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Reader;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.traffic.group.SmallGroups;
import io.cleave.lab.workload.Workload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Everybody who reads while traffic runs: live tails, replays from the first offset, and probes of topics' ends. */
final class Readers implements AutoCloseable {
    private static final int TOPICS_PER_TAIL = 500;
    private static final int MAX_REPLAYS = 1000;
    private static final int TOPICS_PER_PROBE = 8;

    /**
     * Each prober is a client of its own, and learns of a new ring only by being refused. So the rarer ones ask with a
     * ring that is seconds old, and reach owners that have been deposed.
     */
    private static final List<Integer> PROBE_PERIODS_MS = List.of(100, 700, 1900, 4300, 9100, 19_300);

    private static final Duration TAIL_QUIET = Duration.ofSeconds(15);

    private final Workload workload;
    private final TopicPlan plan;
    private final HistoryWriter history;
    private final HistoryRecorder recorder;
    private final Endpoints endpoints;
    private final List<CleaveClient> clients = new ArrayList<>();
    private final List<StockTail> stockTails = new ArrayList<>();
    private final List<StockGroup> groups = new ArrayList<>();
    private final List<SmallGroups> smallGroups = new ArrayList<>();
    private final ClientThreads tailThreads = new ClientThreads(2);
    private final ClientThreads otherThreads = new ClientThreads(1);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final LongAdder tailedUpTo = new LongAdder();
    private final List<String> tailed;
    private final CleaveClient replayer;
    private final @Nullable ShortLivedTopics shortLived;

    /** The topics that have a hot partition's further readers. */
    private final List<String> widelyRead;

    private final LongAdder widelyReadUpTo = new LongAdder();
    private final LongAdder fed = new LongAdder();
    private @Nullable FeedGroup feedGroup;

    Readers(Workload workload, TopicPlan plan, Endpoints endpoints, HistoryWriter history, HistoryRecorder recorder) {
        this.workload = workload;
        this.plan = plan;
        this.endpoints = endpoints;
        this.history = history;
        this.recorder = recorder;
        tailed = plan.sample(workload.traffic().tailedTopics())
                .mapToObj(plan::nameOf)
                .toList();
        replayer = connect(otherThreads, recorder.newBystanderListener());
        shortLived = workload.traffic().deletedTopicsPerSecond() > 0
                ? new ShortLivedTopics(connect(otherThreads, new ClientListener() {}), plan, history, workload.seed())
                : null;
        widelyRead = plan.own(0, plan.initial())
                .filter(topic -> plan.furtherReadersOf(topic) > 0)
                .mapToObj(plan::nameOf)
                .toList();
    }

    private CleaveClient connect(ClientThreads threads, ClientListener listener) {
        CleaveClient client = endpoints.connect(ClientOptions.DEFAULTS
                .withThreads(threads)
                .withTimeout(Writers.TIMEOUT)
                .withListener(listener));
        clients.add(client);
        return client;
    }

    /** Makes a group on the feed the tail of every topic, and returns once it has caught up. Call it before {@link #follow}. */
    void followFeed(String prefix) throws InterruptedException {
        plan.own(0, plan.total()).forEach(topic -> history.add(new Entry.Followed(topic, 0)));
        FeedGroup group = new FeedGroup(
                endpoints.stockSettings(workload.traffic().client(), workload.traffic()),
                prefix,
                plan.own(0, plan.total()).mapToObj(plan::nameOf).collect(Collectors.toSet()),
                recorder.handler(Reader.TAIL, fed::increment));
        feedGroup = group;
        long owed = recordsOfAllTopics();
        if (!ProgressWait.await(() -> group.isFormed() && fed.sum() >= owed, fed::sum, ProgressWait.FOR_ANSWERS)) {
            throw new IllegalStateException("the feed's group didn't catch up, after %d records".formatted(fed.sum()));
        }
    }

    /** Follows the tailed topics from where they end now. */
    void follow() throws InterruptedException {
        Map<String, Long> ends = startsOf(tailed);
        int topicsEach = workload.traffic().groupMembers() > 0 ? tailed.size() : TOPICS_PER_TAIL;
        for (int first = 0; first < tailed.size(); first += topicsEach) {
            Map<String, Long> some = new LinkedHashMap<>();
            for (String topic : tailed.subList(first, Math.min(tailed.size(), first + topicsEach))) {
                long end = Objects.requireNonNull(ends.get(topic));
                if (feedGroup == null) {
                    history.add(new Entry.Followed(plan.numberOf(topic), end));
                }
                tailedUpTo.add(end);
                some.put(topic, end);
            }
            startTail(
                    some,
                    feedGroup == null
                            ? recorder.handler(Reader.TAIL, tailedUpTo::increment)
                            : recorder.furtherTail(some, tailedUpTo::increment));
        }
        startFurtherTails();
        if (workload.traffic().smallGroups() > 0) {
            startSmallGroups();
        }
    }

    private void startFurtherTails() throws InterruptedException {
        Map<String, Long> offsets = new HashMap<>(startsOf(widelyRead));
        for (int started = 1; !offsets.isEmpty(); started++) {
            offsets.values().forEach(widelyReadUpTo::add);
            offsets.forEach(connect(tailThreads, recorder.newListener())
                    .tail(recorder.furtherTail(offsets, widelyReadUpTo::increment))::follow);
            int enough = started;
            offsets.keySet().removeIf(topic -> plan.furtherReadersOf(plan.numberOf(topic)) == enough);
        }
    }

    private void drainFurtherTails() throws InterruptedException {
        long owed = endsOf(widelyRead).orElse(Map.of()).entrySet().stream()
                .mapToLong(end -> end.getValue() * plan.furtherReadersOf(plan.numberOf(end.getKey())))
                .sum();
        if (!ProgressWait.await(() -> widelyReadUpTo.sum() >= owed, widelyReadUpTo::sum, TAIL_QUIET)) {
            history.add(new Entry.Unreadable(
                    plan.numberOf(widelyRead.get(0)),
                    Reader.FURTHER_TAIL,
                    "such readers of this and other topics never got %d records"
                            .formatted(owed - widelyReadUpTo.sum())));
        }
    }

    private void startSmallGroups() throws InterruptedException {
        Map<String, String> topics = new LinkedHashMap<>();
        plan.sample(workload.traffic().smallGroups())
                .forEach(topic -> topics.put(plan.groupIdBeside(topic, history.life()), plan.nameOf(topic)));
        SmallGroups started = new SmallGroups(endpoints, topics, new SmallGroups.Listener() {
            @Override
            public void rebalanced(int generation) {
                history.add(new Entry.Rebalanced(generation, LabClock.now()));
            }

            @Override
            public void wrongOffset(String topic, String problem) {
                history.add(new Entry.Unreadable(plan.numberOf(topic), Reader.TAIL, problem));
            }
        });
        smallGroups.add(started);
        if (!ProgressWait.await(() -> started.formed() == topics.size(), started::formed, ProgressWait.FOR_ANSWERS)) {
            throw new IllegalStateException("only %d of %d groups formed".formatted(started.formed(), topics.size()));
        }
    }

    private void startTail(Map<String, Long> offsets, RecordHandler handler) throws InterruptedException {
        Workload.Client client = workload.traffic().client();
        int members = workload.traffic().groupMembers();
        if (members > 0) {
            groups.add(StockGroup.start(
                    endpoints.stockSettings(workload.traffic().groupClient(), workload.traffic()),
                    members,
                    offsets,
                    plan,
                    history,
                    handler));
        } else if (client == Workload.Client.CLEAVE) {
            offsets.forEach(connect(tailThreads, recorder.newListener()).tail(handler)::follow);
        } else {
            stockTails.add(new StockTail(endpoints.stockSettings(client, workload.traffic()), offsets, handler));
        }
    }

    private long recordsOfAllTopics() throws InterruptedException {
        return endsOf(plan.own(0, plan.total()).mapToObj(plan::nameOf).toList()).orElse(Map.of()).values().stream()
                .mapToLong(end -> end)
                .sum();
    }

    private Map<String, Long> startsOf(List<String> topics) throws InterruptedException {
        return endsOf(topics).orElseThrow(() -> new IllegalStateException("the cluster doesn't answer readers"));
    }

    private Optional<Map<String, Long>> endsOf(List<String> topics) throws InterruptedException {
        try {
            return Optional.of(replayer.endOffsets(topics).get(ProgressWait.FOR_ANSWERS.toSeconds(), TimeUnit.SECONDS));
        } catch (ExecutionException | TimeoutException e) {
            return Optional.empty();
        }
    }

    /** @param busyTopic gives a topic that was just written, or -1 */
    void start(long at, IntSupplier busyTopic) {
        long delay = Math.max(0, at - LabClock.now());
        int[] topics = plan.own(0, plan.initial()).toArray();
        double replaysPerSecond = workload.traffic().replayedTopicsPerSecond() * topics.length / plan.initial();
        if (replaysPerSecond > 0) {
            SplittableRandom random = new SplittableRandom(workload.seed() + topics[0]);
            Semaphore room = new Semaphore(MAX_REPLAYS);
            timer.scheduleAtFixedRate(
                    () -> replay(topics[random.nextInt(topics.length)], room),
                    delay,
                    Math.max(1, (long) (LabClock.SECOND / replaysPerSecond)),
                    TimeUnit.MICROSECONDS);
        }
        if (shortLived != null) {
            double perSecond = workload.traffic().deletedTopicsPerSecond() * topics.length / plan.initial();
            timer.scheduleAtFixedRate(
                    shortLived::startOne,
                    delay,
                    Math.max(1, (long) (LabClock.SECOND / perSecond)),
                    TimeUnit.MICROSECONDS);
        }
        Deque<String> busy = new ArrayDeque<>();
        timer.scheduleWithFixedDelay(() -> remember(busyTopic.getAsInt(), busy), 0, 10, TimeUnit.MILLISECONDS);
        for (int period : PROBE_PERIODS_MS) {
            CleaveClient prober = connect(otherThreads, recorder.newBystanderListener());
            Semaphore room = new Semaphore(1);
            timer.scheduleWithFixedDelay(() -> probe(prober, busy, room), delay / 1000, period, TimeUnit.MILLISECONDS);
        }
    }

    private void replay(int topic, Semaphore room) {
        if (room.tryAcquire()) {
            replayer.readAll(List.of(plan.nameOf(topic)), recorder.handler(Reader.REPLAY, () -> {}))
                    .whenComplete((done, failure) -> room.release());
        }
    }

    private void remember(int topic, Deque<String> busy) {
        if (topic >= 0) {
            busy.addFirst(plan.nameOf(topic));
        }
        if (busy.size() > TOPICS_PER_PROBE) {
            busy.removeLast();
        }
    }

    /** The answers reach the history through the client's listener. */
    private static void probe(CleaveClient prober, Deque<String> busy, Semaphore room) {
        if (room.tryAcquire()) {
            prober.endOffsets(new LinkedHashSet<>(busy)).whenComplete((ends, failure) -> room.release());
        }
    }

    /** Starts no more reads, and lets the tails catch up with writers that have finished. */
    void drain() throws InterruptedException {
        timer.shutdownNow();
        long owed = endsOf(tailed).orElse(Map.of()).values().stream()
                .mapToLong(end -> end)
                .sum();
        ProgressWait.await(() -> tailedUpTo.sum() >= owed, tailedUpTo::sum, TAIL_QUIET);
        drainFurtherTails();
        if (feedGroup != null) {
            long all = recordsOfAllTopics();
            ProgressWait.await(() -> fed.sum() >= all, fed::sum, TAIL_QUIET);
        }
        if (shortLived != null) {
            shortLived.lookAtDeleted();
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        recorder.ignoreLiveReadersFailures();
        clients.forEach(CleaveClient::close);
        clients.clear();
        stockTails.forEach(StockTail::close);
        stockTails.clear();
        groups.forEach(StockGroup::close);
        groups.clear();
        smallGroups.forEach(SmallGroups::close);
        smallGroups.clear();
        if (feedGroup != null) {
            feedGroup.close();
        }
        tailThreads.close();
        otherThreads.close();
    }
}
