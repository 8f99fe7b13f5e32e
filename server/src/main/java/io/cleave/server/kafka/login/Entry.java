package io.cleave.server.kafka.login;

import io.cleave.core.access.Proof;
import io.cleave.server.security.Principal;
import java.util.Optional;

/**
 * A client that has been let in.
 *
 * @param secret what the nodes take for it: its token, or a voucher
 * @param proof if it has shown something that expires
 */
public record Entry(String secret, Principal principal, Optional<Proof> proof) {
    @Override
    public String toString() {
        return principal.name();
    }
}
