package io.cleave.core.sim;

import static io.cleave.core.sim.StockConnection.Answer.REFUSED;
import static io.cleave.core.sim.StockConnection.Answer.SERVED;
import static io.cleave.core.sim.StockScript.GROUP;
import static io.cleave.core.sim.StockScript.GROUPS_HASH;
import static io.cleave.core.sim.StockScript.KEY;
import static io.cleave.core.sim.StockScript.ONE;
import static io.cleave.core.sim.StockScript.OTHER;
import static io.cleave.core.sim.StockScript.TOPICS_HASH;
import static io.cleave.core.sim.StockScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.sim.StockConnection.Answer;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.TopicAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of a stock client's changes to a group its owner refuses as late, and which it must serve. */
class LateGroupChangesTest {
    private static final Sender INSTANCE = new Sender("", "instance", -1);

    @Test
    void aRepeatOverAnOlderConnectionStopsACommitOutsideAGroup() {
        play(s -> {
            int owner = s.ownerOf(GROUPS_HASH);
            StockConnection older = s.gateway(1, ONE);
            List<StockConnection> held = List.of(s.gateway(1, ONE), s.gateway(2, ONE), s.node(owner, ONE));
            assertThat(List.of(s.commit(older, 1), s.commit(older, 2))).containsOnly(SERVED);

            assertThat(held).allMatch(each -> s.commit(each, 1) == REFUSED);
        });
    }

    @Test
    void aRepeatedCommitUndoesNoRewind() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection held = s.gateway(1, ONE);
            assertThat(List.of(s.commit(older, 100), s.commit(s.gateway(1, OTHER), 20)))
                    .containsOnly(SERVED);
            s.restartEverything();

