package io.cleave.client;

import io.cleave.client.internal.append.Appender;
import io.cleave.client.internal.append.PendingAppend;
import io.cleave.client.internal.append.RecordFields;
import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.net.Login;
import io.cleave.client.internal.read.BulkReads;
import io.cleave.client.internal.read.Creations;
import io.cleave.client.internal.read.Deletions;
import io.cleave.client.internal.read.EndOffsets;
import io.cleave.client.internal.read.Fetches;
import io.cleave.client.internal.read.GroupOffsets;
import io.cleave.client.internal.read.GroupTurns;
import io.cleave.client.internal.read.Listings;
import io.cleave.client.internal.read.Names;
import io.cleave.client.internal.read.Page;
import io.cleave.client.internal.read.ReadCursor;
import io.cleave.client.internal.read.Tailer;
import io.cleave.client.internal.read.TopicLookups;
import io.cleave.client.internal.read.TopicQuery;
import io.cleave.client.internal.read.TopicRequests;
import io.cleave.common.SystemClock;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.TopicId;
import io.cleave.core.topic.TopicInfo;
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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A client that holds the ring, so that it needs no look-up for a topic. Any thread may use it. Futures complete on the
 * client's own thread, so what is chained to them must not block. An illegal name or an oversized value throws {@link
 * IllegalArgumentException}.
 *
 * <p>A call that names no partition is about partition 0, which is a topic's only one unless it was given more.
 */
public final class CleaveClient implements AutoCloseable {
    public static final int MAX_VALUE_BYTES = 1 << 20;

    /** In place of an offset: the oldest record that hasn't expired. */
    public static final long EARLIEST = ReadCursor.EARLIEST;

    private static final String CLOSED = "the client was closed";

    private final ClientThreads threads;
    private final boolean ownsThreads;
    private final Duration timeout;
    private final ClientListener listener;
    private final AppendBuffer buffer;
    private final ClientLoop engine;
    private final Appender appender;
    private final Supplier<BulkReads> reads;
    private final Supplier<TopicRequests<TopicQuery<Long>>> ends;
    private final Supplier<TopicRequests<Creations.Creation>> creations;
    private final Supplier<TopicRequests<Creations.Creation>> wideCreations;
    private final Supplier<TopicRequests<TopicQuery<TopicInfo>>> lookups;
    private final Supplier<TopicRequests<TopicQuery<Boolean>>> deletions;
    private final Supplier<TopicRequests<Listings.PageRequest>> listings;
    private final Supplier<GroupTurns> groupOffsets;

    private CleaveClient(List<Address> nodes, ClientOptions options) {
        Login login = options.credentials() == null ? null : new Login(options.credentials());
        ownsThreads = options.threads() == null;
        threads = Objects.requireNonNullElseGet(options.threads(), () -> new ClientThreads(1));
        timeout = options.timeout();
        listener = new GuardedListener(options.listener());

        engine = new ClientLoop(threads.next(), nodes, listener, login);
        buffer = new AppendBuffer(options.bufferBytes(), engine::ring);
        appender = engine.start(transport -> new Appender(
                transport,
                SystemClock.INSTANCE,
                new SecureRandom(),
                options.withListener(listener),
                PendingAppend::releaseMemory));
        reads = engine.startOnFirstUse(transport ->
                new BulkReads(new TopicRequests<>(transport, SystemClock.INSTANCE, new Fetches(listener), timeout)));
        ends = engine.startOnFirstUse(
                transport -> new TopicRequests<>(transport, SystemClock.INSTANCE, new EndOffsets(listener), timeout));
        creations = engine.startOnFirstUse(
                transport -> new TopicRequests<>(transport, SystemClock.INSTANCE, new Creations(false), timeout));
        wideCreations = engine.startOnFirstUse(
                transport -> new TopicRequests<>(transport, SystemClock.INSTANCE, new Creations(true), timeout));
        lookups = engine.startOnFirstUse(
                transport -> new TopicRequests<>(transport, SystemClock.INSTANCE, new TopicLookups(), timeout));
        deletions = engine.startOnFirstUse(transport ->
                new TopicRequests<>(transport, SystemClock.INSTANCE, new Deletions(appender::deleted), timeout));
        listings = engine.startOnFirstUse(
                transport -> new TopicRequests<>(transport, SystemClock.INSTANCE, new Listings(), timeout));
        groupOffsets = engine.startOnFirstUse(transport -> new GroupTurns(transport, SystemClock.INSTANCE, timeout));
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
        return append(checked(topic, 0), value, RecordFields.NONE);
    }

    /** Like {@link #append(String, byte[])}, for a record with a key, headers, a timestamp or a partition. */
    public CompletableFuture<Long> append(String topic, NewRecord record) {
        return append(checked(topic, record.partition()), RecordFields.valueOf(record), RecordFields.of(record));
    }

