package io.cleave.server.identity;

import io.cleave.core.access.Identity;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Who a client has shown itself to be. For one connection's thread.
 *
 * @param identities sorted, and all legal
 * @param isStillTrusted false once it has been revoked, or its signer has been withdrawn
 */
public record Proof(List<Identity> identities, Instant expiry, BooleanSupplier isStillTrusted) {
    public long millisLeft() {
        return expiry.toEpochMilli() - System.currentTimeMillis();
    }

    public boolean holds() {
        return millisLeft() > 0 && isStillTrusted.getAsBoolean();
    }
}
