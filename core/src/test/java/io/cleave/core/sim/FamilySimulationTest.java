package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.node.Node;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A carrier and a feed together with retention, reclaiming, limits of size, compaction, trims, deletions, late and repeated
 * declarations, full disks, accepted losses and a group of the consumer protocol. {@link FamilyHistory} checks, and nothing may wait once the faults have ended.
 */
class FamilySimulationTest {
    @Test
    void onlyWhatWasDeliveredIsConfirmedWhateverElseIsInUse() throws IOException {
        Seeds.runAll(
                60,
                "mvn -pl core test -Dtest=FamilySimulationTest",
                (seed, trace) -> new Run(new World(seed, trace), false).play());
    }

    @Test
    void thatAlsoHoldsWhileEmptyMembersAreDeleted() throws IOException {
        Seeds.runAll(
                40,
                "mvn -pl core test -Dtest=FamilySimulationTest",
                (seed, trace) -> new Run(new World(seed, trace), true).play());
    }

    private static final class Run {
        private static final List<Class<?>> STALLED =
                List.of(Carried.Errands.class, Carried.Replies.class, Fed.Offers.class, Fed.Receipts.class);

        private final World world;
        private final Cluster cluster;
        private final boolean deletesMembers;
        private final boolean recordsExpire;
        private final Family family;
        private final FamilyHistory history;
        private final InsistentClient admin;
        private boolean isDeclared;
        private int replaysCompared;

        Run(World world, boolean deletesMembers) {
            this.deletesMembers = deletesMembers;
            this.world = world;
            cluster = new Cluster(
                    world,
                    (deletesMembers && world.chance(0.5)
                                    ? KeptSimulationTest.drawWithoutPacks(world)
                                    : ClusterShape.draw(world))
                            .foundedAt(FormatLevel.newest()));
            awaitRest();
            recordsExpire = deletesMembers || world.chance(0.4);
            cluster.fakeLogs()
                    .expiry
                    .start(
                            cluster,
                            recordsExpire ? Duration.ofMillis(world.between(3000, 10_000)) : Duration.ofHours(1));
            // A feed whose own records expire while their receipts are held up may repeat them.
            Map<TopicSetting, Long> lasting = Map.of(TopicSetting.FEED, 1L, TopicSetting.RETENTION_MS, 3_600_000L);
            family = new FeedClients(cluster, world.random.nextInt(1, 4), lasting).family;
            admin = new InsistentClient(cluster);
            history = new FamilyHistory(cluster);
        }

        void play() {
            List<String> names = Stream.concat(
                            FamilyHistory.members().stream(), Stream.of(FamilyHistory.CARRIER, FeedClients.FEED))
                    .map(PartitionRef::topic)
                    .toList();
            Operator operator = new Operator(cluster, names, world.between(500 * MS, 5 * SECOND));
            AssignedGroup readers = new AssignedGroup(
                    cluster, "readers", names.stream().distinct().toList(), 3);
            readers.changeChance = 0.03;
            if (world.chance(0.5)) {
                declare();
            }
            for (int episode = 0; episode < 5; episode++) {
                // Every node must hear of a declaration, so the random faults come after the last one.
                if (episode == 3) {
                    declare();
                    cluster.wire.setWeather(BackgroundFaults.draw(world));
                    cluster.nemesis.start(world.between(SECOND, 10 * SECOND));
                }
                playEpisode(episode < 3);
                replaysCompared += ReplayAudit.check(cluster);
            }
            operator.stop();
            cluster.heal();
            world.runFor(6 * SECOND);
            awaitRest();
            readers.changeChance = 0;
            readers.awaitCommits();
            readers.stop();
            if (world.chance(0.4)) {
                loseALog();
            }
            check();
        }

        private void playEpisode(boolean mayDeclare) {
            long reclaimAfterMs = world.chance(0.2) ? Retention.AUTOMATIC : world.between(1000, 3000);
            cluster.leader()
                    .request(
                            new OperatorRequest.SetRetention(null, null, reclaimAfterMs, false, "operator"),
                            answer -> {});
            stall();
            world.runFor(world.between(SECOND, 12 * SECOND));
            if (world.chance(0.3)) {
                cluster.fakeLogs().fillDisks();
            }
            if (mayDeclare && world.chance(0.5)) {
                declare();
            }
            trimAndDelete();
            world.runFor(world.between(MS, 2 * SECOND));
            cluster.fakeLogs().freeDisks();
            if (world.chance(0.7)) {
                NodeHost victim = cluster.hostOf(ownerOf(world.chance(0.5) ? FamilyHistory.CARRIER : FeedClients.FEED));
                cluster.nemesis.strike(Nemesis.Fault.KILL, victim, world.between(MS, 2 * SECOND));
            }
            cluster.wire.drop(packet -> false);
            world.runFor(world.between(2 * SECOND, 5 * SECOND));
            if (mayDeclare && world.chance(0.2)) {
                isDeclared = false;
                order(new OperatorRequest.RemoveFamily(family.prefix(), "operator"), table -> !hasFeed(table));
            }
        }

