package io.cleave.core.relay;

import io.cleave.core.Clock;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;

/** One node's three parts in relaying: it advises its own writers, relays for other owners, and receives what is relayed to it. */
public final class Relays {
    public final RelayAdvisor advisor;
    public final RelaySender sender;
    public final RelayReceiver receiver;
    private final Clock clock;
    private final RelayReceiver.Owner owner;

    /** @param run a random number */
    public Relays(
            NodeSettings settings,
            NodeEnvironment environment,
            long run,
            NodeLatencies totals,
            RelayReceiver.Owner owner) {
        Network network = environment.network();
        clock = environment.clock();
        this.owner = owner;
        advisor = new RelayAdvisor(settings.relayAbove(), clock.nanos(), totals.relayRoundTrips());
        sender = new RelaySender(network, clock, run, settings.relayBytes(), totals.relayWaits());
        receiver = new RelayReceiver(network, clock, owner);
    }

    public void receive(Address from, Relayed message) {
        if (message instanceof Relayed.Requests requests) {
            owner.incarnation()
                    .ifPresent(self -> advisor.relayHeard(from, requests, clock.nanos(), owner.table(), self));
            receiver.receive(from, requests);
        } else {
            sender.receive((Relayed.Answers) message);
        }
    }

    /** For each turn in which the node has an incarnation. */
    public void advise(Incarnation self, long nowNanos) {
        if (receiver.isBehind()) {
            advisor.keepRelays(nowNanos);
        }
        advisor.tick(nowNanos, owner.table(), self);
    }
}
