package io.cleave.client;

/** A request that the client has given up on. */
public class CleaveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CleaveException(String message) {
        super(message);
    }
}
