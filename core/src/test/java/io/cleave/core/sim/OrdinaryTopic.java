package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.MemberRules;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Writes to a topic without settings, and demands that each record can be read until it has reached the cluster's or its family's retention. */
final class OrdinaryTopic {
    private static final long PRODUCER = 78;
    private static final long LONGEST_USUAL_GAP = 1000 * MS;

    private final Cluster cluster;
    private final World world;
    private final Client client;
    private final PartitionRef ref;
    private final KeptRecords rows;

    /** By offset, when each record was first sent. */
    private final List<Long> sentAt = new ArrayList<>();

    private final List<Append> sent = new ArrayList<>();
    private final List<Long> acknowledgedAt = new ArrayList<>();
    private final List<Long> ownerChangedAt = new ArrayList<>();

    /** By when each ended, the spans of over {@link #LONGEST_USUAL_GAP} in which nobody served the topic. */
    private final TreeMap<Long, Long> outages = new TreeMap<>();

    private long lookedAt;
    private int acknowledged;

    /** The records before this have been as old as the retention, though that may have been lengthened since. */
    private int mayBeGone;

    private boolean isWriting = true;
    private long start;

    OrdinaryTopic(Cluster cluster, String name) {
        this.cluster = cluster;
        world = cluster.world;
        client = new Client(cluster);
        ref = PartitionRef.named(name);
        rows = new KeptRecords(world, name);
        cluster.store.observe((before, commit) -> {
            age(before);
            if (!ownerIn(before).equals(ownerIn(before.apply(commit)))) {
                ownerChangedAt.add(world.now());
            }
        });
        step();
    }

    void stopWriting() {
        isWriting = false;
    }

    boolean isEmpty() {
        return start == sent.size();
    }

    /** Of the oldest record that could be read at the last look, counted from its acknowledgement. */
    long oldestAgeMs() {
        return start < acknowledgedAt.size() ? (lookedAt - acknowledgedAt.get((int) start)) / MS : 0;
    }

    /** What the manual adds to that record's stay: an eighth of the retention for each change of owner, and the outages. */
    long excusedMs(long retentionMs) {
        long since = lookedAt - oldestAgeMs() * MS;
        long changes = ownerChangedAt.stream().filter(at -> at > since).count();
        long away = outages.tailMap(since).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        return changes * retentionMs / 8 + away / MS;
    }

    private Incarnation ownerIn(Table table) {
        return table.partitionOf(ref.hash()).owner();
    }

    private void step() {
        client.refreshRing();
        NodeHost node = client.route(ref.hash());
        node.call(this::append);
        node.call(broker -> look(node, broker));
        world.after(world.random.nextLong(800 * MS), this::step);
    }

    private void append(Broker broker) {
        int offset = acknowledged;
        if (offset == sent.size() && isWriting) {
            var row = rows.add(offset, false);
            ByteBuffer batch = ByteBuffer.wrap(KeyedBatches.encode(offset, List.of(row)));
            sent.add(new Append(ref, true, PRODUCER, 0, offset, 1, row.timestamp(), batch));
            sentAt.add(world.now());
        }
        if (offset < sent.size()) {
            broker.append(Broker.NO_RING, List.of(sent.get(offset)), answers -> {
                if (answers.get(0).outcome() == Outcome.OK) {
                    acknowledged = Math.max(acknowledged, offset + 1);
                    if (acknowledgedAt.size() < acknowledged) {
                        acknowledgedAt.add(world.now());
                    }
                }
            });
        }
    }

    private void look(NodeHost node, Broker broker) {
        LogReader logs = cluster.fakeLogs().unexpired();
        broker.readState(Broker.NO_RING, node.nanos(), List.of(ref), results -> {
            TopicView view = results.get(0).view();
            if (view != null) {
                check(view, logs);
            }
        });
    }

    private void check(TopicView view, LogReader logs) {
        age(cluster.store.table());
        start = view.start(logs).join();
        if (world.now() - lookedAt > LONGEST_USUAL_GAP) {
            outages.put(world.now(), world.now() - lookedAt);
        }
        lookedAt = world.now();
        world.trace(() -> "LOOK %s starts at %d, which is %d ms old, and is %s"
                .formatted(ref, start, oldestAgeMs(), view instanceof KeptView ? "kept" : "not kept"));
        world.require(
                start <= mayBeGone,
                () -> "lost: %s starts at %d, though %d is still young".formatted(ref, start, mayBeGone));
        for (long next = start; next < view.end(); ) {
            List<StoredBatch> batches = view.read(logs, next, 1 << 20).join();
            world.require(!batches.isEmpty(), () -> "lost: the last records of " + ref);
            for (StoredBatch batch : batches) {
                world.require(
                        batch.offset() == next++, () -> "lost: the record before " + batch.offset() + " of " + ref);
            }
        }
    }

    private void age(Table table) {
        long retentionMs = MemberRules.of(table).retentionMsOf(ref.topic());
        while (mayBeGone < sentAt.size() && (world.now() - sentAt.get(mayBeGone)) / MS >= retentionMs) {
            mayBeGone++;
        }
    }
}
