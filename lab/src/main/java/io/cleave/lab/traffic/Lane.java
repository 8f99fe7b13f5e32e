package io.cleave.lab.traffic;

import io.cleave.lab.history.Entry;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the appends to every {@code lanes}th topic, from one thread, so that a topic's numbers are in sending order.
 */
final class Lane {
    /** Enough to keep a cluster busy, and few enough that preloading is no test of overload. */
    private static final int MAX_PRELOADING = 50_000;

    private final Workload.Traffic traffic;
    private final TopicPlan plan;
    private final Payloads payloads;
    private final Writers writers;
    private final RecentTraffic.Appends recent;
    private final int lane;
    private final int lanes;
    private final long firstNumber;
    private final int[] sentTo;
    private final SplittableRandom random;
    private final Schedule schedule;

    private final Overflow overflow = new Overflow();
    private volatile int latestTopic = -1;
    private volatile boolean abandoned;

    Lane(
            Workload workload,
            TopicPlan plan,
            Writers writers,
            RecentTraffic.Appends recent,
            int lane,
            int lanes,
            int life) {
        this.traffic = workload.traffic();
        this.plan = plan;
        this.payloads = new Payloads(workload.seed());
        this.writers = writers;
        this.recent = recent;
        this.lane = lane;
        this.lanes = lanes;
        firstNumber = life * Entry.NUMBERS_PER_LIFE;
        sentTo = new int[plan.total() / lanes + 1];
        random = new SplittableRandom(HashCommon.murmurHash3(workload.seed()) + lane);
        schedule = new Schedule(workload, plan, lane, lanes, random.split());
    }

    /**
     * Goes round the topics, because a topic's history sent in one go would be stored as one batch, unlike a real one.
     */
    void preload() {
        int rounds =
                plan.groups().stream().mapToInt(TopicPlan.Group::history).max().orElse(0);
        for (int round = 0; round < rounds && !writers.isClosed(); round++) {
            for (TopicPlan.Group group : plan.groups()) {
                if (round < group.history()) {
                    preloadOnce(group);
                }
            }
        }
    }

    private void preloadOnce(TopicPlan.Group group) {
        int first = group.first() + Math.floorMod(lane - group.first(), lanes);
        for (int topic = first; topic < group.first() + group.count(); topic += lanes) {
            while (writers.outstanding() >= MAX_PRELOADING && !writers.isClosed()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            send(topic, LabClock.now());
            emptyOverflow();
        }
    }

    /** @param skipUntil appends due before this fell into the time when this load was dead */
    void run(long clockStart, long skipUntil) {
        while (!abandoned && schedule.next()) {
            long dueAt = clockStart + schedule.dueAt();
            if (dueAt >= skipUntil) {
                for (long early = dueAt - LabClock.now(); early > 0 && !abandoned; early = dueAt - LabClock.now()) {
                    LockSupport.parkNanos(
                            Math.min(early, overflow.isEmpty() ? LabClock.SECOND : LabClock.MILLISECOND) * 1000);
                    overflow.retryIfDue();
                }
                send(schedule.topic(), dueAt);
                latestTopic = schedule.topic();
                overflow.retryIfDue();
            }
        }
        emptyOverflow();
    }

    private void emptyOverflow() {
        while (!overflow.isEmpty() && !abandoned) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            overflow.retryIfDue();
        }
    }

    private void send(int topic, long dueAt) {
        long number = firstNumber + sentTo[topic / lanes]++;
        int size = drawSize(plan.sizesOf(topic).isEmpty() ? traffic.sizes() : plan.sizesOf(topic));
        int writer = (topic / lanes + lane + random.nextInt(traffic.writersPerTopic())) % writers.count();
        recent.note(topic, size, dueAt);
        overflow.send(topic, new DueAppend(writer, topic, number, size, dueAt));
    }

    private int drawSize(List<Workload.Size> sizes) {
        double left = random.nextDouble();
        int drawn = 0;
        while (drawn < sizes.size() - 1 && left >= sizes.get(drawn).share()) {
            left -= sizes.get(drawn++).share();
        }
        return sizes.get(drawn).bytes();
    }

    /** Its payload is made only when its turn comes, since a long outage leaves millions waiting. */
    private final class DueAppend implements BooleanSupplier {
        private final int writer;
        private final int topic;
        private final long number;
        private final int size;
        private final long dueAt;
        private byte @Nullable [] payload;

        DueAppend(int writer, int topic, long number, int size, long dueAt) {
            this.writer = writer;
            this.topic = topic;
            this.number = number;
            this.size = size;
            this.dueAt = dueAt;
        }

        @Override
        public boolean getAsBoolean() {
            if (payload == null) {
                payload = payloads.make(topic, number, size);
                writers.noteSent(writer, topic, number, payload.length, dueAt);
            }
            return writers.offer(writer, topic, plan.nameOf(topic), number, payload);
        }
    }

    /** The topic that was written last, or -1. */
    int latestTopic() {
        return latestTopic;
    }

    void abandon() {
        abandoned = true;
    }
}
