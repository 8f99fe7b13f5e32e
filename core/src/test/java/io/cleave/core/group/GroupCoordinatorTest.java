package io.cleave.core.group;

import static io.cleave.core.group.GroupError.COORDINATOR_NOT_AVAILABLE;
import static io.cleave.core.group.GroupError.FENCED_INSTANCE_ID;
import static io.cleave.core.group.GroupError.GROUP_MAX_SIZE_REACHED;
import static io.cleave.core.group.GroupError.ILLEGAL_GENERATION;
import static io.cleave.core.group.GroupError.INCONSISTENT_GROUP_PROTOCOL;
import static io.cleave.core.group.GroupError.INVALID_REQUEST;
import static io.cleave.core.group.GroupError.NONE;
import static io.cleave.core.group.GroupError.REBALANCE_IN_PROGRESS;
import static io.cleave.core.group.GroupError.UNKNOWN_MEMBER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse.Joined;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.item.ItemMap;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.table.FormatLevel;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupCoordinatorTest {
    private static final String ID = "g";
    private static final OffsetKey READ = new OffsetKey("read", 0);
    private static final OffsetKey UNREAD = new OffsetKey("unread", 3);
    private static final Duration SESSION = Duration.ofSeconds(30);
    private static final Duration REBALANCE = Duration.ofSeconds(10);

    private final Random random = new Random(1);
    private GroupCoordinator.Room room = new GroupCoordinator.Room(true, true, 1 << 20);
    private GroupCoordinator coordinator = new GroupCoordinator(Group.created(ID), false, random, 0);
    private long nowNanos;

    @Test
    void aMemberThatMissesARebalanceIsFenced() {
        Sender slow = joinAlone("");
        List<Joined> newcomer = join(Sender.NO_MEMBER, "range");
        assertThat(ask(new GroupRequest.Heartbeat(ID, slow))).isEqualTo(REBALANCE_IN_PROGRESS);
        assertThat(commit(slow, READ, 5)).as("while it may still hand over").isEqualTo(NONE);

        pass(REBALANCE);

        Sender winner = senderOf(newcomer.get(0), "");
        assertThat(commit(slow, READ, 6)).isEqualTo(UNKNOWN_MEMBER_ID);
        assertThat(join(slow, "range").get(0).error()).isEqualTo(UNKNOWN_MEMBER_ID);
        assertThat(commit(winner, READ, 7)).as("before the assignment").isEqualTo(REBALANCE_IN_PROGRESS);
        assertThat(commit(new Sender(winner.memberId(), "", slow.generation()), READ, 8))
                .isEqualTo(ILLEGAL_GENERATION);
        assertThat(commit(Sender.NO_MEMBER, READ, 9)).isEqualTo(UNKNOWN_MEMBER_ID);
        assertThat(offsets()).containsOnly(Map.entry(READ, new CommittedOffset(5, -1, "")));
    }

    @Test
    void aMemberThatNamesAnUnlistedTopicTakesTheLead() {
        Sender withPattern = joinAlone("");
        var client = new GroupMember.Client("c", "h", (int) SESSION.toMillis(), (int) REBALANCE.toMillis());
        Subscriptions naming = Subscriptions.of(Map.of("range", Bytes.EMPTY)).namingUnlistedTopic();

        List<Joined> newcomer =
                send(new GroupRequest.Join(ID, Sender.NO_MEMBER, client, "consumer", naming, false, true));

        assertThat(join(withPattern, "range").get(0).leader())
                .isEqualTo(newcomer.get(0).memberId());
    }

    @Test
    void aDescriptionKeepsItsSubscriptionsThroughMoves_alsoAStaticMembersAfterItsRestart() {
        joinAlone("static");
        for (int restarts = 0; restarts < 2; restarts++) {
            move();
            assertThat(ask(new GroupRequest.Describe(ID)).members())
                    .singleElement()
                    .satisfies(
                            member -> assertThat(member.subscription().array()).containsExactly(1));
            join(new Sender("", "static", -1), "range");
        }

        pass(SESSION.multipliedBy(2));
        assertThat(coordinator.group().shown().heapBytes()).isZero();
    }

    @Test
    void aStartingPointIsShownAsAnOffsetAndReplacesNone() {
        Sender member = joinAlone("");
        commit(member, READ, 5);
        beginAt(member, READ, 9);
        beginAt(member, UNREAD, 7);
        move();
        beginAt(member, UNREAD, 8);
        ask(new GroupRequest.Leave(ID, List.of(member)));

        assertThat(offsets())
                .isEqualTo(Map.of(READ, new CommittedOffset(5, -1, ""), UNREAD, new CommittedOffset(7, -1, "")));
    }

    @Test
    void aWithdrawalTakesOnlyAStartingPoint() {
        Sender member = joinAlone("");
        commit(member, READ, 5);
        beginAt(member, UNREAD, 7);

        beginAt(member, READ, Beginnings.WITHDRAWN);
        beginAt(member, UNREAD, Beginnings.WITHDRAWN);
        move();

        assertThat(offsets()).isEqualTo(Map.of(READ, new CommittedOffset(5, -1, "")));
    }

    @Test
    void aGroupThatNeverCommitsKeepsItsStartingPointsOnlyWhileAMemberMayComeBack() {
        beginAt(joinAlone(""), READ, 7);
        pass(SESSION.multipliedBy(2));
        assertThat(offsets()).containsOnlyKeys(READ);
        ask(new GroupRequest.Leave(ID, List.of(joinAlone(""))));
        assertThat(offsets()).isEmpty();

        beginAt(joinAlone(""), READ, 9);
        age(Offsets.AGE_STEP.multipliedBy(4), () -> {});
        assertThat(offsets()).isEmpty();
    }

    @Test
    void aNewCoordinatorGivesEveryMemberItsFullTimeout() {
        Sender member = joinAlone("");
        pass(SESSION.minusSeconds(1));
        move();
        pass(SESSION.minusSeconds(1));
        assertThat(ask(new GroupRequest.Heartbeat(ID, member))).isEqualTo(NONE);
        pass(SESSION);
        assertThat(coordinator.group().state()).isEqualTo(GroupState.EMPTY);
    }

    @Test
    void aStaticLeaderRestartsWithoutARebalanceEvenAfterAMove() {
        Sender earlier = joinAlone("one");
        move();

        Sender later = senderOf(join(new Sender("", "one", -1), "range").get(0), "one");

        assertThat(later.generation()).isEqualTo(earlier.generation());
        assertThat(ask(new GroupRequest.Sync(ID, later, "", "", Map.of())).assignment())
                .isEqualTo(assignmentOf(READ));
        assertThat(commit(earlier, READ, 1)).isEqualTo(FENCED_INSTANCE_ID);
        assertThat(commit(later, READ, 1)).isEqualTo(NONE);
    }

    /** Only a member that has been told that it leads watches the group's topics for new partitions. */
    @Test
    void aStaticLeaderThatRestartsAfterAMoveLearnsThatItLeadsAndWhatTheOthersRead() {
        List<Joined> first = join(new Sender("", "one", -1), "range");
        List<Joined> second = join(new Sender("", "two", -1), "range");
        pass(Duration.ofMillis(RebalanceProtocol.INITIAL_DELAY_MS));
        ask(new GroupRequest.Sync(ID, senderOf(first.get(0), "one"), "", "", Map.of()));
        move();

        List<Joined> restarted = join(new Sender("", "one", -1), "range");
        join(senderOf(second.get(0), "two"), "range");

        assertThat(restarted.get(0).leader()).isEqualTo(restarted.get(0).memberId());
        assertThat(restarted.get(0).members()).hasSize(2);
    }

    @Test
    void aConsumerThatAssignsItsOwnPartitionsMayCommitThoughItHasAnInstanceId() {
        assertThat(commit(new Sender("", "one", -1), READ, 1)).isEqualTo(NONE);
    }

    @Test
    void aLeaderThatNeverAssignsIsRemovedThoughItSendsHeartbeats() {
        List<Joined> leader = join(Sender.NO_MEMBER, "range");
        List<Joined> follower = join(Sender.NO_MEMBER, "sticky", "range");
        pass(Duration.ofMillis(RebalanceProtocol.INITIAL_DELAY_MS));
        assertThat(follower.get(0).protocol()).isEqualTo("range");
        var synced = send(new GroupRequest.Sync(ID, senderOf(follower.get(0), ""), "", "", Map.of()));
        assertThat(ask(new GroupRequest.Heartbeat(ID, senderOf(leader.get(0), ""))))
                .isEqualTo(NONE);

        pass(REBALANCE);

        assertThat(synced.get(0).error()).isEqualTo(REBALANCE_IN_PROGRESS);
        assertThat(coordinator.group().members())
                .extracting(GroupMember::id)
                .containsExactly(follower.get(0).memberId());
    }

    @Test
    void movesAddUpAMembersSilenceUntilItIsHeardFrom() {
        Sender member = joinAlone("");
        Runnable waitUnderANewCoordinator = () -> {
            move();
            pass(SESSION.dividedBy(3));
        };
        waitUnderANewCoordinator.run();
        waitUnderANewCoordinator.run();
        assertThat(ask(new GroupRequest.Heartbeat(ID, member))).isEqualTo(NONE);

        waitUnderANewCoordinator.run();
        waitUnderANewCoordinator.run();
        assertThat(coordinator.group().members()).hasSize(1);
        waitUnderANewCoordinator.run();
        assertThat(coordinator.group().members()).isEmpty();
    }

    @Test
    void joinsBeyondALimitAreRefusedAndDisturbNobody() {
        Sender member = joinAlone("");
        assertThat(join(Sender.NO_MEMBER, "other").get(0).error()).isEqualTo(INCONSISTENT_GROUP_PROTOCOL);
        assertThat(join(new Sender("", "x".repeat(256), -1), "range").get(0).error())
                .isEqualTo(INVALID_REQUEST);
        for (var full :
                List.of(new GroupCoordinator.Room(true, false, 1 << 20), new GroupCoordinator.Room(true, true, 0))) {
            room = full;
            assertThat(join(Sender.NO_MEMBER, "range").get(0).error()).isEqualTo(GROUP_MAX_SIZE_REACHED);
        }
        assertThat(ask(new GroupRequest.Heartbeat(ID, member))).isEqualTo(NONE);

        room = new GroupCoordinator.Room(true, true, 1 << 20);
        IntStream.range(1, JoinRules.MAX_MEMBERS)
                .forEach(i -> assertThat(join(Sender.NO_MEMBER, "range")).isEmpty());
        assertThat(join(Sender.NO_MEMBER, "range").get(0).error()).isEqualTo(GROUP_MAX_SIZE_REACHED);
    }

    @Test
    void hugeSubscriptionsLeaveRoomForOrdinaryOnes() {
        room = new GroupCoordinator.Room(true, true, 1 << 20);
        var client = new GroupMember.Client("c", "h", (int) SESSION.toMillis(), (int) REBALANCE.toMillis());
        var huge = Subscriptions.of(Map.of("range", Bytes.wrap(new byte[100_000])));
        var join = new GroupRequest.Join(ID, Sender.NO_MEMBER, client, "consumer", huge, false, true);

        assertThat(ask(join).error()).isEqualTo(GROUP_MAX_SIZE_REACHED);
        joinAlone("");

        room = new GroupCoordinator.Room(true, true, 8 << 20);
        assertThat(send(join)).as("it waits for the rebalance").isEmpty();
    }

    @Test
    void aCommitThatChangesNothingStoresNothingAndPassesOnFullDisks() {
        commit(Sender.NO_MEMBER, READ, 1);
        assertThat(coordinator.takeChanges()).hasSize(1);
        room = new GroupCoordinator.Room(false, true, 0);
        assertThat(commit(Sender.NO_MEMBER, READ, 1)).isEqualTo(NONE);
        assertThat(commit(Sender.NO_MEMBER, READ, 2)).isEqualTo(COORDINATOR_NOT_AVAILABLE);
        assertThat(coordinator.takeChanges()).isEmpty();
    }

    @Test
    void offsetsExpireAWholeRetentionAfterTheirLastUse() {
        Sender member = joinAlone("");
        commit(member, READ, 1);
        commit(member, UNREAD, 1);
        Runnable heartbeat = () -> ask(new GroupRequest.Heartbeat(ID, member));
        Duration hour = Duration.ofHours(1);

        age(Offsets.RETENTION, heartbeat);
        assertThat(offsets()).containsOnlyKeys(READ, UNREAD);
        age(hour, heartbeat);
        assertThat(offsets()).containsOnlyKeys(READ);

        ask(new GroupRequest.Leave(ID, List.of(member)));
        age(Offsets.RETENTION, () -> {});
        move();
        assertThat(offsets()).containsOnlyKeys(READ);
        age(hour, () -> {});
        assertThat(offsets()).isEmpty();
        assertThat(coordinator.isDeleted()).isTrue();
    }

    /** A cooperative rebalance first takes a topic from its reader, and gives it to the next in a second round. */
    @Test
    void aQuietTopicsOffsetOutlivesTheGapBetweenTwoCooperativeRounds() {
        Sender first = joinAlone("");
        commit(first, READ, 1);
        age(Offsets.RETENTION.plusDays(1), () -> ask(new GroupRequest.Heartbeat(ID, first)));

        Sender between = senderOf(join(first, "range").get(0), "");
        ask(new GroupRequest.Sync(ID, between, "", "", Map.of()));
        age(Offsets.AGE_STEP, () -> ask(new GroupRequest.Heartbeat(ID, between)));
        assertThat(offsets()).containsOnlyKeys(READ);

        age(Offsets.AGE_STEP, () -> ask(new GroupRequest.Heartbeat(ID, between)));
        assertThat(offsets()).as("once no second round has come").isEmpty();
    }

    @Test
    void aRejoinDoesNotWriteTheAssignmentAgain_andAReplayKeepsIt() {
        List<Joined> joined = join(new Sender("", "one", -1), "range");
        pass(Duration.ofMillis(RebalanceProtocol.INITIAL_DELAY_MS));
        Sender first = senderOf(joined.get(0), "one");
        Bytes large = Bytes.wrap(new byte[100_000]);
        ask(new GroupRequest.Sync(ID, first, "", "", Map.of(first.memberId(), large)));
        Group replayed = Group.created(ID);
        replayInto(replayed);

        Sender second = senderOf(join(new Sender("", "one", -1), "range").get(0), "one");
        join(second, "range", "sticky");

        assertThat(replayInto(replayed)).isLessThan(1000);
        assertThat(replayed.members())
                .containsExactlyElementsOf(coordinator.group().members())
                .extracting(GroupMember::assignment)
                .containsExactly(large);
        assertThat(replayed.heapBytes()).isEqualTo(coordinator.group().heapBytes());
    }

    @Test
    void anAssignmentDoesNotWriteTheRestOfItsMemberAgain() {
        List<Joined> joined = join(Sender.NO_MEMBER, protocols(32, 200));
        pass(Duration.ofMillis(RebalanceProtocol.INITIAL_DELAY_MS));
        Sender member = senderOf(joined.get(0), "");
        Group replayed = Group.created(ID);
        replayInto(replayed);

        ask(new GroupRequest.Sync(ID, member, "", "", Map.of(member.memberId(), assignmentOf(READ))));

        assertThat(replayInto(replayed)).isLessThan(1000);
        assertThat(replayed.members())
                .containsExactlyElementsOf(coordinator.group().members());
    }

    @Test
    void aMembersAssignorsCountAsMemoryUntilItLeaves() {
        int empty = coordinator.group().heapBytes();
        join(new Sender("", "one", -1), protocols(32, 2));
        assertThat(coordinator.group().heapBytes() - empty).isGreaterThan(5000);

        ask(new GroupRequest.Leave(ID, List.of(new Sender("", "one", -1))));
        assertThat(coordinator.group().heapBytes()).isEqualTo(empty);
    }

    @Test
    void aRejoinWithMoreAssignorsNeedsMemoryThoughItStoresLess() {
        join(new Sender("", "one", -1), protocols(1, 255));
        room = new GroupCoordinator.Room(true, false, 1 << 20);

        assertThat(join(new Sender("", "one", -1), protocols(32, 2)))
                .extracting(Joined::error)
                .containsExactly(GROUP_MAX_SIZE_REACHED);
    }

    /** With a scan of the members for each name, the leaves alone make four billion comparisons. */
    @Test
    void leavesAndJoinsDoNotScanALargeGroupForEachName() {
        String[] protocols = protocols(32, 2);
        IntStream.range(0, JoinRules.MAX_MEMBERS).forEach(i -> join(new Sender("", "i" + i, -1), protocols));
        var leave = new GroupRequest.Leave(ID, Collections.nCopies(4096, new Sender("m", "nobody", -1)));
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long limit = threads.getCurrentThreadCpuTime() + Duration.ofSeconds(5).toNanos();

        for (int round = 0; round < 500; round++) {
            assertThat(ask(leave).members().get(0)).isEqualTo(UNKNOWN_MEMBER_ID);
            for (int i = 0; i < 10; i++) {
                assertThat(join(Sender.NO_MEMBER, protocols).get(0).error()).isEqualTo(GROUP_MAX_SIZE_REACHED);
            }
            assertThat(threads.getCurrentThreadCpuTime()).isLessThan(limit);
        }
    }

    private static String[] protocols(int count, int length) {
        return IntStream.range(10, 10 + count)
                .mapToObj(i -> "p".repeat(length - 2) + i)
                .toArray(String[]::new);
    }

    /** Returns how many bytes the changes since the last call take in the log. */
    private int replayInto(Group group) {
        ByteWriter out = new ByteWriter(0);
        coordinator.takeChanges().forEach(change -> change.writeTo(out));
        ByteReader in = new ByteReader(out.toBytes());
        while (in.remaining() > 0) {
            GroupChange.read(in).applyTo(group);
        }
        return out.size();
    }

    private void age(Duration time, Runnable beforeEachTick) {
        for (long left = time.dividedBy(Offsets.AGE_STEP); left > 0; left--) {
            nowNanos += Offsets.AGE_STEP.toNanos();
            beforeEachTick.run();
            pass(Duration.ZERO);
        }
    }

    /** To a coordinator that has only what was stored. */
    private void move() {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(coordinator.group(), 1, FormatLevel.newest(), out);
        ItemMap copy = new ItemMap();
        copy.putAll(new ByteReader(out.toBytes()));
        coordinator =
                new GroupCoordinator(Objects.requireNonNull(copy.group(GroupIds.hash(ID))), true, random, nowNanos);
    }

    private Sender joinAlone(String instanceId) {
        List<Joined> joined = join(new Sender("", instanceId, -1), "range");
        assertThat(joined).isEmpty();
        pass(Duration.ofMillis(RebalanceProtocol.INITIAL_DELAY_MS));
        Sender member = senderOf(joined.get(0), instanceId);
        ask(new GroupRequest.Sync(ID, member, "", "", Map.of(member.memberId(), assignmentOf(READ))));
        return member;
    }

    private List<Joined> join(Sender sender, String... protocols) {
        Map<String, Bytes> offered = new LinkedHashMap<>();
        Stream.of(protocols).forEach(protocol -> offered.put(protocol, Bytes.wrap(new byte[] {1})));
        var client = new GroupMember.Client("c", "h", (int) SESSION.toMillis(), (int) REBALANCE.toMillis());
        return send(new GroupRequest.Join(ID, sender, client, "consumer", Subscriptions.of(offered), false, true));
    }

    private static Sender senderOf(Joined joined, String instanceId) {
        assertThat(joined.error()).isEqualTo(NONE);
        return new Sender(joined.memberId(), instanceId, joined.generation());
    }

    private static Bytes assignmentOf(OffsetKey key) {
        byte[] topic = key.topic().getBytes(StandardCharsets.UTF_8);
        return Bytes.wrap(ByteBuffer.allocate(20 + topic.length)
                .putShort((short) 0)
                .putInt(1)
                .putShort((short) topic.length)
                .put(topic)
                .putInt(1)
                .putInt(key.partition())
                .putInt(-1)
                .array());
    }

    private GroupError commit(Sender sender, OffsetKey key, long offset) {
        return ask(new GroupRequest.CommitOffsets(ID, sender, Map.of(key, new CommittedOffset(offset, -1, ""))));
    }

    private void beginAt(Sender member, OffsetKey key, long offset) {
        var point = new CommittedOffset(offset, -1, CommittedOffset.STARTING_POINT);
        assertThat(ask(new GroupRequest.CommitOffsets(ID, member, Map.of(key, point))))
                .isEqualTo(NONE);
    }

    private Map<OffsetKey, CommittedOffset> offsets() {
        return ask(new GroupRequest.FetchOffsets(ID, null)).offsets();
    }

    private void pass(Duration time) {
        nowNanos += time.toNanos();
        coordinator.begin(nowNanos, room);
        coordinator.tick();
    }

    private <R> R ask(GroupRequest<R> request) {
        return send(request).get(0);
    }

    /** The list gets the answer when it comes. */
    private <R> List<R> send(GroupRequest<R> request) {
        List<R> answers = new ArrayList<>();
        coordinator.begin(nowNanos, room);
        request.serve(coordinator, answers::add);
        return answers;
    }
}
