package io.cleave.server.admin;

import io.cleave.core.ring.Address;

/** The admin API's listener. Every candidate for the lease runs one. */
public final class AdminServer implements AutoCloseable {
    public static AdminServer start(Address address, Candidate candidate) {
        return new AdminServer();
    }

    @Override
    public void close() {}
}
