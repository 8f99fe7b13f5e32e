package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A list has every topic that existed when it was asked for, once, and no name that nobody gave. */
class ListingTest {
    private static final int SEEDS = Integer.getInteger("sim.listing.seeds", 300);

    @Test
    void listsAreWholeThroughSplitsMergesMovesAndFaults() {
        LongStream.range(0, SEEDS).parallel().forEach(seed -> new FaultyRun(seed).run());
    }

    @Test
    void aListOf200000TopicsOn400NodesIsWhole() {
        ClusterShape shape = new ClusterShape(
                400,
                400,
                1,
                4096,
                1,
                Duration.ZERO,
                NodeSettings.of(Duration.ofMillis(1), Duration.ofHours(1)),
                new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(2), Duration.ofSeconds(5), 400));
        Cluster cluster = settled(new World(1, null), shape);
        List<String> topics = IntStream.range(0, 200_000).mapToObj(i -> "t" + i).toList();
        create(cluster, topics);

        ListPage page = listAtOnce(cluster, 200_000);

        assertThat(page.next()).isEmpty();
        assertThat(page.names().stream().sorted().toList())
                .isEqualTo(topics.stream().sorted().toList());
    }

    @Test
    void aListThatIsCutShortSaysWhy() {
        Cluster cluster = settled(new World(1, null), ClusterShape.plain());
        create(cluster, cluster.traffic.topics());
        int topics = cluster.traffic.topics().size();

        assertThat(listAtOnce(cluster, topics).next()).isEmpty();
        assertThat(listAtOnce(cluster, topics - 1)).matches(page -> page.next().isPresent() && !page.timedOut());

        cluster.coordinators.forEach(Host::crash);
        cluster.nodes.get(0).pause();
        assertThat(listAtOnce(cluster, topics)).matches(page -> page.next().isPresent() && page.timedOut());
    }

    @Test
    void excludedTopicsAreLeftOutAndDoNotCountAgainstTheLimit() {
        Cluster cluster = settled(new World(1, null), ClusterShape.plain());
        List<String> ordinary = List.of("a", "ship", "shipments", "z.shipment.1");
        create(cluster, ordinary);
        create(cluster, IntStream.range(0, 5000).mapToObj(i -> "shipment." + i).toList());

        ListPage page = listAtOnce(cluster, ordinary.size(), "other.", "shipment.");

        assertThat(page.next()).isEmpty();
        assertThat(page.names()).containsExactlyInAnyOrderElementsOf(ordinary);
    }

    private static Cluster settled(World world, ClusterShape shape) {
        Cluster cluster = new Cluster(world, shape);
        cluster.await("the ring is dealt out", cluster::isAtRest, Cluster.RECOVERY_BOUND);
        return cluster;
    }

    private static void create(Cluster cluster, List<String> topics) {
        cluster.world.runFor(SECOND);
        List<Outcome> outcomes = new ArrayList<>();
        topics.stream()
                .collect(Collectors.groupingBy(topic ->
                        cluster.store.table().routeOf(TopicNames.hash(topic)).node()))
                .forEach((owner, owned) -> cluster.nodes
                        .get(owner)
                        .call(broker -> Scenario.manageAll(broker, TopicAction.CREATE, owned, outcomes::addAll)));
        cluster.await("the topics are created", () -> outcomes.size() == topics.size(), Cluster.RECOVERY_BOUND);
        assertThat(new HashSet<>(outcomes)).containsExactly(Outcome.OK);
    }

    private static ListPage listAtOnce(Cluster cluster, int maxNames, String... excluded) {
        List<ListPage> answer = new ArrayList<>();
        new ListingHost(cluster, "lister" + cluster.world.now())
                .list(
                        new ListQuery("", ListQuery.START, maxNames, 64 << 20, Duration.ofSeconds(10))
                                .without(List.of(excluded)),
                        answer::add);
        cluster.await("the listing ends", () -> !answer.isEmpty(), Cluster.RECOVERY_BOUND);
        return answer.get(0);
    }

    /** New topics keep coming, so that a deposed owner's memory lacks some. */
    private static final class FaultyRun {
        private final World world;
        private final Cluster cluster;
        private final Producer creator;
        private boolean creating = true;
        private int wholeLists;

        FaultyRun(long seed) {
            world = new World(seed, null);
            cluster = settled(world, ClusterShape.draw(world));
            creator = new Producer(cluster, 100);
        }

        void run() {
            cluster.traffic.touchAll();
            createFrom(0);
            keepListing(new ListingHost(cluster, "lister0"), "");
            keepListing(new ListingHost(cluster, "lister1"), "new/1");
            Operator operator = new Operator(cluster, cluster.traffic.topics(), world.between(100 * MS, SECOND));
            cluster.wire.setWeather(BackgroundFaults.draw(world));
            cluster.nemesis.start(world.between(150 * MS, 1500 * MS));
            world.runFor(10 * SECOND);

            creating = false;
            operator.stop();
            cluster.heal();
            int before = wholeLists;
            cluster.await("lists are whole again", () -> wholeLists > before + 2, 2 * Cluster.RECOVERY_BOUND);
        }

        private void createFrom(int number) {
            if (creating) {
                creator.write(List.of("new/" + number));
                world.after(50 * MS, () -> createFrom(number + 1));
            }
        }

        private void keepListing(ListingHost host, String prefix) {
            Set<String> missing = cluster.history.topics().stream()
                    .filter(topic -> topic.startsWith(prefix) && cluster.history.knownEnd(topic) > 0)
                    .collect(Collectors.toCollection(HashSet::new));
            host.listAll(prefix, (int) world.between(5, 1000), names -> {
                missing.removeAll(names);
                world.require(missing.isEmpty(), () -> "a list lacks " + missing);
                names.forEach(name -> world.require(
                        name.startsWith(prefix) && cluster.history.covers(name), () -> "a list has " + name));
                wholeLists++;
                world.after(world.between(MS, 300 * MS), () -> keepListing(host, prefix));
            });
        }
    }
}
