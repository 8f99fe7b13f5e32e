package io.cleave.server.kafka.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.common.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.junit.jupiter.api.Test;

class RacksTest {
    @Test
    void aNodesRackIsItsZone() {
        Table table = nodesIn("a", "b", "");

        assertThat(new ClusterMetadata(table.members().get(0).info(), table)
                        .withoutTopics()
                        .brokers())
                .extracting(MetadataResponseBroker::rack)
                .containsExactlyInAnyOrder("a", "b", null);
    }

    @Test
    void aPartitionHasTheSameRacksAtEveryOwner() {
        Table table = nodesIn("a", "a", "a", "b", "b", "c");

        for (Member owner : table.members()) {
            List<Integer> replicas = ReplicaSet.ledBy(owner, table).all();
            assertThat(replicas).startsWith(owner.id());
            assertThat(replicas).map(table::zoneOf).containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    @Test
    void twoZonesStillShowThreeCopies() {
        Table table = nodesIn("a", "a", "a", "b");

        assertThat(ReplicaSet.ledBy(table.members().get(0), table).live()).containsExactly(0, 3, 1);
    }

    private static Table nodesIn(String... zones) {
        List<Change> changes = new ArrayList<>(List.of(new Change.Seed("zones", 1)));
        for (int id = 0; id < zones.length; id++) {
            Address address = new Address("here", id);
            NodeInfo info = new NodeInfo(id, "machine-" + id, address, address, address).inZone(zones[id]);
            changes.add(new Change.PutMember(new Member(info, 0, new Incarnation(id, 1), true, false)));
        }
        return Table.UNSEEDED.apply(new Commit(1, 1, 1, 1, 0, "", "", changes));
    }
}
