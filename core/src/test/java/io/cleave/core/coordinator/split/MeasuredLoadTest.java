package io.cleave.core.coordinator.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.group.Group;
import io.cleave.core.load.Delivery;
import io.cleave.core.load.Load;
import io.cleave.core.load.LoadSample;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.log.ListWriter;
import io.cleave.core.node.serve.LoadReporter;
import io.cleave.core.node.serve.LoadSurveyor;
import io.cleave.core.node.state.LoadMeter;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.Slice;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** From an owner's meter to its reports and to the cut, at rates at which it keeps only a sample. */
class MeasuredLoadTest {
    private static final Incarnation SELF = new Incarnation(0, 1);
    private static final ByteBuffer PAYLOAD = ByteBuffer.allocate(1 << 20);

    private final OwnerState state = new OwnerState(SELF, ListWriter.log(1, new ArrayList<>()));
    private final LoadReporter reporter = new LoadReporter(state, 0);

    /** In hash order. */
    private final List<Topic> topics = IntStream.range(0, 4000)
            .mapToObj(i -> Topic.created((i % 4 == 0 ? "acme/" : "zenith/") + i))
            .sorted(Comparator.comparingLong(Topic::hash))
            .toList();

    private long nowNanos;
    private int turn;

    @BeforeEach
    void ownTheRing() {
        commit(new Change.Seed("test", 1));
        commit(new Change.PutPartition(new Partition(0, HashRange.ALL, SELF, 2, List.of())));
        topics.forEach(topic -> state.topics.put(topic, 0));
    }

    @Test
    void bytesInAQuarterOfTheTopicsAreSharedOut() {
        play(5, ms -> {
            appendEverywhere(20);
            append(topics.get(ms), 100_000);
        });
        assertThat(largerShare(Load::bytesIn)).isLessThan(0.55);
        assertThat(largerShare(Load::total)).isLessThan(0.6);
    }

    @Test
    void soAreReaders() {
        LoadReporter.Report report = play(5, ms -> {
            appendEverywhere(20);
            IntStream.range(0, 80)
                    .forEach(reader -> reporter.delivered(
                            List.of(new Delivery(topics.get(ms).hash(), 50))));
        });
        assertThat(largerShare(Load::reads)).isLessThan(0.55);
        assertThat(report.partitions().get(0).load())
                .isEqualTo(new Load(20_000, 20_000, 200_000, 4_000_000, 80_000, 0));
    }

    @Test
    void oneHugeRecordDoesNotDecideTheCut() {
        play(2, ms -> appendEverywhere(ms % 2));
        append(topics.get(5), 1 << 20);
        assertThat(largerShare(Load::appends)).isLessThan(0.55);
    }

    @Test
    void theHeaviestTopicsGroupsAndTenantsAreNamed() {
        for (String tenant : List.of("acme", "zenith")) {
            commit(new Change.PutToken(
                    new Token(tenant, Right.CLIENT, tenant, Scope.under(tenant + "/"), Quota.NONE, false, false)));
        }
        Group group = Group.created("audit");
        state.topics.put(group, 0);
        Topic clicks = Topic.created("clicks");
        state.topics.put(clicks, 0);
        LoadReporter.Report report = play(3, ms -> {
            appendEverywhere(40);
            append(clicks, 40_000);
            if (ms % 4 == 0) {
                meter().groupAsked(group.hash());
            }
        });
        assertThat(report.heaviest().topics()).map(NamedLoad::name).startsWith("clicks", "consumer group audit");
        assertThat(report.partitions().get(0).busiest().load().bytesIn()).isCloseTo(40e6, withinPercentage(10));
        assertThat(report.heaviest().tenants()).map(NamedLoad::name).containsExactly("zenith", "acme");
        assertThat(report.heaviest().tenants().get(0).load().appends()).isCloseTo(30_000, withinPercentage(20));
    }

    @Test
    void aSuddenFloodIsSampledAndStillAddsUp() {
        for (int hash = 0; hash < 1_000_000; hash++) {
            meter().delivered(new Delivery(hash, 1));
        }
        List<LoadSample.Share> shares = state.sample.endPeriod(1);
        assertThat(shares).hasSizeLessThan(6000);
        assertThat(shares.stream().mapToDouble(share -> share.load().reads()).sum())
                .isCloseTo(1e6, withinPercentage(15));
    }

    private LoadReporter.Report play(int seconds, IntConsumer eachMilli) {
        LoadReporter.Report report = LoadReporter.Report.NONE;
        for (int second = 0; second < seconds; second++) {
            for (int ms = 0; ms < 1000; ms++) {
                nowNanos += 1_000_000;
                state.sample.tick(nowNanos);
                eachMilli.accept(ms);
            }
            report = reporter.report(nowNanos);
        }
        return report;
    }

    private void appendEverywhere(int count) {
        for (int i = 0; i < count; i++) {
            turn = (turn + 1237) % topics.size();
            append(topics.get(turn), 10);
        }
    }

    private void append(Topic topic, int bytes) {
        meter().appended(new Append(
                topic.name(), topic.hash(), Append.NO_PRODUCER, 0, 0, 1, 0, PAYLOAD.slice(0, bytes)));
    }

    private double largerShare(ToDoubleFunction<Load> amount) {
        List<Slice> slices = new ArrayList<>();
        new LoadSurveyor(
                        new Address("asker", 1),
                        new Control.Survey(0, 0, HashRange.ALL),
                        state,
                        meter().lastReported(),
                        nowNanos)
                .step(Integer.MAX_VALUE, (to, answer) -> slices.addAll(((Control.Surveyed) answer).slices()));
        CutPlanner planner = new CutPlanner(HashRange.ALL, slices);
        double first =
                amount.applyAsDouble(planner.pieces(new Cut.ByLoad(2)).get(0).load())
                        / amount.applyAsDouble(planner.whole().load());
        return Math.max(first, 1 - first);
    }

    private LoadMeter meter() {
        return state.partitions().get(0).meter;
    }

    private void commit(Change change) {
        long version = state.table().version() + 1;
        state.follow(state.table().apply(new Commit(version, version, 0, 0, 0, "", "", List.of(change))), nowNanos);
    }
}
