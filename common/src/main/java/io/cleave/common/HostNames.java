package io.cleave.common;

import io.cleave.core.ring.Address;
import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the address to connect to. Names are looked up on threads of their own, so a slow name server holds up no open
 * connection, and a name that was found once is still used while the name server is slow or fails. Of a name's several
 * addresses it gives the same one until a caller says that it has failed.
 */
public final class HostNames {
    public static final HostNames SYSTEM = new HostNames(host -> List.of(InetAddress.getAllByName(host)));

    /** The C library asks again only after five seconds. */
    private static final long PATIENCE_MILLIS = 100;

    /** It may block. */
    public interface NameServer {
        List<InetAddress> addressesOf(String host) throws UnknownHostException;
    }

    private record Port(String host, int port) {}

    private final NameServer server;
    private final Executor threads = Executors.newCachedThreadPool(new DefaultThreadFactory("host-names", true));
    private final Map<String, CompletableFuture<List<InetAddress>>> latest = new HashMap<>();

    /** Empty for a name that has never been found. */
    private final Map<String, List<InetAddress>> lastAnswers = new ConcurrentHashMap<>();

    private final Map<Port, Integer> failures = new ConcurrentHashMap<>();

    private final AddressResolverGroup<InetSocketAddress> resolver = new AddressResolverGroup<>() {
        @Override
        protected AddressResolver<InetSocketAddress> newResolver(EventExecutor thread) {
            return new Resolver(thread);
        }
    };

    public HostNames(NameServer server) {
        this.server = server;
    }

    /** For a bootstrap, which would otherwise look names up on its I/O thread. */
    public AddressResolverGroup<InetSocketAddress> resolver() {
        return resolver;
    }

    /** It fails only if the name has never been found. */
    public CompletableFuture<List<InetAddress>> all(String host) {
        CompletableFuture<List<InetAddress>> fresh = lookUp(host);
        List<InetAddress> last = lastAnswers.getOrDefault(host, List.of());
        return last.isEmpty()
                ? fresh
                : fresh.exceptionally(failure -> last).completeOnTimeout(last, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Blocks for as long as {@link #all} takes. The result is unresolved if the name has never been found. */
    public InetSocketAddress resolve(Address address) {
        return all(address.host())
                .handle((found, failure) -> failure == null
                        ? choose(found, address.host(), address.port())
                        : InetSocketAddress.createUnresolved(address.host(), address.port()))
                .join();
    }

    /**
     * For a caller that needs an answer at once. It gets the last one while the name is looked up again, and blocks only
     * if this process has never had one. Empty if the name has never been found.
     */
    public Optional<InetAddress> lastKnown(Address address) {
        CompletableFuture<List<InetAddress>> fresh = lookUp(address.host());
        List<InetAddress> last = lastAnswers.get(address.host());
        List<InetAddress> found =
                last != null ? last : fresh.exceptionally(failure -> List.of()).join();
        return found.isEmpty()
                ? Optional.empty()
                : Optional.of(choose(found, address.host(), address.port()).getAddress());
    }

    /** How many addresses the name had when it was last found, or one. */
    public int count(Address address) {
        return Math.max(1, lastAnswers.getOrDefault(address.host(), List.of()).size());
    }

    /**
     * Call it just before connecting, and run the result if that attempt fails. Later attempts then get the name's next
     * address. Attempts that failed at the same address move it on only once.
     */
    public Runnable onFailure(Address address) {
        Port port = new Port(address.host(), address.port());
        int before = failures.getOrDefault(port, 0);
        return () -> {
            if (count(address) > 1) {
                failures.compute(port, (same, now) -> now == null || now == before ? before + 1 : now);
            }
        };
    }

    private InetSocketAddress choose(List<InetAddress> found, String host, int port) {
        int turn = failures.getOrDefault(new Port(host, port), 0);
        return new InetSocketAddress(found.get(Math.floorMod(turn, found.size())), port);
    }

    private CompletableFuture<List<InetAddress>> lookUp(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null && !host.contains("%")) {
            return CompletableFuture.completedFuture(List.of(literal));
        }
        synchronized (latest) {
            return latest.compute(host, (name, old) -> old == null || old.isDone() ? ask(host) : old);
        }
    }

    private CompletableFuture<List<InetAddress>> ask(String host) {
        CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                List<InetAddress> found = ofFirstFamily(server.addressesOf(host));
                answer.complete(lastAnswers.merge(host, found, HostNames::inFormerOrder));
            } catch (UnknownHostException | RuntimeException e) {
                lastAnswers.putIfAbsent(host, List.of());
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }

    /** A server listens on one address, so a name's IPv4 and IPv6 addresses aren't two chances to reach it. */
    private static List<InetAddress> ofFirstFamily(List<InetAddress> found) {
        int bytes = found.get(0).getAddress().length;
        return found.stream().filter(each -> each.getAddress().length == bytes).toList();
    }

    /** Many name servers rotate their answers. */
    private static List<InetAddress> inFormerOrder(List<InetAddress> former, List<InetAddress> found) {
        return Stream.concat(former.stream().filter(found::contains), found.stream())
                .distinct()
                .toList();
    }

    private final class Resolver extends AbstractAddressResolver<InetSocketAddress> {
        Resolver(EventExecutor thread) {
            super(thread, InetSocketAddress.class);
        }

        @Override
        protected boolean doIsResolved(InetSocketAddress address) {
            return !address.isUnresolved();
        }

        @Override
        protected void doResolve(InetSocketAddress named, Promise<InetSocketAddress> result) {
            chosenFor(named).thenApply(result::trySuccess).exceptionally(result::tryFailure);
        }

        @Override
        protected void doResolveAll(InetSocketAddress named, Promise<List<InetSocketAddress>> result) {
            chosenFor(named).thenApply(List::of).thenApply(result::trySuccess).exceptionally(result::tryFailure);
        }

        private CompletableFuture<InetSocketAddress> chosenFor(InetSocketAddress named) {
            return all(named.getHostString()).thenApply(found -> choose(found, named.getHostString(), named.getPort()));
        }
    }
}