    private CompletableFuture<Long> append(PartitionRef partition, byte[] value, RecordFields fields) {
        int size = checkedSize(value, fields);
        Runnable release = buffer.tryTake(partition.hash(), size);
        if (release != null) {
            return submit(partition, value, fields, release);
        }
        if (engine.isOwnThread()) {
            return notStored(partition, "the buffer is full, and the client's own thread can't wait for it");
        }
        try {
            release = buffer.take(partition.hash(), size, timeout);
            return release != null
                    ? submit(partition, value, fields, release)
                    : notStored(partition, "the buffer stayed full");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return notStored(partition, "interrupted while the buffer was full");
        }
    }

    /** Like {@link #append}, but never blocks: if the buffer is full, it appends nothing and returns empty. */
    public Optional<CompletableFuture<Long>> tryAppend(String topic, byte[] value) {
        return tryAppend(checked(topic, 0), value, RecordFields.NONE);
    }

    public Optional<CompletableFuture<Long>> tryAppend(String topic, NewRecord record) {
        return tryAppend(checked(topic, record.partition()), RecordFields.valueOf(record), RecordFields.of(record));
    }

    private Optional<CompletableFuture<Long>> tryAppend(PartitionRef partition, byte[] value, RecordFields fields) {
        return Optional.ofNullable(buffer.tryTake(partition.hash(), checkedSize(value, fields)))
                .map(release -> submit(partition, value, fields, release));
    }

    /** The offset that the topic's next record would get: 0 if there is no such topic. */
    public CompletableFuture<Long> endOffset(String topic) {
        return endOffset(topic, 0);
    }

    public CompletableFuture<Long> endOffset(String topic, int partition) {
        return ask(ends, new TopicQuery<>(checked(topic, partition)));
    }

    /** 0 if there is no such topic. */
    public CompletableFuture<Integer> partitionCount(String topic) {
        return ask(lookups, new TopicQuery<>(checked(topic, 0))).thenApply(TopicInfo::partitions);
    }

    /** Like {@link #endOffset}, as a position that names the topic's life. */
    public CompletableFuture<Position> endPosition(String topic) {
        return endPosition(topic, 0);
    }

    public CompletableFuture<Position> endPosition(String topic, int partition) {
        checked(topic, partition);
        // The life comes first, so that a topic which is replaced in between gives a stale position and not a wrong
        // one.
        return ask(lookups, new TopicQuery<>(checked(topic, 0)))
                .thenCompose(found -> found.partitions() == 0
                        ? CompletableFuture.completedFuture(new Position(topic, partition, TopicId.ANY_LIFE, 0))
                        : endOffset(topic, partition)
                                .thenApply(end -> new Position(topic, partition, found.life(), end)));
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
        return read(topic, 0, offset);
    }

    public CompletableFuture<List<TopicRecord>> read(String topic, int partition, long offset) {
        return read(new Position(topic, partition, TopicId.ANY_LIFE, offset));
    }

    /** The same, but it fails with {@link StalePositionException} if the position is from a deleted topic. */
    public CompletableFuture<List<TopicRecord>> read(Position from) {
        Page page = new Page(checkedPlace(from), from.offset());
        engine.submit(() -> reads.get().add(page), () -> page.fail(new CleaveException(CLOSED)));
        return page.result();
    }

    /**
     * Reads each topic from its start to where it ended when its turn came. Thousands are read at once, and names are
     * drawn only as needed, on the client's thread, so there may be millions. A topic that doesn't exist is empty.
     */
    public CompletableFuture<Void> readAll(Iterable<String> topics, RecordHandler handler) {
        return readAll(topics.iterator(), PartitionRef::named, handler);
    }

    /** Like {@link #readAll}, for any partitions. */
    public CompletableFuture<Void> readPartitions(Iterable<TopicPartition> partitions, RecordHandler handler) {
        return readAll(partitions.iterator(), each -> PartitionRef.named(each.topic(), each.partition()), handler);
    }

    private <T> CompletableFuture<Void> readAll(
            Iterator<T> wanted, Function<T, PartitionRef> refOf, RecordHandler handler) {
        Iterator<PartitionRef> names = new Iterator<>() {
            @Override
            public boolean hasNext() {
                return wanted.hasNext();
            }

            @Override
            public PartitionRef next() {
                return refOf.apply(wanted.next());
            }
        };
        CompletableFuture<Void> done = new CompletableFuture<>();
        engine.submit(
                () -> reads.get().add(names, handler, done),
                () -> done.completeExceptionally(new CleaveException(CLOSED)));
        return done;
    }

    /** A tail that follows no topic yet. */
    public Tail tail(RecordHandler handler) {
        return new LiveTail(
                engine, engine.start(transport -> new Tailer(transport, SystemClock.INSTANCE, listener, handler)));
    }

    /** Completes with false if the topic was there already, perhaps through an attempt whose answer was lost. */
    public CompletableFuture<Boolean> create(String topic) {
        return create(topic, 1);
    }

    /** The same, for a topic of 1 to 1,024 partitions. */
    public CompletableFuture<Boolean> create(String topic, int partitions) {
        checked(topic, partitions - 1);
        return ask(partitions == 1 ? creations : wideCreations, new Creations.Creation(checked(topic, 0), partitions));
    }

