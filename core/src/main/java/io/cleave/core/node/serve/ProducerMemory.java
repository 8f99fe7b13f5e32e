package io.cleave.core.node.serve;

import io.cleave.core.access.Scope;
import io.cleave.core.access.TenantPrefixes;
import io.cleave.core.access.Token;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.ProducerRoom;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a node's memory for {@linkplain ProducerRoom#crowdHeapBytes crowds of producers}. A topic belongs to a tenant, as {@link
 * TenantPrefixes} says, or to nobody. A tenant's crowds must leave as much free as they hold, so others always find room.
 *
 * <p>A failover or a neighbour can take that room away at once. So the last of it is the tenant's allowance, which only its own
 * new producers use up. Nobody is forgotten to make room, since a retry would then be stored twice.
 *
 * <p>It goes over all topics now and then to count, but not while there is so much room that nobody could be near a share.
 */
public final class ProducerMemory {
    private static final int TOPICS_PER_STEP = 1024;

    private static final long STEP_GAP_NANOS = Duration.ofMillis(5).toNanos();
    private static final long SWEEP_GAP_NANOS = Duration.ofSeconds(20).toNanos();

    /** Counting starts at this fraction of the limit. Nobody is short of room below a third. */
    private static final int COUNTED_FROM = 4;

    /** No allowance is more than this fraction of the limit, since it may come out of the reserve for failovers. */
    private static final int ALLOWANCE = 8;

    /** Tenants that hold little get equal parts of this fraction of the limit. */
    private static final int SMALL_ALLOWANCES = 4;

    private static final int BYTES_OF_A_PRODUCER = 40;

    /** No token has this name. */
    private static final String NOBODY = "";

    /** What each tenant's crowds take. */
    private static final class Count {
        final List<Token> tokens;
        final Map<String, Long> byTenant = new HashMap<>();
        private final TenantPrefixes prefixes;

        Count(List<Token> tokens) {
            this.tokens = tokens;
            prefixes = new TenantPrefixes(tokens, Scope::write);
        }

        String tenantOf(Topic topic) {
            return Objects.requireNonNullElse(prefixes.tenantOf(topic.name()), NOBODY);
        }

        long heldBy(String tenant) {
            return byTenant.getOrDefault(tenant, 0L);
        }

        void add(Topic topic, long bytes) {
            byTenant.merge(tenantOf(topic), bytes, Long::sum);
        }
    }

    final ProducerTrouble trouble = new ProducerTrouble();

    private final OwnerState state;
    private final TopicMemory memory;
    private final GrowthRoom growth;

    /** As the latest whole sweep found it, with what has changed here since. */
    private Count count = new Count(List.of());

    /** The same for the hashes below {@link #nextHash}. Null between sweeps. */
    private @Nullable Count recount;

    private long nextHash;
    private long dueAtNanos = Long.MIN_VALUE;
    private boolean hasMissedTopics;

    /** From an adoption until the end of a sweep that began after it. */
    private boolean hasInherited;

    /** What is left of each tenant's allowance. One that isn't here has all of it. */
    private final Map<String, Long> allowances = new HashMap<>();

    public ProducerMemory(OwnerState state, TopicMemory memory, GrowthRoom growth) {
        this.growth = growth;
        this.state = state;
        this.memory = memory;
    }

    /** For a batch that takes memory for its producer. One that is known already may go on when its tenant's share is used up. */
    boolean admits(Topic topic, boolean isNewcomer) {
        return state.topicHeapBytes() < memory.producerLimitBytes()
                && (!isNewcomer || ProducerRoom.hasFew(topic) || hasRoomForCrowdOf(topic))
                && growth.admits(count.prefixes.tenantOf(topic.name()), BYTES_OF_A_PRODUCER);
    }

    private boolean hasRoomForCrowdOf(Topic topic) {
        String tenant = count.tenantOf(topic);
        long held = count.heldBy(tenant);
        long free = memory.limitBytes() - state.topicHeapBytes();
        long room = tenant.equals(NOBODY) ? free : (free - held) / 2;
        long whole = wholeAllowance(held);
        long left = Math.min(whole, Math.max(room, allowances.getOrDefault(tenant, whole)));
        allowances.put(tenant, left);
        return left > 0;
    }

