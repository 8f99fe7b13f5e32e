package io.cleave.core.access;

/** A credential is no good. The message is for its holder and for the log, and quotes no secret. */
public final class UnprovenException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnprovenException(String why) {
        super(why, null, false, false);
    }
}