    /** Completes with false if there was no such topic, perhaps through an attempt whose answer was lost. */
    public CompletableFuture<Boolean> delete(String topic) {
        return ask(deletions, new TopicQuery<>(checked(topic, 0)));
    }

    /**
     * The first page of the topics whose names start with {@code prefix}, which may be empty. A topic that exists from
     * this call until the last page is on exactly one page, whatever splits or fails meanwhile.
     */
    public CompletableFuture<TopicListPage> listTopics(String prefix) {
        return listTopics(prefix, HashRange.format(ListQuery.START));
    }

    /** A later page. After a failure, the same cursor may be used again. */
    public CompletableFuture<TopicListPage> listTopics(String prefix, String cursor) {
        if (!prefix.isEmpty()) {
            checked(prefix, 0);
        }
        Listings.PageRequest request = new Listings.PageRequest(prefix, HashRange.parse(cursor));
        engine.submit(() -> listings.get().add(request), () -> request.fail(new CleaveException(CLOSED)));
        return request.answer();
    }

    /**
     * Stores where a group will go on reading each topic, in one step. If a topic doesn't exist, the call fails
     * after storing the other topics' offsets. This client's commits for a group
     * take effect in the order made. It fails while the group has members, which only Kafka's consumers can be.
     */
    public CompletableFuture<Void> commit(String group, Map<String, Long> offsets) {
        return commitPartitions(
                group,
                offsets.entrySet().stream()
                        .collect(Collectors.toMap(each -> new TopicPartition(each.getKey(), 0), Map.Entry::getValue)));
    }

    /** Like {@link #commit}, for any partitions. */
    public CompletableFuture<Void> commitPartitions(String group, Map<TopicPartition, Long> offsets) {
        offsets.forEach((each, offset) -> {
            checkedPlace(each.topic(), each.partition(), offset);
            if (offset == EARLIEST) {
                throw new IllegalArgumentException("EARLIEST is no offset, and can't be committed");
            }
        });
        return askInTurn(group, GroupOffsets.commit(group, offsets));
    }

    /** By topic. It includes every commit that was acknowledged before the call, and is empty for an unknown group. */
    public CompletableFuture<Map<String, Long>> committed(String group) {
        return committedPartitions(group)
                .thenApply(offsets -> offsets.entrySet().stream()
                        .filter(each -> each.getKey().partition() == 0)
                        .collect(Collectors.toMap(each -> each.getKey().topic(), Map.Entry::getValue)));
    }

    /** Like {@link #committed}, for all partitions. */
    public CompletableFuture<Map<TopicPartition, Long>> committedPartitions(String group) {
        return askInTurn(group, GroupOffsets.fetch(group));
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

    private CompletableFuture<Long> submit(
            PartitionRef partition, byte[] value, RecordFields fields, Runnable release) {
        PendingAppend append = new PendingAppend(partition, value, fields, System.nanoTime(), release);
        engine.submit(() -> appender.add(append), () -> {
            append.releaseMemory();
            append.fail(AppendException.Fate.NOT_STORED, CLOSED);
        });
        return append.offset();
    }

    private static CompletableFuture<Long> notStored(PartitionRef partition, String reason) {
        return CompletableFuture.failedFuture(
                new AppendException(partition.label(), AppendException.Fate.NOT_STORED, reason));
    }

    private <T, Q extends TopicQuery<T>> CompletableFuture<T> ask(Supplier<TopicRequests<Q>> requests, Q question) {
        engine.submit(() -> requests.get().add(question), () -> question.fail(new CleaveException(CLOSED)));
        return question.answer();
    }

    private <T> CompletableFuture<T> askInTurn(String group, GroupOffsets.Operation<T> operation) {
        if (!GroupIds.isLegal(group)) {
            throw new IllegalArgumentException("a group's id has 1 to " + GroupIds.MAX_LENGTH + " characters");
        }
        engine.submit(() -> groupOffsets.get().add(operation), () -> operation.fail(new CleaveException(CLOSED)));
        // A copy, so that a caller who cancels it doesn't let the next one start early.
        return operation.result().copy();
    }

    private static int checkedSize(byte[] value, RecordFields fields) {
        long size = (long) value.length + fields.countedSize();
        if (size > MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "a record has " + MAX_VALUE_BYTES + " bytes at most, with its key and headers, not " + size);
        }
        return value.length + fields.size();
    }

    static PartitionRef checkedPlace(Position place) {
        return checkedPlace(place.topic(), place.partition(), place.offset()).inLife(place.life());
    }

    private static PartitionRef checkedPlace(String topic, int partition, long offset) {
        if (offset < 0 && offset != EARLIEST) {
            throw new IllegalArgumentException("offsets start at 0, not " + offset);
        }
        return checked(topic, partition);
    }

    private static PartitionRef checked(String topic, int partition) {
        return Names.checked(PartitionRef.named(topic, partition));
    }
}
