package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.PartitionLoads;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.table.Child;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses nodes for one decision, counting what they carry, what is on its way to them and what it has just given. */
public final class Placement {
    /** A full machine still gives a new thread some of its time. */
    private static final double MIN_IDLE_SHARE = 0.25;

    /** A node is given several partitions of guessed sizes at once only if they would fit at so many times those sizes. */
    private static final int MARGIN_FOR_SEVERAL_GUESSES = 4;

    /** For a single one, at a node that has begun to use its reserve. */
    private static final double MARGIN_FOR_ONE_GUESS = 1.5;

    /** In halves of a child's weight, beyond what a machine without spare CPU costs. */
    private static final int COST_OF_SLOWNESS = 3;

    /** An heir that is always slow counts as having so many times the load that it is to take. */
    private static final int COST_OF_A_SLOW_HEIR = 8;

    /** A node that causes waits for this share of the time is left alone where there is a choice. */
    private static final double UNSTEADY_FROM = 0.1;

    /** Both go by {@link SlowNodes#noiseOf}. */
    private static final double NOISY_FROM = 0.15;

    private static final double WEIGHT_OF_NOISE = 0.5;

    private static final int TIMES_THE_MEAN_TO_STAND_OUT = 3;

    /** For about so long after a node has joined, its JVM is still compiling. */
    private static final long COLD_MS = 30_000;

    private static final class Burden {
        double weight;
        long heapBytes;

        /** The part of those that is guessed. */
        long guessedBytes;
    }

    private final FailureDetector failureDetector;
    private final PartitionLoads loads;
    private final TableIndex index;
    private final List<Member> fit;
    private final Spares spares;

    /** Added up when it is first asked for, since a node that gets its own partitions back is compared with nobody. */
    private final Map<Incarnation, Burden> burdens = new HashMap<>();

    public Placement(TableIndex index, FailureDetector failureDetector, PartitionLoads loads) {
        this.failureDetector = failureDetector;
        this.loads = loads;
        this.index = index;
        spares = new Spares(index, failureDetector, loads.lastingRate());
        fit = index.table().members().stream()
                .filter(member -> failureDetector.isFit(member.incarnation()))
                .toList();

        for (Split split : index.openSplits()) {
            if (split.phase() == Phase.INTENT) {
                for (Child child : split.moving()) {
                    add(
                            child.destination(),
                            PartitionLoads.weight(loads.plannedFor(split, child).total(), child.topics()),
                            loads.heapBytesOfCopy(split, child));
                }
            }
        }
    }

    public double weightOf(Member member) {
        return burdenOf(member.incarnation()).weight;
    }

    public void give(Member member, double weight, long bytes) {
        add(member.incarnation(), weight, bytes);
    }

    public void give(Member member, Partition partition) {
        add(burdenOf(member.incarnation()), partition);
    }

    /** Where memory is short, a node gets one partition of unknown size at a time, and the next once it has measured that. */
    public boolean canInherit(Member member, Partition partition) {
        long bytes = loads.heapBytesOf(partition);
        long guessed = burdenOf(member.incarnation()).guessedBytes;
        if (loads.isMeasured(partition)) {
            return hasRoomWithReserve(member, bytes);
        }
        if (guessed > 0) {
            return hasRoomWithReserve(member, MARGIN_FOR_SEVERAL_GUESSES * (guessed + bytes) - guessed);
        }
        return hasRoomWithReserve(member, hasRoom(member, 0) ? bytes : (long) (MARGIN_FOR_ONE_GUESS * bytes));
    }

    /** Whether so many more bytes of topics would leave its reserve for failovers untouched. */
    public boolean hasRoom(Member member, long bytes) {
        return heapBytesOf(member) + bytes
                <= failureDetector.memoryOf(member.incarnation()).limitBytes();
    }

    /** How much of its limit it would have used with so many more bytes of topics. */
    public double memoryShareOf(Member member, long bytes) {
        return (double) (heapBytesOf(member) + bytes)
                / Math.max(1, failureDetector.memoryOf(member.incarnation()).limitBytes());
    }

    public boolean hasRoomWithReserve(Member member, long bytes) {
        return heapBytesOf(member) + bytes
                <= failureDetector.memoryOf(member.incarnation()).capacityBytes();
    }

    /** Fit nodes, the least loaded first. Retiring ones are offered only if there are no others. */
    public List<Member> lightestFirst() {
        return lightestFirst(fit);
    }

