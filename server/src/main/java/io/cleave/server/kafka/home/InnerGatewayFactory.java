package io.cleave.server.kafka.home;

import io.cleave.core.ring.Address;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.process.PauseDetector;
import io.cleave.server.security.Keys;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The gateway module provides this as a service, since that module lies above this one. */
public interface InnerGatewayFactory {
    /**
     * @param node its advertised address for clients
     * @param dialled where it finds a node with the given advertised address
     */
    InnerGateway create(
            Address node, UnaryOperator<Address> dialled, Optional<Keys> keys, Limits limits, PauseDetector pauses);
}
