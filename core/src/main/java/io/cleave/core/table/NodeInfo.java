package io.cleave.core.table;

import io.cleave.core.Invariant;
import io.cleave.core.Release;
import io.cleave.core.ring.Address;

/**
 * What a node says about itself when it joins. Nodes with the same {@code machine} fail together.
 *
 * @param zone a group of machines that can fail together, or empty. The table has none below format level 3
 * @param newestFormatLevel the highest {@link FormatLevel} that it can read
 * @param version of the release that it runs, for operators to read
 */
public record NodeInfo(
        int id,
        String machine,
        String zone,
        Address kafka,
        Address peer,
        Address bookie,
        int newestFormatLevel,
        String version) {
    public NodeInfo {
        Invariant.check(id >= 0 && id <= Incarnation.MAX_NODE_ID, "a node's id is out of range");
    }

    /** A node in no zone. */
    public NodeInfo(
            int id,
            String machine,
            Address kafka,
            Address peer,
            Address bookie,
            int newestFormatLevel,
            String version) {
        this(id, machine, "", kafka, peer, bookie, newestFormatLevel, version);
    }

    /** A node in no zone that runs this version. */
    public NodeInfo(int id, String machine, Address kafka, Address peer, Address bookie) {
        this(id, machine, kafka, peer, bookie, FormatLevel.newest(), Release.VERSION);
    }

    /** The random id that the node's bookie folder was given when it was made. */
    public long disk() {
        return bookie.disk();
    }

    public NodeInfo inZone(String name) {
        return new NodeInfo(id, machine, name, kafka, peer, bookie, newestFormatLevel, version);
    }

    /** Whether one failure can take both, because they share a machine or a zone. */
    public boolean failsWith(NodeInfo other) {
        return machine.equals(other.machine) || (!zone.isEmpty() && zone.equals(other.zone));
    }
}
