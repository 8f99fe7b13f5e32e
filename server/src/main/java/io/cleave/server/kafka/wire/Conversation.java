package io.cleave.server.kafka.wire;

/** What is done with one connection's requests. Called on its I/O thread, in the order that they came. */
public interface Conversation {
    void handle(Request request);

    /** The connection has closed. Open requests must still be answered, since that frees their memory. */
    void end();
}
