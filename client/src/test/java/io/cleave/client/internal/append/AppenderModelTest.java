package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.AppendException.Fate;
import io.cleave.client.Attempt;
import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.model.ModelCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random appends, moves, lost answers and late requests, checked against what the model's topics end up holding. */
class AppenderModelTest {
    private static final int SEEDS = 400;
    private static final List<String> TOPICS = List.of("a", "b", "c", "d", "topic-5");

    enum Hardship {
        NETWORK_ONLY,
        TIMEOUTS,
        DELETIONS,
        FORGETTING,
        SMALL_SIZE_LIMIT
    }

    @ParameterizedTest
    @EnumSource
    void everyFutureTellsTheTruth(Hardship hardship) {
        runAll(hardship, false, false);
    }

    @ParameterizedTest
    @EnumSource
    void soItDoesThroughRelays(Hardship hardship) {
        runAll(hardship, true, false);
    }

    @ParameterizedTest
    @EnumSource
    void soItDoesWhileTopicsTurnOutToBeCarriers(Hardship hardship) {
        runAll(hardship, true, true);
    }

    private static void runAll(Hardship hardship, boolean relayed, boolean carried) {
        for (int seed = 0; seed < (carried ? SEEDS / 4 : SEEDS); seed++) {
            try {
                run(new SplittableRandom(seed), hardship, relayed, carried);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    private static void run(RandomGenerator random, Hardship hardship, boolean relayed, boolean carried) {
        Writer writer = new Writer(hardship == Hardship.TIMEOUTS ? Duration.ofMillis(30) : Duration.ofDays(1));
        if (relayed) {
            writer.cluster.recommendRelays();
        }
        if (hardship == Hardship.SMALL_SIZE_LIMIT) {
            TOPICS.forEach(topic -> writer.cluster.topic(topic).setMaxBatchBytes(100));
        }
        List<List<String>> logs = new ArrayList<>();
        for (int step = 0; step < 1500; step++) {
            String topic = TOPICS.get(random.nextInt(TOPICS.size()));
            if (carried && step % 300 == 299) {
                writer.cluster.makeCarrier(topic);
            }
            int draw = random.nextInt(200);
            if (draw < 40) {
                writer.append(topic);
            } else if (draw < 43) {
                writer.cluster.move(topic, random.nextInt(ModelCluster.NODES));
            } else if (draw == 43 && hardship == Hardship.DELETIONS) {
                logs.add(writer.cluster.topic(topic).values());
                writer.cluster.delete(topic);
            } else if (draw < 46 && hardship == Hardship.FORGETTING) {
                writer.network.deliverAllRequests();
                writer.cluster.pass(Duration.ofMinutes(random.nextInt(12)));
                TOPICS.forEach(each -> writer.cluster.topic(each).forgetProducers(writer.cluster.nanos()));
            } else {
                writer.network.misbehave(random);
            }
        }
        // After minutes without a success the client is sparing with its requests.
        for (int second = 0; hardship == Hardship.FORGETTING && writer.unfinished > 0 && second < 60; second++) {
            writer.network.heal();
        }
        writer.network.heal();
        writer.network.deliverStragglers();
        TOPICS.forEach(topic -> logs.add(writer.cluster.topic(topic).values()));

        assertThat(writer.unfinished).isZero();
        // Each life of a topic is in order, and so holds nothing twice.
        logs.forEach(log -> assertThat(log.stream().map(Integer::valueOf).toList())
                .isSorted()
                .doesNotHaveDuplicates());
        writer.written.forEach(append -> check(append, logs, hardship));
    }

    private static void check(Written append, List<List<String>> logs, Hardship hardship) {
        if (append.isAcknowledged()) {
            assertThat(logs)
                    .anyMatch(log ->
                            log.indexOf(append.value()) == append.offset().join());
            assertThat(append.attempts()).endsWith(Attempt.Result.STORED);
            return;
        }
        assertThat(hardship).isNotEqualTo(Hardship.NETWORK_ONLY);
        if (append.fate() == Fate.NOT_STORED) {
            assertThat(hardship).isEqualTo(Hardship.TIMEOUTS);
            assertThat(logs).noneMatch(log -> log.contains(append.value()));
        } else {
            assertThat(append.fate()).isEqualTo(Fate.UNKNOWN);
            assertThat(append.attempts()).contains(Attempt.Result.UNKNOWN);
        }
    }
}
