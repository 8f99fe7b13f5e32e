package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Disks are lost and given up, twice, among splits, reclaiming and the ordinary faults. {@link SurvivingTopic} checks. */
class LossSimulationTest {
    @Test
    void anAcceptedLossCostsOnlyTheRecordsThatLayInLostEntries() throws IOException {
        Seeds.runAll(
                100,
                "mvn -pl core test -Dtest=LossSimulationTest",
                (seed, trace) -> new Story(new World(seed, trace)).play());
    }

    @Test
    void aLogThatIsLostWholeCostsNoRecordThatItsTopicsHadBefore() throws IOException {
        Seeds.runAll(
                20,
                "mvn -pl core test -Dtest=LossSimulationTest",
                (seed, trace) -> new Story(new World(seed, trace)).loseAnHeirsLog());
    }

    @Test
    void partitionsThatGoWithTheirOwnerSoonAfterTheAcceptanceAreMadeAgain() throws IOException {
        Seeds.runAll(
                30,
                "mvn -pl core test -Dtest=LossSimulationTest",
                (seed, trace) -> new Story(new World(seed, trace), ClusterShape.plain()).loseALivingOwnersPartitions());
    }

    @Test
    void restoresLossesAndChangesOfRetentionInAnyOrderTakeNoKeptRecordThatWasLeft() throws IOException {
        Seeds.runAll(
                20,
                "mvn -pl core test -Dtest=LossSimulationTest#restores*",
                (seed, trace) -> new Story(new World(seed, trace)).mixProcedures());
    }

    @Test
    void restoresAndLossesAmongFaultsOfEveryKindTakeNoneEither() throws IOException {
        Seeds.runAll(
                10,
                "mvn -pl core test -Dtest=LossSimulationTest#restoresAnd*",
                (seed, trace) -> new Story(new World(seed, trace)).withStorms().mixProcedures());
    }

    @Test
    void aLossOrARestoreWhileOwnersRewriteWhatTheyServeTakesNoMore() throws IOException {
        // One partition, whose rewrite takes a few seconds.
        ClusterShape plain = ClusterShape.plain();
        NodeSettings slow = new NodeSettings(Duration.ofMillis(20), 16 << 10, Duration.ofSeconds(8), 1);
        ClusterShape shape = new ClusterShape(6, 6, 2, 1, 600, Duration.ZERO, slow, plain.patience()).withFollowers();
        Seeds.runAll(
                40,
                "mvn -pl core test -Dtest=LossSimulationTest#aLossOrARestore*",
                (seed, trace) -> new Story(new World(seed, trace), shape).strikeDuringRewrites());
    }

    @Test
    void restoresLossesAndFaultsTakeNoneWithoutPacks() throws IOException {
        Seeds.runAll(20, "mvn -pl core test -Dtest=LossSimulationTest#*Packs", (seed, trace) -> {
            World world = new World(seed, trace);
            Story story = new Story(world, KeptSimulationTest.drawWithoutPacks(world));
            if (seed % 2 == 0) {
                story.play();
            } else {
                story.withStorms().mixProcedures();
            }
        });
    }

    private static final class Story {
        private final World world;
        private final Cluster cluster;
        private final FakeLogs logs;
        private final List<SurvivingTopic> topics = new ArrayList<>();

        private Map<Long, Long> afterCreation = Map.of();
        private boolean hasStorms;

        Story(World world) {
            this(world, ClusterShape.draw(world));
        }

        Story(World world, ClusterShape shape) {
            this.world = world;
            cluster = new Cluster(
                    world,
                    shape.withLimits(shape.limits()
                            .withRewrites(KeptSimulationTest.tinyLimits(world)
                                    .withPacks(shape.limits().rewrites().packs()))));
            logs = cluster.fakeLogs();
        }

        Story withStorms() {
            hasStorms = true;
            return this;
        }

