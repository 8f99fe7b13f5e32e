package io.cleave.core.group;

import static io.cleave.core.group.GroupError.COORDINATOR_NOT_AVAILABLE;
import static io.cleave.core.group.GroupError.FENCED_INSTANCE_ID;
import static io.cleave.core.group.GroupError.FENCED_MEMBER_EPOCH;
import static io.cleave.core.group.GroupError.GROUP_ID_NOT_FOUND;
import static io.cleave.core.group.GroupError.GROUP_MAX_SIZE_REACHED;
import static io.cleave.core.group.GroupError.INCONSISTENT_GROUP_PROTOCOL;
import static io.cleave.core.group.GroupError.NONE;
import static io.cleave.core.group.GroupError.STALE_MEMBER_EPOCH;
import static io.cleave.core.group.GroupError.UNKNOWN_MEMBER_ID;
import static io.cleave.core.group.GroupError.UNRELEASED_INSTANCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.TopicInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After each step, the logged changes must rebuild the group. */
class ConsumerProtocolTest {
    private static final String ID = "g";
    private static final int SESSION_MS = 45_000;
    private static final int REBALANCE_MS = 20_000;
    private static final GroupMember.Client CLIENT = new GroupMember.Client("c", "h", SESSION_MS, REBALANCE_MS);

    private final Map<String, TopicInfo> topics = new HashMap<>(Map.of("t", new TopicInfo("t", 1, 4)));
    private final Group replayed = Group.created(ID);
    private GroupCoordinator coordinator = new GroupCoordinator(Group.created(ID), false, new Random(1), 0);
    private boolean areOwnersSilent;
    private long nowNanos;

    @Test
    void aPartitionMovesOnlyOnceItsHolderHasLetGo() {
        Member first = settled(new Member("first", ""));
        Member second = new Member("second", "");
        int before = first.epoch;

        for (int i = 0; i < 5; i++) {
            pass(200);
            second.beat();
            first.beatWith(null);
        }
        assertThat(first.partitions()).hasSize(2);
        assertThat(second.partitions()).isEmpty();
        ask(first.request(before, Map.of()));
        second.beat();
        assertThat(second.partitions()).as("after a late heartbeat").isEmpty();

        int revoking = first.epoch;
        settled(first, second);
        assertThat(second.partitions()).hasSize(2).doesNotContainAnyElementsOf(first.partitions());
        assertThat(commit(first, revoking, second.partitions().get(0))).isEqualTo(STALE_MEMBER_EPOCH);
        assertThat(commit(first, before, first.partitions().get(0))).isEqualTo(NONE);
        assertThat(ask(first.request(before, Map.of())).error()).isEqualTo(FENCED_MEMBER_EPOCH);
    }

    @Test
    void aPartitionThatAMemberMayBeAboutToReadStaysWithIt() {
        Member slow = new Member("slow", "");
        for (int i = 0; i < 5; i++) {
            pass(200);
            slow.beatWith(Map.of());
        }
        Member next = new Member("next", "");
        for (int i = 0; i < 5; i++) {
            pass(200);
            next.beat();
            slow.beatWith(Map.of());
        }

        assertThat(slow.partitions()).hasSize(4);
        assertThat(next.partitions()).isEmpty();
    }

    @Test
    void oneThatItHasUnsubscribedFromAndNeverBeginsGoesInTheEnd() {
        Member member = new Member("member", "");
        Member next = new Member("next", "");
        unsubscribeOnceOffered(member);

        List<Integer> shares = new ArrayList<>();
        for (int second = 0; second < 19; second++) {
            pass(1000);
            member.beatWith(Map.of());
            next.beat();
            shares.add(next.partitions().size());
        }

        assertThat(shares.subList(0, 14)).containsOnly(0);
        assertThat(shares).endsWith(4);
    }

    @Test
    void alsoInAGroupThatKeepsMoving() {
        Member member = new Member("member", "");
        Member next = new Member("next", "");
        unsubscribeOnceOffered(member);

        for (int second = 0; second < 60; second++) {
            if (second % 10 == 0) {
                coordinator = new GroupCoordinator(copyOf(replayed), true, new Random(second), nowNanos);
            }
            pass(1000);
            member.beatWith(Map.of());
            next.beat();
        }

        KnownBug.stillShows(
                "moving-group-keeps-an-offer",
                () -> assertThat(next.partitions()).hasSize(4));
    }