            assertThat(s.commit(held, 100)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aCommitWithAnOldLookupErasesNoOffsetOfTheTopicsNextLife() {
        play(s -> {
            List<Runnable> waiting = new ArrayList<>();
            s.node(s.ownerOf(GROUPS_HASH), ONE).commit(GROUP, Sender.NO_MEMBER, KEY, 5, waiting::add, answer -> {});
            s.scenario.await("the lookup", () -> !waiting.isEmpty());
            s.deleteAndCreateAgain();
            assertThat(s.commit(s.gateway(1, OTHER), 7)).isEqualTo(SERVED);

            waiting.get(0).run();

            var fetched = ask(s, s.gateway(1, OTHER), new GroupRequest.FetchOffsets(GROUP, List.of(KEY)));
            assertThat(fetched.orElseThrow().offsets().values())
                    .extracting(CommittedOffset::offset)
                    .containsExactly(7L);
        });
    }

    /** A client does that when it is shown an evicted node at another's address. */
    @Test
    void aCommitThatWasSentToANodeBeforeThatEverOwnedTheGroupUndoesNoRewind() {
        play(s -> {
            int owner = s.ownerOf(GROUPS_HASH);
            int standIn = (owner + 1) % 5;
            StockConnection held = s.node(standIn, ONE);
            held.knowsStandIns = true;
            StockConnection next = s.node(owner, ONE);
            assertThat(List.of(s.commit(next, 100), s.commit(next, 10))).containsOnly(SERVED);
            s.move(GROUPS_HASH, standIn);

            assertThat(s.commit(held, 100)).isEqualTo(REFUSED);
            assertThat(s.commit(s.node(standIn, ONE), 100)).isEqualTo(SERVED);
        });
    }

    /** The record first loses the overtaker's partitions, and then its connection. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "2, true"})
    void anOvertakenCommitRaisesNoOffsetOnceTheRecordIsFull(int timesFull, boolean failsOver) {
        play(s -> {
            s.grow(s.node(0, OTHER));
            StockConnection held = s.gateway(1, ONE);
            s.commit(s.gateway(1, ONE), 50);
            fillRecord(s, timesFull);
            if (failsOver) {
                s.failOver(GROUPS_HASH);
            }

            assertThat(s.commit(held, 100)).isEqualTo(REFUSED);
            assertThat(s.commit(s.gateway(1, ONE), 100)).isEqualTo(SERVED);
        });
    }

    @Test
    void aTaskThatHasItsPartitionToItselfIsNotRefusedForAFullRecord() {
        play(s -> {
            s.grow(s.node(0, OTHER));
            StockConnection task = s.gateway(1, ONE);
            s.commit(task, 50);
            fillRecord(s, 2);

            assertThat(s.commit(task, 100)).isEqualTo(SERVED);
        });
    }

    private static void fillRecord(StockScript s, int times) {
        for (int i = 0; i < times * ChangeRecord.USUAL_ENTRIES; i++) {
            StockConnection other = s.gateway(1, OTHER + i);
            Answer answer = s.scenario.awaitAnswer(
                    then -> other.commit(GROUP, Sender.NO_MEMBER, new OffsetKey(KEY.topic(), 1), 50, then));
            assertThat(answer).isEqualTo(SERVED);
        }
    }

    @Test
    void consumersWithOneIdMayCommitForDifferentPartitions() {
        play(s -> {
            s.grow(s.node(0, OTHER));
            StockConnection first = s.gateway(1, ONE);
            StockConnection second = s.gateway(1, ONE);
            for (long offset : List.of(5L, 9L, 2L)) {
                Answer other = s.scenario.awaitAnswer(answer ->
                        second.commit(GROUP, Sender.NO_MEMBER, new OffsetKey(KEY.topic(), 1), offset, answer));
                assertThat(List.of(s.commit(first, offset), other)).containsOnly(SERVED);
            }
        });
    }

    @Test
    void whatWasOvertakenThroughAnotherGatewayIsRefusedAtTheNextOwnerAndCostsTheYoungerNothing() {
        play(s -> {
            StockConnection old = s.gateway(1, ONE);
            Sender member = joined(s, old);
            s.commit(old, member, 10);
            StockConnection healthy = s.gateway(2, ONE);
            s.commit(healthy, member, 30);
            s.failOver(GROUPS_HASH);

            assertThat(List.of(s.commit(old, member, 20), s.commit(old, member, 40)))
                    .containsOnly(REFUSED);
            assertThat(List.of(s.commit(healthy, member, 50), s.commit(healthy, member, 5)))
                    .containsOnly(SERVED);
        });
    }

    /** The source hasn't heard of the cutover, and the destination has never had the group before. */
    @Test
    void aRepeatAtASourceWithAnOldTableStopsTheFirstAttemptAtTheDestination() {
        play(s -> {
            int source = s.ownerOf(GROUPS_HASH);
            int destination = (source + 1) % 5;
            StockConnection held = s.node(destination, ONE);
            s.scenario.loseSealRequests();
            s.startMove(GROUPS_HASH, destination);
            s.scenario.await("the cutover", () -> s.ownerOf(GROUPS_HASH) == destination);
            assertThat(s.commit(s.node(source, ONE), 100)).isEqualTo(SERVED);
            s.scenario.loseNothing();
            s.scenario.awaitRest();

            assertThat(s.commit(held, 20)).isEqualTo(REFUSED);
        });
    }

    @Test
    void afterItsGroupsReturnAMemberMayRaiseItsOffsetsOverAnOldConnectionButNotLowerThem() {
        play(s -> {
            int first = s.ownerOf(GROUPS_HASH);
            int second = (first + 1) % 5;
            StockConnection old = s.node(first, ONE);
            Sender member = joined(s, old);
            s.move(GROUPS_HASH, second);
            s.commit(s.node(second, ONE), member, 30);
            s.move(GROUPS_HASH, first);

            assertThat(s.commit(old, member, 20)).isEqualTo(REFUSED);
            assertThat(s.commit(old, member, 40)).isEqualTo(SERVED);
        });
    }

    @Test
    void aNewGenerationShowsThatACommitIsYoungerThanTheReturnAndTheDeletion() {
        play(s -> {
            int first = s.ownerOf(GROUPS_HASH);
            StockConnection old = s.node(first, ONE);
            s.move(GROUPS_HASH, (first + 1) % 5);
            s.move(GROUPS_HASH, first);
            s.deleteAndCreateAgain();
            Sender member = joined(s, old);

            assertThat(List.of(s.commit(old, member, 30), s.commit(old, member, 20)))
                    .containsOnly(SERVED);
        });
    }

    /** Heartbeats may have been held up with it, so they show nothing. */
    @Test
    void aCommitIsNotTakenForATopicThatWasDeletedSinceItsConnectionBegan() {
        play(s -> {
            StockConnection old = s.gateway(1, ONE);
            Sender member = joined(s, old);
            s.commit(old, member, 10);
            s.deleteAndCreateAgain();
            s.failOver(TOPICS_HASH);
            for (int i = 0; i < 2; i++) {
                assertThat(ask(s, old, new GroupRequest.Heartbeat(GROUP, member)))
                        .contains(GroupError.NONE);
            }

            Answer answer = s.commit(old, member, 20);
            assertThat(answer).isEqualTo(REFUSED);
            // These are the same bytes as those of a consumer that has read the new topic.
            KnownBug.stillShows(
                    "kafkajs-commit-dropped", () -> assertThat(answer).isEqualTo(SERVED));
        });
    }

    @Test
    void aMemberWhoseCommitIsDoubtedMayKeepTheNewTopicsStartAndThatVouchesForNothing() {
        play(s -> {
            StockConnection old = s.gateway(1, ONE);
            Sender member = joined(s, old);
            s.commit(old, member, 10);
            s.deleteAndCreateAgain();
            var start = new CommittedOffset(0, -1, CommittedOffset.STARTING_POINT);

            Answer answer = s.scenario.awaitAnswer(then -> old.commit(GROUP, member, KEY, start, Runnable::run, then));

            assertThat(List.of(answer, s.commit(old, member, 20))).containsExactly(SERVED, REFUSED);
            ask(s, s.gateway(1, ONE), new GroupRequest.Leave(GROUP, List.of(member)));
            var fetched = ask(s, s.gateway(1, OTHER), new GroupRequest.FetchOffsets(GROUP, List.of(KEY)));
            assertThat(fetched.orElseThrow().offsets().values())
                    .extracting(CommittedOffset::offset)
                    .containsExactly(0L);
        });
    }

    @Test
    void aConnectionThatHasCommittedForTheNewTopicIsNotDoubtedAfterThatTopicsFailover() {
        play(s -> {
            s.deleteAndCreateAgain();
            StockConnection consumer = s.gateway(1, ONE);
            assertThat(s.commit(consumer, 1)).isEqualTo(SERVED);
            s.failOver(TOPICS_HASH);

            assertThat(s.commit(consumer, 2)).isEqualTo(SERVED);
        });
    }

    /** It may have missed the deletion, or be a tool that restores offsets. */
    @Test
    void aConnectionFromAfterTheDeletionMayCommitAnyOffset() {
        play(s -> {
            s.deleteAndCreateAgain();

            Answer answer = s.commit(s.gateway(1, ONE), 500);
            KnownBug.stillShows(
                    "commit-reaches-new-topic", () -> assertThat(answer).isEqualTo(REFUSED));
            assertThat(answer).isEqualTo(SERVED);
        });
    }

    @Test
    void aRepeatThatFoundNoGroupProtectsTheNextOne() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection deleter = s.gateway(1, ONE);
            StockConnection eraser = s.gateway(1, ONE);
            var deletion = new GroupRequest.Delete(GROUP);
            var erasure = new GroupRequest.DeleteOffsets(GROUP, List.of(KEY));
            assertThat(ask(s, older, deletion)).contains(GroupError.GROUP_ID_NOT_FOUND);
            ask(s, older, erasure);
            s.failOver(GROUPS_HASH);
            s.commit(s.gateway(1, OTHER), 5);

            assertThat(ask(s, deleter, deletion)).isEmpty();
            assertThat(ask(s, eraser, erasure)).isEmpty();
        });
    }

    @Test
    void aLateJoinOrLeaveFencesNoStaticMember() {
        play(s -> {
            StockConnection joiner = s.gateway(1, ONE);
            StockConnection remover = s.gateway(1, OTHER);
            var leave = new GroupRequest.Leave(GROUP, List.of(INSTANCE));
            ask(s, s.gateway(2, OTHER), leave);
            Sender member = joined(s, s.gateway(2, ONE));
            s.failOver(GROUPS_HASH);

            assertThat(ask(s, joiner, join())).isEmpty();
            assertThat(ask(s, remover, leave)).isEmpty();
            assertThat(ask(s, joiner, new GroupRequest.Heartbeat(GROUP, member)))
                    .contains(GroupError.NONE);
            assertThat(ask(s, s.gateway(1, ONE), join())).isPresent();
        });
    }

    @Test
    void aRepeatedCommitUndoesNoMembersRewind() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection held = s.gateway(1, ONE);
            s.commit(older, 100);
            StockConnection consumer = s.gateway(1, OTHER);
            Sender member = joined(s, consumer);
            assertThat(s.commit(consumer, member, 20)).isEqualTo(SERVED);
            ask(s, consumer, new GroupRequest.Leave(GROUP, List.of(member)));

            assertThat(s.commit(held, 100)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aMembersRepeatedCommitRevivesNoDeletedOffset() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection held = s.gateway(1, ONE);
            Sender member = joined(s, older);
            s.commit(older, member, 100);
            ask(s, s.gateway(1, OTHER), new GroupRequest.DeleteOffsets(GROUP, List.of(KEY)));

            assertThat(s.commit(held, member, 100)).isEqualTo(REFUSED);
        });
    }

    @Test
    void aRepeatThatFoundNoTopicStopsTheFirstAttempt() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection held = s.gateway(1, ONE);
            OffsetKey key = new OffsetKey("next", 0);
            Answer repeat = s.scenario.awaitAnswer(answer -> older.commit(GROUP, Sender.NO_MEMBER, key, 5, answer));
            s.scenario.manage(s.scenario.ownerOf("next"), TopicAction.CREATE, "next");
            Answer late = s.scenario.awaitAnswer(answer -> held.commit(GROUP, Sender.NO_MEMBER, key, 5, answer));

            assertThat(List.of(repeat, late)).containsExactly(Answer.MISSING, REFUSED);
        });
    }

    @Test
    void aLateJoinBringsBackNoInstanceThatHasLeft() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection consumer = s.gateway(1, ONE);
            List<StockConnection> held = List.of(older, s.gateway(2, ONE), s.node(s.ownerOf(GROUPS_HASH), ONE));
            ask(s, consumer, new GroupRequest.Leave(GROUP, List.of(joined(s, consumer))));

            assertThat(held).allMatch(each -> ask(s, each, join()).isEmpty());
            assertThat(ask(s, consumer, join())).isPresent();
        });
    }

    @Test
    void atTheFirstLevelATopicsFailoverHidesNoDeletionAndCostsARunningConsumerNothing() {
        play(ClusterShape.plain().foundedAt(FormatLevel.FIRST), s -> {
            StockConnection consumer = s.gateway(1, ONE);
            Sender member = joined(s, consumer);
            s.commit(consumer, member, 10);
            assertThat(s.ownerOf(TOPICS_HASH)).isNotEqualTo(s.ownerOf(GROUPS_HASH));
            s.failOver(TOPICS_HASH);
            assertThat(s.commit(consumer, member, 20)).isEqualTo(SERVED);

            s.deleteAndCreateAgain();
            s.failOver(TOPICS_HASH);
            assertThat(s.commit(consumer, member, 30)).isEqualTo(REFUSED);
        });
    }

    @Test
    void atTheFirstLevelNoChangeOfOwnerHidesAMembersRewindAndAMoveCostsNothing() {
        play(ClusterShape.plain().foundedAt(FormatLevel.FIRST), s -> {
            StockConnection held = s.gateway(1, ONE);
            Sender member = joined(s, held);
            StockConnection next = s.gateway(1, ONE);
            assertThat(List.of(s.commit(next, member, 100), s.commit(next, member, 20)))
                    .containsOnly(SERVED);
            s.move(GROUPS_HASH, (s.ownerOf(GROUPS_HASH) + 1) % 5);
            assertThat(List.of(s.commit(held, member, 100), s.commit(next, member, 30)))
                    .containsExactly(REFUSED, SERVED);

            s.failOver(GROUPS_HASH);
            s.move(GROUPS_HASH, (s.ownerOf(GROUPS_HASH) + 1) % 5);
            assertThat(s.commit(held, member, 100)).isEqualTo(REFUSED);
            var healthy = s.commit(next, member, 35);
            KnownBug.stillShows(
                    "late-changes-during-upgrade", () -> assertThat(healthy).isEqualTo(SERVED));
            assertThat(s.commit(s.gateway(1, ONE), member, 40)).isEqualTo(SERVED);
        });
    }

    @Test
    void atTheFirstLevelAFailoverLetsNoHeldJoinBringBackAStaticMember() {
        play(ClusterShape.plain().foundedAt(FormatLevel.FIRST), s -> {
            StockConnection held = s.gateway(1, ONE);
            StockConnection next = s.gateway(1, ONE);
            ask(s, next, new GroupRequest.Leave(GROUP, List.of(joined(s, next))));
            s.failOver(GROUPS_HASH);

            assertThat(ask(s, held, join())).isEmpty();
            assertThat(ask(s, s.gateway(1, ONE), join())).isPresent();
        });
    }

    static Sender joined(StockScript s, StockConnection over) {
        GroupResponse.Joined joined = ask(s, over, join()).orElseThrow();
        Sender member = new Sender(joined.memberId(), INSTANCE.instanceId(), joined.generation());
        var synced = ask(s, over, new GroupRequest.Sync(GROUP, member, "", "", Map.of()));
        assertThat(synced.orElseThrow().error()).isEqualTo(GroupError.NONE);
        return member;
    }

    private static GroupRequest.Join join() {
        return new GroupRequest.Join(
                GROUP,
                INSTANCE,
                new GroupMember.Client("", "", 600_000, 10_000),
                "consumer",
                Subscriptions.of(Map.of("range", Bytes.EMPTY)),
                true,
                true);
    }

    static <R> Optional<R> ask(StockScript s, StockConnection over, GroupRequest<R> request) {
        return s.scenario.awaitAnswer(answer -> over.change(request, answer));
    }

    @Test
    void aRepeatThatWasRefusedWhileTheGroupHadMembersStopsTheFirstAttempt() {
        play(s -> {
            StockConnection older = s.gateway(1, ONE);
            StockConnection held = s.gateway(1, ONE);
            StockConnection consumer = s.gateway(1, OTHER);
            Sender member = joined(s, consumer);
            assertThat(s.commit(older, 100)).isEqualTo(Answer.FAILED);
            ask(s, consumer, new GroupRequest.Leave(GROUP, List.of(member)));

            assertThat(s.commit(held, 100)).isEqualTo(REFUSED);
        });
    }
}
