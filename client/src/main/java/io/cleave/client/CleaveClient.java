package io.cleave.client;

import io.cleave.client.append.Appender;
import io.cleave.client.append.PendingAppend;
import io.cleave.client.net.Engine;
import io.cleave.client.net.Login;
import io.cleave.client.net.SystemClock;
import io.cleave.client.read.BulkReads;
import io.cleave.client.read.Creations;
import io.cleave.client.read.Cursor;
import io.cleave.client.read.Deletions;
import io.cleave.client.read.EndOffsets;
import io.cleave.client.read.Errands;
import io.cleave.client.read.Fetches;
import io.cleave.client.read.Page;
import io.cleave.client.read.Question;
import io.cleave.client.read.Tailer;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.TopicNames;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * A client that holds the ring, so that it needs no look-up for a topic. Any thread may use it. Futures complete on the
 * client's own thread, so what is chained to them must not block. An illegal name or an oversized value throws {@link
 * IllegalArgumentException}.
 */
public final class CleaveClient implements AutoCloseable {
    public static final int MAX_VALUE_BYTES = 1 << 20;

    /** In place of an offset: the oldest record that hasn't expired. */
    public static final long EARLIEST = Cursor.EARLIEST;

    private static final String CLOSED = "the client was closed";

    private final ClientThreads threads;
    private final boolean ownsThreads;
    private final Duration timeout;
    private final ClientListener listener;
    private final AppendBuffer buffer;
    private final Engine engine;
    private final Appender appender;
    private final BulkReads reads;
    private final Errands<Question<Long>> ends;
    private final Errands<Question<Boolean>> creations;
    private final Errands<Question<Boolean>> deletions;

    private CleaveClient(List<Address> nodes, ClientOptions options) {
        Login login = options.credentials() == null ? null : new Login(options.credentials());
        ownsThreads = options.threads() == null;
        threads = Objects.requireNonNullElseGet(options.threads(), () -> new ClientThreads(1));
        timeout = options.timeout();
        listener = new GuardedListener(options.listener());
        buffer = new AppendBuffer(options.bufferBytes());
        engine = new Engine(threads.next(), nodes, listener, login);
        appender = engine.start(transport -> new Appender(
                transport,
                SystemClock.INSTANCE,
                new SecureRandom(),
                options.withListener(listener),
                append -> buffer.release(append.size())));
        reads = engine.start(transport ->
                new BulkReads(new Errands<>(transport, SystemClock.INSTANCE, new Fetches(listener), timeout)));
        ends = engine.start(
                transport -> new Errands<>(transport, SystemClock.INSTANCE, new EndOffsets(listener), timeout));
        creations = engine.start(transport -> new Errands<>(transport, SystemClock.INSTANCE, new Creations(), timeout));
        deletions = engine.start(
                transport -> new Errands<>(transport, SystemClock.INSTANCE, new Deletions(appender::deleted), timeout));
        engine.stepSoon();
    }

    /** @param nodes HOST:PORT of one or more nodes, with commas */
    public static CleaveClient connect(String nodes) {
        return connect(
                Arrays.stream(nodes.split(","))
                        .map(String::strip)
                        .map(Address::parse)
                        .toList(),
                ClientOptions.DEFAULTS);
    }

