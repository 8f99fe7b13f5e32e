package io.cleave.common;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Looks up host names on threads of their own, so that a slow name server holds up no connection that is already open. */
public final class HostNames {
    public static final HostNames SYSTEM = new HostNames(InetAddress::getByName);

    /** It may block. */
    public interface NameServer {
        InetAddress addressOf(String host) throws UnknownHostException;
    }

    private final NameServer server;
    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("host-names", true));
    private final Map<String, CompletableFuture<InetAddress>> latest = new HashMap<>();
    private final Map<String, Optional<InetAddress>> lastAnswers = new ConcurrentHashMap<>();

    public HostNames(NameServer server) {
        this.server = server;
    }

    /** For a bootstrap, which would otherwise look names up on its I/O thread. */
    public AddressResolverGroup<InetSocketAddress> resolver() {
        return new AddressResolverGroup<>() {
            @Override
            protected AddressResolver<InetSocketAddress> newResolver(EventExecutor thread) {
                return new Resolver(thread).asAddressResolver();
            }
        };
    }

    /**
     * For a caller that needs an answer at once. It gets the last one while the name is looked up again, and blocks only
     * if this process has never had one. Empty if the name has never been found.
     */
    public Optional<InetAddress> lastKnown(String host) {
        CompletableFuture<InetAddress> fresh = lookUp(host);
        Optional<InetAddress> last = lastAnswers.get(host);
        return last != null
                ? last
                : fresh.handle((address, failure) -> Optional.ofNullable(address))
                        .join();
    }

    private CompletableFuture<InetAddress> lookUp(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(literal);
        }
        synchronized (latest) {
            return latest.compute(host, (name, old) -> old == null || old.isDone() ? ask(host) : old);
        }
    }

    private CompletableFuture<InetAddress> ask(String host) {
        CompletableFuture<InetAddress> answer = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                InetAddress address = server.addressOf(host);
                lastAnswers.put(host, Optional.of(address));
                answer.complete(address);
            } catch (UnknownHostException | RuntimeException e) {
                lastAnswers.putIfAbsent(host, Optional.empty());
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }

    private final class Resolver extends InetNameResolver {
        Resolver(EventExecutor thread) {
            super(thread);
        }

        @Override
        protected void doResolve(String host, Promise<InetAddress> result) {
            lookUp(host).thenApply(result::trySuccess).exceptionally(result::tryFailure);
        }

        @Override
        protected void doResolveAll(String host, Promise<List<InetAddress>> result) {
            lookUp(host)
                    .thenApply(address -> result.trySuccess(List.of(address)))
                    .exceptionally(result::tryFailure);
        }
    }
}