    /** After such a batch has been stored. */
    void admitted(Topic topic, int bytes) {
        growth.took(count.prefixes.tenantOf(topic.name()), bytes);
    }

    /** @param bytesBefore the topic's {@link ProducerRoom#crowdHeapBytes} before the change */
    void changed(Topic topic, int bytesBefore) {
        int more = ProducerRoom.crowdHeapBytes(topic) - bytesBefore;
        if (more != 0) {
            count.add(topic, more);
            allowances.computeIfPresent(count.tenantOf(topic), (tenant, left) -> left - more);
            if (recount != null && topic.hash() < nextHash) {
                recount.add(topic, more);
            }
        }
    }

    /** What an operator should know. */
    public Stream<String> trouble(long nowNanos) {
        long held = state.topicHeapBytes();
        long ofCrowds =
                count.byTenant.values().stream().mapToLong(Long::longValue).sum();
        return trouble.describe(held >= memory.limitBytes() / 10 * 9 && ofCrowds >= held / 4, nowNanos);
    }

    /** A range has come, with its topics. */
    public void adopted() {
        hasMissedTopics = true;
        hasInherited = true;
        dueAtNanos = Long.MIN_VALUE;
    }

    /** Does what is due, and returns when to be called again. Heartbeats wake the node often enough to begin a sweep. */
    public long step(long nowNanos) {
        if (recount == null && isSweepDue(nowNanos)) {
            recount = new Count(state.table().tokens());
            nextHash = Long.MIN_VALUE;
            dueAtNanos = nowNanos;
            hasMissedTopics = false;
        }
        if (recount != null && nowNanos >= dueAtNanos) {
            sweepSome(recount);
            dueAtNanos = nowNanos + (recount == null && !hasMissedTopics ? SWEEP_GAP_NANOS : STEP_GAP_NANOS);
        }
        return recount == null ? Long.MAX_VALUE : dueAtNanos;
    }

    /** A count that isn't kept up is dropped, or what has since been forgotten or given away would stay in it. */
    private boolean isSweepDue(long nowNanos) {
        if (state.topicHeapBytes() < memory.limitBytes() / COUNTED_FROM) {
            count = count.tokens == state.table().tokens()
                    ? count
                    : new Count(state.table().tokens());
            count.byTenant.clear();
            allowances.clear();
            dueAtNanos = Long.MIN_VALUE;
            return false;
        }
        return nowNanos >= dueAtNanos || count.tokens != state.table().tokens();
    }

    private void sweepSome(Count counting) {
        int[] work = {0};
        long through = state.topics.skim(new HashRange(nextHash, Long.MAX_VALUE), view -> {
            if (view.mayHaveCrowd() && view.item() instanceof Topic topic && ProducerRoom.crowdHeapBytes(topic) > 0) {
                counting.add(topic, ProducerRoom.crowdHeapBytes(topic));
            }
            return ++work[0] < TOPICS_PER_STEP;
        });
        nextHash = through + 1;
        if (through == Long.MAX_VALUE) {
            renewAllowances(counting);
            count = counting;
            recount = null;
        }
    }

    /** What a tenant turns out to have lost is free again. What it has inherited has writers that may restart, and need as much. */
    private void renewAllowances(Count found) {
        allowances.keySet().retainAll(found.byTenant.keySet());
        allowances.replaceAll((tenant, left) -> {
            long lost = count.heldBy(tenant) - found.heldBy(tenant);
            return left + (hasInherited ? Math.abs(lost) : Math.max(0, lost));
        });
        hasInherited = hasMissedTopics;
    }

    private long wholeAllowance(long heldBytes) {
        long equalPart = memory.limitBytes() / SMALL_ALLOWANCES / Math.max(1, count.byTenant.size());
        return Math.min(memory.limitBytes() / ALLOWANCE, Math.max(heldBytes, equalPart));
    }
}
