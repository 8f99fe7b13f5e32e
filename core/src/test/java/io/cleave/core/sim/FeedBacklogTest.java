package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.ListWriter;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedBacklogTest {
    @Test
    void aNewOwnerCountsTheBacklogThatItFinds() {
        Scenario.idle(s -> {
            FeedClients clients = new FeedClients(s.cluster, 1);
            clients.declareToAll();
            OwnerState state = newOwner(s);
            Topic member = Topic.created("family.1");
            FedOffset.enrol(member, clients.family.feedLife(), state.log);
            member.applyAppend(
                    new AppendRecord(member.hash(), 0, 1, Append.NO_PRODUCER, -1, 0, Append.NO_DIGEST, 0),
                    300 << 20,
                    new RecordPosition(1, 0, 0),
                    0);
            state.unfed.lookAt(member, 0);
            assertThat(state.unfed.holdsBack("family.2")).isTrue();
        });
    }

    @Test
    void onlyAFamilyWhoseFeedIsFarBehindIsHeldBackAndNotForAFeedThatIsGone() {
        Scenario.idle(s -> {
            new FeedClients(s.cluster, 1).declareToAll();
            OwnerState state = newOwner(s);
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

    private static OwnerState newOwner(Scenario s) {
        Incarnation self = new Incarnation(99, 1);
        OwnerState state = new OwnerState(self, ListWriter.log(self.logId(), new ArrayList<>()));
        state.follow(s.table(), 0);
        return state;
    }
}
