package io.cleave.core.coordinator.membership;

import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.ClusterWaits.Cause;
import io.cleave.core.metrics.ClusterWaits.Culprit;
import io.cleave.core.metrics.Strain;
import io.cleave.core.metrics.Timings;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Which nodes cause waits at present, by what all have reported. Operators are shown them, and every node is told. */
public final class SlowNodes {
    private static final long JUDGE_EVERY_MS = 100;

    /** So that the answer doesn't flap, a node stays slow until it has been under this much slowness for a while. */
    private static final double STILL_SLOW = 0.6;

    private static final long WELL_FOR_MS = 1000;

    /** Only those who use a node can see that its network is slow, and they leave it. */
    private static final long UNSEEN_FOR_MS = 10_000;

    /** The machines that were recorded were slow again and again, or hardly ever. */
    private static final double REMEMBERED_MS = 60_000;

    private static final double FORGOTTEN_SHARE = 0.005;

    private static final double NOISE_REMEMBERED_MS = 20_000;
    private static final double RECENT_MS = 4000;
    private static final double PRESENT_MS = 500;

    /** So that one long stop doesn't outweigh all else. */
    private static final double MOST_NOISE = 2;

    private record Heard(Timings timings, long at) {}

    private record Spell(long since, long lastAt, double slowness, Blame.Measure reason) {}

    private final TermClock time;
    private final long overdueMs;
    private final Map<Incarnation, Heard> heard = new HashMap<>();
    private final Map<Integer, Double> slowShares = new HashMap<>();
    private final MachineNoise noise = new MachineNoise(NOISE_REMEMBERED_MS);
    private final MachineNoise recentNoise = new MachineNoise(RECENT_MS);
    private Map<Incarnation, Spell> spells = Map.of();
    private final MachineNoise presentNoise = new MachineNoise(PRESENT_MS);
    private List<Integer> slow = List.of();
    private ClusterWaits waits = ClusterWaits.UNKNOWN;
    private long judgedAt;

    SlowNodes(TermClock time, long timeoutMs) {
        this.time = time;
        overdueMs = 3 * Control.LookAt.heartbeatMsFor(timeoutMs) / 2;
    }

    void heard(Control.Heartbeat heartbeat) {
        heard.put(heartbeat.from(), new Heard(heartbeat.timings(), time.now()));
    }

    /** Whether the node causes waits, or at least half of its machine's nodes do. */
    public boolean isSlow(int node) {
        return Collections.binarySearch(slow, node) >= 0;
    }

    /** About how much of the last minute {@link #isSlow} was true of it, from 0 to 1. */
    public double slowShareOf(int node) {
        return slowShares.getOrDefault(node, 0.0);
    }

    /**
     * How much nearer to being slow the machine has lately been than the median one, where 1 is the whole way from no waits at all. It
     * ranks the machines that are never named, and is below 0 for the quickest.
     */
    public double noiseOf(String machine) {
        return noise.of(machine);
    }

    /** The same, over the last few seconds only, and no more than goes on now. */
    public double lastingNoiseOf(String machine) {
        return Math.min(recentNoise.of(machine), presentNoise.of(machine));
    }

    /** The same, or that of the last few seconds if those were worse. */
    public double likelyNoiseOf(String machine) {
        return Math.max(noise.of(machine), recentNoise.of(machine));
    }

    /** The {@link #noiseOf} the quickest machine. */
    double leastNoise() {
        return noise.ofTheQuietest();
    }

    /** Whether its writers have been coming through relays. */
    public boolean hasRelays(Incarnation node) {
        Heard last = heard.get(node);
        return last != null && !last.timings().relays().isEmpty();
    }

    public Strain strainOf(Incarnation node) {
        Heard last = heard.get(node);
        return last == null ? Strain.UNKNOWN : last.timings().strain();
    }

    /**
     * Why the node itself was slow when it was last judged, if it was. {@link #isSlow} goes on for a while after that.
     *
     * @param least see {@link io.cleave.core.metrics.Slowness#of}
     */
    public Optional<Cause> presentCauseOf(Incarnation node, double least) {
        return Optional.ofNullable(spells.get(node))
                .filter(spell -> spell.lastAt() == judgedAt && spell.slowness() >= least)
                .map(spell -> spell.reason().cause());
    }

    /** All of which {@link #isSlow} is true, in order. */
    public List<Integer> all() {
        return slow;
    }

    public ClusterWaits waits() {
        return waits;
    }

