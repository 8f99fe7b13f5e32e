package io.cleave.server.store;

import io.cleave.common.HostNames;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;

/**
 * Tries the store's members in turn, with a shorter rest after each round than the stock second, since a failover may
 * be waiting for the connection. Without any rest, a client that has never been connected would spin.
 */
record MemberRotation(HostProvider stock, Consumer<InetSocketAddress> onTry) implements HostProvider {
    private static final long REST_MS = 100;

    MemberRotation(String members, Consumer<InetSocketAddress> onTry) {
        this(
                new StaticHostProvider(new ConnectStringParser(members).getServerAddresses(), MemberRotation::lookUp),
                onTry);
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
        InetSocketAddress member = stock.next(REST_MS);
        onTry.accept(member);
        return member;
    }

    @Override
    public int size() {
        return stock.size();
    }

    @Override
    public void onConnected() {
        stock.onConnected();
    }

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> members, InetSocketAddress current) {
        return stock.updateServerList(members, current);
    }
}
