package io.cleave.client;

/**
 * A reader's place is not in the topic that now has the name, because the topic was deleted or never reached that far. A reader
 * that wants the present topic starts again at {@link CleaveClient#EARLIEST}.
 */
public final class StalePositionException extends CleaveException {
    private static final long serialVersionUID = 1;

    public StalePositionException(String message) {
        super(message);
    }
}
