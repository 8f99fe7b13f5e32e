package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The offsets of deleted topics don't fill a group. With 4,000 bytes of metadata each, a group has room for about 700. */
class VoidOffsetsTest {
    private static final String GROUP = "collector";
    private static final String METADATA = "x".repeat(4000);

    @Test
    void aGroupOutlivesManyTimesAsManyTopicsAsItHasRoomForAndKeepsTheOffsetsOfThoseThatExist() {
        Scenario.idle(s -> {
            List<String> lasting = new ArrayList<>();
            for (int job = 0; job < 2500; job++) {
                String topic = "job-" + job;
                assertThat(createAndCommit(s, topic)).as(topic).isEqualTo(GroupError.NONE);
                if (job % 10 == 0) {
                    lasting.add(topic);
                } else {
                    s.delete(s.ownerOf(topic), topic);
                }
            }

            assertThat(topicsOfGroup(s)).containsAll(lasting);
        });
    }

    @Test
    void aFullGroupGetsRoomOnceItsTopicsAreDeletedButNotFromAnOwnerThatIsSilent() {
        Scenario.idle(s -> {
            List<String> topics = IntStream.iterate(0, job -> job + 1)
                    .mapToObj(job -> "job-" + job)
                    .takeWhile(topic -> createAndCommit(s, topic) == GroupError.NONE)
                    .toList();
            NodeHost away = s.cluster.nodes.stream()
                    .filter(node -> !node.equals(coordinator(s)))
                    .findFirst()
                    .orElseThrow();
            away.crash();
            s.world.runFor(60 * SECOND);
            assertThat(topicsOfGroup(s)).containsExactlyInAnyOrderElementsOf(topics);

            topics.subList(1, topics.size()).forEach(topic -> s.delete(s.ownerOf(topic), topic));
            s.world.runFor(30 * SECOND);

            assertThat(topicsOfGroup(s)).contains(topics.get(0)).hasSizeLessThan(topics.size() * 15 / 16);
            assertThat(createAndCommit(s, "another")).isEqualTo(GroupError.NONE);
            away.start();
            s.awaitRest();
        });
    }

    private static GroupError createAndCommit(Scenario s, String topic) {
        TopicResult created = s.order(s.ownerOf(topic), TopicOrder.of(TopicAction.CREATE, PartitionRef.named(topic)));
        assertThat(created.outcome()).isEqualTo(Outcome.OK);
        CommittedOffset offset =
                new CommittedOffset(1, -1, METADATA, created.found().life());
        var commit = new GroupRequest.CommitOffsets(
                GROUP, GroupRequest.Sender.NO_MEMBER, Map.of(new OffsetKey(topic, 0), offset));
        return s.awaitAnswer(answer -> coordinator(s).coordinate(commit, () -> {}, answer));
    }

    private static List<String> topicsOfGroup(Scenario s) {
        GroupResponse.Fetched fetched = s.awaitAnswer(
                answer -> coordinator(s).coordinate(new GroupRequest.FetchOffsets(GROUP, null), () -> {}, answer));
        return fetched.offsets().keySet().stream().map(OffsetKey::topic).toList();
    }

    private static NodeHost coordinator(Scenario s) {
        return s.cluster.hostOf(s.table().partitionOf(GroupIds.hash(GROUP)).owner());
    }
}
