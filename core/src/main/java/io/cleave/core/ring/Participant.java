package io.cleave.core.ring;

/** What a transaction may write to: a topic's partition, or a consumer group. */
public record Participant(String name, int partition, long hash) {
    private static final int GROUP = -1;

    /** @param partition has its name */
    public static Participant of(PartitionRef partition) {
        return new Participant(partition.topic(), partition.index(), partition.hash());
    }

    public static Participant group(String id, long hash) {
        return new Participant(id, GROUP, hash);
    }

    public boolean isGroup() {
        return partition == GROUP;
    }
}
