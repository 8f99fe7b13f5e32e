package io.cleave.core.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cleave.core.Clock;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupState;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.item.ItemKind;
import io.cleave.core.log.ListWriter;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.topic.TopicMemory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work is counted in allocated bytes and in readings of the clock, of which a group's tick makes one. */
class IdleGroupsTest implements Clock {
    private static final int GROUPS = 20_000;
    private static final Duration ROUND = Duration.ofMillis(200);
    private static final TopicMemory AMPLE = new TopicMemory(1L << 30);

    private final OwnerState state = new OwnerState(new Incarnation(0, 1), ListWriter.log(1, new ArrayList<>()));
    private final GroupRequestHandler handler = newHandler();
    private long nowNanos;
    private int readings;

    @Test
    void aRoundTicksFewOfThem() {
        inherit(GROUPS);
        pass(ROUND);

        readings = 0;
        pass(ROUND);

        assertThat(readings).isBetween(1, GROUPS / 10);
    }

    @Test
    void noStepGoesOverAllOfThem() {
        inherit(GROUPS);
        pass(ROUND);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        nowNanos += ROUND.toNanos();
        long before = threads.getCurrentThreadAllocatedBytes();
        handler.step();

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(GROUPS * 32L);
    }

    @Test
    void aSilentMemberAmongThemTimesOutOnTimeUnlessItsNodeHasStalled() {
        inherit(GROUPS);
        Group group = join("busy");
        pass(Duration.ofSeconds(4));
        assertThat(group.state()).isEqualTo(GroupState.COMPLETING_REBALANCE);

        nowNanos += Duration.ofSeconds(30).toNanos();
        pass(Duration.ofSeconds(6));
        assertThat(group.members()).hasSize(1);

        pass(ROUND);
        assertThat(group.members()).isEmpty();
    }

    @Test
    void thoseWithoutOffsetsStillExpire() {
        inherit(3000);

        pass(Duration.ofMinutes(9));
        assertThat(state.topics.groups(HashRange.ALL)).hasSize(3000);

        pass(Duration.ofMinutes(11).plusSeconds(1));
        assertThat(state.topics.groups(HashRange.ALL)).isEmpty();
    }

    @Test
    void inheritedGroupsAreCountedInTheFirstRoundAndChangesDuringASweepOnce() {
        ItemSweep<?> sweep = new ItemSweep<>(ItemKind.GROUP, state, AMPLE, new TreeMap<>(), (none, memory) -> {});
        inherit(GROUPS);
        List<Group> groups = state.topics.groups(HashRange.ALL);
        Group first = groups.get(0);
        Group last = groups.get(GROUPS - 1);
        long room = AMPLE.limitBytes() / 2
                - groups.stream().mapToLong(Group::heapBytes).sum();
        sweepRound(sweep);
        assertRoom(sweep, room);

        sweepRound(sweep);
        for (Group deleted : List.of(first, last)) {
            state.topics.put(deleted.tombstone(), 1);
            sweep.changed(deleted, -deleted.heapBytes(), 0);
        }
        for (int round = 0; round < 50; round++) {
            assertRoom(sweep, room + first.heapBytes() + last.heapBytes());
            sweepRound(sweep);
        }
    }

    private static void sweepRound(ItemSweep<?> sweep) {
        sweep.beginRound();
        sweep.step(Integer.MAX_VALUE, hash -> {});
    }

    private static void assertRoom(ItemSweep<?> sweep, long bytes) {
        sweep.memory().add("probe", bytes - 1, 0);
        assertThat(sweep.memory().admitsNew("new")).isTrue();
        sweep.memory().add("probe", 1, 0);
        assertThat(sweep.memory().admitsNew("new")).isFalse();
        sweep.memory().add("probe", -bytes, 0);
    }

    private void inherit(int groups) {
        commit(new Change.Seed("test", 1));
        commit(new Change.PutPartition(new Partition(0, HashRange.ALL, state.self, 2, List.of())));
        IntStream.range(0, groups).forEach(i -> state.topics.put(Group.created("idle-" + i), 1));
    }

    private void commit(Change change) {
        long version = state.table().version() + 1;
        state.follow(state.table().apply(new Commit(version, version, 0, 0, 0, "", "", List.of(change))), nowNanos);
    }

    private Group join(String groupId) {
        var join = new GroupRequest.Join(
                groupId,
                GroupRequest.Sender.NO_MEMBER,
                new GroupMember.Client("client", "", 6000, 6000),
                "consumer",
                Subscriptions.of(Map.of("range", Bytes.EMPTY)),
                false,
                false);
        handler.coordinate(2, join, bytes -> {}, joined -> {});
        return state.topics.groups(HashRange.ALL).stream()
                .filter(group -> group.name().equals(groupId))
                .findFirst()
                .orElseThrow();
    }

    private void pass(Duration time) {
        for (long round = 0; round < time.dividedBy(ROUND); round++) {
            nowNanos += ROUND.toNanos();
            long wakeAt = nowNanos;
            while (wakeAt <= nowNanos) {
                wakeAt = handler.step();
            }
        }
    }

    @SuppressWarnings("NullAway") // Groups use only the clock and the random numbers.
    private GroupRequestHandler newHandler() {
        var environment = new NodeEnvironment(null, null, this, new SplittableRandom(1), null, null, null, null);
        return new GroupRequestHandler(
                state,
                environment,
                AMPLE,
                new GrowthRoom(state, environment, AMPLE),
                new HeldRequests(state, 100),
                null,
                group -> {},
                () -> {});
    }

    @Override
    public long nanos() {
        readings++;
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
