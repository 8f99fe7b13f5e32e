package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.lifecycle.Siblings;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be learnt of a topic without asking the owner of its partition 0. */
class SiblingsTest {
    private static final PartitionRef FIRST = PartitionRef.named("wide");
    private static final TopicInfo ONE_OR_NONE = new TopicInfo("wide", TopicId.ANY_LIFE, 1);

    @Test
    void theyKnowEveryFinishedChange_alsoAfterARestart() {
        Scenario.idle(s -> {
            long life = create(s, 1);
            assertThat(learn(s, true)).contains(ONE_OR_NONE);
            assertThat(learn(s, false)).isEmpty();

            for (int count : List.of(2, 3, 40)) {
                change(s, TopicOrder.of(TopicAction.GROW, FIRST.inLife(life), count));
                assertThat(learn(s, false)).contains(new TopicInfo("wide", life, count));
            }
            s.cluster.restartEverything();
            s.world.runFor(5 * SECOND);
            s.awaitRest();
            assertThat(learn(s, true)).contains(new TopicInfo("wide", life, 40));

            change(s, TopicOrder.of(TopicAction.DELETE, FIRST.inLife(life)));
            assertThat(learn(s, true)).contains(ONE_OR_NONE);
            assertThat(learn(s, false)).isEmpty();

            long next = create(s, 5);
            assertThat(learn(s, false)).contains(new TopicInfo("wide", next, 5));
        });
    }