    private List<Member> lightestFirst(List<Member> candidates) {
        boolean allRetiring = candidates.stream().allMatch(failureDetector::isRetiring);
        return lowestFirst(
                candidates.stream().filter(member -> allRetiring || !failureDetector.isRetiring(member)),
                this::weightOf);
    }

    /**
     * The same nodes, for an heir. It has a backlog to work off with whatever cores its machine has to spare, so its
     * neighbours' load counts as much as its own, and both count for more on a machine that is busy for other reasons.
     * Nodes without the store are offered only if there are no others, since they can't begin until it is back.
     *
     * @param weight what it would take on, all of which would wait for a slow machine. Such machines are the emptiest
     */
    public List<Member> roomiestFirst(double weight) {
        Map<String, Double> meanByMachine = fit.stream()
                .collect(Collectors.groupingBy(
                        member -> member.info().machine(), Collectors.averagingDouble(this::weightOf)));
        List<Member> withStore = fit.stream()
                .filter(member -> !failureDetector.lacksStore(member.incarnation()))
                .toList();
        return lowestFirst(
                lightestFirst(withStore.isEmpty() ? fit : withStore).stream(),
                member -> (weightOf(member)
                                + meanByMachine.getOrDefault(member.info().machine(), 0.0)
                                + COST_OF_A_SLOW_HEIR * riskOf(member) * weight)
                        / Math.max(MIN_IDLE_SHARE, 1 - busyShareOf(member)));
    }

    /**
     * Where a child should go. A machine that has none of its siblings, and no other such load, is worth up to half the child's own weight,
     * since nodes on one machine share its disks and its network. So is sparing a follower, which would have to be replaced.
     * An idle machine is worth as much again, against one with no CPU to spare: a destination takes on thousands of appends a
     * second at once, and they wait whenever its threads wait for a core. A node whose code has been compiled is worth the child's whole weight.
     * One that causes waits is chosen only if each other node carries about twice that weight more.
     */
    public Optional<Member> destination(Member source, List<Member> siblings, double weight, long bytes) {
        return destination(source, siblings, weight, bytes, member -> true);
    }

    /** The same, for a load that may still grow, so that its weight says little. No node gets two children while another is worth one. */
    public Optional<Member> destinationApart(Member source, List<Member> siblings, double weight, long bytes) {
        return destination(source, siblings, weight, bytes, member -> !siblings.contains(member) && !isSlow(member))
                .or(() -> destination(
                        source, siblings, weight, bytes, member -> !siblings.contains(member) && isWorthAChild(member)))
                .or(() -> destination(source, siblings, weight, bytes));
    }

    /** A node that has only just turned slow may be busy with the copies of the very log that is to be split. */
    public boolean isWorthAChild(Member member) {
        return !isSlow(member) || recordOf(member) < UNSTEADY_FROM;
    }

    private Optional<Member> destination(
            Member source, List<Member> siblings, double weight, long bytes, Predicate<Member> among) {
        double standsOut = Math.max(
                weight / 2,
                TIMES_THE_MEAN_TO_STAND_OUT
                        * fit.stream().mapToDouble(this::weightOf).average().orElse(0));
        Set<String> taken = Stream.of(
                        Stream.of(source), siblings.stream(), fit.stream().filter(node -> weightOf(node) > standsOut))
                .flatMap(members -> members)
                .map(member -> member.info().machine())
                .collect(Collectors.toSet());
        Optional<Member> chosen = destinationsWithRoom(source, bytes)
                .filter(among)
                .min(Comparator.comparingDouble(member -> weightOf(member)
                        + weight
                                / 2
                                * (busyShareOf(member)
                                        + COST_OF_SLOWNESS * Math.max(riskOf(member), isUntried(member) ? 1 : 0)
                                        + (hasJustStarted(member) ? 2 : 0)
                                        + (taken.contains(member.info().machine()) || isFollower(member) ? 1 : 0))));
        chosen.ifPresent(member -> give(member, weight, bytes));
        return chosen;
    }

    /** Whether memory alone would keep {@link #destination} from finding one. */
    public boolean lacksMemory(Member source, long bytes) {
        return destinationsFrom(source).findAny().isPresent()
                && destinationsWithRoom(source, bytes).findAny().isEmpty();
    }

