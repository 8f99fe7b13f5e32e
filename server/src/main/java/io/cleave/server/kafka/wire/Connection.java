package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket. It starts requests as they come, sends their responses in the same order, and stops reading
 * while it, or the whole node, has too much in flight. Its state belongs to its I/O thread.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private static final int MAX_UNSENT_BYTES = 2 << 20;

    /** While the process is far over its budget for responses. This is what bounds the sum of small ones. */
    private static final int MAX_UNSENT_BYTES_WHEN_SHORT = 32 << 10;

    private static final int MAX_READS_TO_CATCH_UP = 16;

    /** A connection with all the open requests that it may have isn't read, but a hang-up may lie behind a few more. */
    private static final int MAX_BYTES_READ_AHEAD = 16 << 10;

    private static final Duration IDLE = Duration.ofMinutes(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration TIMEOUT_WHILE_OTHERS_WAIT = Duration.ofSeconds(2);

    /** Whether the client opened with ApiVersions, and waited for the answer before it sent anything more. */
    private enum Greeting {
        NOT_YET,
        UNANSWERED,
        AWAITED,
        NOT_AWAITED
    }

    private final Channel channel;
    private final Throttler throttler = new Throttler();
    private final WrongNodeDetector wrongNode = new WrongNodeDetector();
    private final ClientKind clientKind = new ClientKind();
    final MemoryPools budgets;
    private final ConnectionHandler handler;
    private final Principal principal;
    private final Runnable principalEnded = () -> hangUp("its token was revoked, or has another scope now");
    private final Retirable retirable = new Retirable(this);
    private final Frames frames = new Frames();
    private final OpenRequests open;
    private final LargeResponses.Account toQueries;
    private final LargeResponses.Account toAppends;
    private final Future<?> watchdog;
    private final Runnable gateOpened = () -> post(this::resume);

    /** The request that is admitted and still arriving. */
    private @Nullable Slot arriving;

    private Greeting greeting = Greeting.NOT_YET;

    private long unsentBytes;
    private boolean awaitingBudget;
    private int holds;

    /** While this is set, the client is over its quota, and no request of its is begun. */
    private @Nullable ScheduledFuture<?> throttled;

    /** It rises whenever there is no room to begin a request. */
    long stalls;

    private boolean flushDue;
    private boolean closed;
    private long reads;
    private long progressAtNanos;

    Connection(Channel channel, Limits limits, MemoryPools budgets, ConnectionHandler handler) {
        this(channel, limits, budgets, handler, Principal.anonymous(AuditLog.NONE));
    }

    Connection(Channel channel, Limits limits, MemoryPools budgets, ConnectionHandler handler, Principal principal) {
        this.principal = principal;
        this.channel = channel;
        this.budgets = budgets.shareOf(principal);
        this.handler = handler;
        open = new OpenRequests(limits.requestBytesPerConnection());
        toQueries = budgets.toQueries().new Account(principal.name());
        toAppends = budgets.toAppends().new Account(principal.name());
        progressAtNanos = nanos();
        watchdog = channel.eventLoop().scheduleWithFixedDelay(this::dropIfStalled, 1, 1, TimeUnit.SECONDS);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        principal.connected(principalEnded);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        reads++;
        frames.add(channel.alloc(), (ByteBuf) bytes);
        startRequests();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            channel.close();
        } else {
            hangUp(cause.toString());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        watchdog.cancel(false);
        principal.disconnected(principalEnded);
        if (throttled != null) {
            throttled.cancel(false);
        }
        frames.discard();
        dropArriving();
        open.discard(budgets.responses());
        toQueries.close();
        toAppends.close();
        handler.end();
    }

    /** The client has had an answer already, from the authenticator. */
    Connection afterAuthentication() {
        greeting = Greeting.AWAITED;
        clientKind.noteLogin();
        ApiVersionsApi.noteSoftware(this, SaslAuthenticator.softwareOf(channel));
        return this;
    }

    Executor thread() {
        return channel.eventLoop();
    }

    boolean isOpen() {
        return channel.isOpen();
    }

    /**
     * From any thread. Reads what the socket holds, and so finds a hang-up that lies behind the requests. After a pause or a
     * cut the two come together, and the I/O thread would otherwise start the requests first.
     */
    CompletableFuture<Void> catchUp() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Runnable read = () -> {
            try {
                readWhatHasArrived();
            } finally {
                done.complete(null);
            }
        };
        if (!post(read)) {
            done.complete(null);
        }
        return done;
    }

    private void readWhatHasArrived() {
        long before = -1;
        for (int i = 0; i < MAX_READS_TO_CATCH_UP && reads != before; i++) {
            before = reads;
            if (channel.isOpen()
                    && (channel.config().isAutoRead() || frames.unreadBytes() < MAX_BYTES_READ_AHEAD)
                    && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
                socket.read();
            }
        }
    }

    WrongNodeDetector wrongNode() {
        return wrongNode;
    }

    ClientKind clientKind() {
        return clientKind;
    }

    Retirable retirable() {
        return retirable;
    }

    /** Whether nothing is under way, and the last answer left at least so long ago. */
    boolean isQuiet(Duration time) {
        readWhatHasArrived();
        return open.isEmpty() && frames.isEmpty() && unsentBytes == 0 && nanos() - progressAtNanos >= time.toNanos();
    }

    Principal principal() {
        return principal;
    }

    /** From any thread. */
    void throttle(long nanos) {
        if (!channel.eventLoop().inEventLoop()) {
            post(() -> throttle(nanos));
        } else if (!closed && nanos > 0) {
            throttler.paused(nanos);
            pause(nanos);
        }
    }

    private void pause(long nanos) {
        ScheduledFuture<?> earlier = throttled;
        if (earlier == null || (earlier.getDelay(TimeUnit.NANOSECONDS) < nanos && earlier.cancel(false))) {
            throttled = channel.eventLoop().schedule(this::endThrottle, nanos, TimeUnit.NANOSECONDS);
        }
    }

    private void endThrottle() {
        throttled = null;
        startRequests();
    }

    /** As Kafka shows it. */
    String remoteHost() {
        return channel.remoteAddress() instanceof InetSocketAddress remote ? "/" + remote.getHostString() : "";
    }

    /** From any thread. Throws {@link MalformedException} if there is no memory for a response so large. */
    ByteBuf allocate(Slot slot, int bytes) {
        if (bytes > LargeResponses.SMALL_BYTES) {
            if (!account(slot).take(bytes)) {
                throw new MalformedException("too many large responses are waiting for their clients to read them");
            }
            slot.largeBytes = bytes;
        }
        return allocateInTurn(bytes);
    }

    /** For a response that has waited for the budget, and may be larger than all of it. */
    ByteBuf allocateInTurn(int bytes) {
        return channel.alloc().ioBuffer(bytes, bytes);
    }

    LargeResponses.Account account(Slot slot) {
        return slot.isQuery() ? toQueries : toAppends;
    }

    void ifClosedBeforeAnswering(Slot slot, Runnable action) {
        if (closed) {
            action.run();
        } else {
            slot.whenAbandoned = action;
        }
    }

    void hold() {
        holds++;
    }

    void release() {
        holds--;
        startRequests();
    }

    /** From any thread. */
    void hangUp(String reason) {
        if (channel.isOpen()) {
            LOG.info("Closing the connection from {}: {}", channel.remoteAddress(), reason);
            channel.close();
        }
    }

    /** From any thread. An empty response sends nothing. */
    void finish(Slot slot, ByteBuf response) {
        if (channel.eventLoop().inEventLoop()) {
            send(slot, response);
        } else if (!post(() -> send(slot, response))) {
            response.release();
        }
    }

    private void startRequests() {
        try {
            while (channel.isOpen() && (arriving != null || admitNext())) {
                ByteBuffer frame = frames.take();
                if (frame == null) {
                    break;
                }
                start(Objects.requireNonNull(arriving), frame);
            }
        } catch (MalformedException e) {
            // Closing can take a while, as when TLS says goodbye, and nothing more may start meanwhile.
            hold();
            dropArriving();
            hangUp(String.valueOf(e.getMessage()));
        }
        frames.tidy();
        stalls += hasRoom() ? 0 : 1;
        channel.config().setAutoRead(arriving != null || hasRoom());
    }

    private void dropArriving() {
        if (arriving != null) {
            arriving.release();
            arriving = null;
        }
    }

    private boolean hasRoom() {
        return holds == 0 && throttled == null && !awaitingBudget && !isBackedUp() && open.hasRoom();
    }

    private boolean isBackedUp() {
        return unsentBytes >= MAX_UNSENT_BYTES
                || (unsentBytes >= MAX_UNSENT_BYTES_WHEN_SHORT
                        && budgets.responses().isUsedTwiceOver());
    }

    private boolean admitNext() {
        int length = hasRoom() ? frames.waitingLength() : -1;
        if (length < 0) {
            return false;
        }
        Throttles throttles = principal.throttles();
        short apiKey = frames.waitingApiKey();
        Throttles.Kind kind = Throttles.Kind.of(apiKey);
        long delay = throttles == null ? 0 : throttler.delay(throttles, kind, length);
        delay = Math.max(delay, budgets.wide().delay(principal.name(), apiKey, length, nanos()));
        if (delay > 0) {
            pause(delay);
            return false;
        }
        if (kind == Throttles.Kind.WRITE && !budgets.appends().pass(gateOpened)) {
            awaitingBudget = true;
            return false;
        }
        if (throttles != null) {
            throttle(throttler.begin(throttles, kind, length));
        }
        MemoryPool budget = frames.isWhole(length) ? budgets.arrived() : budgets.arriving();
        Slot slot = new Slot(budget, length);
        budgets.wide().begin(principal.name(), apiKey, slot, nanos());
        awaitingBudget = !budget.take(slot.cost, () -> post(() -> admitAfterWait(slot)));
        if (!awaitingBudget) {
            admit(slot);
        }
        return !awaitingBudget;
    }

    private void resume() {
        awaitingBudget = false;
        if (!closed) {
            startRequests();
        }
    }

    private void admitAfterWait(Slot slot) {
        awaitingBudget = false;
        if (closed) {
            slot.release();
        } else {
            admit(slot);
            startRequests();
        }
    }

    private void admit(Slot slot) {
        open.admit(slot);
        slot.admittedAtNanos = nanos();
        arriving = slot;
        frames.admit();
    }

    private void start(Slot slot, ByteBuffer frame) {
        KafkaRequest request = new KafkaRequest(this, slot, frame, System.nanoTime(), greeting == Greeting.AWAITED);
        if (greeting != Greeting.AWAITED) {
            boolean greets = greeting == Greeting.NOT_YET && request.api() == Api.API_VERSIONS;
            greeting = greets ? Greeting.UNANSWERED : Greeting.NOT_AWAITED;
        }
        arriving = null;
        open.start(slot, request.api());
        ForgottenRequests.watch(request, slot, channel.eventLoop());
        slot.revealsJavaProducer = clientKind.note(request.api());
        clientKind.noteCorrelationId(frame.getInt(4), slot.admittedAtNanos);
        retirable.note(request.api());
        boolean isOpenToIt = !principal.isLimited() || LimitedApis.includes(request.api());
        request.guarded(isOpenToIt ? () -> handler.handle(request) : () -> LimitedApis.refuse(request));
    }

    private void send(Slot slot, ByteBuf response) {
        if (slot.response != null) {
            response.release();
            return;
        }
        slot.response = response;
        slot.release();
        if (closed) {
            response.release();
            return;
        }
        if (unsentBytes == 0) {
            progressAtNanos = nanos();
        }
        unsentBytes += response.readableBytes();
        budgets.responses().charge(response.readableBytes());
        if (!flushDue) {
            // Behind the answers that are already queued, so that they share one system call.
            flushDue = post(this::flush);
        }
    }

    private void flush() {
        flushDue = false;
        // librdkafka finds a response's request by its id. If an append of its times out, it stores others twice.
        boolean passing = retirable.isLibrdkafka();
        for (Slot next = open.takeAnswered(passing); next != null; next = open.takeAnswered(passing)) {
            int bytes = Objects.requireNonNull(next.response).readableBytes();
            if (greeting == Greeting.UNANSWERED && frames.isEmpty()) {
                greeting = Greeting.AWAITED;
            }
            if (bytes > 0 || next.last) {
                Slot slot = next;
                ChannelFuture written = channel.write(next.response).addListener(done -> sent(slot, bytes));
                if (next.last) {
                    written.addListener(ChannelFutureListener.CLOSE);
                }
            }
        }
        channel.flush();
        startRequests();
    }

    private void sent(Slot slot, int bytes) {
        boolean mayHaveBeenFull = unsentBytes >= MAX_UNSENT_BYTES_WHEN_SHORT;
        if (slot.largeBytes > 0) {
            account(slot).giveBack(slot.largeBytes);
        }
        unsentBytes -= bytes;
        progressAtNanos = nanos();
        budgets.responses().giveBack(bytes);
        if (mayHaveBeenFull) {
            post(this::startRequests);
        }
    }

    private void dropIfStalled() {
        if (open.holdsBackOnlySmallAnswers(unsentBytes) && !budgets.responses().isContended()) {
            progressAtNanos = nanos();
        }
        if (arriving != null && isOlder(arriving.admittedAtNanos, timeout(arriving.budget))) {
            hangUp("its request is arriving too slowly");
        } else if (unsentBytes > 0 && isOlder(progressAtNanos, timeout(budgets.responses()))) {
            hangUp("it isn't taking its responses");
        } else if (open.isEmpty() && !awaitingBudget && isOlder(progressAtNanos, IDLE)) {
            channel.close();
        } else if (open.hasFetchInTheWay(nanos() - TIMEOUT_WHILE_OTHERS_WAIT.toNanos())) {
            handler.hurry();
        } else {
            retirable.tick();
        }
    }

    private static Duration timeout(MemoryPool budget) {
        return budget.isContended() ? TIMEOUT_WHILE_OTHERS_WAIT : TIMEOUT;
    }

    private boolean isOlder(long sinceNanos, Duration limit) {
        return nanos() - sinceNanos > limit.toNanos();
    }

    long nanos() {
        return channel.eventLoop().ticker().nanoTime();
    }

    /** False if the node is stopping. */
    boolean post(Runnable task) {
        try {
            channel.eventLoop().execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }
}
