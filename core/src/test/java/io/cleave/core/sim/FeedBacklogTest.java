package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.ListWriter;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedBacklogTest {
    @Test
    void onlyAFamilyWhoseFeedIsFarBehindIsHeldBackAndNotForAFeedThatIsGone() {
        Scenario.idle(s -> {
            new FeedClients(s.cluster, 1).declareToAll();
            Incarnation self = new Incarnation(99, 1);
            OwnerState state = new OwnerState(self, ListWriter.log(self.logId(), new ArrayList<>()));
            state.follow(s.table(), 0);
            Topic member = Topic.created("family.1");

            state.unfed.appending(member, 200 << 20, 0);
            assertThat(state.unfed.holdsBack("family.2")).isFalse();
            state.unfed.appending(member, 100 << 20, 0);
            assertThat(Stream.of("family.2", "other").filter(state.unfed::holdsBack))
                    .containsExactly("family.2");
            state.unfed.woken.forEach(queue -> queue.setFeedIsMissing(true));
            assertThat(state.unfed.holdsBack("family.2")).isFalse();
        });
    }
}
