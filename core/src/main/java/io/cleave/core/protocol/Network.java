package io.cleave.core.protocol;

import io.cleave.core.ring.Address;

/** The way out for a state machine. Sending never blocks and promises nothing. A process may send to itself. */
public interface Network {
    void send(Address to, Message message);
}
