package io.cleave.lab.traffic;

import io.cleave.client.AppendException;
import io.cleave.client.Attempt;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.ClientThreads;
import io.cleave.client.NewRecord;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This machine's producers: independent clients that share only their threads. Any thread may send through them. */
final class Writers implements AutoCloseable {
    /** What all unanswered appends may hold. Beyond it they wait in an {@link Overflow}, and go on ageing. */
    private static final long BUFFER_BYTES =
            Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 8);

    private static final int MIN_CLIENT_BUFFER_BYTES = 2 * CleaveClient.MAX_VALUE_BYTES;
    private static final int APPENDS_PER_THREAD_SECOND = 8_000;

    /** Longer than any outage worth rehearsing: it is the lab that decides when to give up. */
    static final Duration TIMEOUT = Duration.ofMinutes(30);

    private static final Logger LOG = LoggerFactory.getLogger(Writers.class);
    private static final int MAX_EXPLAINED = 10;

    private final AtomicLong explained = new AtomicLong();
    private final HistoryWriter history;
    private final ClientThreads threads;
    private final int compactedTopics;
    private final List<CleaveClient> clients = new ArrayList<>();
    private final List<StockProducer> stock = new ArrayList<>();
    private final LongAdder sent = new LongAdder();
    private final LongAdder answered = new LongAdder();
    private volatile boolean closed;

    Writers(
            Workload.Traffic traffic,
            int compactedTopics,
            Share share,
            Endpoints endpoints,
            HistoryWriter history,
            HistoryRecorder recorder,
            Optional<String> carrier) {
        this.history = history;
        this.compactedTopics = compactedTopics;
        int fairShare = (traffic.producers() + share.count() - 1 - share.index()) / share.count();
        int count = Math.max(fairShare, Math.min(traffic.writersPerTopic(), traffic.producers()));
        int wanted = 1 + (int) (traffic.peakRate() / share.count() / APPENDS_PER_THREAD_SECOND);
        threads = new ClientThreads(
                Math.min(wanted, Math.max(1, Runtime.getRuntime().availableProcessors() / 2)));
        ClientOptions options = ClientOptions.DEFAULTS
                .withThreads(threads)
                .withTimeout(TIMEOUT)
                .withBufferBytes((int) Math.max(MIN_CLIENT_BUFFER_BYTES, Math.min(1 << 30, BUFFER_BYTES / count)));
        for (int i = 0; i < count; i++) {
            if (traffic.client() == Workload.Client.CLEAVE) {
                clients.add(endpoints.connect(options.withListener(recorder.newListener())));
            } else {
                stock.add(new StockProducer(endpoints.stockSettings(traffic.client(), traffic), carrier));
            }
        }
    }

    int count() {
        return clients.size() + stock.size();
    }

    long answered() {
        return answered.sum();
    }

    long outstanding() {
        return -answered.sum() + sent.sum();
    }

    /** Call it once for each append, before it is first offered. */
    void noteSent(int writer, int topic, long number, int bytes, long dueAt) {
        history.add(new Entry.Sent(topic, number, writer, bytes, dueAt, LabClock.now()));
        sent.increment();
    }

    /** False while that writer's buffer is full. Once closed it drops the append, which then counts as unanswered. */
    boolean offer(int writer, int topic, String name, long number, byte[] payload) {
        if (payload.length > CleaveClient.MAX_VALUE_BYTES) {
            note(topic, number, Fate.NOT_STORED, -1);
            return true;
        }
        if (closed) {
            return true;
        }
        Optional<CompletableFuture<Long>> taken = stock.isEmpty()
                ? tryOwn(clients.get(writer), topic, name, number, payload)
                : tryStock(writer, topic, name, number, payload);
        taken.ifPresent(answer -> answer.whenComplete((offset, failure) -> {
            if (fateOf(failure) == Fate.UNKNOWN && !closed && explained.incrementAndGet() <= MAX_EXPLAINED) {
                LOG.warn("a client gave up its append to {}: {}", name, String.valueOf(failure));
            }
            note(topic, number, fateOf(failure), failure == null ? offset : -1);
        }));
        return taken.isPresent();
    }

    /** No key is used twice, so compaction must leave every record, and has the most to copy. */
    private Optional<CompletableFuture<Long>> tryOwn(
            CleaveClient client, int topic, String name, long number, byte[] payload) {
        return topic < compactedTopics
                ? client.tryAppend(
                        name,
                        NewRecord.of(payload).withKey(Long.toString(number).getBytes(StandardCharsets.UTF_8)))
                : client.tryAppend(name, payload);
    }

    /** A stock producer tells nothing of its attempts, so they are noted as one. */
    private Optional<CompletableFuture<Long>> tryStock(
            int writer, int topic, String name, long number, byte[] payload) {
        long sentAt = LabClock.now();
        return stock.get(writer)
                .tryAppend(name, payload)
                .map(taken -> taken.whenComplete((offset, failure) -> history.add(new Entry.Attempted(
                        topic,
                        number,
                        Entry.Attempted.UNSEEN_NODE,
                        Attempt.DIRECT,
                        fateOf(failure),
                        sentAt,
                        LabClock.now()))));
    }

    private static Fate fateOf(@Nullable Throwable failure) {
        if (failure == null) {
            return Fate.STORED;
        }
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        boolean refused = cause instanceof AppendException append && append.fate() == AppendException.Fate.NOT_STORED;
        return refused || cause instanceof RecordTooLargeException ? Fate.NOT_STORED : Fate.UNKNOWN;
    }

    private void note(int topic, long number, Fate fate, long offset) {
        // What fails because the lab gave up on it wasn't refused: it was never answered.
        if (!closed || fate == Fate.STORED) {
            history.add(new Entry.Answered(topic, number, fate, offset, LabClock.now()));
            answered.increment();
        }
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            clients.forEach(CleaveClient::close);
            stock.forEach(StockProducer::close);
            threads.close();
        }
    }
}
