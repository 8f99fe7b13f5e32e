package io.cleave.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.DiskUsage;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.TopicMemoryView;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
    @Test
    void aZoneCountsOnlyWhileItHasANodeThatIsNotDraining() {
        NodeView drained = node("c", true);

        assertThat(StatusCommand.zones(List.of(node("a", false), node("b", false), drained)))
                .isEqualTo(" in 2 zones, too few to lose one");
        assertThat(StatusCommand.zones(List.of(node("a", false), node("b", false), drained, node("c", false))))
                .isEqualTo(" in 3 zones");
    }

    private static NodeView node(String zone, boolean draining) {
        TopicMemoryView memory = new TopicMemoryView(0, 0, 0);
        return new NodeView(
                0,
                "",
                zone,
                "",
                "",
                true,
                true,
                draining,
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
                DiskUsage.UNKNOWN);
    }
}
