package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.ClientOptions;
import io.cleave.client.model.RelayedOwner;
import io.cleave.core.ring.TopicNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writers of very different rates and distances, and an owner that is too slow for them all. All times are the model's. */
class OldestFirstTest {
    private static final int WRITERS = 100;
    private static final int TOPICS = 5000;
    private static final byte[] VALUE = new byte[400];

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Appender> writers = new ArrayList<>();
    private final long[] worstWaitMillis = new long[WRITERS];
    private RelayedOwner owner = new RelayedOwner();
    private int finished;

    @ParameterizedTest
    @CsvSource({"true, 14, 15000", "false, 14, 15000", "true, 8, 8000", "false, 8, 8000"})
    void noWriterWaitsTwiceAsLongAsTheMedianOne(boolean relayed, int capacityPerMilli, int millis) {
        owner = new RelayedOwner(relayed);
        IntStream.range(0, WRITERS).forEach(writer -> addWriter(writer % 10 == 0 ? 80 : 2));
        List<String> topics = topicsOfOnePartition();
        for (int milli = -500; milli < millis + 3000; milli++) {
            owner.appendsPerMilli = milli >= 0 && milli < millis ? capacityPerMilli : 100;
            for (int i = 0; i < 15; i++) {
                // Each power of ten in rank has the same share, so the busiest topic has a twelfth of it all.
                int rank = (int) Math.pow(TOPICS, random.nextDouble()) - 1;
                append(rank % WRITERS, topics.get(rank));
            }
            passOneMilli();
        }

        long[] sorted = Arrays.stream(worstWaitMillis).sorted().toArray();
        assertThat(sorted[WRITERS / 2]).isGreaterThan(700);
        assertThat(sorted[WRITERS - 1]).isLessThan(2 * sorted[WRITERS / 2]);
        assertThat(15 * (millis + 3500) - finished).isLessThan(15 * 100);
    }

    @ParameterizedTest
    @CsvSource({"40", "100"})
    void oneTopicTakes60000AppendsASecondFromFarAway(int delayMillis) {
        owner = new RelayedOwner(false);
        addWriter(delayMillis);
        for (int milli = 0; milli < 3000; milli++) {
            IntStream.range(0, 60).forEach(i -> append(0, "busy"));
            passOneMilli();
        }

        assertThat(worstWaitMillis[0]).isLessThan(200 + 2 * delayMillis);
    }

    private List<String> topicsOfOnePartition() {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "topic-" + i)
                .filter(topic -> owner.cluster.ring().routeOf(0).range().contains(TopicNames.hash(topic)))
                .limit(TOPICS)
                .toList();
    }

    private void addWriter(int delayMillis) {
        int writer = writers.size();
        writers.add(new Appender(
                owner.connect(delayMillis), owner.cluster, random.split(), ClientOptions.DEFAULTS, append -> {
                    finished++;
                    worstWaitMillis[writer] = Math.max(
                            worstWaitMillis[writer], (owner.cluster.nanos() - append.acceptedAtNanos) / 1_000_000);
                }));
    }

    private void append(int writer, String topic) {
        writers.get(writer).add(new PendingAppend(topic, VALUE, owner.cluster.nanos(), () -> {}));
    }

    private void passOneMilli() {
        writers.forEach(Appender::poll);
        owner.passOneMilli();
    }
}
