package io.cleave.server.listing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.group.GroupState;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.listing.GroupListDuty;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three nodes with a third of the ring each, and enough groups that a third takes several pages. */
class GroupSharesTest implements Clock {
    private static final List<String> GROUPS =
            IntStream.range(0, 1200).mapToObj(i -> "g".repeat(800) + i).toList();

    private static final long CLIENT = 7;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final Map<Integer, GroupShares> nodes = new HashMap<>();
    private final Set<Integer> silent = new HashSet<>();
    private final Map<Integer, Table> lagging = new HashMap<>();
    private Table table = Table.UNSEEDED;
    private long nanos;
    private int messages;
    private int looks;
    private boolean dropsPromises;

    GroupSharesTest() {
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", at(9), at(9))));
        commit(IntStream.range(0, 3)
                .boxed()
                .flatMap(node -> Stream.of(
                        new Change.PutMember(new Member(
                                new NodeInfo(node, "", at(node), at(node), at(node)),
                                0,
                                new Incarnation(node, 2),
                                true,
                                false)),
                        given(node, node)))
                .toArray(Change[]::new));
        IntStream.range(0, 3).forEach(this::start);
        pass(GroupListDuty.OLDEST_METADATA.plusSeconds(1));
    }

    @Test
    void theLowestNodeGivesEveryGroupAndTheOthersNone_inAnyOrder() {
        assertThat(share(2)).contains(List.of());
        assertThat(messages).as("a question to the lister, and its answer").isEqualTo(2);
        assertWhole(share(0));
        assertThat(share(1)).contains(List.of());
    }

    @Test
    void noMoveBetweenTwoAnswersHidesOrRepeatsAGroup_howeverSlowTheClient() {
        for (int earlier = 0; earlier < 3; earlier++) {
            var first = share(earlier);
            commit(given((earlier + 1) % 3, earlier));
            pass(Duration.ofHours(1));
            var second = share((earlier + 1) % 3);
            commit(given((earlier + 2) % 3, (earlier + 1) % 3));

            assertWhole(first, second, share((earlier + 2) % 3));
        }
    }

    @Test
    void aRangeThatMovesWhileTheListIsGatheredIsAskedForAgain() {
        lagging.put(0, table);
        commit(given(1, 2));
        var answers = ask(0);
        assertThat(answers).isEmpty();

        lagging.clear();

        assertWhole(await(answers));
    }

    /** A stock client asks again only the node that didn't answer. */
    @Test
    void aListerThatRestartsBeforeItHasAnsweredStillGivesEveryGroup() {
        var first = share(1);
        var second = share(2);
        evict(0, 1);
        pass(Duration.ofHours(1));
        bringBack(0);

        assertWhole(first, second, share(0));
    }

    @Test
    void aClientThatHeardOfTheNodesWhileTheListerWasDownGetsEveryGroup() {
        evict(0, 1);
        assertWhole(share(2), share(1));
        bringBack(0);
        pass(Duration.ofMinutes(10));
        assertWhole(share(2), share(1));

        start(1);
        assertWhole(share(2), share(1));
    }

    /** The client has since heard of the nodes, while the lister was evicted. */
    @Test
    void aCallFromBeforeTheListersShortAbsenceExcusesNobody() {
        assertWhole(share(0), share(1), share(2));
        evict(0, 1);
        GroupShares paused = nodes.get(0);
        bringBack(0);
        nodes.put(0, paused);

        assertWhole(share(1), share(2));
    }

    @Test
    void anOwnerGoesThroughItsGroupsOnceForAllPagesOfAList_andAgainForTheNextList() {
        assertWhole(share(0));
        assertThat(looks).isEqualTo(3);

        assertWhole(share(0));
        assertThat(looks).isEqualTo(6);
    }

    @Test
    void aClientThatDoesNotKnowOfTheListerIsNotTakenForItsTwinWhoseCallIsOver() {
        evict(0, 1);
        bringBack(0);
        assertWhole(share(0), share(1), share(2));

        assertWhole(share(1), share(2));
    }

    @Test
    void norForATwinInTheMiddleOfItsCall() {
        evict(0, 1);
        bringBack(0);
        assertWhole(share(0));

        var first = ask(1);
        var second = ask(2);
        pass(Duration.ofMillis(200));
        await(ask(1));

        assertWhole(await(first), await(second));
    }

    @Test
    void twinsThatBothKnowOfTheListerGetNoGroupTwice() {
        evict(0, 1);
        bringBack(0);

        var first = List.of(ask(0), ask(1), ask(2));
        var second = List.of(ask(1), ask(2), ask(0));

        for (var shares : List.of(first, second)) {
            assertWhole(await(shares.get(0)), await(shares.get(1)), await(shares.get(2)));
        }
    }

    @Test
    void norForATwinThatStallsAfterAskingTheLister() {
        evict(0, 1);
        bringBack(0);
        assertWhole(share(0));

        int listed = joined(share(1), share(2)).size();

        KnownBug.stillShows("twin-shortens-group-list", () -> assertThat(listed).isEqualTo(GROUPS.size()));
    }

    /** The others can't tell it from a client that doesn't know of the lister. */
    @Test
    void aClientThatAsksTheReturnedListerLastGetsNoGroupTwice() {
        evict(0, 1);
        bringBack(0);

        List<String> listed = joined(share(1), share(2), share(0));

        assertThat(Set.copyOf(listed)).hasSameSizeAs(GROUPS);
        KnownBug.stillShows(
                "twin-shortens-group-list", () -> assertThat(listed.size()).isEqualTo(GROUPS.size()));
    }

