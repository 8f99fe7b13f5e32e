package io.cleave.core.node.handover;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemRun;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/** Answers pulls, and seals when one asks it to. */
public final class HandoverSource {
    /** Its buffers then stay below 256 KB, from where on an allocation can stall the node's thread under ZGC. */
    private static final int CHUNK_BYTES = 160 << 10;

    private static final int MAX_EARLY_PULLS = 4096;

    private static final long ANSWER_UNDER_WAY_NANOS = Duration.ofSeconds(1).toNanos();

    private record Asked(Address from, Handover.Pull pull) {}

    private final OwnerState state;
    private final NodeEnvironment environment;

    /** By id: pulls made on a table that we haven't seen yet. */
    private final Map<Long, Asked> early = new LinkedHashMap<>();

    /** Pulls whose answers wait for the log. Their resends are ignored, so a stalled log piles up no chunks. */
    private final Set<Long> answering = new HashSet<>();

    /** By id: when first pulls were answered. A resend that comes soon has only crossed its answer on a slow link. */
    private final Map<Long, Long> answeredAtNanos = new LinkedHashMap<>();

    public HandoverSource(OwnerState state, NodeEnvironment environment) {
        this.state = state;
        this.environment = environment;
    }

    public void receive(Address from, Handover.Pull pull) {
        if (pull.tableVersion() > state.table().version()) {
            if (early.size() < MAX_EARLY_PULLS) {
                early.put(pull.id(), new Asked(from, pull));
            }
            environment.network().send(from, new Gossip.Behind(state.table().version()));
            return;
        }
        if (pull.tableVersion() < state.self.joinedAt()) {
            // It is meant for an earlier incarnation, and what we said of our log would be taken for that one's.
            return;
        }
        LocalPartition local = state.partitionOf(pull.range().first());
        if (local == null || !isAuthorised(pull, local) || isJustAnswered(pull) || !answering.add(pull.id())) {
            return;
        }
        if (pull.seal()) {
            local.seal();
            if (pull.limit() > 0) {
                // A note that stays in memory has the open entry's stamp, and heirs doubt a log that ends before what
                // was pulled.
                state.log.writeAfter(environment.clock().nanos());
            }
            state.log.expedite();
            // Live readers get the last records first, so the destination needn't fetch those from our log.
            HashRange range = local.partition().range();
            state.log.afterDurable(() -> environment.watcher().left(range));
        }
        if (pull.limit() == 0) {
            // A greeting only shows that the link works, so a slow log mustn't delay its answer.
            Executor when = pull.seal() ? state.log::afterDurable : Runnable::run;
            when.execute(() -> answerWithoutTopics(from, pull));
            return;
        }
        Handover.Chunk chunk = gather(pull, local);
        // Only durable metadata may leave: an heir would never hear of the rest, and would reuse its offsets.
        state.log.afterDurable(() -> answer(from, pull, chunk));
    }

    public void tableChanged() {
        for (Asked asked : List.copyOf(early.values())) {
            if (asked.pull().tableVersion() <= state.table().version()) {
                early.remove(asked.pull().id());
                receive(asked.from(), asked.pull());
            }
        }
    }

    private boolean isJustAnswered(Handover.Pull pull) {
        long now = environment.clock().nanos();
        answeredAtNanos.values().removeIf(then -> now - then >= ANSWER_UNDER_WAY_NANOS);
        return answeredAtNanos.containsKey(pull.id());
    }

    private boolean isAuthorised(Handover.Pull pull, LocalPartition local) {
        Partition partition = local.partition();
        if (partition.id() == pull.partition()) {
            return partition.isGivenBy(state.self) && partition.owner().equals(pull.destination());
        }
        for (Split split : state.table().splits()) {
            for (Child child : split.children()) {
                if (child.partition() == pull.partition() && split.phase() == Phase.INTENT) {
                    return split.parent() == partition.id() && local.isServing() && !pull.seal();
                }
            }
        }
        return false;
    }

    private Handover.Chunk gather(Handover.Pull pull, LocalPartition local) {
        ByteWriter out = new ByteWriter(16 << 10);
        ByteWriter changes = new ByteWriter(0);
        long nowNanos = environment.clock().nanos();
        ItemRun run = new ItemRun(out, state.log.formatLevel(), CHUNK_BYTES, pull.limit(), (item, stamp) -> {
            state.tenures.advanceChanges(item, nowNanos);
            if (state.log.formatLevel() < FormatLevel.SECOND && item.hasChanges()) {
                item.writeChanges(changes.int64(item.hash()));
            }
        });
        long through = state.topics.write(pull.range(), pull.since(), run);
        boolean isLast = pull.seal() && through == local.partition().range().last();
        KnownStarts starts = isLast ? environment.logs().knownStarts() : KnownStarts.NONE;
        return new Handover.Chunk(
                pull.id(),
                through,
                state.log.stamp(),
                run.count(),
                out.toBytes(),
                starts,
                changes.toBytes(),
                state.tenures.recordedForNanos(pull.range(), nowNanos));
    }

    private void answerWithoutTopics(Address to, Handover.Pull pull) {
        answering.remove(pull.id());
        KnownStarts starts = pull.seal() ? environment.logs().knownStarts() : KnownStarts.NONE;
        environment.network().send(to, new Handover.Reached(pull.id(), state.log.entriesDurable(), starts));
    }

    private void answer(Address to, Handover.Pull pull, Handover.Chunk chunk) {
        answering.remove(pull.id());
        environment.network().send(to, chunk);
        if (pull.since() == 0) {
            answeredAtNanos.put(pull.id(), environment.clock().nanos());
            environment
                    .events()
                    .accept("first-copy partition=" + pull.partition() + " range="
                            + new HashRange(pull.range().first(), chunk.through()) + " topics=" + chunk.count());
        }
    }
}
