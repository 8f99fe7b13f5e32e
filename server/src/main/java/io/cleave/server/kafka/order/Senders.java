package io.cleave.server.kafka.order;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The connections of one run of a node or a gateway, and the things here that make their changes void. Thread-safe. */
public final class Senders {
    private static final String EVICTED =
            "this node has been evicted since the connection began, so its change may be an old one";
    private static final String REPLACED = "its gateway has since opened another connection for the same client";

    final long server = ThreadLocalRandom.current().nextLong();
    final IdleAdmins admins = new IdleAdmins();
    final PlainSenders plainSenders = new PlainSenders();

    private final AtomicLong connections = new AtomicLong();

    /** Gateways' open connections, by the id of the client's connection that each serves. */
    private final Multimap<Long, Sender> byGatewayClient = HashMultimap.create();

    private long connectionsAtEviction;
    private long ringAtEviction;

    /** Call it before the client has had any answer. */
    public Sender connected() {
        return new Sender(this, connections.incrementAndGet());
    }

    public void evicted(long ringVersion) {
        synchronized (this) {
            connectionsAtEviction = connections.get();
            ringAtEviction = ringVersion;
        }
        admins.retireAll();
        plainSenders.closeAll();
    }

    /** Deletions are now refused on every open connection. */
    public void controllerChanged() {
        admins.retireThoseThatChangeTopics();
    }

    synchronized void serves(Sender sender, long gatewayClient) {
        byGatewayClient.put(gatewayClient, sender);
    }

    synchronized void ended(Sender sender, long gatewayClient) {
        byGatewayClient.remove(gatewayClient, sender);
    }

    /** To an owner, all of a gateway's connections for one client are the same, so this orders them. */
    synchronized void replaceOlder(Sender sender, long gatewayClient) {
        byGatewayClient.get(gatewayClient).forEach(other -> other.isReplaced |= other.number < sender.number);
    }

    /**
     * Returns null if it ran the task, and otherwise why not.
     *
     * @param ring the one that the sender has named, or 0
     */
    synchronized @Nullable String actUnlessVoid(Sender sender, boolean yieldsToReplacement, long ring, Runnable act) {
        if (yieldsToReplacement && sender.isReplaced) {
            return REPLACED;
        }
        if (sender.number <= connectionsAtEviction && ring <= ringAtEviction) {
            return EVICTED;
        }
        act.run();
        return null;
    }
}
