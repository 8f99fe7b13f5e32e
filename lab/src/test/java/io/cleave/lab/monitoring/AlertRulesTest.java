package io.cleave.lab.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.cleave.lab.Needs;
import io.cleave.lab.docs.MarkdownPage;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    @Test
    void everyAlertLinksToASectionOfTheRunbook() throws IOException {
        List<String> sections = new ArrayList<>();
        for (String name : List.of("operations", "runbook-load", "runbook-nodes", "runbook-disks", "runbook-store")) {
            String page = "docs/operating/" + name + ".md";
            MarkdownPage.read(Path.of("..", page)).anchors().forEach(anchor -> sections.add(page + "#" + anchor));
        }
        JsonNode rules = new YAMLMapper()
                .readTree(Prometheus.CONF.resolve("alerts.yaml").toFile())
                .at("/groups/0/rules");

        assertThat(rules)
                .isNotEmpty()
                .allSatisfy(rule ->
                        assertThat(rule.at("/annotations/runbook").asText()).isIn(sections));
    }

    /** FaultReportsIT fires the others with real faults. */
    @Test
    void theAlertsThatTakeHoursOrHeavyLoadFireOnMadeUpSeries() {
        Programs.run(
                List.of(
                        Needs.program("promtool", "prometheus"),
                        "test",
                        "rules",
                        "src/test/resources/slow-alerts.yaml"),
                "");
    }
}
