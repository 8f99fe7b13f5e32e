package io.cleave.client;

/** An append that wasn't acknowledged. It says whether the record may be in the topic all the same. */
public final class AppendException extends CleaveException {
    private static final long serialVersionUID = 1;

    public enum Fate {
        /** It isn't in the topic and never will be, so appending it again makes no duplicate. */
        NOT_STORED,
        /** It may be in the topic, once at most. */
        UNKNOWN
    }

    private final Fate fate;

    public AppendException(String topic, Fate fate, String reason) {
        super("an append to '" + topic
                + (fate == Fate.NOT_STORED ? "' was not stored: " : "' may or may not be stored: ") + reason);
        this.fate = fate;
    }

    public Fate fate() {
        return fate;
    }
}