        /** Questions to members get through, so that batches are stored and then held up. */
        private void stall() {
            List<Class<?>> kinds =
                    STALLED.stream().filter(kind -> world.chance(0.5)).toList();
            cluster.wire.drop(packet -> kinds.contains(packet.message().getClass())
                    && !(packet.message() instanceof Carried.Errands message
                            && message.errands().stream()
                                    .allMatch(errand -> errand.pieces().isEmpty())));
        }

        private void trimAndDelete() {
            for (PartitionRef ref :
                    List.of(FamilyHistory.Kind.TRIMMED.ref(), FamilyHistory.CARRIER, FeedClients.FEED)) {
                if (world.chance(0.4)) {
                    admin.trim(ref, RecordDeletion.END);
                }
            }
            PartitionRef doomed = FamilyHistory.Kind.DELETED.ref();
            Set<Outcome> decided = Set.of(Outcome.OK, Outcome.NO_SUCH_TOPIC);
            admin.order(TopicOrder.of(TopicAction.CHECK, doomed), decided, found -> {
                if (found.outcome() == Outcome.OK) {
                    admin.order(
                            TopicOrder.of(
                                    TopicAction.DELETE,
                                    doomed.inLife(found.found().life())),
                            decided,
                            result -> {});
                }
            });
        }

        private void declare() {
            if (!isDeclared) {
                isDeclared = true;
                Long timeMs = deletesMembers ? Long.valueOf(world.between(1000, 2000)) : null;
                order(new OperatorRequest.AddFamily(family, timeMs, timeMs, true, "operator"), Run::hasFeed);
                Stream.of(
                                FamilyHistory.Kind.TRIMMED,
                                FamilyHistory.Kind.DELETED,
                                FamilyHistory.Kind.SHORT_LIVED,
                                FamilyHistory.Kind.SMALL)
                        .forEach(history::excuseWhatHasGone);
                if (recordsExpire) {
                    FamilyHistory.members().stream()
                            .filter(ref -> !ref.equals(FamilyHistory.Kind.KEPT.ref())
                                    && !ref.equals(FamilyHistory.Kind.TRIMMED.ref()))
                            .forEach(history::excuse);
                }
            }
        }

        private static boolean hasFeed(Table table) {
            return table.families().stream().anyMatch(each -> each.feed().isPresent());
        }

        /** The carrier and the feed's first partition stay, since nothing is delivered without them. */
        private void loseALog() {
            stall();
            world.runFor(world.between(MS, 3 * SECOND));
            Incarnation victim = ownerOf(world.any(FamilyHistory.members()));
            if (!victim.equals(ownerOf(FamilyHistory.CARRIER)) && !victim.equals(ownerOf(FeedClients.FEED))) {
                List<PartitionRef> lost = FamilyHistory.members().stream()
                        .filter(ref -> ownerOf(ref).equals(victim))
                        .toList();
                trimAndDelete();
                cluster.fakeLogs().losses.lose(victim.logId(), 0, Long.MAX_VALUE, cluster.store.table());
                cluster.audit.expectCalmFrom(world.now() + Cluster.RECOVERY_BOUND);
                cluster.nemesis.strike(Nemesis.Fault.KILL, cluster.hostOf(victim), SECOND);
                world.runFor(2 * SECOND);
                lost.forEach(history::excuse);
                history.lossWasAccepted();
                order(
                        new OperatorRequest.AcceptLoss(victim.node(), "operator"),
                        table -> Losses.firstSettingsVersion(table) > 0);
            }
            cluster.wire.drop(packet -> false);
            world.runFor(5 * SECOND);
        }

        private void check() {
            world.require(replaysCompared > 0, () -> "no replay was compared");
            history.stop();
            admin.awaitAnswers();
            List<FedRecord> feed = history.feed(family);
            for (int before = -1; before < feed.size(); feed = history.feed(family)) {
                before = feed.size();
                world.runFor(12 * SECOND);
            }
            feed.forEach(each -> world.trace(each::toString));
            history.checkMembers(recordsExpire);
            history.checkFeed(feed, recordsExpire);
            if (deletesMembers) {
                history.awaitDeletionOfCarriedMembers();
            }
            for (NodeHost host : cluster.nodes) {
                host.callNow(node -> world.require(((Node) node).feedTrouble().isEmpty(), ((Node) node)::feedTrouble));
            }
        }

        private void order(OperatorRequest request, Predicate<Table> isDone) {
            world.trace(() -> "ORDER " + request);
            for (int tries = 0; !cluster.nodes.stream().allMatch(node -> isDone.test(node.table())); tries++) {
                world.require(tries < 600, () -> "stuck: " + request);
                cluster.leader().request(request, answer -> {});
                world.runFor(50 * MS);
            }
        }

        private void awaitRest() {
            cluster.await("the ring is at rest", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        }

        private Incarnation ownerOf(PartitionRef ref) {
            return cluster.store.table().partitionOf(ref.hash()).owner();
        }
    }
}
