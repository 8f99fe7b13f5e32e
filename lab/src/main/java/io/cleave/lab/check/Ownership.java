package io.cleave.lab.check;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord.SeenCommit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who was allowed to acknowledge appends to each hash, and when, worked out from the commits' plain data.
 *
 * <p>The moment of a commit isn't known exactly: it lies between the time that its writer stamped on it and the time
 * that the lab saw it. So a grant begins at the first and ends at the second, and doubt never makes a violation.
 */
final class Ownership {
    /** One incarnation's right to a stretch of hashes, either as its owner or as the source that hasn't sealed yet. */
    static final class Grant {
        final HashRange range;
        final Incarnation holder;
        final long epoch;
        final long from;
        long until = Long.MAX_VALUE;
        long endedBy;

        private Grant(HashRange range, Incarnation holder, long epoch, long from) {
            this.range = range;
            this.holder = holder;
            this.epoch = epoch;
            this.from = from;
        }

        private boolean isOpen() {
            return until == Long.MAX_VALUE;
        }

        private void end(SeenCommit seen) {
            until = seen.seenAt();
            endedBy = seen.commit().version();
        }
    }

    /** A stretch of hashes that no partition's edge has ever cut, and its grants, oldest first. */
    private record Stretch(HashRange range, List<Grant> grants) {}

    private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();
    private final Map<Integer, Incarnation> live = new HashMap<>();

    /** By the first hash of each stretch, the partition that it lies in now. */
    private final Map<Long, Partition> partitions = new TreeMap<>();

    private final long skew;

    Ownership(List<SeenCommit> commits, long skew) {
        this.skew = skew;
        NavigableSet<Long> edges = new TreeSet<>(List.of(Long.MIN_VALUE));
        commits.stream()
                .flatMap(seen -> changesOf(seen, Change.PutPartition.class))
                .forEach(put -> {
                    edges.add(put.partition().range().first());
                    edges.add(put.partition().range().last() + 1);
                });
        for (long first : edges) {
            Long next = edges.higher(first);
            stretches.put(
                    first,
                    new Stretch(new HashRange(first, next == null ? Long.MAX_VALUE : next - 1), new ArrayList<>()));
        }
        commits.forEach(this::follow);
    }

    static <C extends Change> Stream<C> changesOf(SeenCommit seen, Class<C> kind) {
        return seen.commit().changes().stream().filter(kind::isInstance).map(kind::cast);
    }

    /** Oldest first. */
    List<Grant> grantsOf(long hash) {
        return Objects.requireNonNull(stretches.floorEntry(hash)).getValue().grants();
    }

    /** The node that had been granted a hash last at that time, or -1. */
    static int ownerAt(long moment, List<Grant> grants) {
        for (int i = grants.size() - 1; i >= 0; i--) {
            if (grants.get(i).from <= moment && grants.get(i).holder.node() >= 0) {
                return grants.get(i).holder.node();
            }
        }
        return -1;
    }

    private void follow(SeenCommit seen) {
        changesOf(seen, Change.PutMember.class)
                .map(Change.PutMember::member)
                .forEach(member ->
                        live.put(member.info().id(), member.live() ? member.incarnation() : Incarnation.NONE));
        for (Partition partition : partitionsPutBy(seen)) {
            SortedMap<Long, Stretch> within = stretches.subMap(
                    partition.range().first(), true, partition.range().last(), true);
            for (Stretch stretch : within.values()) {
                route(stretch, partition, seen);
                partitions.put(stretch.range().first(), partition);
            }
        }
        Set<Incarnation> buried =
                changesOf(seen, Change.Bury.class).map(Change.Bury::incarnation).collect(Collectors.toSet());
        if (!buried.isEmpty()) {
            stretches.values().stream()
                    .flatMap(stretch -> stretch.grants().stream())
                    .filter(grant -> grant.isOpen() && buried.contains(grant.holder))
                    .forEach(grant -> grant.end(seen));
        }
    }

    /** Changes that name only an owner are worked out here again, so that a mistake in the server's reading of them shows. */
    private List<Partition> partitionsPutBy(SeenCommit seen) {
        List<Partition> put = changesOf(seen, Change.PutPartition.class)
                .map(Change.PutPartition::partition)
                .collect(Collectors.toCollection(ArrayList::new));
        Map<Incarnation, Incarnation> heirs = changesOf(seen, Change.PassAll.class)
                .collect(Collectors.toMap(Change.PassAll::owner, Change.PassAll::heir));
        Set<Incarnation> settling = changesOf(seen, Change.SettleAll.class)
                .map(Change.SettleAll::owner)
                .collect(Collectors.toSet());
        if (!heirs.isEmpty() || !settling.isEmpty()) {
            for (Partition was : new LinkedHashSet<>(partitions.values())) {
                Incarnation heir = heirs.get(was.owner());
                if (heir != null) {
                    put.add(was.passedTo(heir, seen.commit().ringVersion()));
                } else if (settling.contains(was.owner())) {
                    put.add(was.settled());
                }
            }
        }
        return put;
    }

    private void route(Stretch stretch, Partition partition, SeenCommit seen) {
        List<Grant> grants = stretch.grants();
        Grant owner = grants.isEmpty() ? null : grants.get(grants.size() - 1);
        boolean passed = owner == null || !owner.holder.equals(partition.owner());
        for (Grant grant : grants) {
            boolean named = !partition.lineage().isEmpty()
                    && partition.lineage().get(0).holder().equals(grant.holder);
            // A failed owner heads its heir's lineage too, but its log was closed before the route changed.
            boolean giving = named && (grant != owner || grant.holder.equals(live.get(grant.holder.node())));
            if (grant.isOpen() && !giving && (passed || grant != owner)) {
                grant.end(seen);
            }
        }
        if (passed) {
            long from = seen.commit().atMs() * LabClock.MILLISECOND - skew;
            grants.add(new Grant(stretch.range(), partition.owner(), partition.epoch(), Math.min(from, seen.seenAt())));
        }
    }
}
