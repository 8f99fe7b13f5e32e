package io.cleave.server.kafka.wire;

/** What is done with one connection's requests. Called on its I/O thread, in the order that they came. */
public interface ConnectionHandler {
    /** On a secure port: the client's login is about to be answered, and nothing has come behind it. */
    default void awaitsItsLogin() {}

    /** On a secure port, before the first request: the client has shown this token, and it is valid. */
    default void authenticated(String token) {}

    void handle(KafkaRequest request);

    /** Others need the memory that an old request holds, so a fetch that is waiting for records should be answered now. */
    default void hurry() {}

    /** The connection has closed. Open requests must still be answered, since that frees their memory. */
    void end();
}
