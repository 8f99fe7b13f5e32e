package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.TopicMemoryView;
import io.cleave.server.store.health.MemberHealth;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneDiagnosisTest {
    @Test
    void aNodeWithoutAZoneIsReportedAsSoonAsAnotherHasOne() {
        assertThat(ZoneDiagnosis.problems(nodesIn("", "", ""), storeIn("", "", "")))
                .isEmpty();
        assertThat(ZoneDiagnosis.problems(nodesIn("a", "a", "a"), storeIn("a", "a", "a")))
                .isEmpty();
        assertThat(ZoneDiagnosis.problems(nodesIn("a", "a", ""), storeIn("a", "a", "")))
                .singleElement()
                .asString()
                .startsWith("node 2: no node.zone");
    }

    @Test
    void aZoneWithTheStoresQuorumIsReportedAlthoughItHasNoNode() {
        assertThat(ZoneDiagnosis.problems(nodesIn("a", "b", "c"), storeIn("ops", "b", "c")))
                .isEmpty();
        assertThat(ZoneDiagnosis.problems(nodesIn("a", "b", "c"), storeIn("ops", "ops", "c")))
                .singleElement()
                .asString()
                .startsWith("zone ops has store members [1, 2]");
    }

    private static List<NodeView> nodesIn(String... zones) {
        TopicMemoryView memory = new TopicMemoryView(0, 0, 0);
        return IntStream.range(0, zones.length)
                .mapToObj(id -> new NodeView(
                        id,
                        "machine-" + id,
                        zones[id],
                        "",
                        "",
                        true,
                        true,
                        false,
                        0,
                        0,
                        0,
                        "",
                        0,
                        0,
                        0,
                        memory,
                        0,
                        LoadView.NONE,
                        false,
                        DiskUsage.UNKNOWN))
                .toList();
    }

    private static List<MemberHealth> storeIn(String... zones) {
        return IntStream.range(0, zones.length)
                .mapToObj(i -> new MemberHealth(
                        i + 1, new Address("member", i), MemberHealth.State.SERVING, 0, "", Optional.of(zones[i])))
                .toList();
    }
}
