package io.cleave.core.node;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.RecordKind;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Member;
import io.cleave.core.topic.TopicMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes a range by sealing it first. Topics that requests wait for are fetched by name and served at once, while a
 * sweep brings the rest. Until the sweep ends, the range's truth is split between the giver's log and ours.
 */
final class DemandLoad {
    private static final long RESEND_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MAX_DEMANDS_IN_FLIGHT = 8;

    private record Sent(Handover message, long atNanos) {}

    private final Estate estate;
    private final Surroundings world;
    private final Holding holding;
    private final HashRange range;
    private final int chunkTopics;
    private final long startedAtNanos;
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
    private final Queue<Long> toDemand = new ArrayDeque<>();
    private final Set<Long> demanded = new HashSet<>();
    private final Set<Long> fetched = new HashSet<>();
    private @Nullable HashRange unswept;
    private boolean sweepBusy;
    private long pauseMicros;

    /** Starts small, so that neither the seal nor the first demands wait behind a large chunk. */
    private int sweepTopics = 1;

    DemandLoad(Estate estate, Surroundings world, Holding holding, int chunkTopics) {
        this.estate = estate;
        this.world = world;
        this.holding = holding;
        this.chunkTopics = chunkTopics;
        range = holding.partition().range();
        unswept = range;
        startedAtNanos = world.clock().nanos();
    }

    /** Whether the topic, or the fact that there is none, is here. If not, it is sent for. */
    boolean has(long hash) {
        if (isLoaded(hash)) {
            return true;
        }
        if (demanded.add(hash)) {
            toDemand.add(hash);
        }
        return false;
    }

    boolean isComplete() {
        return unswept == null;
    }

    long pauseMicros() {
        return pauseMicros;
    }

    /** Returns when to be called again. */
    long step() {
        long now = world.clock().nanos();
        if (unswept != null && !sweepBusy) {
            sweepBusy = true;
            long id = world.random().nextLong();
            send(id, pull(id, unswept), now);
        }
        while (!toDemand.isEmpty() && unanswered.size() < MAX_DEMANDS_IN_FLIGHT) {
            List<Long> hashes = new ArrayList<>();
            while (!toDemand.isEmpty() && hashes.size() < chunkTopics) {
                hashes.add(toDemand.remove());
            }
            long id = world.random().nextLong();
            send(id, new Handover.Demand(pull(id, range), hashes), now);
        }
        for (long id : List.copyOf(unanswered.keySet())) {
            Sent sent = Objects.requireNonNull(unanswered.get(id));
            if (now - sent.atNanos() >= RESEND_NANOS) {
                send(id, sent.message(), now);
            }
        }
        return now + RESEND_NANOS;
    }

    /** Returns whether more topics can now be served. */
    boolean receive(Handover.Chunk chunk) {
        Sent sent = unanswered.remove(chunk.id());
        if (sent == null) {
            return false;
        }
        if (pauseMicros == 0) {
            pauseMicros = (world.clock().nanos() - startedAtNanos) / 1000;
        }
        estate.log.stampAfter(chunk.stamp());
        install(chunk.topics());
        if (sent.message() instanceof Handover.Demand demand) {
            fetched.addAll(demand.hashes());
        } else {
            unswept = chunk.through() == range.last() ? null : new HashRange(chunk.through() + 1, range.last());
            sweepTopics = Math.min(chunkTopics, 2 * sweepTopics);
            // One chunk at a time in our own log, so that the sweep never crowds out appends.
            estate.log.afterDurable(() -> sweepBusy = false, () -> {});
        }
        return true;
    }

    /** A topic that is already here may have been written to since, so the giver's copy must not replace it. */
    private void install(byte[] encoded) {
        TopicMap arrived = new TopicMap();
        arrived.putAll(new ByteReader(encoded));
        ByteWriter out = estate.log.begin(RecordKind.TOPICS);
        arrived.scan(range, 0, (topic, stamp) -> {
            if (!isLoaded(topic.hash())) {
                topic.writeTo(out, stamp);
                estate.topics.put(topic, stamp);
            }
            return true;
        });
        estate.log.end();
    }

    private boolean isLoaded(long hash) {
        return unswept == null || hash < unswept.first() || fetched.contains(hash);
    }

    private Handover.Pull pull(long id, HashRange over) {
        return new Handover.Pull(
                id, estate.self, estate.table().version(), holding.partition().id(), over, 0, sweepTopics, true);
    }

    private void send(long id, Handover message, long now) {
        unanswered.put(id, new Sent(message, now));
        Member giver = estate.table()
                .member(holding.partition().lineage().get(0).holder().node());
        if (giver != null) {
            world.network().send(giver.info().peer(), message);
        }
    }
}