    public void tick(Table table) {
        if (time.since(judgedAt) < JUDGE_EVERY_MS) {
            return;
        }
        remember(Math.min(1, time.since(judgedAt) / REMEMBERED_MS));
        long passedMs = time.since(judgedAt);
        judgedAt = time.now();
        heard.keySet().removeIf(node -> !table.isLive(node));
        Map<Integer, Blame.Report> reports = new TreeMap<>();
        heard.forEach((node, last) -> reports.put(
                node.node(),
                new Blame.Report(
                        memberOf(node.node(), table).info(), last.timings(), time.since(last.at()) > overdueMs)));
        Blame blame = new Blame(reports);
        Map<Incarnation, Spell> lasting = new HashMap<>();
        List<ClusterWaits.OfNode> nodes = new ArrayList<>();
        Map<String, DoubleSummaryStatistics> noises = new HashMap<>();
        reports.forEach((id, report) -> {
            Blame.Verdict verdict = blame.on(report);
            noises.computeIfAbsent(report.node().machine(), first -> new DoubleSummaryStatistics())
                    .accept(Math.min(MOST_NOISE, verdict.slowness()));
            judge(memberOf(id, table).incarnation(), verdict, blame.lagMicros(id) > 0, lasting);
            nodes.add(new ClusterWaits.OfNode(
                    id, report.node().machine(), report.timings().stages(), blame.lagMicros(id)));
        });
        spells = lasting;
        noise.add(noises, passedMs);
        recentNoise.add(noises, passedMs);
        presentNoise.add(noises, passedMs);
        waits = new ClusterWaits(blame.usual(), nameCulprits(table), nodes);
    }

    private void remember(double weight) {
        slowShares.replaceAll((node, share) -> share * (1 - weight));
        slow.forEach(node -> slowShares.merge(node, weight, Double::sum));
        slowShares.entrySet().removeIf(share -> share.getValue() < FORGOTTEN_SHARE && !isSlow(share.getKey()));
    }

    private void judge(Incarnation node, Blame.Verdict verdict, boolean isUsed, Map<Incarnation, Spell> lasting) {
        Spell earlier = spells.get(node);
        if (verdict.slowness() >= (earlier == null ? 1 : STILL_SLOW)) {
            lasting.put(
                    node,
                    new Spell(
                            earlier == null ? time.now() : earlier.since(),
                            time.now(),
                            verdict.slowness(),
                            earlier != null && verdict.slowness() < 1 ? earlier.reason() : verdict.reason()));
        } else if (earlier != null) {
            boolean isUnseen = earlier.reason().cause() == Cause.NETWORK && !isUsed;
            if (time.since(earlier.lastAt()) < (isUnseen ? UNSEEN_FOR_MS : WELL_FOR_MS)) {
                lasting.put(node, earlier);
            }
        }
    }

    private List<Culprit> nameCulprits(Table table) {
        if (spells.isEmpty()) {
            slow = List.of();
            return List.of();
        }
        Set<Integer> avoided = new TreeSet<>();
        List<Culprit> culprits = new ArrayList<>();
        Map<String, List<Member>> machines = table.members().stream()
                .filter(Member::live)
                .collect(Collectors.groupingBy(member -> member.info().machine(), TreeMap::new, Collectors.toList()));
        machines.forEach((machine, members) -> {
            List<Member> struck = members.stream()
                    .filter(member -> spells.containsKey(member.incarnation()))
                    .toList();
            boolean whole = struck.size() > 1 ? 2 * struck.size() >= members.size() : struck.size() == members.size();
            (whole ? members : struck).forEach(member -> avoided.add(member.id()));
            struck.stream()
                    .collect(Collectors.groupingBy(
                            member -> spellOf(member).reason().cause(), TreeMap::new, Collectors.toList()))
                    .forEach((cause, alike) -> culprits.add(culpritOf(alike, whole)));
        });
        slow = List.copyOf(avoided);
        culprits.sort(Comparator.comparingLong(culprit -> culprit.usualMicros() - culprit.waitMicros()));
        return culprits;
    }

    private Culprit culpritOf(List<Member> alike, boolean wholeMachine) {
        NodeInfo first = alike.get(0).info();
        List<Spell> theirs = alike.stream().map(this::spellOf).toList();
        Blame.Measure worst = Collections.max(
                theirs.stream().map(Spell::reason).toList(), Comparator.comparingLong(Blame.Measure::micros));
        return new Culprit(
                first.machine(),
                alike.stream().map(Member::id).toList(),
                wholeMachine,
                worst.cause(),
                worst.micros(),
                worst.usualMicros(),
                time.since(theirs.stream().mapToLong(Spell::since).min().orElseThrow()));
    }

    private Spell spellOf(Member member) {
        return Objects.requireNonNull(spells.get(member.incarnation()));
    }

    private static Member memberOf(int node, Table table) {
        return Objects.requireNonNull(table.member(node));
    }
}
