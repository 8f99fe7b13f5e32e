package io.cleave.server.admin.http;

import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.security.Keys;
import io.cleave.server.util.ConfigException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP port. One I/O thread reads requests and checks who sent them. Only a whole, admitted request gets
 * a worker thread, so slow or anonymous callers can't keep an operator waiting.
 */
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final int MAX_WAITING_CONNECTIONS = 512;
    private static final int MAX_QUEUED_CALLS = 256;
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    /** What one connection is read in one turn of the I/O thread. Every few bytes can be a chunk or a request to decode. */
    private static final int BYTES_PER_TURN = 4 << 10;

    private record Job(CompletableFuture<Http.Reply> reply, Supplier<Http.Reply> work) {}

    private final EventLoopGroup io;
    private final ThreadPoolExecutor workers;
    private final PendingChannels waiting = new PendingChannels(MAX_WAITING_CONNECTIONS);
    private final UnsentResponses unsent = new UnsentResponses(MAX_UNSENT_BYTES);
    private final CallQueue<Job> queued = new CallQueue<>(MAX_QUEUED_CALLS);
    private final RefusalLog refusals = new RefusalLog();
    private final Confirmations confirmations = new Confirmations();
    private final Optional<Keys> keys;
    private final HttpService service;
    private final CrossSiteCheck sites;
    private final Authorizer guard;
    private int port;

    /**
     * @param name for its threads. Workers exist only while there are calls
     * @param hostNames under which callers reach it
     */
    public HttpServer(
            String name,
            int maxWorkers,
            List<String> hostNames,
            Optional<Keys> keys,
            Authorizer guard,
            HttpService service) {
        this.keys = keys;
        this.service = service;
        keys.ifPresent(own -> own.prepare(Keys.Side.SERVING_CLIENTS));
        io = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory(name + "-io", true), NioIoHandler.newFactory());
        workers = new ThreadPoolExecutor(
                maxWorkers,
                maxWorkers,
                5,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(name, true));
        workers.allowCoreThreadTimeOut(true);
        sites = new CrossSiteCheck(keys.isPresent(), hostNames);
        this.guard = guard;
    }

    public int port() {
        return port;
    }

    @Override
    public void close() {
        workers.shutdownNow();
        io.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    /** @param option what sets the address, for the message if it is taken */
    public void listen(Address address, String option) {
        ChannelFuture bound = new ServerBootstrap()
                .group(io)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw ConfigException.orPassingFault("can't listen for HTTP at %s (%s); change %s, or stop what uses it"
                    .formatted(address, bound.cause().getMessage(), option));
        }
        port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    private void accept(Channel channel) {
        channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(BYTES_PER_TURN).maxMessagesPerRead(1));
        keys.ifPresent(own -> waiting.beginTls(channel, own.handler(Keys.Side.SERVING_CLIENTS, channel.alloc())));
        HttpConnection connection = new HttpConnection(channel, waiting, unsent, this::answer);
        channel.pipeline().addLast(FewHeaders.codec(), new BodyReader(connection::isAnswering), connection);
    }

    private CompletableFuture<Http.Reply> answer(FullHttpRequest request, String from, BooleanSupplier awaited) {
        try {
            HttpCall call = admit(request, from, awaited);
            if (service.isPublic(call)) {
                // These never block. Answering here keeps strangers out of the queue, and /livez out of a full one.
                return CompletableFuture.completedFuture(route(call));
            }
            CompletableFuture<Http.Reply> reply = new CompletableFuture<>();
            String agent = request.headers().get("User-Agent", "");
            Job job = new Job(reply, () -> guard.audited(call, from, confirmations.answer(call, agent, this::route)));
            queued.add(call.caller(), job)
                    .ifPresentOrElse(refused -> refused.reply().complete(busy()), () -> workers.execute(this::runNext));
            return reply;
        } catch (AdminException e) {
            return CompletableFuture.completedFuture(reply(e));
        } catch (RejectedExecutionException e) {
            return CompletableFuture.completedFuture(busy());
        }
    }

    private void runNext() {
        Job job = queued.take();
        if (!job.reply().isCancelled()) {
            job.reply().complete(job.work().get());
        }
    }

    private static Http.Reply busy() {
        return reply(AdminException.unavailable("this process is too busy, or is stopping"));
    }

    private HttpCall admit(FullHttpRequest request, String from, BooleanSupplier awaited) {
        if (request.decoderResult().isFailure()) {
            throw request.decoderResult().cause() instanceof AdminException known
                    ? known
                    : AdminException.invalid("the request is not valid HTTP, or its head is too long");
        }
        HttpCall call = confirmations.resolve(HttpCall.of(request, from, awaited));
        try {
            sites.check(request.headers().get("Host"), request.headers().get("Origin"));
            return service.isPublic(call) ? call : guard.admit(call);
        } catch (AdminException refusal) {
            refusals.refused(call, from, refusal);
            guard.auditRefusal(call, from, refusal);
            throw refusal;
        }
    }

    private Http.Reply route(HttpCall call) {
        try {
            return service.answer(call);
        } catch (AdminException e) {
            return reply(e);
        } catch (RuntimeException e) {
            LOG.warn("failed to answer {}", call, e);
            return reply(new AdminException(500, "internal", "the process failed to answer; its log says why"));
        }
    }

    private static Http.Reply reply(AdminException failure) {
        return HttpService.json(failure.status(), failure.view());
    }
}
