package io.cleave.core.coordinator.state;

import io.cleave.core.table.Table;
import java.time.Duration;

/**
 * The coordinator's timeouts and limits.
 *
 * @param nodeTimeout how long a silent node keeps its partitions
 * @param grace the extra wait after a restart, or when several machines fall silent at once
 * @param splitDeadline how long a split may go without progress
 * @param foundingNodes how many nodes a new cluster waits for before it deals out the ring
 * @param hotAbove the appends a second from which a node's silence is acted on sooner; 0 is never
 * @param followAbove the appends a second from which another node follows a node's log; 0 is never
 * @param followTopics the topics from which a node's log has followers, however busy those are; 0 is never.
 * @param relieveAbove the load from which a partition is worth a move to relieve its owner; 0 is never
 * @param relayAbove the rate from which nodes name relays; 0 is never
 * @param leastOwners with so many owners in all, further nodes on their machines stand by; 0 is never
 */
public record CoordinatorSettings(
        Duration nodeTimeout,
        Duration grace,
        Duration splitDeadline,
        int foundingNodes,
        int hotAbove,
        int followAbove,
        int followTopics,
        int relieveAbove,
        int relayAbove,
        int leastOwners) {
    public static final int USUAL_RELIEVE_ABOVE = 1000;

    /** So that a hot partition has somewhere to go, and one failure touches little. */
    public static final int USUAL_LEAST_OWNERS = 32;

    /** A log with fewer topics is replayed in about the time that it takes to close it. */
    public static final int USUAL_FOLLOW_TOPICS = 20_000;

    public CoordinatorSettings(
            Duration nodeTimeout,
            Duration grace,
            Duration splitDeadline,
            int foundingNodes,
            int hotAbove,
            int followAbove) {
        this(nodeTimeout, grace, splitDeadline, foundingNodes, hotAbove, followAbove, 0, USUAL_RELIEVE_ABOVE, 0, 0);
    }

    public CoordinatorSettings(
            Duration nodeTimeout, Duration grace, Duration splitDeadline, int foundingNodes, int hotAbove) {
        this(nodeTimeout, grace, splitDeadline, foundingNodes, hotAbove, hotAbove);
    }

    public CoordinatorSettings(Duration nodeTimeout, Duration grace, Duration splitDeadline, int foundingNodes) {
        this(nodeTimeout, grace, splitDeadline, foundingNodes, 0);
    }

    public CoordinatorSettings followingFrom(int topics) {
        return with(topics, relieveAbove, relayAbove, leastOwners);
    }

    public CoordinatorSettings relievingAbove(int load) {
        return with(followTopics, load, relayAbove, leastOwners);
    }

    public CoordinatorSettings relayingAbove(int rate) {
        return with(followTopics, relieveAbove, rate, leastOwners);
    }

    public CoordinatorSettings withLeastOwners(int owners) {
        return with(followTopics, relieveAbove, relayAbove, owners);
    }

    /** Whether slow and full owners lose load in this table. */
    public boolean relievesIn(Table table) {
        return relieveAbove > 0 && table.policy().relievesAt(table.formatLevel());
    }

    private CoordinatorSettings with(int topics, int load, int rate, int owners) {
        return new CoordinatorSettings(
                nodeTimeout, grace, splitDeadline, foundingNodes, hotAbove, followAbove, topics, load, rate, owners);
    }
}
