package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.PartitionRef;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.os.Threads;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Many topics, which make every partition large. They have one writer, so each record's offset and value are known beforehand,
 * and a few numbers for each topic are all the evidence that is needed.
 */
final class Ballast {
    private static final String PREFIX = "ballast-";
    static final String FIRST_HOT_TOPIC = PREFIX + 0;

    private static final int HOT_APPENDS_PER_TURN = 80;
    private static final int WINDOW = 20_000;
    private static final int BUSY_TOPICS = 200;
    private static final int MOST_COMPLAINTS = 50;

    private final LocalCluster cluster;
    private final Evidence evidence;
    private final SplittableRandom random;
    private final List<String> names;
    private final int[] sent;
    private final AtomicIntegerArray acknowledged;
    private final Semaphore window = new Semaphore(WINDOW);
    private final AtomicLong longestWaitNanos = new AtomicLong();

    /** Each topic's end after each restore. A record says how many restores came before it, so one that was undone can't pass for another. */
    private final List<int[]> restoredEnds = new ArrayList<>();

    private CleaveClient client;
    private Thread writer;
    private volatile boolean isWriting;
    private volatile boolean mayExpire;
    private volatile int[] hot = {};

    Ballast(LocalCluster cluster, Evidence evidence, int topics, long seed) {
        this.cluster = cluster;
        this.evidence = evidence;
        random = new SplittableRandom(seed);
        names = IntStream.range(0, topics).mapToObj(topic -> PREFIX + topic).toList();
        sent = new int[topics];
        acknowledged = new AtomicIntegerArray(topics);
        mayExpire = cluster.admin().retention().ageMs() < Duration.ofHours(1).toMillis();
        client = connect();
        IntStream.range(0, topics).forEach(this::append);
        evidence.tell(topics + " topics are written as ballast");
        writer = startWriter();
    }

    /** From now on the 64th of the ring that has {@link #FIRST_HOT_TOPIC} gets about 8,000 appends a second. */
    void heatOneRange() {
        evidence.tell("one range gets hot");
        hot = IntStream.range(0, sent.length)
                .filter(topic -> sliceOf(names.get(topic)) == sliceOf(FIRST_HOT_TOPIC))
                .toArray();
    }

    private static long sliceOf(String topic) {
        return PartitionRef.labelled(topic).hash() >> (Long.SIZE - 6);
    }

    void allowExpiry() {
        mayExpire = true;
    }

    int[] acknowledgedEnds() {
        return IntStream.range(0, sent.length).map(acknowledged::get).toArray();
    }

    void stopWriting() {
        isWriting = false;
        if (!Threads.await(
                OwnClients.PATIENT,
                Duration.ofMillis(10),
                () -> !writer.isAlive() && window.availablePermits() == WINDOW)) {
            complain("appends are unanswered");
        }
        client.close();
    }

    /** After a restore, each topic must have its records up to {@code backedUp}, and may have lost any later ones. */
    void resumeAfterRestore(int[] backedUp) {
        int[] ends = check(backedUp);
        restoredEnds.add(ends);
        for (int topic = 0; topic < ends.length; topic++) {
            sent[topic] = ends[topic];
            acknowledged.set(topic, ends[topic]);
        }
        client = connect();
        writer = startWriter();
    }

    void finish() {
        stopWriting();
        check(acknowledgedEnds());
    }

    private Thread startWriter() {
        isWriting = true;
        return Threads.start("ballast", () -> {
            while (isWriting) {
                for (int i = 0; i < 10; i++) {
                    append(random.nextInt(random.nextBoolean() ? sent.length : BUSY_TOPICS));
                }
                for (int i = 0; hot.length > 0 && i < HOT_APPENDS_PER_TURN; i++) {
                    append(hot[random.nextInt(hot.length)]);
                }
                Workers.rest(10);
            }
        });
    }

    private void append(int topic) {
        window.acquireUninterruptibly();
        int expected = sent[topic]++;
        long began = System.nanoTime();
        byte[] value = valueOf(topic, expected).getBytes(StandardCharsets.US_ASCII);
        var unused = client.append(names.get(topic), value).whenComplete((offset, failure) -> {
            if (failure != null) {
                complain("append failed: " + failure);
            } else if (offset != expected) {
                complain("wrong offset: %s got %d for its record %d".formatted(names.get(topic), offset, expected));
            } else {
                acknowledged.accumulateAndGet(topic, expected + 1, Math::max);
            }
            longestWaitNanos.accumulateAndGet(System.nanoTime() - began, Math::max);
            window.release();
        });
    }

    private String valueOf(int topic, long offset) {
        long restores =
                restoredEnds.stream().filter(ends -> ends[topic] <= offset).count();
        return topic + ":" + offset + ":" + restores;
    }

    /** Returns the topics' ends. */
    private int[] check(int[] least) {
        int[] ends = new int[sent.length];
        long[] next = new long[sent.length];
        AtomicLong read = new AtomicLong();
        try (CleaveClient reader = connect()) {
            Map<String, Long> reported = reader.endOffsets(names).join();
            // Finding the start of a topic whose records have expired takes long, so few of those are read.
            reader.readAll(
                            mayExpire ? names.subList(0, names.size() / 20) : names,
                            record -> read.addAndGet(take(record, next)))
                    .join();
            for (int topic = 0; topic < ends.length; topic++) {
                ends[topic] = Math.toIntExact(Objects.requireNonNull(reported.get(names.get(topic))));
                if (ends[topic] < least[topic] || ends[topic] > sent[topic]) {
                    complain("wrong end: %s ends at %d, not from %d to %d"
                            .formatted(names.get(topic), ends[topic], least[topic], sent[topic]));
                } else if (!mayExpire && next[topic] != ends[topic]) {
                    complain("lost: %s was read up to %d of %d".formatted(names.get(topic), next[topic], ends[topic]));
                }
            }
        }
        evidence.tell("read back %d of the ballast's %d records, of which %d were sent; the longest wait was %.1f s"
                .formatted(
                        read.get(), IntStream.of(ends).sum(), IntStream.of(sent).sum(), longestWaitNanos.get() / 1e9));
        return ends;
    }

    private int take(TopicRecord record, long[] next) {
        int topic = Integer.parseInt(record.topic().substring(PREFIX.length()));
        String value = new String(Objects.requireNonNull(record.value()), StandardCharsets.US_ASCII);
        boolean isNext = mayExpire ? record.offset() >= next[topic] : record.offset() == next[topic];
        if (!isNext || !value.equals(valueOf(topic, record.offset()))) {
            complain("wrong record: %s has %s at %d, and %d was next"
                    .formatted(record.topic(), value, record.offset(), next[topic]));
        }
        next[topic] = record.offset() + 1;
        return 1;
    }

    private void complain(String what) {
        if (evidence.complaints.size() < MOST_COMPLAINTS) {
            evidence.complain("ballast's " + what);
        }
    }

    private CleaveClient connect() {
        return cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT));
    }
}
