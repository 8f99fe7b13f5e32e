package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.kafka.clients.Client;
import io.cleave.server.kafka.clients.OldCommits;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its arrival until it is answered. Any thread may answer it, once. Work on it goes through {@link
 * #on}, so that a failure closes its connection instead of leaving it unanswered.
 */
public final class KafkaRequest {
    public record Origin(String host, String clientId) {}

    final Connection connection;

    /** Spares whoever answers a look at the connection, whose memory is in another core's cache. */
    private final ConnectionThread ioThread;

    private final OpenRequests.Slot slot;
    private final long arrivedAtNanos;
    private final Api api;
    private final short version;
    private final boolean isOldCommit;
    private final int correlationId;
    private ByteBuffer frame;
    private final RingTags tags = new RingTags();
    private final Lateness lateness;
    private ShownLeaders leaders = ShownLeaders.OWNERS;
    private @Nullable Origin origin;

    KafkaRequest(
            Connection connection,
            OpenRequests.Slot slot,
            ByteBuffer frame,
            long arrivedAtNanos,
            boolean followsGreeting) {
        this.connection = connection;
        ioThread = connection.thread();
        this.slot = slot;
        this.frame = frame;
        this.arrivedAtNanos = arrivedAtNanos;
        lateness = new Lateness(connection, slot, tags, followsGreeting);
        api = Api.withKey(frame.getShort(0));
        isOldCommit = api == Api.OFFSET_COMMIT && frame.getShort(2) == OldCommits.VERSION;
        version = isOldCommit ? OldCommits.SERVED_AS : frame.getShort(2);
        correlationId = frame.getInt(4);
    }

    public Api api() {
        return api;
    }

    public short version() {
        return version;
    }

    public long arrivedAtNanos() {
        return arrivedAtNanos;
    }

    /** Ask it how the client behaves, and never which client it is. */
    public Client client() {
        return new Client(connection.clientKind(), api.key(), version, this::clientId);
    }

    /** The node that its answer is to name as every leader or coordinator, if its client is shown only one. */
    public Optional<NodeInfo> home() {
        return leaders.home();
    }

    public ShownLeaders leaders() {
        return leaders;
    }

    /** Before it goes to its handler. */
    public void show(ShownLeaders shown) {
        leaders = shown;
    }

    public RequestAccess access() {
        return new RequestAccess(connection, api);
    }

    public RequestMemory memory() {
        return new RequestMemory(this, slot);
    }

    public Lateness lateness() {
        return lateness;
    }

    public RingTags tags() {
        return tags;
    }

    /** For an append that doesn't go straight to this node's log. See {@link ThreadChoice}. I/O thread only. */
    public void readPromptly() {
        connection.readPromptly();
    }

    /** Only a new connection shows that the next request was sent after this one's answer. */
    public void closeAfterAnswer() {
        slot.last = true;
    }

    /** Fills in an empty message of this request's kind. */
    public <M extends ApiMessage> M parse(M message) {
        message.read(body(), version);
        tags.note(message.unknownTaggedFields());
        return message;
    }

    /** For a request that isn't parsed whole. Its tagged fields must go to {@link RingTags#note}. */
    public ByteBufferAccessor body() {
        if (!api.speaks(version)) {
            throw new MalformedException("version " + version + " of " + api.key().name + " isn't supported");
        }
        BoundedReader reader = BoundedReader.of(api, frame.duplicate());
        reader.skipHeader(api.key().requestHeaderVersion(version));
        return isOldCommit ? BoundedReader.of(api, OldCommits.translate(reader)) : reader;
    }

    /** What the client calls itself, or empty. */
    public String clientId() {
        return new BoundedReader(frame.duplicate()).readClientId();
    }

    /** Whether its connection has closed, so that work for it is wasted. */
    public boolean hasLostItsClient() {
        return !connection.isOpen();
    }

    public String clientHost() {
        return connection.remoteHost();
    }

    /** The client to show to operators, which may be behind a gateway. That is only the sender's word, so decide nothing by it. */
    public Origin origin() {
        return origin == null ? new Origin(clientHost(), clientId()) : origin;
    }

    /** Before it goes to its handler. */
    public void setOrigin(Origin named) {
        origin = named;
    }

    /** The bytes that it holds in memory until it is answered. */
    public int size() {
        return frame.capacity();
    }

    public void answer(ApiMessage response) {
        responder().answer(response);
    }

    /** The caller must have waited for the budget for responses. */
    public void answer(SharedResponse response) {
        responder().answer(response);
    }

    public void answerAndClose(ApiMessage response) {
        slot.last = true;
        answer(response);
    }

    public void closeAfterEarlierAnswers() {
        slot.last = true;
        answerNothing();
    }

    public void answerNothing() {
        connection.finish(slot, Unpooled.EMPTY_BUFFER);
    }

    public void hangUp(String reason) {
        connection.hangUp(reason);
        answerNothing();
    }

    public void on(Executor thread, Runnable work) {
        try {
            thread.execute(() -> guarded(work));
        } catch (RejectedExecutionException e) {
            hangUp("the node is stopping");
        }
    }

    /** Use this and not {@code thenRunAsync}, whose future would keep the work's exception to itself. */
    public void after(CompletableFuture<?> mayBegin, Executor thread, Runnable work) {
        var unused = mayBegin.thenRun(() -> on(thread, work)).exceptionally(this::fail);
    }

    public void onIoThread(Runnable work) {
        on(ioThread, work);
    }

    /** During this call, if that is made there. */
    public void onIoThreadAtOnce(Runnable work) {
        if (ioThread.isHere()) {
            work.run();
        } else {
            onIoThread(work);
        }
    }

    /** Repeats a step elsewhere until it returns true. The connection starts nothing new, which keeps the order. I/O thread only. */
    public void inTurnOn(Executor thread, BooleanSupplier step) {
        connection.inbox().hold();
        on(thread, () -> {
            if (!step.getAsBoolean()) {
                // The next step takes its hold before this one's is released.
                onIoThread(() -> inTurnOn(thread, step));
            }
            onIoThread(connection.inbox()::release);
        });
    }

    /** Does work on the I/O thread once its input is there. The connection starts nothing new meanwhile. I/O thread only. */
    public <T> void inTurnAfter(CompletableFuture<T> input, Consumer<T> work) {
        if (input.isDone()) {
            work.accept(input.join());
            return;
        }
        connection.inbox().hold();
        var unused = input.thenAccept(value -> onIoThread(() -> {
                    work.accept(value);
                    connection.inbox().release();
                }))
                .exceptionally(this::fail);
    }

    public void guarded(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    /** It ends every chain of futures that is to answer the request, since a future keeps an exception to itself. */
    public <T> @Nullable T fail(Throwable cause) {
        hangUp(api.key().name + " v" + version + " failed: " + cause);
        return null;
    }

    Responder responder() {
        return new Responder(connection, slot, api, version, correlationId, arrivedAtNanos);
    }

    void forgetFrame() {
        frame = ByteBuffer.allocate(0);
    }
}
