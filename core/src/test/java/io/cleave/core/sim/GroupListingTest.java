package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupList;
import io.cleave.core.table.Incarnation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GroupListingTest {
    /** A client asks every node and joins the lists, so an empty list here would hide the earlier life's groups. */
    @Test
    void aRestartedNodeGivesNoListUntilItsEarlierPartitionsHaveHeirs() {
        Scenario.idle(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            NodeHost node = s.ownerOf(topic);
            Incarnation earlier = s.partitionOf(topic).owner();
            List<Optional<GroupList>> answers = new ArrayList<>();

            node.crash();
            node.start();
            s.await("it has joined again", () -> !s.table().isLive(earlier));
            while (s.partitionOf(topic).owner().equals(earlier)) {
                list(node, answers::add);
                s.world.runFor(SECOND / 1000);
            }
            s.awaitRest();

            assertThat(answers).isNotEmpty().allMatch(Optional::isEmpty);
            assertThat(s.<Optional<GroupList>>awaitAnswer(answer -> list(node, answer)))
                    .isPresent();
        });
    }

    private static void list(NodeHost node, Consumer<Optional<GroupList>> answer) {
        node.call(broker -> ((GroupBroker) broker).listGroups(answer));
    }
}
