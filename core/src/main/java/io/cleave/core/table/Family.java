package io.cleave.core.table;

/**
 * The topics under a prefix that an operator has declared. No two families overlap.
 *
 * @param unlisted whether Kafka's request for all topics leaves its members out, however few the cluster's topics are
 */
public record Family(String prefix, boolean unlisted) {
    public boolean overlaps(Family other) {
        return prefix.startsWith(other.prefix) || other.prefix.startsWith(prefix);
    }
}
