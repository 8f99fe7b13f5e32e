package io.cleave.client;

/** The records that a reader wanted next were older than the cluster's retention, or lay on disks that an operator has given up. */
public final class ExpiredException extends CleaveException {
    private static final long serialVersionUID = 1;

    private final long earliest;

    public ExpiredException(String topic, long offset, long earliest) {
        super("topic '%s': offset %d has expired, and the topic now starts at %d".formatted(topic, offset, earliest));
        this.earliest = earliest;
    }

    /** Where a reader that accepts the gap can go on. */
    public long earliest() {
        return earliest;
    }
}