    @Test
    void aGrowthThatIsStuckHalfWayShowsNoCountInBetween() {
        Scenario.idle(s -> {
            long life = create(s, 2);
            NodeHost deaf = ownerOf(s, FIRST.sibling(5));
            s.wire.drop(packet -> packet.message() instanceof Directory.Manage manage
                    && ownerOf(s, manage.orders().get(0).partition()).equals(deaf));

            change(s, TopicOrder.of(TopicAction.GROW, FIRST.inLife(life), 8));

            assertThat(learn(s, true).map(TopicInfo::partitions).orElse(2)).isEqualTo(2);
            s.loseNothing();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void aLargerCountIsConcludedOnlyOnceEveryPartitionExists(int before) {
        Scenario.idle(s -> {
            long life = create(s, before);
            keepSomePartitionFromBeingCreated(s);
            change(s, TopicOrder.of(TopicAction.GROW, FIRST.inLife(life), 40));

            int shown = learn(s, true).map(TopicInfo::partitions).orElse(before);
            s.loseNothing();

            assertThat(shown).isEqualTo(before);
        });
    }

    @Test
    void aTopicWhoseCreationHasJustBegunIsNotShownWithOnePartition_evenByANewOwner() {
        Scenario.idle(s -> {
            s.wire.drop(packet -> packet.message() instanceof Directory.Manage);
            assertThat(askForRoom(s)).isEqualTo(Outcome.OK);
            change(s, TopicOrder.of(TopicAction.CREATE, FIRST, 8));
            assertThat(learn(s, true)).isEmpty();

            s.cluster.restartEverything();
            s.wire.drop(packet -> packet.message() instanceof Directory.Manage);
            s.world.runFor(5 * SECOND);
            s.awaitRest();
            assertThat(learn(s, true)).isEmpty();
            s.loseNothing();
        });
    }

    @Test
    void aHalfCreatedTopicIsNotShown() {
        Scenario.idle(s -> {
            keepSomePartitionFromBeingCreated(s);
            change(s, TopicOrder.of(TopicAction.CREATE, FIRST, 40));

            assertThat(learn(s, true)).isEmpty();
            s.loseNothing();
        });
    }

    @Test
    void aCreationWaitsForAClientThatHasBeenToldOfOnePartition_butNotForEver() {
        Scenario.idle(s -> {
            assertThat(learn(s, true)).contains(ONE_OR_NONE);
            assertThat(askForRoom(s)).isEqualTo(Outcome.PENDING);

            s.world.runFor(2 * SECOND);
            assertThat(learn(s, true)).isEmpty();
            s.world.runFor(2 * SECOND);
            assertThat(askForRoom(s)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void nothingIsConcludedFromPartitionsOfTwoLives_orOfAHalfDeletedTopic() {
        Scenario.idle(s -> {
            long life = create(s, 40);
            TopicResult ofEarlierLife = order(s, TopicOrder.of(TopicAction.CHECK, FIRST.sibling(1)));
            change(s, TopicOrder.of(TopicAction.DELETE, FIRST.inLife(life)));
            create(s, 20);

            assertThat(learnIfPartitionOneSays(s, ofEarlierLife)).isEmpty();
            assertThat(learnIfPartitionOneSays(s, TopicResult.of(Outcome.NO_SUCH_TOPIC)))
                    .isEmpty();
            assertThat(learnIfPartitionOneSays(s, TopicResult.UNKNOWN)).isPresent();
        });
    }

    @Test
    void nothingIsConcludedWhilePartitionOneIsAwayToo() {
        Scenario.idle(s -> {
            create(s, 2);
            KnownBug.stillShows(
                    "named-producer-held-up",
                    () -> assertThat(learnIfPartitionOneSays(s, TopicResult.UNKNOWN))
                            .isPresent());
            assertThat(learnIfPartitionOneSays(s, TopicResult.UNKNOWN)).isEmpty();
        });
    }

    @Test
    void aTopicOfTheFirstFormatLevelIsNeverTakenForASingleOne_andIsKnownOnceTheLevelIsRaised() {
        Scenario.idle(ClusterShape.plain().foundedAt(FormatLevel.FIRST), s -> {
            long life = create(s, 6);
            assertThat(learn(s, true)).isEmpty();

            s.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.SECOND, "ada"));
            s.world.runFor(3 * SECOND);

            assertThat(learn(s, false)).contains(new TopicInfo("wide", life, 6));
        });
    }

    private static void keepSomePartitionFromBeingCreated(Scenario s) {
        NodeHost deaf = IntStream.range(4, 40)
                .mapToObj(index -> ownerOf(s, FIRST.sibling(index)))
                .filter(node -> !node.equals(ownerOf(s, FIRST)) && !node.equals(ownerOf(s, FIRST.sibling(1))))
                .findFirst()
                .orElseThrow();
        s.wire.drop(packet -> packet.message() instanceof Directory.Manage manage
                && ownerOf(s, manage.orders().get(0).partition()).equals(deaf));
    }

    /** As every node does before it orders a creation. */
    private static Outcome askForRoom(Scenario s) {
        return order(s, TopicOrder.of(TopicAction.PREPARE_PARTITION, FIRST.sibling(1)))
                .outcome();
    }

    private static Optional<TopicInfo> learnIfPartitionOneSays(Scenario s, TopicResult answer) {
        Siblings siblings = Siblings.of(FIRST, true, s.table());
        List<TopicResult> answers = siblings.questions().stream()
                .map(question -> question.partition().index() == 1 ? answer : order(s, question))
                .toList();
        return siblings.conclude(answers, s.table());
    }

    private static long create(Scenario s, int count) {
        return change(s, TopicOrder.of(TopicAction.CREATE, FIRST, count))
                .found()
                .life();
    }

    private static TopicResult change(Scenario s, TopicOrder order) {
        TopicResult result = order(s, order);
        s.world.runFor(SECOND);
        return result;
    }

    private static Optional<TopicInfo> learn(Scenario s, boolean wantsItCreated) {
        Siblings siblings = Siblings.of(FIRST, wantsItCreated, s.table());
        List<TopicResult> answers = siblings.questions().stream()
                .map(question -> order(s, question))
                .toList();
        return siblings.conclude(answers, s.table());
    }

    private static TopicResult order(Scenario s, TopicOrder order) {
        return s.order(ownerOf(s, order.partition()), order);
    }

    private static NodeHost ownerOf(Scenario s, PartitionRef partition) {
        return s.cluster.hostOf(s.table().partitionOf(partition.hash()).owner());
    }
}
