package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.access.Scope;
import io.cleave.core.access.TenantPrefixes;
import io.cleave.core.access.Token;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Shares out a node's memory for {@linkplain Topic#crowdHeapBytes crowds of producers}, and keeps them out of the reserve for
 * failovers. A topic belongs to a tenant, as {@link TenantPrefixes} says, or to nobody. A tenant's crowds must leave as much free
 * as they hold, so others always find room. Well before newcomers are refused, idle producers are forgotten early.
 *
 * <p>It goes over all topics now and then to count, but not while there is so much room that nobody could be near a share.
 */
public final class ProducerMemory {
    private static final int TOPICS_PER_STEP = 1024;

    /** A step that searches crowds visits fewer topics, and so adds little to the log. */
    private static final int CROWD_BYTES_WORTH_A_TOPIC = 1024;

    private static final long STEP_GAP_NANOS = Duration.ofMillis(5).toNanos();
    private static final long SWEEP_GAP_NANOS = Duration.ofSeconds(20).toNanos();

    /** Counting starts at this fraction of the limit. Nobody is short of room below a third. */
    private static final int COUNTED_FROM = 4;

    /** This fraction of the limit is for the writers that restart while an heir is full, and as much for small crowds on any full node. */
    private static final int ALLOWANCE = 8;

    private static final int MIN_PARTS_OF_THE_ALLOWANCE = 8;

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

    private final OwnerState state;
    private final TopicStore store;
    private final TopicMemory memory;
    private final Clock clock;

    /** As the latest whole sweep found it, with what has changed here since. */
    private Count count = new Count(List.of());

    /** The same for the hashes below {@link #nextHash}. Null between sweeps. */
    private @Nullable Count recount;

    private long nextHash;
    private long dueAtNanos = Long.MIN_VALUE;
    private boolean hasMissedTopics;

    /** The limit, or what an inheritance has made of it. */
    private long ceilingBytes;

    public ProducerMemory(OwnerState state, TopicStore store, TopicMemory memory, Clock clock) {
        this.state = state;
        this.store = store;
        this.memory = memory;
        this.clock = clock;
        ceilingBytes = memory.limitBytes();
    }

    boolean admitsNewcomerTo(Topic topic) {
        if (state.topicHeapBytes() >= memory.producerLimitBytes()) {
            return false;
        }
        if (topic.hasFewProducers()) {
            return true;
        }
        String tenant = count.tenantOf(topic);
        long held = count.heldBy(tenant);
        return isLittle(held) || freeBytes() > (tenant.equals(NOBODY) ? 0 : held);
    }

    /** @param bytesBefore the topic's {@link Topic#crowdHeapBytes} before the change */
    void changed(Topic topic, int bytesBefore) {
        int more = topic.crowdHeapBytes() - bytesBefore;
        if (more != 0) {
            count.add(topic, more);
            if (recount != null && topic.hash() < nextHash) {
                recount.add(topic, more);
            }
        }
    }

    /** A range has come, with its topics. */
    public void adopted() {
        ceilingBytes = highestCeiling();
        hasMissedTopics = true;
        dueAtNanos = Long.MIN_VALUE;
    }

    /** Does what is due, and returns when to be called again. Heartbeats wake the node often enough to begin a sweep. */
    public long step(long nowNanos) {
        ceilingBytes = Math.min(ceilingBytes, highestCeiling());
        if (recount == null && isSweepDue(nowNanos)) {
            recount = new Count(state.table().tokens());
            nextHash = Long.MIN_VALUE;
            dueAtNanos = nowNanos;
            hasMissedTopics = false;
        }
        if (recount != null && nowNanos >= dueAtNanos) {
            sweepSome(recount, nowNanos);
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
            dueAtNanos = Long.MIN_VALUE;
            return false;
        }
        return nowNanos >= dueAtNanos || count.tokens != state.table().tokens();
    }

    private void sweepSome(Count counting, long nowNanos) {
        List<Topic> thinned = new ArrayList<>();
        long wallMillis = clock.wallMillis();
        boolean mayWrite = !state.log.isBehind() && !state.log.isOutOfSpace();
        int[] work = {0};
        long through = state.topics.scan(new HashRange(nextHash, Long.MAX_VALUE), 0, (item, stamp) -> {
            if (item instanceof Topic topic && topic.crowdHeapBytes() > 0) {
                int before = topic.crowdHeapBytes();
                if (mayWrite && isShortOfRoom(topic) && state.serves(topic.hash())) {
                    work[0] += before / CROWD_BYTES_WORTH_A_TOPIC;
                    if (topic.forgetIdleProducersEarly(wallMillis, nowNanos)) {
                        count.add(topic, (long) topic.crowdHeapBytes() - before);
                        thinned.add(topic);
                    }
                }
                counting.add(topic, topic.crowdHeapBytes());
            }
            return ++work[0] < TOPICS_PER_STEP;
        });
        thinned.forEach(store::replaceWith);
        nextHash = through + 1;
        if (through == Long.MAX_VALUE) {
            count = counting;
            recount = null;
        }
    }

    private boolean isShortOfRoom(Topic topic) {
        String tenant = count.tenantOf(topic);
        long held = count.heldBy(tenant);
        return !isLittle(held) && freeBytes() <= (tenant.equals(NOBODY) ? held / 2 : 2 * held);
    }

    private boolean isLittle(long heldBytes) {
        return heldBytes
                < memory.limitBytes() / ALLOWANCE / Math.max(MIN_PARTS_OF_THE_ALLOWANCE, count.byTenant.size());
    }

    private long freeBytes() {
        return ceilingBytes - state.topicHeapBytes();
    }

    private long highestCeiling() {
        return Math.max(memory.limitBytes(), state.topicHeapBytes() + memory.limitBytes() / ALLOWANCE);
    }
}