    private Stream<Member> destinationsFrom(Member source) {
        return fit.stream().filter(member -> !failureDetector.isRetiring(member) && member.id() != source.id());
    }

    /** A node that is being stopped would otherwise fail over, so its partitions may use the reserve. */
    private Stream<Member> destinationsWithRoom(Member source, long bytes) {
        boolean stopping = failureDetector.isLeaving(source.incarnation());
        return destinationsFrom(source)
                .filter(member -> stopping ? hasRoomWithReserve(member, bytes) : hasRoom(member, bytes));
    }

    /** A node that was emptied for being slow is the lightest of all, and may be quick only because it is idle. */
    private boolean isUntried(Member member) {
        return isUnsteady(member) && index.ownedBy(member.incarnation()).isEmpty();
    }

    private boolean hasJustStarted(Member member) {
        return failureDetector.writableForMs(member.incarnation()) < COLD_MS;
    }

    private boolean isFollower(Member member) {
        return !failureDetector.followedBy(member.incarnation()).equals(Incarnation.NONE);
    }

    public boolean isSpare(Member member) {
        return spares.contains(member.id());
    }

    /** Whether it causes waits at present. */
    public boolean isSlow(Member member) {
        return failureDetector.slowNodes.isSlow(member.id());
    }

    /** Whether it is slow, or has lately been so often that it is likely to be again. */
    public boolean isUnsteady(Member member) {
        return slownessOf(member) >= UNSTEADY_FROM;
    }

    /** Whether it has been slow, or nearly, for long enough to be worth replacing, even where that takes work. */
    public boolean staysSlow(Member member) {
        return (isSlow(member) && recordOf(member) >= UNSTEADY_FROM)
                || failureDetector.slowNodes.noiseOf(member.info().machine()) >= 1.5 * NOISY_FROM;
    }

    /** Whether it is unsteady, or its machine's waits have lately been well above the others', so that a hot partition shouldn't rely on it. */
    public boolean isRisky(Member member) {
        return isUnsteady(member)
                || failureDetector.slowNodes.noiseOf(member.info().machine()) >= NOISY_FROM;
    }

    /** It is about 1 for a node that is slow now, and also tells those apart that never are. */
    double riskOf(Member member) {
        double noise = failureDetector.slowNodes.likelyNoiseOf(member.info().machine());
        double quietest = failureDetector.slowNodes.leastNoise();
        return slownessOf(member) + WEIGHT_OF_NOISE * Math.max(0, noise - quietest);
    }

    /** It is 1 for a node that is slow now. */
    private double slownessOf(Member member) {
        return isSlow(member) ? 1 : recordOf(member);
    }

    private double recordOf(Member member) {
        return Math.max(
                failureDetector.slowNodes.slowShareOf(member.id()),
                failureDetector.machineHealth.unreliabilityOf(member.info().machine()));
    }

    /** A node that causes waits has nothing to spare, whatever its machine's counters say. */
    private double busyShareOf(Member member) {
        return Math.max(slownessOf(member), failureDetector.machineBusyOf(member.incarnation()));
    }

    private long heapBytesOf(Member member) {
        return burdenOf(member.incarnation()).heapBytes;
    }

    private void add(Incarnation to, double weight, long bytes) {
        Burden burden = burdenOf(to);
        burden.weight += weight;
        burden.heapBytes += bytes;
    }

    private void add(Burden burden, Partition partition) {
        long bytes = loads.heapBytesOf(partition);
        burden.weight += loads.weightOf(partition);
        burden.heapBytes += bytes;
        burden.guessedBytes += loads.isMeasured(partition) ? 0 : bytes;
    }

    private Burden burdenOf(Incarnation node) {
        return burdens.computeIfAbsent(node, absent -> {
            Burden burden = new Burden();
            burden.weight = spares.contains(node.node()) ? Spares.NOTIONAL_LOAD : 0;
            index.ownedBy(node).forEach(partition -> add(burden, partition));
            return burden;
        });
    }

    /** Works each score out once, and not for every comparison. */
    private static List<Member> lowestFirst(Stream<Member> members, ToDoubleFunction<Member> score) {
        record Scored(Member member, double score) {}
        return members.map(member -> new Scored(member, score.applyAsDouble(member)))
                .sorted(Comparator.comparingDouble(Scored::score))
                .map(Scored::member)
                .toList();
    }
}
