package io.cleave.gateway;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.security.Keys;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * @param bootstrap the Kafka addresses of some nodes
 * @param advertised where clients are told to find the gateway
 * @param keys a certificate, if the cluster is secure
 * @param identities the settings that are about those
 */
public record GatewayOptions(
        List<Address> bootstrap,
        Address listen,
        Address advertised,
        Optional<Keys> keys,
        Limits limits,
        Config identities) {
    public GatewayOptions(
            List<Address> bootstrap, Address listen, Address advertised, Optional<Keys> keys, Limits limits) {
        this(bootstrap, listen, advertised, keys, limits, new Config(Map.of()));
    }
}
