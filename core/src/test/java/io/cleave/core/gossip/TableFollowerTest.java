package io.cleave.core.gossip;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.sim.BackgroundFaults;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.SimulatedNetwork;
import io.cleave.core.sim.World;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TableFollowerTest {
    private final World world = new World(1, null);
    private final SimulatedNetwork wire = new SimulatedNetwork(world);
    private final List<Gossiper> nodes = new ArrayList<>();
    private final List<SimulatedNetwork.Packet> sent = new ArrayList<>();
    private final Gossiper leader = new Gossiper("leader", Duration.ZERO);

    @Test
    void aChangeReachesFourHundredNodesOverFewLinks() {
        found(400, 16, Duration.ZERO);

        commit(List.of());

        assertThat(world.runUntil(this::allKnow, 100 * MS)).isTrue();
        assertThat(sent.stream()
                        .map(packet -> List.of(packet.from(), packet.to()))
                        .distinct())
                .hasSizeLessThanOrEqualTo(401 * 10);
    }

    @Test
    void aLongRunOfCommitsCostsALargeClusterFewRumours() {
        found(400, 16, Duration.ZERO);

        for (int i = 0; i < 100; i++) {
            commit(List.of());
            world.runFor(100 * MS);
        }

        assertThat(world.runUntil(this::allKnow, 5 * SECOND)).isTrue();
        assertThat(sent).hasSizeLessThan(401 * 10 * 25);
    }

    @Test
    void lostRumoursAndDeadNeighboursAreMadeUpFor() {
        found(60, 16, Duration.ZERO);
        for (int i = 0; i < 20; i++) {
            nodes.remove(world.random.nextInt(nodes.size())).crash();
        }
        wire.setWeather(new BackgroundFaults(0.7, 0.1, 0.1, 0, 20 * MS));

        for (int i = 0; i < 300; i++) {
            commit(List.of());
            world.runFor(10 * MS);
        }

        assertThat(world.runUntil(this::allKnow, 120 * SECOND)).isTrue();
    }

    @Test
    void aDelayHoldsRumoursBackUnevenlyAndForNoLongerInAll() {
        found(24, 16, Duration.ofSeconds(6));

        for (int i = 0; i < 4; i++) {
            commit(List.of());
            world.runFor(SECOND);
        }

        assertThat(nodes.stream().map(Gossiper::version).distinct()).hasSizeGreaterThanOrEqualTo(4);
        assertThat(world.runUntil(this::allKnow, 5 * SECOND)).isTrue();
    }

    @Test
    void aDelayDoesNotSlowAnAnswerToADirectQuestion() {
        found(24, 16, Duration.ofSeconds(6));
        commit(List.of());

        nodes.forEach(node -> node.follower.ask(leader.address()));

        assertThat(world.runUntil(this::allKnow, 5 * MS)).isTrue();
    }

    @Test
    void bug23_messagesStaySmallInAHugeRing() {
        found(8, 65_536, Duration.ZERO);

        commit(List.of(new Change.PutPartition(leader.follower.table().partitionOf(0))));
        world.runFor(3 * SECOND);

        assertThat(allKnow()).isTrue();
        assertThat(sent).allMatch(packet -> Formats.MESSAGE.encode(packet.message()).length < 100);
    }

    @Test
    void somebodyFarBehindGetsTheWholeTable() {
        found(3, 16, Duration.ZERO);
        wire.drop(packet -> true);
        for (int i = 0; i < 1000; i++) {
            commit(List.of());
        }

        wire.drop(packet -> false);

        assertThat(world.runUntil(this::allKnow, 10 * SECOND)).isTrue();
        assertThat(sent).anyMatch(packet -> packet.message() instanceof Gossip.WholeTable);
    }

    @Test
    void aThousandStartingNodesGetTheTableFromEachOther() {
        found(0, 16_384, Duration.ZERO);
        for (int i = 0; i < 300; i++) {
            commit(List.of());
        }
        for (int id = 0; id < 1000; id++) {
            nodes.add(new Gossiper("node" + id, Duration.ZERO));
        }

        nodes.forEach(node -> node.follower.ask(leader.address()));
        world.runFor(SECOND);
        assertThat(nodes).filteredOn(node -> node.version() == 0).hasSizeLessThan(50);
        // As a starting process does, once a second.
        nodes.forEach(node -> node.follower.ask(leader.address()));

        assertThat(world.runUntil(this::allKnow, SECOND)).isTrue();
        Map<Address, Long> tablesBySender = sent.stream()
                .filter(packet -> packet.message() instanceof Gossip.WholeTable)
                .collect(Collectors.groupingBy(SimulatedNetwork.Packet::from, Collectors.counting()));
        assertThat(tablesBySender.values()).allMatch(tables -> tables <= 50);
        assertThat(tablesBySender.values().stream().mapToLong(Long::longValue).sum())
                .isEqualTo(1000);
    }

    @Test
    void aCommitOfHalfALargeTableIsFetchedAsSuchAndFromManyNodes() {
        found(200, 16_384, Duration.ZERO);
        commit(leader.follower.table().partitions().stream()
                .limit(8192)
                .<Change>map(Change.PutPartition::new)
                .toList());

        nodes.forEach(node -> node.follower.ask(leader.address()));

        assertThat(world.runUntil(this::allKnow, 5 * SECOND)).isTrue();
        assertThat(sent).noneMatch(packet -> packet.message() instanceof Gossip.WholeTable);
        assertThat(sent)
                .filteredOn(packet -> packet.message() instanceof Gossip.Commits
                        && packet.from().equals(leader.address()))
                .hasSizeLessThan(40);
    }

    @Test
    void aQuietClusterNeedsOneTickASecond() {
        found(8, 16, Duration.ZERO);
        int before = nodes.get(0).ticks;

        world.runFor(10 * SECOND);

        assertThat(nodes.get(0).ticks - before).isBetween(9, 11);
    }

    @Test
    void anotherClustersTableIsNeverBelieved() {
        Table theirs = Table.UNSEEDED.apply(new Commit(1, 1, 1, 1, 0, "", "", List.of(new Change.Seed("theirs", 4))));

        leader.follower.receive(new Address("stranger", 1), new Gossip.WholeTable(theirs.snapshot()));

        assertThat(leader.version()).isZero();
    }

    private void found(int count, int partitions, Duration delay) {
        Address peer = leader.address();
        List<Change> changes = new ArrayList<>();
        changes.add(new Change.Seed("ours", partitions));
        changes.add(new Change.Lead(new Leader(1, "leader", peer, peer)));
        for (int id = 0; id < count; id++) {
            Gossiper node = new Gossiper("node" + id, delay);
            nodes.add(node);
            NodeInfo info = new NodeInfo(id, "machine", node.address(), node.address(), node.address());
            changes.add(new Change.PutMember(new Member(info, id, new Incarnation(id, 1), true, false)));
        }
        commit(changes);
        nodes.forEach(node -> node.follower.learn(leader.follower.table()));
        world.runFor(SECOND);
        sent.clear();
        wire.tap(sent::add);
    }

    private void commit(List<Change> changes) {
        Table before = leader.follower.table();
        Commit commit = new Commit(before.version() + 1, 1, 1, 1, leader.wallMillis(), "", "", changes);
        leader.follower.committed(before.apply(commit), commit);
    }

    private boolean allKnow() {
        return nodes.stream().allMatch(node -> node.version() == leader.version());
    }

    private final class Gossiper extends Host {
        final TableFollower follower;
        int ticks;

        Gossiper(String name, Duration delay) {
            super(TableFollowerTest.this.world, TableFollowerTest.this.wire, name);
            start();
            follower = new TableFollower(address(), this, this, world.random.split(), delay, "ours"::equals);
        }

        long version() {
            return follower.table().version();
        }

        @Override
        protected void boot() {
            every(TableFollower.TICK.toNanos(), () -> {
                if (follower.restNanos() == 0) {
                    ticks++;
                    follower.tick();
                }
            });
        }

        @Override
        protected void receive(Address from, Message message) {
            follower.receive(from, (Gossip) message);
        }
    }
}
