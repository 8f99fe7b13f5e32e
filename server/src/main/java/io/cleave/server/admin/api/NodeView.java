package io.cleave.server.admin.api;

/**
 * One member.
 *
 * @param silentMs since its last heartbeat, or -1 if the lease holder has had none
 * @param ringVersion the ring that it last reported using, or 0
 */
public record NodeView(
        int id,
        String machine,
        String kafka,
        String incarnation,
        boolean live,
        boolean writable,
        boolean draining,
        long silentMs,
        long tableVersion,
        long ringVersion,
        int partitions,
        long topics,
        double appendsPerSecond) {}