        void play() {
            awaitRest();
            boolean reclaims = world.chance(0.6);
            if (reclaims) {
                logs.expiry.start(cluster, Duration.ofMillis(world.between(1000, 8000)));
            }
            List<SurvivingTopic.Kind> kinds = List.of(
                    SurvivingTopic.Kind.LONG_LIVED,
                    SurvivingTopic.Kind.COMPACTED,
                    reclaims ? SurvivingTopic.Kind.LONG_LIVED : SurvivingTopic.Kind.ORDINARY);
            for (int i = 0; i < 3; i++) {
                topics.add(new SurvivingTopic(
                        cluster, "surviving/" + i + "/" + world.random.nextInt(1000), world.any(kinds)));
            }
            afterCreation = logs.durableEnds();
            for (int loss = 0; loss < 2; loss++) {
                moveAndKill();
                loseDisks(reclaims);
                topics.forEach(topic -> topic.setWriting(false));
                topics.forEach(SurvivingTopic::awaitWhole);
                topics.forEach(topic -> topic.setWriting(true));
                logs.expiry.setPaused(false);
            }
            cluster.wire.setWeather(BackgroundFaults.draw(world));
            cluster.nemesis.start(world.between(SECOND, 5 * SECOND));
            world.runFor(5 * SECOND);
            topics.forEach(topic -> topic.setWriting(false));
            cluster.restartEverything();
            int releases = logs.expiry.releases();
            cluster.await(
                    "rounds finish again",
                    () -> !reclaims || logs.expiry.releases() > releases + 1,
                    10 * Cluster.RECOVERY_BOUND);
            topics.forEach(SurvivingTopic::awaitWhole);
        }

        void mixProcedures() {
            awaitRest();
            logs.expiry.start(cluster, Duration.ofMillis(world.between(1000, 8000)));
            for (SurvivingTopic.Kind kind : List.of(SurvivingTopic.Kind.LONG_LIVED, SurvivingTopic.Kind.COMPACTED)) {
                topics.add(new SurvivingTopic(cluster, "surviving/" + kind + "/" + world.random.nextInt(1000), kind));
            }
            for (int procedure = 0; procedure < 3; procedure++) {
                changeRetention();
                moveAndKill();
                if (world.chance(0.6)) {
                    restoreNewestBackup();
                } else {
                    loseDisks(true);
                }
                topics.forEach(topic -> topic.setWriting(false));
                topics.forEach(SurvivingTopic::awaitWhole);
                topics.forEach(topic -> topic.setWriting(true));
                logs.expiry.setPaused(false);
            }
        }

        private void changeRetention() {
            long reclaimAfterMs = world.chance(0.5) ? Retention.AUTOMATIC : world.between(1000, 3000);
            cluster.leader()
                    .request(
                            new OperatorRequest.SetRetention(
                                    world.between(1000, 8000), null, reclaimAfterMs, true, "operator"),
                            answer -> {});
        }

        private void restoreNewestBackup() {
            storm();
            SimulatedBackup backup = new SimulatedBackup(cluster, topics);
            while (world.chance(0.5)) {
                world.runFor(world.between(SECOND, 6 * SECOND));
                backup = new SimulatedBackup(cluster, topics);
            }
            changeRetention();
            moveAndKill();
            world.runFor(world.between(SECOND, 15 * SECOND));
            backup.restore();
            storm();
            awaitRest();
        }

        void strikeDuringRewrites() {
            awaitRest();
            cluster.traffic.touchAll();
            cluster.await("every topic is written", cluster.traffic::isDrained, Cluster.RECOVERY_BOUND);
            for (int i = 0; i < 6; i++) {
                topics.add(new SurvivingTopic(cluster, "surviving/" + i, SurvivingTopic.Kind.ORDINARY));
            }
            afterCreation = logs.durableEnds();
            world.runFor(world.between(SECOND, 10 * SECOND));

            List<Incarnation> owners = new ArrayList<>(List.of(partition().owner()));
            do {
                if (partition().isSettled() && world.chance(0.5)) {
                    Split.Terms terms = new Split.Terms(0, false, Split.Terms.NO_NEIGHBOUR, "operator", "");
                    cluster.leader()
                            .request(new OperatorRequest.Move(partition().id(), List.of(), terms, false), answer -> {});
                } else {
                    cluster.nemesis.strike(Nemesis.Fault.KILL, topics.get(0).owner(), 10 * SECOND);
                }
                cluster.await(
                        "it has a new owner",
                        () -> !partition().owner().equals(owners.get(owners.size() - 1)),
                        Cluster.RECOVERY_BOUND);
                owners.add(partition().owner());
                world.runFor(world.between(100 * MS, 1500 * MS));
            } while (owners.size() < 4 && world.chance(0.4));

            if (world.chance(0.3)) {
                SimulatedBackup backup = new SimulatedBackup(cluster, topics);
                world.runFor(world.between(MS, 6 * SECOND));
                backup.restore();
            } else {
                loseEntriesOf(owners);
            }
            awaitRest();
            topics.forEach(topic -> topic.setWriting(false));
            topics.forEach(SurvivingTopic::awaitWhole);
        }

