package io.cleave.server.store;

import io.cleave.common.HostNames;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;

/**
 * Tries the store's members in turn, with a shorter rest after each round than the stock second, since a failover may
 * be waiting for the connection. Without any rest, a client that has never been connected would spin.
 *
 * <p>For a few seconds after a connection is lost it hurries: it passes over members whose machines don't answer, and
 * rests only as long as the cluster's size calls for. Only the client's sending thread uses it.
 */
final class MemberRotation implements HostProvider {
    private static final long REST_MS = 100;
    private static final long HURRY_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long STOCK_SPREAD_MS = 1000;
    private static final long LEAST_SPREAD_MS = 60;

    private final HostProvider stock;
    private final Consumer<InetSocketAddress> onTry;
    private final long spreadNanos;
    private final Map<InetSocketAddress, CompletableFuture<Boolean>> answering = new HashMap<>();
    private boolean connected;
    private long hurryUntilNanos = System.nanoTime();

    /** @param clients about how many processes would connect again at the same moment */
    MemberRotation(String members, int clients, Consumer<InetSocketAddress> onTry) {
        stock = new StaticHostProvider(new ConnectStringParser(members).getServerAddresses(), MemberRotation::lookUp);
        this.onTry = onTry;
        spreadNanos = TimeUnit.MILLISECONDS.toNanos(Math.min(STOCK_SPREAD_MS, LEAST_SPREAD_MS + clients));
    }

    private static InetAddress[] lookUp(String host) throws UnknownHostException {
        try {
            return HostNames.SYSTEM.all(host).join().toArray(InetAddress[]::new);
        } catch (CompletionException neverFound) {
            throw new UnknownHostException(host);
        }
    }

    @Override
    public InetSocketAddress next(long restMs) {
        if (connected) {
            connected = false;
            answering.clear();
            hurryUntilNanos = System.nanoTime() + HURRY_NANOS;
        }
        InetSocketAddress member = nextInAHurry().orElseGet(() -> stock.next(REST_MS));
        onTry.accept(member);
        return member;
    }

    private Optional<InetSocketAddress> nextInAHurry() {
        while (System.nanoTime() - hurryUntilNanos < 0) {
            InetSocketAddress member = stock.next(0);
            CompletableFuture<Boolean> answers = answering.computeIfAbsent(member, PortProbe::machineAnswers);
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(spreadNanos));
            if (answers.getNow(false)) {
                // The caller's next act is to sleep for up to a second. It has no setting for that, and carries on if
                // interrupted.
                Thread.currentThread().interrupt();
                return Optional.of(member);
            }
        }
        return Optional.empty();
    }

    @Override
    public int size() {
        return stock.size();
    }

    @Override
    public void onConnected() {
        connected = true;
        stock.onConnected();
    }

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> members, InetSocketAddress current) {
        return stock.updateServerList(members, current);
    }
}
