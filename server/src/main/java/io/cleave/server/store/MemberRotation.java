package io.cleave.server.store;

import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;

/**
 * Tries the store's members in turn, without the stock second's rest after each round. The client already waits up to a
 * second before every attempt, and a failover may be waiting for the connection.
 */
record MemberRotation(HostProvider stock) implements HostProvider {
    MemberRotation(String members) {
        this(new StaticHostProvider(new ConnectStringParser(members).getServerAddresses()));
    }

    @Override
    public InetSocketAddress next(long restMs) {
        return stock.next(0);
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