        /** The last owner dies with the disks, before or after it has finished. The first keeps a copy of each topic. */
        private void loseEntriesOf(List<Incarnation> owners) {
            NodeHost replaced = world.any(cluster.nodes.stream()
                    .filter(node -> owners.stream().noneMatch(owner -> owner.node() == node.id()))
                    .toList());
            cluster.nemesis.strike(Nemesis.Fault.KILL, replaced, 100 * MS);
            long joinedBefore = joinedAt(replaced);
            cluster.await("it is back", () -> joinedAt(replaced) > joinedBefore, Cluster.RECOVERY_BOUND);
            if (world.chance(0.3)) {
                cluster.await("it is settled", () -> partition().isSettled(), Cluster.RECOVERY_BOUND);
            }

            Table before = cluster.store.table();
            cluster.nemesis.strike(Nemesis.Fault.KILL, topics.get(0).owner(), SECOND);
            for (Incarnation owner : owners) {
                long end = Objects.requireNonNull(logs.durableEnds().get(owner.logId()));
                if (world.chance(0.5) && owner.equals(owners.get(0))) {
                    loseSome(owner.logId(), Objects.requireNonNull(afterCreation.get(owner.logId())), end);
                } else if (world.chance(0.6) && !owner.equals(owners.get(0))) {
                    loseSome(owner.logId(), 0, end);
                }
            }
            while (Losses.firstSettingsVersion(cluster.store.table()) == Losses.firstSettingsVersion(before)) {
                cluster.leader().request(new OperatorRequest.AcceptLoss(replaced.id(), "operator"), answer -> {});
                world.runFor(100 * MS);
            }
        }

        private Partition partition() {
            return cluster.store.table().partitions().get(0);
        }

        void loseAnHeirsLog() {
            awaitRest();
            SurvivingTopic topic = new SurvivingTopic(cluster, "inherited", SurvivingTopic.Kind.ORDINARY);
            topics.add(topic);
            moveAndKill();
            topic.setWriting(false);
            awaitRest();

            Incarnation heir = topic.owner().incarnation().orElseThrow();
            LongStream.range(0, Objects.requireNonNull(logs.durableEnds().get(heir.logId())))
                    .forEach(entry -> topic.excuseWhatLayIn(
                            logs.instant().readEntry(heir.logId(), entry).join()));
            cluster.nemesis.strike(Nemesis.Fault.KILL, topic.owner(), SECOND);
            logs.loseWhole(heir);

            awaitRest();
            topic.awaitWhole();
        }

        void loseALivingOwnersPartitions() {
            awaitRest();
            InsistentClient client = new InsistentClient(cluster);
            PartitionRef first = PartitionRef.named("wide");
            client.order(TopicOrder.of(TopicAction.CREATE, first, 16), Set.of(Outcome.ALREADY_EXISTS), result -> {});
            client.awaitAnswers();
            awaitRest();
            Table before = cluster.store.table();
            List<PartitionRef> partitions =
                    IntStream.range(0, 16).mapToObj(first::sibling).toList();
            Incarnation victim = world.any(partitions.stream()
                    .map(each -> before.partitionOf(each.hash()).owner())
                    .filter(owner ->
                            !owner.equals(before.partitionOf(first.hash()).owner()))
                    .toList());
            NodeHost replaced = world.any(cluster.nodes.stream()
                    .filter(node -> node.id() != victim.node())
                    .toList());
            cluster.nemesis.strike(Nemesis.Fault.KILL, replaced, 100 * MS);
            awaitRest();

            logs.losses.lose(
                    victim.logId(), 0, Objects.requireNonNull(logs.durableEnds().get(victim.logId())), before);
            while (Losses.firstSettingsVersion(cluster.store.table()) == Losses.firstSettingsVersion(before)) {
                cluster.leader().request(new OperatorRequest.AcceptLoss(replaced.id(), "operator"), answer -> {});
                world.runFor(10 * MS);
            }
            world.runFor(world.between(MS, world.chance(0.7) ? 100 * MS : 2 * SECOND));
            cluster.nemesis.strike(Nemesis.Fault.KILL, cluster.hostOf(victim), SECOND);
            awaitRest();

            partitions.forEach(each -> client.append(
                    new Append(each, false, Append.NO_PRODUCER, -1, -1, 1, 0, ByteBuffer.allocate(10)), result -> {}));
            client.awaitAnswers();
        }

        /** Returns while the last faults may still be under way. */
        private void storm() {
            while (hasStorms && world.chance(0.7)) {
                world.runFor(world.between(MS, SECOND));
                cluster.nemesis.strike(
                        world.any(List.of(Nemesis.Fault.values())),
                        world.any(cluster.hosts()),
                        world.between(100 * MS, 4 * SECOND));
            }
        }