    /** Returns at once. Requests wait until one of {@code nodes} has answered. */
    public static CleaveClient connect(List<Address> nodes, ClientOptions options) {
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("give the address of at least one node");
        }
        return new CleaveClient(nodes, options);
    }

    /**
     * Appends exactly once, after this client's earlier appends to the topic, which is created if need be. Blocks while
     * the buffer is full. Leave {@code value} alone until the future completes.
     *
     * @return the record's offset, or an {@link AppendException}
     */
    public CompletableFuture<Long> append(String topic, byte[] value) {
        checkAppend(topic, value);
        if (buffer.tryReserve(value.length)) {
            return submit(topic, value);
        }
        if (engine.isOwnThread()) {
            return notStored(topic, "the buffer is full, and the client's own thread can't wait for it");
        }
        try {
            return buffer.reserve(value.length, timeout)
                    ? submit(topic, value)
                    : notStored(topic, "the buffer stayed full");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return notStored(topic, "interrupted while the buffer was full");
        }
    }

    /** Like {@link #append}, but never blocks: if the buffer is full, it appends nothing and returns empty. */
    public Optional<CompletableFuture<Long>> tryAppend(String topic, byte[] value) {
        checkAppend(topic, value);
        return buffer.tryReserve(value.length) ? Optional.of(submit(topic, value)) : Optional.empty();
    }

    /** The offset that the topic's next record would get: 0 if there is no such topic. */
    public CompletableFuture<Long> endOffset(String topic) {
        return ask(ends, topic);
    }

    public CompletableFuture<Map<String, Long>> endOffsets(Collection<String> topics) {
        Map<String, CompletableFuture<Long>> asked = new HashMap<>();
        topics.forEach(topic -> asked.computeIfAbsent(topic, this::endOffset));
        return CompletableFuture.allOf(asked.values().toArray(CompletableFuture[]::new))
                .thenApply(all -> asked.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, end -> end.getValue().join())));
    }

    /**
     * Some records from {@code offset} on, about a megabyte at most. Empty only if the topic ends there. Fails with
     * {@link ExpiredException} if they are gone.
     */
    public CompletableFuture<List<TopicRecord>> read(String topic, long offset) {
        checkPlace(topic, offset);
        Page page = new Page(topic, offset);
        engine.submit(() -> reads.add(page), () -> page.fail(new CleaveException(CLOSED)));
        return page.result();
    }

    /**
     * Reads each topic from its start to where it ended when its turn came. Thousands are read at once, and names are
     * drawn only as needed, on the client's thread, so there may be millions. A topic that doesn't exist is empty.
     */
    public CompletableFuture<Void> readAll(Iterable<String> topics, RecordHandler handler) {
        Iterator<String> names = topics.iterator();
        CompletableFuture<Void> done = new CompletableFuture<>();
        engine.submit(
                () -> reads.add(names, handler, done), () -> done.completeExceptionally(new CleaveException(CLOSED)));
        return done;
    }

    /** A tail that follows no topic yet. */
    public Tail tail(RecordHandler handler) {
        return new LiveTail(
                engine, engine.start(transport -> new Tailer(transport, SystemClock.INSTANCE, listener, handler)));
    }

    /** Completes with false if the topic was there already, perhaps through an attempt whose answer was lost. */
    public CompletableFuture<Boolean> create(String topic) {
        return ask(creations, topic);
    }

    /** Completes with false if there was no such topic, perhaps through an attempt whose answer was lost. */
    public CompletableFuture<Boolean> delete(String topic) {
        return ask(deletions, topic);
    }

    /** The ring that the client routes by now: {@link Ring#UNKNOWN} until a node has answered. */
    public Ring ring() {
        return engine.ring();
    }

    /** Fails whatever is still unanswered, so wait for the futures that matter first. */
    @Override
    public void close() {
        CompletableFuture<Void> closed = engine.close();
        if (!engine.isOwnThread()) {
            closed.completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
        }
        if (ownsThreads) {
            threads.close();
        }
    }

    private CompletableFuture<Long> submit(String topic, byte[] value) {
        PendingAppend append = new PendingAppend(topic, value, System.nanoTime());
        engine.submit(() -> appender.add(append), () -> {
            buffer.release(append.size());
            append.fail(AppendException.Fate.NOT_STORED, CLOSED);
        });
        return append.offset();
    }

    private static CompletableFuture<Long> notStored(String topic, String reason) {
        return CompletableFuture.failedFuture(new AppendException(topic, AppendException.Fate.NOT_STORED, reason));
    }

    private <T> CompletableFuture<T> ask(Errands<Question<T>> errands, String topic) {
        checkName(topic);
        Question<T> question = new Question<>(topic);
        engine.submit(() -> errands.add(question), () -> question.fail(new CleaveException(CLOSED)));
        return question.answer();
    }

    private static void checkAppend(String topic, byte[] value) {
        checkName(topic);
        if (value.length > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "a value has " + MAX_VALUE_BYTES + " bytes at most, not " + value.length);
        }
    }

    static void checkPlace(String topic, long offset) {
        checkName(topic);
        if (offset < 0 && offset != EARLIEST) {
            throw new IllegalArgumentException("offsets start at 0, not " + offset);
        }
    }

    private static void checkName(String topic) {
        if (!TopicNames.isLegal(topic)) {
            throw new IllegalArgumentException("'" + topic + "' is illegal: " + TopicNames.RULE);
        }
    }
}
