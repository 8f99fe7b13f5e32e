package io.cleave.lab.traffic;

import io.cleave.client.AppendException;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.ClientThreads;
import io.cleave.lab.cluster.Doors;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.Entry.Fate;
import io.cleave.lab.history.HistoryWriter;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** This machine's producers: independent clients that share only their threads. Any thread may send through them. */
final class Writers implements AutoCloseable {
    /** What all unanswered appends may hold. Beyond it the lanes wait, and their appends go on ageing. */
    private static final long BUFFER_BYTES =
            Math.min(2L << 30, Runtime.getRuntime().maxMemory() / 8);

    private static final int MIN_CLIENT_BUFFER_BYTES = 2 * CleaveClient.MAX_VALUE_BYTES;
    private static final int APPENDS_PER_THREAD_SECOND = 8_000;

    /** Longer than any outage worth rehearsing: it is the lab that decides when to give up. */
    static final Duration TIMEOUT = Duration.ofMinutes(30);

    private final HistoryWriter history;
    private final ClientThreads threads;
    private final List<CleaveClient> clients = new ArrayList<>();
    private final LongAdder sent = new LongAdder();
    private final LongAdder answered = new LongAdder();
    private volatile boolean closed;

    Writers(Workload.Traffic traffic, Share share, Doors doors, HistoryWriter history, Witness witness) {
        this.history = history;
        int fairShare = (traffic.producers() + share.count() - 1 - share.index()) / share.count();
        int count = Math.max(fairShare, Math.min(traffic.writersPerTopic(), traffic.producers()));
        int wanted = 1 + (int) (traffic.rate() / share.count() / APPENDS_PER_THREAD_SECOND);
        threads = new ClientThreads(
                Math.min(wanted, Math.max(1, Runtime.getRuntime().availableProcessors() / 2)));
        ClientOptions options = ClientOptions.DEFAULTS
                .withThreads(threads)
                .withTimeout(TIMEOUT)
                .withBufferBytes((int) Math.max(MIN_CLIENT_BUFFER_BYTES, Math.min(1 << 30, BUFFER_BYTES / count)));
        for (int i = 0; i < count; i++) {
            clients.add(doors.connect(options.withListener(witness.newListener())));
        }
    }

    int count() {
        return clients.size();
    }

    long answered() {
        return answered.sum();
    }

    long outstanding() {
        return -answered.sum() + sent.sum();
    }

    /** Waits while that writer's buffer is full. Once closed it only takes note, so the append counts as unanswered. */
    void send(int writer, int topic, String name, long number, byte[] payload, long dueAt) {
        history.add(new Entry.Sent(topic, number, writer, dueAt, LabClock.now()));
        sent.increment();
        if (payload.length > CleaveClient.MAX_VALUE_BYTES) {
            note(topic, number, Fate.NOT_STORED, -1);
            return;
        }
        while (!closed) {
            Optional<CompletableFuture<Long>> taken = clients.get(writer).tryAppend(name, payload);
            if (taken.isPresent()) {
                taken.get()
                        .whenComplete((offset, failure) ->
                                note(topic, number, fateOf(failure), failure == null ? offset : -1));
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private static Fate fateOf(@Nullable Throwable failure) {
        if (failure == null) {
            return Fate.STORED;
        }
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        boolean refused = cause instanceof AppendException append && append.fate() == AppendException.Fate.NOT_STORED;
        return refused ? Fate.NOT_STORED : Fate.UNKNOWN;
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
            threads.close();
        }
    }
}
