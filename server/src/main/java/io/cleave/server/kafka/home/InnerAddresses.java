package io.cleave.server.kafka.home;

import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Where a home dials other nodes. Behind address translation, the Kafka addresses that clients are given lead nowhere from inside the
 * cluster. A home then uses each node's host for peers, with the port on which that node says that it listens. Thread-safe.
 */
public final class InnerAddresses {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private record Known(Incarnation incarnation, Address address) {}

    private final NodeInfo self;
    private final Address listenOn;
    private final Supplier<Table> tables;
    private final Network network;
    private final OwnerCalls<Integer> calls;
    private final Map<Integer, Known> known = new ConcurrentHashMap<>();
    private volatile boolean areInUse;

    public InnerAddresses(NodeInfo self, Address listenOn, Supplier<Table> tables, Network network) {
        this.self = self;
        this.listenOn = listenOn;
        this.tables = tables;
        this.network = network;
        calls = new OwnerCalls<>(network);
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.AskKafkaPort question) {
            network.send(from, new Directory.KafkaPort(question.id(), listenOn.port()));
        } else if (message instanceof Directory.KafkaPort answer) {
            calls.answered(answer.id(), answer.port());
        }
    }

    /** It doesn't wait for a node that has yet to say where it listens. The caller tries again. */
    public Address toDial(Address advertised) {
        if (!areInUse) {
            return advertised;
        }
        if (advertised.equals(self.kafka())) {
            return listenOn;
        }
        return tables.get().members().stream()
                .filter(member -> member.live() && member.info().kafka().equals(advertised))
                .findFirst()
                .map(member -> of(member).getNow(advertised))
                .orElse(advertised);
    }

    CompletableFuture<Address> toDial(Member node) {
        return areInUse
                ? of(node)
                : CompletableFuture.completedFuture(node.info().kafka());
    }

    void use() {
        areInUse = true;
    }

    Address own() {
        return listenOn;
    }

    /** The advertised address if the node doesn't answer, as those of commit dd0c27e don't. */
    CompletableFuture<Address> of(Member node) {
        Known earlier = known.get(node.id());
        if (earlier != null && earlier.incarnation.equals(node.incarnation())) {
            return CompletableFuture.completedFuture(earlier.address);
        }
        return calls.ask(node, Directory.AskKafkaPort::new, TIMEOUT).thenApply(port -> {
            if (port.isEmpty()) {
                return node.info().kafka();
            }
            Address inner = new Address(node.info().peer().host(), port.get());
            known.put(node.id(), new Known(node.incarnation(), inner));
            return inner;
        });
    }
}