    @Test
    void aClientThatKnowsOfTheListersReturnGetsNoGroupTwice() {
        evict(0, 1);
        bringBack(0);

        var together = ask(1);
        pass(Duration.ofMillis(200));

        assertWhole(share(0), await(together), share(2));
    }

    @Test
    void aClientThatKnowsOfAnEvictionBeforeTheNextListerDoesGetsEveryGroup() {
        lagging.put(0, table);
        lagging.put(1, table);
        evict(0, 2);

        assertWhole(share(1), share(2));
    }

    /** The client heard of the nodes while node 0 was evicted. Node 1 has heard neither of that nor of its return. */
    @Test
    void aNextListerThatHasMissedTheListersAbsenceGivesEveryGroup() {
        lagging.put(1, table);
        evict(0, 2);
        bringBack(0);

        var first = ask(1);
        var second = ask(2);
        lagging.clear();

        assertWhole(await(first), await(second));
    }

    @Test
    void aSilentOwnerFailsTheListAndNotTheNext() {
        silent.add(2);
        assertThat(share(0)).isEmpty();

        silent.clear();
        assertWhole(share(0), share(1), share(2));
    }

    @Test
    void aListWaitsForAFailover_alsoTheListers() {
        silent.add(0);
        var first = ask(1);
        var second = ask(2);
        pass(Duration.ofMillis(1500));

        evict(0, 2);

        assertWhole(await(first), await(second));
    }

    /** librdkafka keeps only the outcome of the last answer. */
    @Test
    void anAnswerThatFollowsTheListersFailureHasEveryGroup() {
        silent.add(2);
        assertThat(share(0)).isEmpty();
        silent.clear();

        assertWhole(share(1));
    }

    @Test
    void soHasOneThatFollowsItsDeath_ifItsSuccessorHasGivenNothing() {
        var early = share(1);
        evict(0, 1);

        assertWhole(early, share(2));
    }

    @Test
    void aListerOfAnEarlierReleaseIsNotReliedOn() {
        dropsPromises = true;

        assertWhole(share(1));
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    private void start(int node) {
        nodes.put(
                node,
                new GroupShares(
                        node,
                        answer -> answer.accept(Optional.of(heldBy(node))),
                        (to, message) -> {
                            messages++;
                            if (!silent.contains(to.port())
                                    && !(dropsPromises && message instanceof Directory.WillYouList)) {
                                requireNonNull(nodes.get(to.port())).receive(at(node), (Directory) message);
                            }
                        },
                        this,
                        () -> lagging.getOrDefault(node, table),
                        channel.eventLoop()));
        requireNonNull(nodes.get(node)).tableChanged();
    }

    private GroupList heldBy(int node) {
        looks++;
        List<HashRange> served = lagging.getOrDefault(node, table).partitions().stream()
                .filter(partition -> partition.owner().node() == node)
                .map(Partition::range)
                .toList();
        List<Summary> groups = GROUPS.stream()
                .filter(id -> served.stream().anyMatch(range -> range.contains(GroupIds.hash(id))))
                .map(id -> new Summary(id, GroupState.EMPTY, "", 0, false))
                .toList();
        return new GroupList(groups, served);
    }

    private Change given(int third, int node) {
        return new Change.PutPartition(new Partition(
                third, HashRange.evenShare(third, 3), new Incarnation(node, 2), table.version() + 1, List.of()));
    }

    private void commit(Change... changes) {
        long version = table.version() + 1;
        table = table.apply(new Commit(version, version, 1, version, 0, "", "", List.of(changes)));
        nodes.values().forEach(GroupShares::tableChanged);
    }

    private void evict(int node, int heir) {
        commit(new Change.PutMember(requireNonNull(table.member(node)).evicted()), given(node, heir));
    }

    private void bringBack(int node) {
        NodeInfo info = requireNonNull(table.member(node)).info();
        start(node);
        commit(new Change.PutMember(new Member(info, 0, new Incarnation(node, table.version() + 1), true, false)));
    }

    private Optional<List<Summary>> share(int node) {
        return await(ask(node));
    }

    private List<Optional<List<Summary>>> ask(int node) {
        List<Optional<List<Summary>>> answers = new ArrayList<>();
        requireNonNull(nodes.get(node)).find(CLIENT, () -> false, answers::add);
        channel.runPendingTasks();
        return answers;
    }

    private Optional<List<Summary>> await(List<Optional<List<Summary>>> answers) {
        for (int step = 0; step < 1000 && answers.isEmpty(); step++) {
            pass(Duration.ofMillis(25));
        }
        assertThat(answers).hasSize(1);
        return answers.get(0);
    }

    private static void assertWhole(Optional<?>... shares) {
        assertThat(joined(shares).stream()
                        .sorted()
                        .toList()
                        .equals(GROUPS.stream().sorted().toList()))
                .as("%d groups are each listed once", joined(shares).size())
                .isTrue();
    }

    private void pass(Duration time) {
        nanos += time.toNanos();
        channel.advanceTimeBy(time.toNanos(), TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
    }

    private static List<String> joined(Optional<?>... lists) {
        return Stream.of(lists)
                .flatMap(list -> ((List<?>) list.orElseThrow()).stream())
                .map(group -> ((Summary) group).id())
                .toList();
    }

    private static Address at(int node) {
        return new Address("here", node);
    }
}