    @Test
    void aMemberThatDoesNotLetGoIsAskedAndThenRemoved() {
        Member stuck = settled(new Member("stuck", ""));
        Member waiting = new Member("waiting", "");
        List<GroupError> told = new ArrayList<>();

        for (int ms = 0; ms < REBALANCE_MS + 5000; ms += 1000) {
            pass(1000);
            waiting.beat();
            told.add(stuck.beatWith(null));
        }

        assertThat(told).containsSubsequence(NONE, COORDINATOR_NOT_AVAILABLE, NONE, UNKNOWN_MEMBER_ID);
        assertThat(waiting.partitions()).hasSize(4);
        assertThat(commit(stuck, stuck.epoch, 0)).isEqualTo(UNKNOWN_MEMBER_ID);
    }

    @Test
    void aNewCoordinatorChangesNothingAndStillNoticesADeath() {
        Member dying = new Member("dying", "");
        Member living = settled(new Member("living", ""), dying);
        int epoch = living.epoch;
        pass(SESSION_MS - 2000);

        coordinator = new GroupCoordinator(copyOf(coordinator.group()), true, new Random(2), nowNanos);
        pass(SESSION_MS - 1000);
        assertThat(living.beat()).isEqualTo(NONE);
        assertThat(living.epoch).isEqualTo(epoch);
        assertThat(coordinator.group().state()).isEqualTo(GroupState.STABLE);

        pass(1000);
        assertThat(settled(living).partitions()).hasSize(4);
    }

