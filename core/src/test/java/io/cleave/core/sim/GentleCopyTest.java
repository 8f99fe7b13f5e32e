package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Handover;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How much the pulls of a large range ask of a source that is taking appends, by the simulator's clock. */
class GentleCopyTest {
    private static final int TOPICS = 1500;
    private static final int TOPICS_PER_SECOND = 300;
    private static final int MOST_PULLS_AT_ONCE = 16;
    private static final ClusterShape PLAIN = ClusterShape.plain();
    private static final int CHUNK_TOPICS = 2 * PLAIN.limits().chunkTopics();
    private static final ClusterShape ONE_LARGE_PARTITION =
            new ClusterShape(9, 9, 1, 1, TOPICS, Duration.ZERO, PLAIN.limits(), PLAIN.patience());

    /** What the source is asked and answers from now on. */
    private static final class Pulls {
        private final Set<Long> ofFirstPasses = new HashSet<>();
        private final Set<Long> unanswered = new HashSet<>();
        final List<Integer> chunkSizes = new ArrayList<>();
        int topicsOfFirstPasses;
        int mostAtOnce;

        Pulls(Scenario s) {
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Pull pull && pull.limit() > 0) {
                    if (pull.since() == 0) {
                        ofFirstPasses.add(pull.id());
                    }
                    unanswered.add(pull.id());
                    mostAtOnce = Math.max(mostAtOnce, unanswered.size());
                } else if (packet.message() instanceof Handover.Chunk chunk) {
                    unanswered.remove(chunk.id());
                    chunkSizes.add(chunk.count());
                    topicsOfFirstPasses += ofFirstPasses.contains(chunk.id()) ? chunk.count() : 0;
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void aPacedCopysDestinationsShareOnePaceAndAskForAChunkAtATime(int ways) {
        Scenario.idle(0, null, ONE_LARGE_PARTITION, s -> {
            Pulls pulls = startSplit(s, ways, TOPICS_PER_SECOND);
            int destinations = s.split().moving().size();
            assertThat(destinations).isEqualTo(ways - 1);

            for (int tenths = 1; tenths <= 20; tenths++) {
                s.world.runFor(SECOND / 10);
                assertThat(pulls.topicsOfFirstPasses)
                        .isLessThanOrEqualTo(tenths * TOPICS_PER_SECOND / 10 + 2 * destinations * CHUNK_TOPICS);
            }
            assertThat(pulls.topicsOfFirstPasses).isGreaterThan(TOPICS_PER_SECOND);
            assertThat(pulls.mostAtOnce).isLessThanOrEqualTo(destinations);
            s.awaitPhase(Phase.DONE);
        });
    }

    @Test
    void aCopyWhosePaceIsLiftedGoesOnAtFullSpeed() {
        Scenario.idle(0, null, ONE_LARGE_PARTITION, s -> {
            Pulls pulls = startSplit(s, 2, TOPICS_PER_SECOND / 10);
            s.world.runFor(SECOND);
            s.ask(new OperatorRequest.SetPace(s.split().id(), 0, Policy.NAME));

            s.cluster.await("it is done", () -> s.split().phase() == Phase.DONE, 5 * SECOND);
            assertThat(pulls.mostAtOnce).isGreaterThan(1);
        });
    }

    @Test
    void aCopyWithoutAPaceAsksForEachTopicOnceAndForAFewSmallChunksAtATime() {
        Scenario.idle(0, null, ONE_LARGE_PARTITION, s -> {
            Pulls pulls = startSplit(s, 2, 0);
            s.runTo(ProtocolStep.CAUGHT_UP);

            assertThat(pulls.topicsOfFirstPasses).isEqualTo(s.child().topics());
            assertThat(pulls.mostAtOnce).isBetween(2, MOST_PULLS_AT_ONCE);
            assertThat(pulls.chunkSizes).allMatch(topics -> topics <= CHUNK_TOPICS);
        });
    }

    /** In the policy's name, since an operator's pace allows no pulls at all. */
    private static Pulls startSplit(Scenario s, int ways, int topicsPerSecond) {
        s.cluster.traffic.start(10 * MS, 3);
        Pulls pulls = new Pulls(s);
        Split.Terms terms = new Split.Terms(topicsPerSecond, false, Split.Terms.NO_NEIGHBOUR, Policy.NAME, "");
        s.start(new OperatorRequest.Divide(0, new Cut.ByTopics(ways), List.of(), terms, false));
        return pulls;
    }
}
