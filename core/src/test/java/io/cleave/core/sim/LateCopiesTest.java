package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Changes that arrive after a later one, or twice, at the same owner and at its heir. */
class LateCopiesTest {
    private static final String TOPIC = "late";
    private static final PartitionRef FIRST = PartitionRef.named(TOPIC);
    private static final long DAY_MS = 86_400_000;

    @Test
    void anEditCountsOnceAndInTheOrderOfItsTicket() {
        Scenario.idle(s -> {
            s.manage(s.ownerOf(TOPIC), TopicAction.CREATE, TOPIC);
            TopicOrder repeated = ticketed(s, edit(TopicSetting.RETENTION_MS, 1000));
            TopicOrder delayed = ticketed(s, edit(TopicSetting.RETENTION_MS, 2000));
            TopicOrder ofAnotherSetting = ticketed(s, edit(TopicSetting.MAX_MESSAGE_BYTES, 500));
            order(s, repeated);
            order(s, ticketed(s, edit(TopicSetting.RETENTION_MS, DAY_MS)));
            order(s, repeated);
            failOver(s, FIRST.hash());
            order(s, delayed);

            assertThat(order(s, ofAnotherSetting).settings().values())
                    .isEqualTo(Map.of(TopicSetting.RETENTION_MS, DAY_MS, TopicSetting.MAX_MESSAGE_BYTES, 500L));
        });
    }

    @Test
    void aCreationFromBeforeADeletionCreatesNothing() {
        Scenario.idle(s -> {
            TopicOrder creation =
                    ticketed(s, TopicOrder.of(TopicAction.CREATE, FIRST).wantingTicket());
            assertThat(order(s, creation).outcome()).isEqualTo(Outcome.OK);
            assertThat(s.delete(s.ownerOf(TOPIC), TOPIC)).isEqualTo(Outcome.OK);

            assertThat(order(s, creation).outcome()).isEqualTo(Outcome.NO_SUCH_TOPIC);
            failOver(s, FIRST.hash());
            assertThat(order(s, creation).outcome()).isEqualTo(Outcome.NEEDS_TICKET);
            assertThat(s.manage(s.ownerOf(TOPIC), TopicAction.CHECK, TOPIC)).isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    @Test
    void noChangeThatNamesNothingIsTakenFromTheNetwork() {
        for (TopicAction action : List.of(TopicAction.CREATE, TopicAction.GROW, TopicAction.CONFIGURE)) {
            assertThat(TopicOrder.of(action, FIRST).isWellFormed())
                    .as("%s", action)
                    .isFalse();
        }
    }

    @Test
    void aGroupRefusesEveryChangeFromBeforeItsLastMove() {
        OffsetKey key = new OffsetKey(TOPIC, 0);
        GroupRequest<GroupError> commit =
                new GroupRequest.CommitOffsets("g", Sender.NO_MEMBER, Map.of(key, new CommittedOffset(5, -1, "")));
        Sender instance = new Sender("", "instance", -1);
        List<GroupRequest<?>> changes = List.of(
                commit,
                new GroupRequest.DeleteOffsets("g", List.of(key)),
                new GroupRequest.Delete("g"),
                new GroupRequest.Leave("g", List.of(instance)),
                new GroupRequest.Join(
                        "g",
                        instance,
                        new GroupMember.Client("", "", 10_000, 10_000),
                        "consumer",
                        Subscriptions.of(Map.of("range", Bytes.EMPTY)),
                        true,
                        true));
        Scenario.idle(s -> {
            long oldRing = s.table().ringVersion();
            failOver(s, GroupIds.hash("g"));

            assertThat(ask(s, s.table().ringVersion(), commit)).isEqualTo(GroupError.NONE);
            for (GroupRequest<?> change : changes) {
                Object answer = ask(s, oldRing, change);
                assertThat(answer).isEqualTo(change.failure(GroupError.NOT_COORDINATOR));
            }
        });
    }

    private static TopicOrder edit(TopicSetting setting, long value) {
        return TopicOrder.toConfigure(FIRST, new SettingsEdit(Map.of(setting, value), Set.of()));
    }

    private static TopicOrder ticketed(Scenario s, TopicOrder wish) {
        TopicResult answer = order(s, wish);
        assertThat(answer.outcome()).isEqualTo(Outcome.NEEDS_TICKET);
        return wish.withTicketFrom(answer);
    }

    private static TopicResult order(Scenario s, TopicOrder order) {
        return s.order(s.ownerOf(TOPIC), order);
    }

    private static <R> R ask(Scenario s, long ring, GroupRequest<R> request) {
        NodeHost owner = s.cluster.hostOf(
                s.table().partitionOf(GroupIds.hash(request.groupId())).owner());
        return s.awaitAnswer(answer -> owner.coordinate(ring, request, answer));
    }

    private static void failOver(Scenario s, long hash) {
        Incarnation owner = s.table().partitionOf(hash).owner();
        s.cluster.hostOf(owner).crash();
        s.await(
                "the range has an heir",
                () -> !s.table().partitionOf(hash).owner().equals(owner)
                        && s.table().partitionOf(hash).isSettled());
    }
}
