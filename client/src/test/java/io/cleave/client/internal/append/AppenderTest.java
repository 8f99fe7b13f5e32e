package io.cleave.client.internal.append;

import static io.cleave.client.Attempt.Result.REFUSED;
import static io.cleave.client.Attempt.Result.STORED;
import static io.cleave.client.Attempt.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.AppendException;
import io.cleave.client.AppendException.Fate;
import io.cleave.client.Attempt;
import io.cleave.client.ClientOptions;
import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.model.ModelCluster;
import io.cleave.client.model.ModelNetwork;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppenderTest {
    private static final Duration LINGER = ClientOptions.DEFAULTS.linger();
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Writer writer = new Writer(TIMEOUT);
    private final ModelCluster cluster = writer.cluster;
    private final ModelNetwork network = writer.network;
    private long refused;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoAppendsGoAtOnceAndThoseBehindThemShareARequest(boolean answerComesFirst) {
        writer.append("first");
        writer.append("second");
        assertThat(network.requestsSent()).isEqualTo(2);
        IntStream.range(0, 100).forEach(i -> writer.append("topic-" + i % 10));
        assertThat(network.requestsSent()).isEqualTo(2);

        if (answerComesFirst) {
            network.roundTrip(0);
        } else {
            writer.pass(LINGER);
        }
        assertThat(network.requestsSent()).isEqualTo(3);
        IntStream.range(0, 3).forEach(i -> network.roundTrip(0));

        assertThat(network.requestsSent()).isEqualTo(3);
        assertThat(writer.written).allMatch(Written::isAcknowledged);
        assertThat(network.ringWasDoubted()).isFalse();
    }

    @Test
    void anAppendThatTimesOutDuringOneMoreRefusedAttemptIsKnownNotToBeStored() {
        cluster.move("a", 1);
        Written append = writer.append("a");
        network.arrive(0);
        network.answer(0, false);
        writer.pass(TIMEOUT.minusSeconds(1));
        writer.pass(Duration.ofMillis(1100));
        assertThat(append.offset()).isNotDone();

        network.arrive(0);
        network.answer(0, false);

        assertThat(append.fate()).isEqualTo(AppendException.Fate.NOT_STORED);
    }

    @Test
    void aWriterThatAwaitsEachAnswerNeverLingers() {
        for (int i = 0; i < 20; i++) {
            writer.append("a");
            network.roundTrip(0);
        }
        assertThat(writer.written).hasSize(20).allMatch(Written::isAcknowledged);
    }

    @Test
    void theBacklogOfANodeThatQueuesRequestsStaysInTheClient() {
        appendInTurn(Duration.ZERO);
        appendInTurn(Duration.ofMillis(100));
        assertThat(requestsThatGoUnanswered()).isEqualTo(2);
    }

    @Test
    void aNodeThatHasRecoveredGetsManyRequestsAgain() {
        appendInTurn(Duration.ZERO);
        appendInTurn(Duration.ofMillis(100));
        appendInTurn(Duration.ZERO);
        assertThat(requestsThatGoUnanswered()).isGreaterThan(8);
    }

    @Test
    void aNodeThatIsMerelyFarAwayGetsManyRequests() {
        appendInTurn(Duration.ofMillis(100));
        assertThat(requestsThatGoUnanswered()).isGreaterThan(2);
    }

    @Test
    void aNodeThatAnswersSlowlyGetsFullerRequests() {
        appendInTurn(Duration.ofMillis(100));
        assertThat(requestsForOneAppendEachLinger()).isEqualTo(1);
    }

    private int requestsForOneAppendEachLinger() {
        int before = network.requestsSent();
        for (int i = 0; i < 10; i++) {
            writer.append("b");
            writer.pass(LINGER);
        }
        return network.requestsSent() - before;
    }

    private void appendInTurn(Duration roundTrip) {
        for (int i = 0; i < 20; i++) {
            writer.append("a");
            writer.pass(roundTrip);
            network.roundTrip(0);
            writer.pass(Duration.ofMillis(100));
        }
    }

    private int requestsThatGoUnanswered() {
        int before = network.requestsSent();
        for (int i = 0; i < 100; i++) {
            writer.append("topic-" + i);
            writer.pass(LINGER);
        }
        return network.requestsSent() - before;
    }

    @Test
    void bug13_aRefusalThatBringsANewerRingIsSentAgainWithNoTimePassing() {
        cluster.move("a", 1);
        Written append = writer.append("a");

        network.roundTrip(0);
        network.roundTrip(1);

        assertThat(append.offset()).isCompletedWithValue(0L);
        assertThat(append.attempts()).containsExactly(REFUSED, STORED);
        assertThat(network.ringWasDoubted()).isFalse();
    }

    @Test
    void aRefusalWithoutNewsWaitsAndDoubtsTheRing() {
        cluster.move("a", 1);
        writer.append("a");

        network.arrive(0);
        network.answer(0, false);

        assertThat(network.requestsSent()).isEqualTo(1);
        assertThat(network.ringWasDoubted()).isTrue();
    }

    @Test
    void aNodeThatKeepsRefusingIsOnlyProbed() {
        cluster.move("a", 1);
        writer.append("a");
        long requests = 0;
        for (int second = 0; second < 8; second++) {
            requests = network.requestsSent();
            for (int i = 0; i < 10; i++) {
                refuseWithoutNews();
                writer.pass(Duration.ofMillis(100));
            }
        }

        assertThat(network.requestsSent() - requests).isEqualTo(1);
    }

    @Test
    void aProbedNodeIsTriedAtOnceWhenTheRingGivesItARoute() {
        cluster.move("a", 1);
        Written append = writer.append("a");
        for (int i = 0; i < 80; i++) {
            writer.pass(Duration.ofMillis(100));
            refuseWithoutNews();
        }

        cluster.move("a", 0);
        network.learn(cluster.ring());
        network.roundTrip(0);

        assertThat(append.isAcknowledged()).isTrue();
    }

    private void refuseWithoutNews() {
        for (; refused < network.requestsSent(); refused++) {
            network.arrive(0);
            network.answer(0, false);
        }
    }

    @Test
    void aBatchAtASilentOwnerMovesWithTheRouteAndIsStoredOnce() {
        Written append = writer.append("a");
        network.arrive(0);
        cluster.move("a", 2);

        network.learn(cluster.ring());
        network.roundTrip(ModelNetwork.ASIDE + 2);

        assertThat(append.attempts()).containsExactly(UNKNOWN, STORED);
        assertThat(cluster.topic("a").values()).containsExactly(append.value());
    }

    @Test
    void anHeirsOtherTopicsDoNotQueueBehindTheOnesThatItIsRecovering() {
        String neighbour = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "topic-" + i)
                .filter(topic -> !routeOf(topic).equals(routeOf("a")))
                .findFirst()
                .orElseThrow();
        cluster.move(neighbour, 2);
        network.learn(cluster.ring());
        Written inherited = writer.append("a");
        cluster.move("a", 2);
        network.learn(cluster.ring());
        Written bystander = writer.append(neighbour);

        network.roundTrip(2);

        assertThat(bystander.isAcknowledged()).isTrue();
        assertThat(inherited.offset()).isNotDone();
    }

    @Test
    void anHeirGetsAPartOfABacklogFirstAndThenTheRestOldestFirst() {
        List<Written> backlog = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "topic-" + i)
                .filter(topic -> routeOf(topic).equals(routeOf("a")))
                .limit(50)
                .map(writer::append)
                .toList();
        cluster.move("a", 2);
        network.learn(cluster.ring());

        network.roundTrip(ModelNetwork.ASIDE + 2);
        assertThat(backlog).filteredOn(Written::isAcknowledged).containsExactlyElementsOf(backlog.subList(0, 16));

        network.roundTrip(2);
        assertThat(backlog.get(16).isAcknowledged()).isTrue();
        assertThat(backlog.get(49).isAcknowledged()).isFalse();

        network.roundTrip(2);
        assertThat(backlog).allMatch(Written::isAcknowledged);
    }

    @Test
    void aTopicHasNoMoreBatchesInFlightThanANodeRemembers() {
        for (int i = 0; i < 20; i++) {
            writer.append("a");
            writer.pass(Duration.ofMillis(100));
        }
        assertThat(network.requestsSent()).isEqualTo(PartitionQueue.WINDOW);

        writer.append("b");
        assertThat(network.requestsSent()).isEqualTo(PartitionQueue.WINDOW + 1);
    }

    @Test
    void aBacklogDrainsInFewRequests() {
        IntStream.range(0, 100_000).forEach(i -> writer.append("topic-" + i % 20_000));
        cluster.move("topic-0", 1);

        network.heal();

        assertThat(writer.unfinished).isZero();
        assertThat(network.requestsSent()).isLessThan(200);
    }

    @Test
    void aTimeoutSaysWhichAppendsMayBeStored() {
        List<Written> appends = new ArrayList<>();
        for (int i = 0; i <= PartitionQueue.WINDOW; i++) {
            appends.add(writer.append("a"));
            writer.pass(Duration.ofMillis(100));
        }

        writer.pass(TIMEOUT);

        assertThat(appends.subList(0, PartitionQueue.WINDOW)).allMatch(append -> append.fate() == Fate.UNKNOWN);
        assertThat(appends.get(PartitionQueue.WINDOW).fate()).isEqualTo(Fate.NOT_STORED);
    }

    @Test
    void anAppendThatWasGivenUpCannotLandBehindALaterOne() {
        writer.append("a");
        cluster.pass(TIMEOUT.multipliedBy(2));
        network.disconnect(0);
        Written later = writer.append("a");
        network.heal();

        network.deliverStragglers();

        assertThat(cluster.topic("a").values()).containsExactly(later.value());
    }

    @Test
    void writingGoesOnAfterTheTopicIsDeleted() {
        writer.append("a");
        network.heal();
        cluster.delete("a");

        Written append = writer.append("a");
        network.heal();

        assertThat(append.offset()).isCompletedWithValue(0L);
    }

    /** A refusal would leave it unable to tell, after a lost answer, whether the append went with the old topic. */
    @Test
    void anAppendAfterTheClientsOwnDeletionNeedsNoRefusal() {
        writer.append("a");
        network.heal();
        cluster.delete("a");
        writer.appender.deleted("a");

        Written append = writer.append("a");
        network.heal();

        assertThat(append.attempts()).containsExactly(Attempt.Result.STORED);
    }

    @Test
    void aForgottenWriterWhoseRefusalIsLostCarriesOn() {
        writer.append("a");
        network.heal();
        writer.pass(Append.SURELY_REMEMBERED);
        cluster.topic("a").forgetProducers(cluster.nanos());

        Written unanswered = writer.append("a");
        network.arrive(routeOf("a").node());
        network.disconnect(routeOf("a").node());
        network.heal();

        assertThat(unanswered.offset()).isCompletedWithValue(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRetryAfterItsWriterWasForgottenIsUnknownAndNotStoredAgain(int earlierAppends) {
        Writer patient = new Writer(Duration.ofDays(1));
        IntStream.range(0, earlierAppends).forEach(i -> patient.append("a"));
        patient.network.heal();
        Written unanswered = appendAndHearNothingForLong(patient);
        patient.cluster.topic("a").forgetProducers(patient.cluster.nanos());
        patient.network.heal();

        Written next = patient.append("a");
        patient.network.heal();

        assertThat(unanswered.fate()).isEqualTo(Fate.UNKNOWN);
        assertThat(next.offset()).isCompletedWithValue(earlierAppends + 1L);
    }

    @Test
    void aPromptRetryThatIsHeldUpUntilItsWriterIsForgottenIsNotStoredAgain() {
        Writer patient = new Writer(Duration.ofDays(1));
        int node = patient.cluster.ring().routeOf(TopicNames.hash("a")).node();
        Written first = patient.append("a");
        patient.network.heal();
        Written unanswered = patient.append("a");
        patient.network.arrive(node);
        patient.network.disconnect(node);
        int sent = patient.network.requestsSent();
        patient.pass(Duration.ofSeconds(1));
        assertThat(patient.network.requestsSent()).isGreaterThan(sent);

        patient.cluster.pass(Append.SURELY_REMEMBERED);
        patient.cluster.topic("a").forgetProducers(patient.cluster.nanos());
        patient.network.heal();

        assertThat(patient.cluster.topic("a").values()).containsExactly(first.value(), unanswered.value());
        assertThat(unanswered.fate()).isEqualTo(Fate.UNKNOWN);
    }

    @Test
    void aLateRetryOfAFirstBatchGetsItsOffsetIfItsWriterIsRemembered() {
        Writer patient = new Writer(Duration.ofDays(1));
        Written unanswered = appendAndHearNothingForLong(patient);

        patient.network.heal();

        assertThat(unanswered.offset()).isCompletedWithValue(0L);
    }

    private static Written appendAndHearNothingForLong(Writer patient) {
        Written append = patient.append("a");
        int node = patient.cluster.ring().routeOf(TopicNames.hash("a")).node();
        patient.network.arrive(node);
        assertThat(patient.cluster.topic("a").values()).endsWith(append.value());
        patient.cluster.pass(Append.SURELY_REMEMBERED);
        patient.network.disconnect(node);
        return append;
    }

    @Test
    void aNewcomerToACrowdedTopicWaitsForRoom() {
        cluster.topic("a").setCrowded(true);
        Written append = writer.append("a");
        network.arrive(routeOf("a").node());

        cluster.topic("a").setCrowded(false);
        network.heal();

        assertThat(append.attempts()).containsExactly(Attempt.Result.REFUSED, Attempt.Result.STORED);
    }

    @Test
    void appendsThatFitTheirTopicsLimitAreNotRefusedForSharingABatch() {
        cluster.topic("a").setMaxBatchBytes(100);
        IntStream.range(0, 200).forEach(i -> writer.append("a"));
        network.heal();

        assertThat(writer.written).allMatch(Written::isAcknowledged);
        assertThat(cluster.topic("a").values())
                .containsExactlyElementsOf(
                        writer.written.stream().map(Written::value).toList());

        cluster.topic("a").setMaxBatchBytes(10);
        List<Written> tooLarge = List.of(writer.append("a"), writer.append("a"), writer.append("a"));
        network.heal();

        assertThat(tooLarge).allMatch(append -> append.fate() == AppendException.Fate.NOT_STORED);
    }

    @Test
    void writingGoesOnAfterADayOfSilence() {
        writer.append("a");
        network.heal();
        writer.pass(Duration.ofDays(1));

        Written append = writer.append("a");
        network.heal();

        assertThat(append.offset()).isCompletedWithValue(1L);
    }

    @Test
    void aTopicThatANodeHasNoRoomForFailsAtOnceInTheNodesWords() {
        cluster.fill();
        Written append = writer.append("a");

        network.roundTrip(0);

        assertThat(append.attempts()).containsExactly(REFUSED);
        assertThat(append.offset())
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("no memory for more topics");
    }

    @Test
    void aRejectedTopicFailsAlone() {
        cluster.reject("bad");
        Written bad = writer.append("bad");
        Written good = writer.append("good");

        network.heal();

        assertThat(bad.fate()).isEqualTo(Fate.NOT_STORED);
        assertThat(good.isAcknowledged()).isTrue();
    }

    @Test
    void closingFailsEverything() {
        Written sent = writer.append("a");
        writer.append("a");
        Written unsent = writer.append("b");

        writer.appender.close();

        assertThat(sent.fate()).isEqualTo(Fate.UNKNOWN);
        assertThat(unsent.fate()).isEqualTo(Fate.NOT_STORED);
        assertThat(writer.unfinished).isZero();
    }

    private Route routeOf(String topic) {
        return cluster.ring().routeOf(TopicNames.hash(topic));
    }
}
