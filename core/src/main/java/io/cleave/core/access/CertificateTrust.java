package io.cleave.core.access;

import io.cleave.core.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Whether a client's certificate is still accepted. That is dear to check, so it is checked when the authorities or their lists of
 * revocations have changed, and otherwise seldom. For one connection's thread.
 *
 * @param <A> what those files say at one time
 */
public final class CertificateTrust<A> implements BooleanSupplier {
    /** A signer's certificate may lapse before the client's own. */
    private static final long RECHECK_NANOS = Duration.ofMinutes(1).toNanos();

    private final Supplier<A> latest;
    private final Predicate<A> accepts;
    private final Clock clock;
    private A checkedBy;
    private long checkedAtNanos;
    private boolean isAccepted;

    /** @param latest gives the authority at any later time */
    public CertificateTrust(Supplier<A> latest, Predicate<A> accepts, Clock clock) {
        this.latest = latest;
        this.accepts = accepts;
        this.clock = clock;
        checkedBy = latest.get();
        check();
    }

    /** A resumed TLS session has had no new check, so this doesn't rely on the handshake's. */
    public Proof prove(Identity subject, Instant expiry) {
        if (!subject.isLegal()) {
            throw new UnprovenException("its certificate has no subject that a token could name");
        }
        if (!getAsBoolean()) {
            throw new UnprovenException(subject + " is revoked, or no longer valid");
        }
        return new Proof(List.of(subject), expiry, this, clock);
    }

    @Override
    public boolean getAsBoolean() {
        A now = latest.get();
        if (!now.equals(checkedBy) || clock.nanos() - checkedAtNanos >= RECHECK_NANOS) {
            checkedBy = now;
            check();
        }
        return isAccepted;
    }

    private void check() {
        checkedAtNanos = clock.nanos();
        isAccepted = accepts.test(checkedBy);
    }
}