        private void moveAndKill() {
            Operator operator = new Operator(
                    cluster,
                    topics.stream().map(topic -> topic.ref.topic()).toList(),
                    world.between(300 * MS, 2 * SECOND));
            storm();
            world.runFor(world.between(SECOND, 8 * SECOND));
            cluster.nemesis.strike(Nemesis.Fault.KILL, world.any(topics).owner(), SECOND);
            world.runFor(world.between(SECOND, 4 * SECOND));
            operator.stop();
            awaitRest();
        }

        /**
         * A topic's name and life are only in its whole copies, so the story leaves one of those in some log, and nothing expires
         * until the topics are mended.
         */
        private void loseDisks(boolean reclaims) {
            NodeHost replaced = world.any(cluster.nodes);
            cluster.nemesis.strike(Nemesis.Fault.KILL, replaced, 100 * MS);
            awaitRest();
            logs.expiry.setPaused(true);
            Map<Long, Long> withACopy = reclaims ? logs.durableEnds() : afterCreation;

            world.runFor(world.between(4 * SECOND, 8 * SECOND));

            Table before = cluster.store.table();
            NodeHost dying = world.chance(0.5) ? world.any(topics).owner() : null;
            logs.durableEnds().forEach((logId, end) -> {
                Incarnation writer = Incarnation.ofLog(logId);
                boolean dies = before.isLive(writer) && cluster.hostOf(writer).equals(dying);
                if (writer.joinedAt() < joinedAt(replaced) && (dies || world.chance(0.6))) {
                    loseSome(
                            logId,
                            Math.max(
                                    logs.expiry.firstKept(logId),
                                    (dies ? withACopy : afterCreation).getOrDefault(logId, 0L)),
                            end);
                }
            });
            if (dying != null) {
                cluster.nemesis.strike(Nemesis.Fault.KILL, dying, SECOND);
            }
            killAtFirstAcknowledgementAfter(before);
            while (Losses.firstSettingsVersion(cluster.store.table()) == Losses.firstSettingsVersion(before)) {
                cluster.leader().request(new OperatorRequest.AcceptLoss(replaced.id(), "operator"), answer -> {});
                world.runFor(100 * MS);
            }
            storm();
            cluster.await(
                    "every node has heard of the loss",
                    () -> cluster.nodes.stream()
                            .allMatch(node -> node.isRunning()
                                    && Losses.firstSettingsVersion(node.table()) > Losses.firstSettingsVersion(before)),
                    Cluster.RECOVERY_BOUND);
            awaitRest();
        }

        /** The entries lie after a checkpoint that began at {@code sparedFrom} or later. */
        private void loseSome(long logId, long sparedFrom, long end) {
            long earliest = LongStream.range(sparedFrom, end)
                            .filter(entry -> logs.replayFromAt(logId, entry) >= sparedFrom)
                            .findFirst()
                            .orElse(end)
                    + 1;
            if (earliest >= end) {
                return;
            }
            long from = world.random.nextLong(earliest, end);
            long to = world.chance(0.3) ? end : Math.max(from + 1, end - world.between(1, end - from + 1));
            world.trace(() ->
                    "log %s loses its entries %d to %d of %d".formatted(Incarnation.ofLog(logId), from, to - 1, end));
            logs.losses.lose(logId, from, to, cluster.store.table());
            LongStream.range(from, to)
                    .mapToObj(entry -> logs.instant().readEntry(logId, entry).join())
                    .forEach(entry -> topics.forEach(topic -> topic.excuseWhatLayIn(entry)));
        }

        private void killAtFirstAcknowledgementAfter(Table before) {
            SurvivingTopic watched = world.any(topics);
            watched.onAcknowledged = (node, table) -> {
                if (Losses.firstSettingsVersion(table) > Losses.firstSettingsVersion(before)) {
                    watched.onAcknowledged = (later, itsTable) -> {};
                    Incarnation writer = node.incarnation().orElseThrow();
                    long last = Objects.requireNonNull(logs.durableEnds().get(writer.logId())) - 1;
                    world.require(
                            logs.replayFromAt(writer.logId(), last) >= logs.losses.endIn(writer.logId()),
                            () -> node + " acknowledges a record, though its heir would need lost entries");
                    world.after(0, () -> cluster.nemesis.strike(Nemesis.Fault.KILL, node, SECOND));
                }
            };
        }

        private long joinedAt(NodeHost node) {
            return Objects.requireNonNull(cluster.store.table().member(node.id()))
                    .incarnation()
                    .joinedAt();
        }

        private void awaitRest() {
            world.runFor(2 * SECOND);
            cluster.await("the cluster is at rest", cluster::isAtRest, 2 * Cluster.RECOVERY_BOUND);
        }
    }
}
