package io.cleave.core.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.ListWriter;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServedSweepTest {
    private static final int TOPICS = 100;
    private static final HashRange LOWER = HashRange.evenShare(0, 2);
    private static final HashRange UPPER = HashRange.evenShare(1, 2);

    private final Incarnation self = new Incarnation(0, 1);
    private final OwnerState state = new OwnerState(self, ListWriter.log(self.logId(), new ArrayList<>()));
    private final List<Topic> visited = new ArrayList<>();
    private final ServedSweep<String> sweep = new ServedSweep<>(state, 16, visited::add);
    private Table table = Table.UNSEEDED;
    private long nowNanos;

    @Test
    void aSplitsChildrenAreNotSweptAgainInTheirParentsTenureButInALaterOneAndForANewReason() {
        Address address = new Address("host", 1);
        NodeInfo info = new NodeInfo(0, "", address, address, address);
        commit(new Change.Seed("test", 1), new Change.PutMember(new Member(info, 0, self, true, false)));
        commit(owned(0, HashRange.ALL, 2));
        for (int i = 0; i < TOPICS; i++) {
            state.topics.put(Topic.created("topic-" + i), 1);
        }
        assertThat(sweptFor("first")).hasSize(TOPICS);

        commit(owned(1, LOWER, 2), owned(2, UPPER, 2));
        assertThat(sweptFor("first")).isEmpty();

        commit(owned(2, UPPER, 4));
        assertThat(sweptFor("first")).isNotEmpty().allMatch(topic -> UPPER.contains(topic.hash()));
        assertThat(sweptFor("second")).hasSize(TOPICS);
    }

    private List<Topic> sweptFor(String reason) {
        visited.clear();
        do {
            nowNanos += 1_000_000_000;
        } while (sweep.step(reason, nowNanos));
        return visited;
    }

    private Change owned(long id, HashRange range, long epoch) {
        return new Change.PutPartition(new Partition(id, range, self, epoch, List.of()));
    }

    private void commit(Change... changes) {
        table = table.apply(
                new Commit(table.version() + 1, table.ringVersion() + 1, 0, 0, 0, "", "", List.of(changes)));
        state.follow(table, nowNanos);
    }
}
