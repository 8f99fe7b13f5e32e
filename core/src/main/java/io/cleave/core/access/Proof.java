package io.cleave.core.access;

import io.cleave.core.Clock;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Who a client has shown itself to be. For one connection's thread.
 *
 * @param identities sorted, and all legal
 * @param isStillTrusted false once it has been revoked, or its signer has been withdrawn
 */
public record Proof(List<Identity> identities, Instant expiry, BooleanSupplier isStillTrusted, Clock clock) {
    public long millisLeft() {
        return expiry.toEpochMilli() - clock.wallMillis();
    }

    /** Cheap enough for every request. */
    public boolean hasExpired() {
        return millisLeft() <= 0;
    }

    public boolean holds() {
        return !hasExpired() && isStillTrusted.getAsBoolean();
    }

    public boolean isRenewable() {
        return identities.get(0).kind() == Identity.Kind.OAUTH;
    }

    /** A connection keeps the rights that it began with, so it can't go on as somebody else. */
    public boolean isRenewedBy(Proof next) {
        return next.identities.equals(identities);
    }
}
