package io.cleave.lab.traffic;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Workload;
import io.cleave.server.admin.api.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A workload's topics and traffic, with everything sent and got back written to a history. Call in the order given. */
public final class Load implements AutoCloseable {
    /** Well below what one thread can send, which leaves a lane room to catch up after a hiccup. */
    private static final int APPENDS_PER_LANE_SECOND = 50_000;

    /** Each append to a stock producer wakes that one's thread, which took most of a lane at 50,000 a second. */
    private static final int STOCK_APPENDS_PER_LANE_SECOND = 15_000;

    private static final int MAX_LANES = 16;

    private final Workload.Traffic traffic;
    private final Endpoints endpoints;
    private final TopicPlan plan;
    private final int compactedTopics;
    private final HistoryWriter history;
    private final HistoryRecorder recorder;
    private final RecentTraffic recent;
    private final Writers writers;
    private final Readers readers;
    private final Transactions transactions;
    private final Backlog backlog;
    private final Optional<String> carrier;
    private final SocketShortage shortage = new SocketShortage();
    private final List<Lane> lanes;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private volatile @Nullable Throwable laneFailure;
    private long trafficEnd;

    private Load(Workload workload, Share share, TopicPlan plan, Endpoints endpoints, Path folder) {
        this.traffic = workload.traffic();
        this.endpoints = endpoints;
        this.plan = plan;
        compactedTopics = workload.topics().compacted();
        history = new HistoryWriter(folder, expectedAppends(traffic, plan) / share.count());
        plan.own(0, plan.total()).mapToObj(plan::entryOf).forEach(history::add);
        recent = new RecentTraffic(plan);
        recorder = new HistoryRecorder(history, plan, new Payloads(workload.seed()), shortage, recent);
        carrier = CarrierTopic.nameIn(workload);
        writers = new Writers(traffic, compactedTopics, share, endpoints, history, recorder, carrier);
        readers = new Readers(workload, plan, endpoints, history, recorder);
        transactions = new Transactions(workload, plan, endpoints, history);
        backlog = new Backlog(workload, plan, endpoints, history);
        int perLane =
                traffic.client() == Workload.Client.CLEAVE ? APPENDS_PER_LANE_SECOND : STOCK_APPENDS_PER_LANE_SECOND;
        int here = (int) Math.max(1, Math.min(MAX_LANES, Math.ceil(traffic.peakRate() / share.count() / perLane)));
        lanes = IntStream.range(0, here)
                .parallel()
                .mapToObj(i -> new Lane(
                        workload,
                        plan,
                        writers,
                        recent.newLane(),
                        share.index() + i * share.count(),
                        here * share.count(),
                        history.life()))
                .toList();
    }

    /**
     * Chooses the topics' names and connects the clients.
     *
     * @param table the first table in which every partition has an owner
     * @param history a folder for the history's files. If it has some, this load carries on where that one died.
     */
    public static Load connect(Workload workload, Share share, Table table, Endpoints endpoints, Path history) {
        List<HashRange> hot = TopicPlan.hotPartitions(workload, table).stream()
                .map(Partition::range)
                .toList();
        return new Load(workload, share, new TopicPlan(workload, share, hot), endpoints, history);
    }

    /** The partitions called hot0, hot1, and so on, given the same table as {@link #connect}. */
    public static List<Partition> hotPartitions(Workload workload, Table table) {
        return TopicPlan.hotPartitions(workload, table);
    }

    private static long expectedAppends(Workload.Traffic traffic, TopicPlan plan) {
        long preloaded = plan.groups().stream()
                .mapToLong(group -> (long) group.count() * group.history())
                .sum();
        return preloaded
                + (long) (traffic.rate()
                        * traffic.warmup().plus(traffic.duration()).toSeconds());
    }

    /** Writes every topic's history, and returns once that is answered. */
    public void preload(Function<Duration, AdminClient> operator) throws InterruptedException {
        if (carrier.isPresent()) {
            CarrierTopic.create(carrier.get(), endpoints);
        }
        if (history.life() == 0) {
            CompactedTopics.create(
                    endpoints,
                    plan.own(0, compactedTopics).mapToObj(plan::nameOf).toList());
            inEachLane(Lane::preload);
            if (!awaitAnswers()) {
                throw new IllegalStateException(
                        "the cluster stopped answering while the topics were preloaded, after %d appends"
                                .formatted(writers.answered()));
            }
        }
        if (carrier.isPresent()) {
            CarrierTopic.declareFeed(carrier.get(), endpoints, operator.apply(ProgressWait.FOR_ANSWERS));
            readers.followFeed(carrier.get());
        }
        transactions.prepare();
        backlog.prepare();
        readers.follow();
    }

    /** Returns at once. The warm-up begins its own length before {@code clockStart}, a {@link LabClock} time. */
    public void start(long clockStart) {
        long skipUntil = history.life() == 0 ? Long.MIN_VALUE : LabClock.now();
        trafficEnd = clockStart + LabClock.micros(traffic.duration());
        inEachLane(lane -> lane.run(clockStart, skipUntil));
        transactions.start(clockStart - LabClock.micros(traffic.warmup()), trafficEnd);
        backlog.start(clockStart);
        SplittableRandom random = new SplittableRandom(clockStart);
        readers.start(
                clockStart - LabClock.micros(traffic.warmup()),
                () -> lanes.get(random.nextInt(lanes.size())).latestTopic());
    }

    /** Waits until the traffic is over and answered, or until no answer has come for a long time. */
    public void drain() throws InterruptedException {
        LabClock.sleepUntil(trafficEnd);
        backlog.close();
        boolean answered = awaitAnswers();
        writers.close();
        for (Thread thread : threads) {
            thread.join();
        }
        if (answered) {
            readers.drain();
        }
        readers.close();
    }

    public Heat heat() {
        return recent;
    }

    /** Reads every topic back. Call it when all faults are over. */
    public void readBack() throws InterruptedException {
        transactions.readBack();
        ReadBack.run(plan, endpoints, recorder);
    }

    /** Call it in a {@code finally} around the other calls, which a lack of sockets ends by an interrupt. */
    public void throwIfOutOfSockets() {
        shortage.throwIfReported();
    }

    /** Makes the history so far outlast a power loss. Any thread may call it, at any time. */
    public void saveHistory() throws IOException {
        history.save();
    }

    private void inEachLane(Consumer<Lane> work) {
        for (Lane lane : lanes) {
            Thread thread = new Thread(() -> work.accept(lane), "lane-" + lanes.indexOf(lane));
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((ended, failure) -> laneFailure = failure);
            threads.add(thread);
            thread.start();
        }
    }

    private boolean awaitAnswers() throws InterruptedException {
        boolean answered = ProgressWait.await(
                () -> threads.stream().noneMatch(Thread::isAlive) && writers.outstanding() == 0,
                writers::answered,
                ProgressWait.FOR_ANSWERS);
        if (laneFailure != null) {
            throw new IllegalStateException("the load generator failed", laneFailure);
        }
        return answered;
    }

    /** Stops the clients and completes the history's files. Call it before checking. */
    @Override
    public void close() {
        lanes.forEach(Lane::abandon);
        writers.close();
        readers.close();
        transactions.close();
        backlog.close();
        history.close();
    }
}
