package io.cleave.server.admin.api;

import io.cleave.core.log.DiskUsage;
import java.util.Objects;

/**
 * One member.
 *
 * @param refusingAppends whether too few of the disks that its log could use have room
 * @param disk its own, or all zeros if the lease holder hasn't heard from it
 * @param silentMs since its last heartbeat, or -1 if the lease holder has had none
 * @param ringVersion the ring that it last reported using, or 0
 * @param version of the release that it ran when it last joined
 * @param newestFormatLevel the highest format level that it could read when it last joined
 */
public record NodeView(
        int id,
        String machine,
        String zone,
        String kafka,
        String incarnation,
        boolean live,
        boolean writable,
        boolean draining,
        long silentMs,
        long tableVersion,
        long ringVersion,
        String version,
        int newestFormatLevel,
        int partitions,
        long topics,
        TopicMemoryView topicMemory,
        double appendsPerSecond,
        LoadView load,
        boolean refusingAppends,
        DiskUsage disk) {
    /** An older server names neither a zone nor a load. */
    public NodeView {
        zone = Objects.requireNonNullElse(zone, "");
        load = Objects.requireNonNullElse(load, LoadView.NONE);
    }
}
