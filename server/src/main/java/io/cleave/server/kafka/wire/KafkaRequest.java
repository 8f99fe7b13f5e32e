package io.cleave.server.kafka.wire;

import io.cleave.common.Tags;
import io.cleave.common.ThrottleTimes;
import io.cleave.core.access.Permission;
import io.cleave.core.access.Scope;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.node.state.Broker;
import io.cleave.server.audit.AuditEvent;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its arrival until it is answered. Any thread may answer it, once. Work on it goes through {@link
 * #on}, so that a failure closes its connection instead of leaving it unanswered.
 */
public final class KafkaRequest {
    final Connection connection;
    private final OpenRequests.Slot slot;
    private final long arrivedAtNanos;
    private final boolean followsGreeting;
    private final Api api;
    private final short version;
    private final boolean isOldCommit;
    private final int correlationId;
    private ByteBuffer frame;
    private OptionalLong ringVersion = OptionalLong.empty();
    private boolean forStockProducers;
    private volatile ChangeClaim claim = ChangeClaim.UNCONTESTED;

    KafkaRequest(
            Connection connection,
            OpenRequests.Slot slot,
            ByteBuffer frame,
            long arrivedAtNanos,
            boolean followsGreeting) {
        this.connection = connection;
        this.slot = slot;
        this.frame = frame;
        this.arrivedAtNanos = arrivedAtNanos;
        this.followsGreeting = followsGreeting;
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

    /** Whether its client had the connection's first answer before it sent this. */
    public boolean followsGreeting() {
        return followsGreeting;
    }

    /** Called once, as it arrives, if it may change something. */
    public void orderBy(ChangeClaim newClaim) {
        claim = newClaim;
    }

    /** For a change: the ring on which its sender chose this node, as a {@link Broker} takes it. */
    public long senderRing() {
        return Math.max(ring(), claim.ring());
    }

    /** Completes on the I/O thread, once {@link #actUnlessLate} knows of any hang-up that has reached this machine. */
    public CompletableFuture<Void> catchUpWithClient() {
        return connection.catchUp();
    }

    /** Returns null if it ran the task, and otherwise why the client may have given this request up. */
    public @Nullable String actUnlessLate(Runnable act) {
        return connection.isOpen() ? claim.actUnlessLate(act) : "its client has hung up";
    }

    /** As in {@link ChangeClaim#foundMissing}. */
    public CompletableFuture<Void> foundMissing(List<String> topics) {
        return claim.foundMissing(topics, () -> connection.hangUp("not every node knows that its topic is missing"));
    }

    /** For the I/O thread. */
    public Progress progress() {
        return new Progress(connection, slot);
    }

    /** If not, the connection is closed. A client that does still want the change then asks again on a new one. */
    public CompletableFuture<Boolean> isStillWanted() {
        return catchUpWithClient().thenApply(done -> actUnlessLate(() -> {})).handle((doubt, failure) -> {
            if (doubt != null || failure != null) {
                connection.hangUp(doubt != null ? doubt : "its check failed: " + failure);
            }
            return doubt == null && failure == null;
        });
    }

    /** Only a new connection shows that the next request was sent after this one's answer. */
    public void closeAfterAnswer() {
        slot.last = true;
    }

    /** The name of the client's token. */
    public String principalName() {
        return connection.principal().name();
    }

    /** Fills in an empty message of this request's kind. */
    public <M extends ApiMessage> M parse(M message) {
        message.read(body(), version);
        noteTags(message.unknownTaggedFields());
        return message;
    }

    /** For a request that isn't parsed whole. Its tagged fields must go to {@link #noteTags}. */
    public ByteBufferAccessor body() {
        if (!api.speaks(version)) {
            throw new MalformedException("version " + version + " of " + api.key().name + " isn't supported");
        }
        BoundedReader reader = BoundedReader.of(api, frame.duplicate());
        new RequestHeaderData().read(reader, api.key().requestHeaderVersion(version));
        return isOldCommit ? BoundedReader.of(api, OldCommits.translate(reader)) : reader;
    }

    /** What the client calls itself, or empty. */
    public String clientId() {
        RequestHeaderData header = new RequestHeaderData(
                new BoundedReader(frame.duplicate()), api.key().requestHeaderVersion(version));
        return Objects.requireNonNullElse(header.clientId(), "");
    }

    /** Whether its connection has closed, so that work for it is wasted. */
    public boolean hasLostItsClient() {
        return !connection.isOpen();
    }

    /** Whether its client has called itself Kafka's Java client, and has sent no request that only producers send. */
    public boolean mayBeFromJavaConsumer() {
        return connection.clientKind().mayBeJavaConsumer();
    }

    /** For a request for metadata, which says whether missing topics should be created. */
    public boolean seemsFromLibrdkafkaConsumer(boolean wantsTopicsCreated) {
        return isFromLibrdkafka() && connection.clientKind().looksLikeConsumer(wantsTopicsCreated);
    }

    /** Whether this is the first sign of a Java producer, on a connection that it may have used to find the cluster. */
    public boolean revealsJavaProducer() {
        return slot.revealsJavaProducer;
    }

    public boolean isFromLibrdkafka() {
        return connection.retirable().isLibrdkafka();
    }

    void noteSoftware(String name) {
        ApiVersionsApi.noteSoftware(connection, name);
    }

    /** Its connection, if closing that in time spares its client an error. I/O thread only. */
    public @Nullable Retirable retirable() {
        return connection.retirable().applies() ? connection.retirable() : null;
    }

    public String clientHost() {
        return connection.remoteHost();
    }

    /** What the client's token opens. It is for filtering lists; other requests go through {@link #may}. */
    public Scope scope() {
        return connection.principal().scope();
    }

    public MemoryPool shareOf(MemoryPool pool) {
        return pool.shareOf(connection.principal());
    }

    public boolean isLimited() {
        return connection.principal().isLimited();
    }

    /** Whether the client may do this with the topic or group. If not, the refusal is in the audit log. */
    public boolean may(Permission permission, @Nullable String name) {
        Principal principal = connection.principal();
        if (!principal.isLimited() || (name != null && principal.scope().permits(permission, name))) {
            return true;
        }
        auditRefusal(
                String.valueOf(name),
                permission.isForGroups() ? Errors.GROUP_AUTHORIZATION_FAILED : Errors.TOPIC_AUTHORIZATION_FAILED);
        return false;
    }

    /** Records a deletion, or a change of settings, that has or may have taken effect. */
    public void audit(String target, Errors result) {
        audit(AuditEvent.Kind.CHANGE, target, result == Errors.NONE ? "OK" : result.name());
    }

    public void auditRefusal(String target, Errors error) {
        audit(AuditEvent.Kind.REFUSAL, target, error.name());
    }

    private void audit(AuditEvent.Kind kind, String target, String result) {
        Principal principal = connection.principal();
        principal
                .audit()
                .record(new AuditEvent(
                        kind, principal.name(), clientHost().replace("/", ""), api.key().name, target, result));
    }

    public Principal principal() {
        return connection.principal();
    }

    /** For one of the {@link CostlyRequests}. Call it once. Completes on any thread, and the turn lasts until the answer. */
    public CompletableFuture<Void> awaitTurn() {
        CostlyRequests.Turn turn = connection.budgets.costly().join(principalName(), api);
        slot.whenReleased(turn::end);
        return turn.begun;
    }

    /** Counts so many topics, partitions or groups against the heap until the answer. If there is no room, this throws. */
    public void holdEntries(long count) {
        slot.whenReleased(borrowEntries(count));
    }

    /** The same, for what may outlast the answer. Run the result once to give them back. */
    public Runnable borrowEntries(long count) {
        return connection.budgets.takeEntries(count);
    }

    /** Counts memory that is kept for the response until it is encoded. If there is none, this throws. */
    public void keepPartOfResponse(int bytes) {
        if (bytes > LargeResponses.SMALL_BYTES) {
            if (!connection.account(slot).take(bytes)) {
                throw new MalformedException("too many large responses are being gathered or waiting to be read");
            }
            slot.partBytes += bytes;
        }
    }

    /** Has the connection wait as long as its token's quota demands, and returns that time in milliseconds. */
    private int chargeForResponse(Throttles throttles, IntSupplier bytes) {
        Throttles.Kind kind = Throttles.Kind.of(api.key().id);
        long nanos = throttles.of(kind).charge(kind == Throttles.Kind.WRITE ? 0 : bytes.getAsInt());
        long millis = Math.min(TimeUnit.NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE);
        if (millis > 0) {
            RequestMetrics.THROTTLED.increment();
            connection.throttle(TimeUnit.MILLISECONDS.toNanos(millis));
        }
        return (int) millis;
    }

    /**
     * Frees all that the request holds of the memory for requests, before it is answered. Whoever keeps it waiting must count
     * it from now on. Nothing can be parsed afterwards.
     */
    public void discardBody() {
        frame = ByteBuffer.allocate(0);
        onIoThread(slot::release);
    }

    /** For an answer that may take minutes. Whoever keeps the result doesn't keep a closed connection in memory. */
    public <T> Consumer<T> whileConnected(Consumer<T> answer) {
        DroppableAnswer<T> droppable = new DroppableAnswer<>(answer);
        onIoThread(() -> connection.ifClosedBeforeAnswering(slot, droppable::drop));
        return droppable;
    }

    public void noteTags(List<RawTaggedField> fields) {
        for (RawTaggedField field : fields) {
            forStockProducers |= field.tag() == Tags.FOR_STOCK_PRODUCERS;
            if (field.tag() == Tags.RING_VERSION) {
                long named = field.size() == Long.BYTES
                        ? ByteBuffer.wrap(field.data()).getLong()
                        : -1;
                if (named < 0) {
                    throw new MalformedException("a ring version must be 8 bytes, and not negative");
                }
                ringVersion = OptionalLong.of(named);
            }
        }
    }

    /** Known once the request is parsed. Stock clients name none. */
    public OptionalLong ringVersion() {
        return ringVersion;
    }

    /** Whether the answer will be read by a stock client, directly or through a gateway. */
    public boolean isForStockClient() {
        return ringVersion.isEmpty() || forStockProducers;
    }

    /** Whether it holds appends that a gateway passes on. */
    public boolean isFromGateway() {
        return forStockProducers;
    }

    /** The bytes that it holds in memory until it is answered. */
    public int size() {
        return frame.capacity();
    }

    /** The client's ring version, as a {@link Broker} takes it. */
    public long ring() {
        return ringVersion.orElse(Broker.NO_RING);
    }

    public void answer(ApiMessage response) {
        Throttles throttles = connection.principal().throttles();
        int pauseMillis = throttles == null
                ? 0
                : chargeForResponse(throttles, () -> response.size(new ObjectSerializationCache(), version));
        if (pauseMillis > 0) {
            ThrottleTimes.set(response, version, pauseMillis);
        }
        if (connection.wrongNode().isLastResponse(response, arrivedAtNanos)) {
            slot.last = true;
        }
        connection.finish(slot, encode(response, version));
    }

    /** The caller must have waited for the budget for responses. */
    public void answer(SharedResponse response) {
        ByteBuffer body = response.body(version);
        ByteBuffer header = MessageUtil.toByteBufferAccessor(
                        new ResponseHeaderData().setCorrelationId(correlationId),
                        api.key().responseHeaderVersion(version))
                .buffer();
        int size = header.remaining() + body.remaining();
        Throttles throttles = connection.principal().throttles();
        if (throttles != null) {
            chargeForResponse(throttles, () -> size);
        }
        connection.finish(
                slot,
                connection
                        .allocateInTurn(Integer.BYTES + size)
                        .writeInt(size)
                        .writeBytes(header)
                        .writeBytes(body));
    }

    /** The client has said that it means this node. */
    void confirmNode() {
        connection.wrongNode().confirm();
        connection.clientKind().noteThatItNamedThisNode();
    }

    public void answerAndClose(ApiMessage response) {
        slot.last = true;
        answer(response);
    }

    public void closeAfterEarlierAnswers() {
        slot.last = true;
        answerNothing();
    }

    /** A client that opens with too new a version is told so in the one layout that every client can read. */
    public void answerWithVersions() {
        if (api.speaks(version)) {
            answer(Api.advertised());
        } else {
            connection.finish(
                    slot, encode(Api.advertised().setErrorCode(Errors.UNSUPPORTED_VERSION.code()), (short) 0));
        }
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
        on(connection.thread(), work);
    }

    /** Repeats a step elsewhere until it returns true. The connection starts nothing new, which keeps the order. I/O thread only. */
    public void inTurnOn(Executor thread, BooleanSupplier step) {
        connection.hold();
        on(thread, () -> {
            if (!step.getAsBoolean()) {
                // The next step takes its hold before this one's is released.
                onIoThread(() -> inTurnOn(thread, step));
            }
            onIoThread(connection::release);
        });
    }

    /** Does work on the I/O thread once its input is there. The connection starts nothing new meanwhile. I/O thread only. */
    public <T> void inTurnAfter(CompletableFuture<T> input, Consumer<T> work) {
        if (input.isDone()) {
            work.accept(input.join());
            return;
        }
        connection.hold();
        var unused = input.thenAccept(value -> onIoThread(() -> {
                    work.accept(value);
                    connection.release();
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

    private ByteBuf encode(ApiMessage response, short layout) {
        if (slot.partBytes > 0) {
            connection.account(slot).giveBack(slot.partBytes);
            slot.partBytes = 0;
        }
        try {
            return Responses.encode(bytes -> connection.allocate(slot, bytes), correlationId, response, layout);
        } catch (MalformedException tooLarge) {
            connection.hangUp(api.key().name + " v" + version + " failed: " + tooLarge.getMessage());
            return Unpooled.EMPTY_BUFFER;
        }
    }
}
