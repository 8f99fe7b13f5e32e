package io.cleave.gateway;

import io.cleave.core.ring.Address;
import io.cleave.server.kafka.home.InnerGateway;
import io.cleave.server.kafka.home.InnerGatewayFactory;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.process.PauseDetector;
import io.cleave.server.security.Keys;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Gives a node its gateway, which learns the ring from that node. {@code META-INF/services} names this class. */
public final class InnerGatewayProvider implements InnerGatewayFactory {
    @Override
    public InnerGateway create(
            Address node, UnaryOperator<Address> dialled, Optional<Keys> keys, Limits limits, PauseDetector pauses) {
        // Its clients wait for memory, as the node's own do. Giving up on a slow owner would make them store records
        // twice.
        return new Sessions(
                new GatewayOptions(List.of(node), node, node, keys, limits), pauses, Long.MAX_VALUE, true, dialled);
    }
}