    @Test
    void aGroupThatKeepsMovingLosesItsDeadMemberAndNoOther() {
        Member live = new Member("live", "");
        Member slow = new Member("slow", "");
        settled(live, slow, new Member("dead", ""));

        for (int second = 0; second < 60; second++) {
            if (second % 6 == 0) {
                coordinator = new GroupCoordinator(copyOf(replayed), true, new Random(second), nowNanos);
            }
            assertThat(live.beat()).isEqualTo(NONE);
            if (second % 25 == 24) {
                assertThat(slow.beat()).isEqualTo(NONE);
            }
            assertThat(replayed.members()).hasSize(second < 45 ? 3 : 2);
            pass(1000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1000, 3000})
    void soDoesOneThatNeverStaysForAsLongAsAMemberMayBeSilent(int stayMs) {
        Member live = new Member("live", "");
        Member slow = new Member("slow", "");
        settled(live, slow, new Member("dead", ""));

        for (int millis = 0; millis < 60_000; millis += 200) {
            if (millis % stayMs == 0) {
                coordinator = new GroupCoordinator(copyOf(replayed), true, new Random(millis), nowNanos);
            }
            if (millis % 3000 == 0) {
                assertThat(live.beat()).isEqualTo(NONE);
            }
            if (millis % 25_000 == 24_000) {
                assertThat(slow.beat()).isEqualTo(NONE);
            }
            if (millis < 45_000 || millis > 45_000 + stayMs) {
                assertThat(replayed.members()).hasSize(millis < 45_000 ? 3 : 2);
            }
            pass(200);
        }
    }

    @Test
    void onlyAMemberThatCanHaveNoCommitUnderWayIsHurried() {
        Member holder = settled(new Member("holder", ""));
        Member newcomer = new Member("newcomer", "");

        assertThat(ask(newcomer.request(0, null)).intervalMs()).isLessThan(1000);
        assertThat(ask(holder.request(holder.epoch, null)).intervalMs()).isEqualTo(ConsumerProtocol.INTERVAL_MS);
    }

    @Test
    void aStaticMembersNextProcessGetsItsShareOnceItHasLeft() {
        Member other = new Member("other", "");
        Member old = settled(new Member("old", "instance"), other);
        int othersEpoch = other.epoch;
        assertThat(new Member("early", "instance").beat()).isEqualTo(UNRELEASED_INSTANCE_ID);

        ask(old.request(ConsumerBeat.LEAVE_FOR_A_WHILE, null));
        settled(other);
        Member next = settled(new Member("next", "instance"), other);

        assertThat(next.partitions()).isEqualTo(old.partitions());
        assertThat(other.epoch).isEqualTo(othersEpoch);
        assertThat(old.beat()).isEqualTo(FENCED_INSTANCE_ID);
        assertThat(commit(old, old.epoch, old.partitions().get(0))).isEqualTo(FENCED_INSTANCE_ID);
    }

    @Test
    void aLateJoinTakesNothingFromAnybody() {
        Member only = settled(new Member("only", ""));
        int epoch = only.epoch;

        ask(only.request(ConsumerBeat.JOIN, Map.of()));
        new Member("gone", "").beat();
        for (int ms = 0; ms <= SESSION_MS; ms += 1000) {
            pass(1000);
            only.beatWith(null);
        }

        assertThat(only.epoch).isEqualTo(epoch);
        assertThat(coordinator.group().members()).hasSize(1);
        assertThat(coordinator.group().state()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void topicsAreFollowedButSilenceRemovesNone() {
        Member member = settled(new Member("member", ""));

        areOwnersSilent = true;
        assertThat(settled(member).partitions()).hasSize(4);
        areOwnersSilent = false;
        topics.put("t", new TopicInfo("t", 1, 6));
        assertThat(settled(member).partitions()).hasSize(6);
        TopicInfo anew = new TopicInfo("t", 2, 1);
        topics.put("t", anew);
        assertThat(settled(member).assignment).isEqualTo(Map.of(anew.id(), List.of(0)));
        topics.clear();
        assertThat(settled(member).assignment).isEmpty();
    }

    @Test
    void aPositionInADeletedTopicIsNotStoredForItsNextLife() {
        Member member = settled(new Member("member", ""));
        topics.put("t", new TopicInfo("t", 2, 1));
        var asLookedUp = Map.of(new OffsetKey("t", 0), new CommittedOffset(25, -1, "", 2));

        assertThat(ask(new GroupRequest.CommitOffsets(ID, member.sender(member.epoch), asLookedUp)))
                .isEqualTo(NONE);
        assertThat(replayed.offsets()).isEmpty();

        settled(member);
        ask(new GroupRequest.CommitOffsets(ID, member.sender(member.epoch), asLookedUp));
        assertThat(replayed.offsets()).hasSize(1);
    }

    @Test
    void theFindingsOfAnEarlierSurveyTakeNoTopicAway() {
        Member member = settled(new Member("member", ""));
        pass(10_000);
        Survey slow =
                Objects.requireNonNull(ask(member.request(member.epoch, null)).survey());
        pass(31_000);
        assertThat(ask(member.request(member.epoch, null)).survey()).isNotNull();

        ask(new Survey.Findings(ID, slow.ticket(), Map.of(), Set.of("t"), Map.of(), Set.of()));

        assertThat(coordinator.group().state()).isEqualTo(GroupState.STABLE);
    }

    @Test
    void aGroupChangesItsProtocolOnlyWhileItIsEmpty() {
        Member member = settled(new Member("member", ""));
        var classic = new GroupRequest.Join(
                ID, Sender.NO_MEMBER, CLIENT, "consumer", Subscriptions.of(Map.of("range", Bytes.EMPTY)), false, true);
        assertThat(ask(classic).error()).isEqualTo(INCONSISTENT_GROUP_PROTOCOL);
        assertThat(ask(new GroupRequest.Heartbeat(ID, member.sender(member.epoch))))
                .isEqualTo(UNKNOWN_MEMBER_ID);
        assertThat(ask(new GroupRequest.DeleteOffsets(ID, List.of(new OffsetKey("t", 0))))
                        .inUse())
                .hasSize(1);

        ask(member.request(ConsumerBeat.LEAVE, null));
        assertThat(coordinator.group().flags(FormatLevel.newest())).isZero();
        assertThat(coordinator.group().storedBytes()).isZero();
        classic.serve(coordinator, joined -> {});

        assertThat(new Member("late", "").beat()).isEqualTo(GROUP_ID_NOT_FOUND);
    }

    @Test
    void aGroupTakesTensOfThousandsOfTopicsAndSaysWhenItIsFull() {
        IntStream.range(0, 30_000)
                .mapToObj(i -> "topic-" + (100_000 + i))
                .forEach(name -> topics.put(name, new TopicInfo(name, 1, 1)));
        Member first = new Member("first", "");
        Member second = settled(new Member("second", ""), first);
        assertThat(List.of(first.partitions().size(), second.partitions().size()))
                .containsOnly(15_002);

        topics.replaceAll((name, topic) -> new TopicInfo(name, 1, 8));
        List<GroupError> told = new ArrayList<>();
        while (told.size() < 10 && !told.contains(GROUP_MAX_SIZE_REACHED)) {
            pass(3000);
            told.add(first.beat());
        }

        assertThat(told).contains(GROUP_MAX_SIZE_REACHED);
        assertThat(coordinator.group().storedBytes()).isLessThanOrEqualTo(Group.FULL_BYTES);

        topics.keySet().retainAll(Set.of("t"));
        for (int i = 0; i < 10; i++) {
            pass(3000);
            first.beat();
            second.beat();
        }
        assertThat(settled(first, second).partitions()).hasSize(4);
    }

    private final class Member {
        final String id;
        final String instance;
        final List<String> names = topics.keySet().stream().sorted().toList();
        Map<TopicId, List<Integer>> assignment = Map.of();
        int epoch;

        Member(String id, String instance) {
            this.id = id;
            this.instance = instance;
        }

        /** It confirms its last assignment. */
        GroupError beat() {
            Map<TopicId, Set<Integer>> owned = new HashMap<>();
            assignment.forEach((topic, indexes) -> owned.put(topic, new HashSet<>(indexes)));
            return beatWith(owned);
        }

        GroupError beatWith(@Nullable Map<TopicId, Set<Integer>> owned) {
            ConsumerBeat.Answer answer = ask(request(epoch, owned));
            if (answer.error() == NONE) {
                epoch = answer.epoch();
                assignment = answer.assignment() == null ? assignment : answer.assignment();
            }
            if (answer.survey() != null) {
                Set<String> missing = new HashSet<>(areOwnersSilent ? List.of() : names);
                missing.removeAll(topics.keySet());
                ask(new Survey.Findings(
                        ID,
                        answer.survey().ticket(),
                        areOwnersSilent ? Map.of() : topics,
                        missing,
                        Map.of(),
                        Set.of()));
            }
            return answer.error();
        }

        ConsumerBeat request(int withEpoch, @Nullable Map<TopicId, Set<Integer>> owned) {
            return new ConsumerBeat(
                    ID, sender(withEpoch), CLIENT, withEpoch == 0 ? names : null, null, List.of(), null, owned);
        }

        Sender sender(int withEpoch) {
            return new Sender(id, instance, withEpoch);
        }

        List<Integer> partitions() {
            return assignment.values().stream().flatMap(List::stream).sorted().toList();
        }
    }

    private void unsubscribeOnceOffered(Member member) {
        while (member.partitions().isEmpty()) {
            pass(200);
            member.beatWith(Map.of());
        }
        ask(new ConsumerBeat(ID, member.sender(member.epoch), CLIENT, List.of(), null, List.of(), null, null));
    }

    /** Returns the first. */
    private Member settled(Member... members) {
        for (int round = 0; round < 12; round++) {
            for (Member member : members) {
                assertThat(member.beat()).isEqualTo(NONE);
            }
            pass(1000);
        }
        assertThat(coordinator.group().state()).isEqualTo(GroupState.STABLE);
        return members[0];
    }

    private GroupError commit(Member member, int epoch, int partition) {
        return ask(new GroupRequest.CommitOffsets(
                ID, member.sender(epoch), Map.of(new OffsetKey("t", partition), new CommittedOffset(1, -1, ""))));
    }

    private void pass(int millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        step(coordinator::tick);
    }

    private <R> R ask(GroupRequest<R> request) {
        List<R> answers = new ArrayList<>();
        step(() -> request.serve(coordinator, answers::add));
        return answers.get(0);
    }

    private void step(Runnable decision) {
        coordinator.begin(nowNanos, new GroupCoordinator.Room(true, true, 1 << 20));
        decision.run();
        ByteWriter record = new ByteWriter(64);
        coordinator.takeChanges().forEach(change -> change.writeTo(record));
        for (ByteReader in = new ByteReader(record.toBytes()); in.remaining() > 0; ) {
            GroupChange.read(in).applyTo(replayed);
        }
        if (record.size() > 0) {
            byte[] whole = bodyOf(coordinator.group());
            assertThat(ByteBuffer.wrap(bodyOf(replayed))).isEqualTo(ByteBuffer.wrap(whole));
            assertThat(whole.length).isLessThan(coordinator.group().storedBytes() + 64);
            assertThat(copyOf(replayed).heapBytes()).isEqualTo(replayed.heapBytes());
        }
    }

    private static Group copyOf(Group group) {
        return Group.read(group.hash(), ID, group.flags(FormatLevel.newest()), new ByteReader(bodyOf(group)));
    }

    private static byte[] bodyOf(Group group) {
        ByteWriter out = new ByteWriter(64);
        group.writeBody(out, group.flags(FormatLevel.newest()), FormatLevel.newest());
        return out.toBytes();
    }
}
