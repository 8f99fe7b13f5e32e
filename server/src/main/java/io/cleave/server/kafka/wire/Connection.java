package io.cleave.server.kafka.wire;

import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.clients.ClientKind;
import io.cleave.server.kafka.clients.WrongNodeDetector;
import io.cleave.server.kafka.memory.IdleConnections;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket. Its {@link Inbox} admits requests, it hands them to their handler, and its {@link Outbox} sends the
 * responses. It closes if the client stalls. Its state belongs to its I/O thread.
 */
public final class Connection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

    private static final Duration IDLE = Duration.ofMinutes(10);

    /** After so long it makes way for a new client. That is longer than between a group's heartbeats. */
    private static final Duration DISPENSABLE = Duration.ofSeconds(5);

    /** The same, if it has asked nothing but ApiVersions. */
    private static final Duration DISPENSABLE_IF_UNUSED = Duration.ofSeconds(1);

    private final Channel channel;
    private final WrongNodeDetector wrongNode = new WrongNodeDetector();
    private final ClientKind clientKind = new ClientKind();
    private final Greeting greeting = new Greeting();
    final String machine;
    volatile MemoryPools budgets;
    private final ConnectionHandler handler;
    private final Principal principal;
    private final Runnable principalEnded = () -> hangUp("its token was revoked, or has another scope now");
    private final Retirable retirable = new Retirable(this);
    private final OpenRequests open;
    private final Inbox inbox;
    private final Outbox outbox;
    private final ConnectionThread thread;
    private final ThreadChoice threadChoice;
    private final IdleConnections.Entry place;
    private volatile @Nullable Supplier<@Nullable Throttles> ownersThrottles;
    private boolean used;
    private boolean closed;

    Connection(Channel channel, Limits limits, MemoryPools budgets, ConnectionHandler handler) {
        this(channel, limits, budgets, handler, Principal.anonymous(AuditLog.NONE));
    }

    public Connection(
            Channel channel, Limits limits, MemoryPools budgets, ConnectionHandler handler, Principal principal) {
        this(channel, limits, budgets, handler, principal, new ThreadChoice(new PortThread(channel.eventLoop()), null));
    }

    /** On the thread that it begins on. */
    public Connection(
            Channel channel,
            Limits limits,
            MemoryPools budgets,
            ConnectionHandler handler,
            Principal principal,
            ThreadChoice threadChoice) {
        this.threadChoice = threadChoice;
        this.principal = principal;
        this.channel = channel;
        machine = PendingChannels.sourceOf(channel);
        this.budgets = budgets.shareOf(principal);
        this.handler = handler;
        open = new OpenRequests(limits.requestBytesPerConnection());
        inbox = new Inbox(this, channel, open);
        outbox = new Outbox(this, channel, open);
        place = budgets.idle().new Entry(principal.name(), () -> post(() -> PendingChannels.drop(channel)));
        thread = new ConnectionThread(channel, threadChoice.prompt, guarded(this::dropIfStalled));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        principal.connected(principalEnded);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        inbox.received((ByteBuf) bytes);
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
        thread.stopChecks();
        place.setIdle(false);
        principal.disconnected(principalEnded);
        inbox.close();
        ForgottenRequests.watchOrphans(this, open.unansweredAppends(), channel.eventLoop());
        outbox.close();
        handler.end();
    }

    /** The client has had an answer already, from the authenticator. */
    public Connection afterLogin(ClientKind.Greeted greeted) {
        greeting.loggedIn();
        clientKind.noteLogin(greeted);
        noteSoftware(greeted.software(), greeted.release());
        return this;
    }

    /** What the client has called itself. */
    void noteSoftware(String name, String release) {
        clientKind.noteRelease(release);
        clientKind.noteSoftware(name);
        if (clientKind.client().keepsItsConnectionToAnOldAddress()) {
            wrongNode.countAppendsAndFetches();
        }
    }

    /** The client has said that it means this node. */
    void confirmNode() {
        wrongNode.confirm();
    }

    Inbox inbox() {
        return inbox;
    }

    Outbox outbox() {
        return outbox;
    }

    Greeting greeting() {
        return greeting;
    }

    ConnectionThread thread() {
        return thread;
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
                inbox.readWhatHasArrived();
            } finally {
                done.complete(null);
            }
        };
        if (!post(read)) {
            done.complete(null);
        }
        return done;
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
        inbox.readWhatHasArrived();
        return open.isEmpty()
                && inbox.isEmpty()
                && outbox.isEmpty()
                && nanos() - outbox.progressAtNanos() >= time.toNanos();
    }

    /** False while it isn't being read, since older ones may then lie in the socket. */
    boolean hasAnsweredAppendsUpTo(long nanos) {
        return inbox.hasRoom() && !open.hasAppendFrom(nanos);
    }

    Principal principal() {
        return principal;
    }

    /** From any thread. Null if there is no quota. */
    @Nullable
    Throttles throttlesFor(Api api) {
        Supplier<@Nullable Throttles> ofOwners = ownersThrottles;
        return ofOwners != null && api.isForAnOwner() ? ofOwners.get() : principal.throttles();
    }

    boolean hasOnlyOneRequest() {
        return open.count() == 1 && outbox.isEmpty();
    }

    /** See {@link GatewayEntry}. */
    void passOn(MemoryPools gatewaysBudgets, Supplier<@Nullable Throttles> throttles) {
        budgets = gatewaysBudgets.shareOf(principal);
        ownersThrottles = throttles;
        readPromptly();
    }

    void readPromptly() {
        threadChoice.readPromptly();
    }

    void schedule(Duration delay, Runnable task) {
        thread.schedule(delay, guarded(task));
    }

    /** From any thread. */
    void throttle(long nanos) {
        if (!thread.isHere()) {
            post(() -> throttle(nanos));
        } else {
            inbox.throttle(nanos);
        }
    }

    /** As Kafka shows it. */
    String remoteHost() {
        return channel.remoteAddress() instanceof InetSocketAddress remote ? "/" + remote.getHostString() : "";
    }

    void ifClosedBeforeAnswering(Slot slot, Runnable action) {
        if (closed) {
            action.run();
        } else {
            slot.whenAbandoned = action;
        }
    }

    /** From any thread. */
    void hangUp(String reason) {
        if (channel.isOpen()) {
            LOG.info("Closing the connection from {}: {}", channel.remoteAddress(), reason);
            if (thread.isHere() || !post(channel::close)) {
                channel.close();
            }
        }
    }

    boolean hasAnsweredAll() {
        return open.isEmpty() && outbox.isEmpty();
    }

    void close() {
        channel.close();
    }

    void resetOnClose() {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
    }

    void closeOutput() {
        if (channel.isOpen() && channel instanceof DuplexChannel socket) {
            socket.shutdownOutput();
        }
    }

    /** From any thread. An empty response sends nothing. */
    void finish(Slot slot, ByteBuf response) {
        if (thread.isHere()) {
            outbox.send(slot, response);
        } else if (!post(() -> outbox.send(slot, response))) {
            response.release();
        }
    }

    /** A request of its has been admitted. */
    void busy() {
        place.setIdle(false);
    }

    void start(Slot slot, ByteBuffer frame) {
        KafkaRequest request = new KafkaRequest(this, slot, frame, System.nanoTime(), greeting.wasAwaited());
        greeting.requested(request.api());
        used |= request.api() != Api.API_VERSIONS;
        open.start(slot, request.api());
        ForgottenRequests.watch(request, slot, channel.eventLoop());
        clientKind.note(request.api().key(), request.version(), frame.getInt(4), slot.admittedAtNanos);
        RequestAccess access = request.access();
        try {
            if (access.isOpen()) {
                handler.handle(request);
            } else {
                access.refuse(request);
            }
        } catch (RuntimeException e) {
            request.fail(e);
        }
        PortThread best =
                threadChoice.after(request.api(), slot.requestBytes(), thread.current(), request.arrivedAtNanos());
        if (!best.equals(thread.current()) && mayMove() && thread.moveTo(best, this::mayMove, inbox::release)) {
            inbox.hold();
        }
    }

    /** The socket's wish for room, and a throttle's timer, would stay behind. */
    private boolean mayMove() {
        return outbox.isAtRest() && !inbox.isThrottled();
    }

    private void dropIfStalled() {
        inbox.tick();
        outbox.tick();
        place.setIdle(outbox.isEmpty()
                && !inbox.isThrottled()
                && hasHadNothingToDoFor(used ? DISPENSABLE : DISPENSABLE_IF_UNUSED));
        if (inbox.hasStalled()) {
            inbox.budget().stalledOn(machine);
            hangUp("its request is arriving too slowly");
        } else if (outbox.hasStalled()) {
            budgets.responses().stalledOn(machine);
            hangUp("it isn't taking its responses");
        } else if (open.isStuckOnAppend(nanos() - ForgottenRequests.AFTER.toNanos())) {
            hangUp("its append went unanswered");
        } else if (hasHadNothingToDoFor(IDLE)) {
            channel.close();
        } else if (open.hasFetchInTheWay(nanos() - Progress.PATIENCE_WHILE_OTHERS_WAIT.toNanos())) {
            handler.hurry();
        } else {
            retirable.tick();
        }
    }

    private boolean hasHadNothingToDoFor(Duration time) {
        return open.isEmpty() && !inbox.isAwaitingBudget() && isOlder(outbox.progressAtNanos(), time);
    }

    private boolean isOlder(long sinceNanos, Duration limit) {
        return nanos() - sinceNanos > limit.toNanos();
    }

    long nanos() {
        return channel.eventLoop().ticker().nanoTime();
    }

    /** A timer keeps its exception to itself, and a repeated one never runs again. The client would wait for work that is left undone. */
    Runnable guarded(Runnable timer) {
        return () -> {
            try {
                timer.run();
            } catch (RuntimeException e) {
                LOG.error("A timer of the connection from {} failed", channel.remoteAddress(), e);
                hangUp(e.toString());
            }
        };
    }

    /** False if the node is stopping. */
    boolean post(Runnable task) {
        try {
            thread.execute(task);
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }
}
