package io.cleave.core.node.serve;

import io.cleave.core.access.Scope;
import io.cleave.core.access.TenantPrefixes;
import io.cleave.core.access.Token;
import io.cleave.core.load.Delivery;
import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.LoadSample.Share;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingItem;
import io.cleave.core.table.Policy;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Puts what an owner's meters have counted into its heartbeats, about once a second. */
public final class LoadReporter {
    private static final long REPORT_NANOS = Duration.ofMillis(950).toNanos();
    private static final long BRISK_REPORT_NANOS = Duration.ofMillis(150).toNanos();

    /** A partition with this load that grows by this factor is reported at once, and its node reports briskly for a second. */
    private static final double LEAST_SURGE = 5000;

    private static final double SURGE_FACTOR = 1.25;
    private static final int HEAVIEST_NAMED = 5;
    private static final double HOT_TIMES_THE_MEAN = 1.5;
    private static final double HOT_SHARE = 0.75;
    private static final int MOST_HOT = 8;

    /** Finding a name misses the CPU's caches, so of a period's light topics only about so many stand for them all. */
    private static final int NAMES_LOOKED_UP = 200;

    public record Report(List<PartitionLoad> partitions, Heaviest heaviest) {
        public static final Report NONE = new Report(List.of(), Heaviest.NOBODY);
    }

    private record Tenants(List<Token> tokens, TenantPrefixes ofTopics, TenantPrefixes ofGroups) {
        Tenants(List<Token> tokens) {
            this(tokens, new TenantPrefixes(tokens, Scope::write), new TenantPrefixes(tokens, Scope::groups));
        }

        @Nullable
        String of(@Nullable RingItem item) {
            return item == null ? null : (item instanceof Topic ? ofTopics : ofGroups).tenantOf(item.name());
        }
    }

    private final OwnerState state;
    private Tenants tenants = new Tenants(List.of());
    private long reportedAtNanos;
    private long briskUntilNanos;
    private boolean wanted;

    public LoadReporter(OwnerState state, long nowNanos) {
        this.state = state;
        reportedAtNanos = nowNanos;
        briskUntilNanos = nowNanos;
    }

    public void delivered(List<Delivery> deliveries) {
        for (Delivery delivery : deliveries) {
            LocalPartition local = state.partitionOf(delivery.hash());
            if (local != null) {
                local.meter.delivered(delivery);
            }
        }
    }

    public void reportAtOnce() {
        wanted = true;
    }

    public boolean isDue(long nowNanos) {
        long passedNanos = nowNanos - reportedAtNanos;
        if (passedNanos >= BRISK_REPORT_NANOS && isSurging(nowNanos)) {
            briskUntilNanos = nowNanos + REPORT_NANOS;
        }
        boolean isBrisk = nowNanos - briskUntilNanos < 0 || isNearSplitLimit(nowNanos);
        return wanted || passedNanos >= (isBrisk ? BRISK_REPORT_NANOS : REPORT_NANOS);
    }

    /** The few partitions that have most of the node's load, or none if that is spread more evenly. */
    public List<HashRange> hotRanges(long nowNanos) {
        List<LocalPartition> served =
                state.partitions().stream().filter(LocalPartition::isServing).toList();
        ToDoubleFunction<LocalPartition> loadOf = local -> Math.max(
                local.meter.lastReported().total(), local.meter.soFar(nowNanos).total());
        double all = served.stream().mapToDouble(loadOf).sum();
        List<LocalPartition> hot = served.stream()
                .filter(local -> loadOf.applyAsDouble(local) > HOT_TIMES_THE_MEAN * all / served.size())
                .sorted(Comparator.comparingDouble(loadOf).reversed())
                .limit(MOST_HOT)
                .toList();
        return hot.stream().mapToDouble(loadOf).sum() < HOT_SHARE * all
                ? List.of()
                : hot.stream().map(local -> local.partition().range()).toList();
    }

    public Report report(long nowNanos) {
        List<Share> shares = state.sample.endPeriod(Math.max(1e-3, (nowNanos - reportedAtNanos) / 1e9));
        wanted = false;
        reportedAtNanos = nowNanos;
        HeaviestItems ofNode = new HeaviestItems(HEAVIEST_NAMED);
        Map<Long, Share> busiest = new HashMap<>();
        for (Share share : shares) {
            LocalPartition local = state.partitionOf(share.hash());
            if (local != null && local.isServing()) {
                ofNode.offer(share);
                busiest.merge(local.partition().id(), share, HeaviestItems.HEAVIER);
            }
        }
        List<PartitionLoad> partitions = state.partitions().stream()
                .filter(LocalPartition::isServing)
                .map(local -> report(local, busiest.get(local.partition().id()), nowNanos))
                .toList();
        return new Report(partitions, new Heaviest(ofNode.named(state.topics), heaviestTenants(shares)));
    }

    private PartitionLoad report(LocalPartition local, @Nullable Share busiest, long nowNanos) {
        HashRange range = local.partition().range();
        Load load = local.meter.report(nowNanos);
        RingItem item = busiest == null ? null : state.topics.item(busiest.hash());
        return new PartitionLoad(
                local.partition().id(),
                state.topics.count(range) - state.topics.tombstones(range),
                state.topics.groupCount(range),
                state.topics.heapBytes(range),
                load,
                busiest == null || item == null
                        ? NamedLoad.NONE
                        // In a quiet partition of a busy node, one draw can stand for more than there was.
                        : HeaviestItems.named(item, busiest.load().total() < load.total() ? busiest.load() : load));
    }

    private List<NamedLoad> heaviestTenants(List<Share> shares) {
        if (!tenants.tokens().equals(state.table().tokens())) {
            tenants = new Tenants(state.table().tokens());
        }
        if (tenants.tokens().isEmpty()) {
            return List.of();
        }
        double heavy =
                shares.stream().mapToDouble(share -> share.load().total()).sum() / NAMES_LOOKED_UP;
        int stride = 1 + shares.size() / NAMES_LOOKED_UP;
        List<NamedLoad> found = new ArrayList<>();
        int light = 0;
        for (Share share : shares) {
            int standsFor = share.load().total() >= heavy ? 1 : light++ % stride == 0 ? stride : 0;
            String tenant = standsFor == 0 ? null : tenants.of(state.topics.item(share.hash()));
            if (tenant != null) {
                found.add(new NamedLoad(tenant, share.load().times(standsFor)));
            }
        }
        return NamedLoad.heaviest(found.stream(), HEAVIEST_NAMED);
    }

    private boolean isSurging(long nowNanos) {
        return state.partitions().stream()
                .anyMatch(local -> local.meter.soFar(nowNanos).total()
                        > Math.max(
                                LEAST_SURGE,
                                SURGE_FACTOR * local.meter.lastReported().total()));
    }

    /** The policy must hear of a sharp rise while there is still time to split ahead of it. */
    private boolean isNearSplitLimit(long nowNanos) {
        int limit = state.table().policy().splitAbove();
        return limit > 0
                && state.partitions().stream()
                        .anyMatch(local -> Policy.heatOf(local.meter.soFar(nowNanos)) > limit / 2.0);
    }
}
