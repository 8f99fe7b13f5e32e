package io.cleave.server.kafka.wire;

/**
 * A node's memory for its clients.
 *
 * @param arrived for requests that had come whole when they were admitted
 * @param arriving for those that hadn't. It is apart so that clients who stall in mid-request can't delay the first
 *     kind.
 */
public record Budgets(Budget arrived, Budget arriving, Budget responses) {
    public static Budgets of(Limits limits) {
        return new Budgets(
                new Budget(limits.requestBytes() / 2),
                new Budget(limits.requestBytes() / 2),
                new Budget(limits.responseBytes()));
    }
}
