package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.AppendException.Fate;
import io.cleave.client.internal.append.Writer.Written;
import io.cleave.client.model.ModelCluster;
import io.cleave.client.model.ModelTopic;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random moves, lost answers and late requests, while some records are larger than their topic allows. */
class OversizedRecordTest {
    private static final int SEEDS = 400;
    private static final int LIMIT = 200;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyFutureTellsTheTruthAndUnderAFixedLimitEveryOtherRecordIsStored(boolean limitChanges) {
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                run(new SplittableRandom(seed), limitChanges);
            } catch (AssertionError e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    @Test
    void aLongRunOfRefusalsIsNoOutage() {
        Writer writer = new Writer(Duration.ofSeconds(20));
        writer.cluster.topic("a").setMaxBatchBytes(LIMIT);
        for (int i = 0; i < 500; i++) {
            writer.append("a", i < 250 ? LIMIT : 0);
        }

        for (int second = 0; writer.unfinished > 0 && second < 30; second++) {
            writer.network.heal();
        }

        assertThat(writer.written.subList(0, 250)).allMatch(append -> append.fate() == Fate.NOT_STORED);
        assertThat(writer.written.subList(250, 500)).allMatch(Written::isAcknowledged);
    }

    private static void run(RandomGenerator random, boolean limitChanges) {
        Writer writer = new Writer(Duration.ofDays(1));
        ModelTopic topic = writer.cluster.topic("a");
        topic.setMaxBatchBytes(LIMIT);
        for (int step = 0; step < 1500; step++) {
            int draw = random.nextInt(200);
            if (draw < 8) {
                writer.append("a", draw < 2 ? LIMIT : 0);
            } else if (draw < 11) {
                writer.cluster.move("a", random.nextInt(ModelCluster.NODES));
            } else if (draw < 20 && limitChanges) {
                topic.setMaxBatchBytes(random.nextBoolean() ? LIMIT : Integer.MAX_VALUE);
            } else {
                writer.network.misbehave(random);
            }
        }
        for (int second = 0; writer.unfinished > 0 && second < 60; second++) {
            writer.network.heal();
        }
        writer.network.deliverStragglers();

        assertThat(writer.unfinished).isZero();
        List<String> log = topic.values();
        assertThat(log.stream().map(Integer::valueOf).toList()).isSorted().doesNotHaveDuplicates();
        for (Written append : writer.written) {
            if (append.isAcknowledged()) {
                assertThat(append.offset().join()).isEqualTo(log.indexOf(append.value()));
            } else {
                assertThat(limitChanges || append.value().length() > LIMIT).isTrue();
                assertThat(append.fate() == Fate.UNKNOWN || !log.contains(append.value()))
                        .isTrue();
            }
        }
    }
}
