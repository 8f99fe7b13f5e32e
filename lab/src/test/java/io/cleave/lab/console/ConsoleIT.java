package io.cleave.lab.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.access.Right;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, against a real secure cluster that a client is writing to. */
class ConsoleIT {
    private static final String HOSTILE = "<img/src=x/onerror=document.title='owned'>\"'</td><script>";

    @Test
    void anOperatorSignsInFindsTheHeatAndSplitsIt(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        KeyFolder keys = new KeyFolder(folder.resolve("keys"));
        try (Browser browser = new Browser();
                LocalCluster cluster = LocalCluster.start(
                        folder,
                        ClusterSpec.ofNodes(4)
                                .withMachines(4)
                                .withStoreMembers(1)

                                // Fewer than the nodes, so that the rebalancer moves none.
                                .withPartitions(2)
                                // No fault is coming, so a node that a busy machine holds up keeps its partitions.
                                .with(Setting.NODE_TIMEOUT, "10m")
                                .securedBy(keys.path()));
                CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS);
                CheckedWriter writer = new CheckedWriter(
                        client,
                        IntStream.range(0, 1000).mapToObj(i -> HOSTILE + i).toList())) {
            browser.open("https://" + cluster.adminAddresses().get(0));
            browser.type("#sign-in input", "wrong\n");
            browser.awaitText("#denial", "token");
            browser.type("#sign-in input", keys.credentials(Right.CLIENT).token() + "\n");
            browser.awaitText("#denial", "has the right 'client'");
            browser.type("#sign-in input", keys.credentials(Right.VIEWER).token() + "\n");
            browser.awaitText("#figures", "4 of 4");

            // Find reports a topic that doesn't exist yet, and isn't tried again.
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> client.endOffset(HOSTILE + "0").join() > 0);
            browser.type("#find input", HOSTILE + "0\n");
            browser.awaitText("#filter", "holding <img");
            browser.awaitText("#partitions", HOSTILE + "0");
            planHeldSplit(browser, () -> {
                browser.awaitText("#denial", "operator");
                browser.type("#sign-in input", keys.credentials(Right.OPERATOR).token() + "\n");
            });
            browser.awaitText("#plan", "--isolate " + HOSTILE);
            browser.screenshot("plan");
            assertThat(cluster.admin().splits()).isEmpty();

            browser.click("#planner [name=start]");
            browser.click("[data-action=abort]");
            browser.awaitText("#splits", "aborted by operator");

            planHeldSplit(browser, () -> {});
            browser.click("#planner [name=start]");
            browser.click("[data-action=release]");
            browser.awaitText("#splits", "done", "write pause");
            browser.awaitText("#history", "cutover of split");
            browser.awaitText("#splits", "p99 before", "p99 during", "p99 after");
            browser.awaitText("#partitions", " ms");
            client.commit(HOSTILE, Map.of(HOSTILE + "0", 0L)).join();
            browser.awaitText("#groups", HOSTILE, "empty");
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> browser.run("return document.querySelector('#groups td:last-child')?.textContent")
                            .matches("[1-9][0-9,]*"));
            browser.screenshot("split");

            browser.resizeTo(390, 844);
            change(browser, cluster, "merge");
            change(browser, cluster, "move");
            setPolicy(browser, cluster);
            drain(browser, cluster);
            assertThat(browser.fitsItsWidth()).isTrue();
            browser.screenshot("phone");

            assertThat(browser.run("return document.title")).isEqualTo("Cleave");
            assertThat(browser.count("main img, dialog img, body script")).isZero();
            assertThat(browser.errors()).isEmpty();
            writer.finishAndCheck();
        }
    }

    private static void change(Browser browser, LocalCluster cluster, String kind) {
        PartitionView partition = cluster.admin().locate(HOSTILE + "0").partition();
        String side = partition.first().matches("0+") ? " into next" : " into previous";
        browser.click("[data-action=plan][data-id='" + partition.id() + "']");
        browser.choose("#planner [name=kind]", kind.equals("merge") ? kind + side : kind);
        browser.awaitCount("#plan tbody tr", 1);
        assertThat(browser.fitsItsWidth()).isTrue();
        browser.click("#planner [name=start]");
        browser.awaitText("#splits article", kind, "done");
    }

    private static void setPolicy(Browser browser, LocalCluster cluster) {
        browser.click("[data-action=policy]");
        browser.type("#rules [name=below]", "0");
        browser.type("#rules [name=above]", "900000\n");
        browser.awaitText("#policy", "Splits above a load of 900,000", "never merges");
        browser.click("[data-action=policy]");
        browser.click("#rules [name=off]");
        browser.awaitText("#policy", "Off");
        assertThat(cluster.admin().policy().enabled()).isFalse();
    }

    private static void drain(Browser browser, LocalCluster cluster) {
        browser.awaitText("#disks", "%");
        browser.click("[data-action=node][data-id='3']");
        browser.click("#node [name=drain]");
        browser.awaitText("#node dl", "draining");
        assertThat(cluster.admin().status().nodes().get(3).draining()).isTrue();
        browser.click("#node [name=undrain]");
        browser.awaitText("#node dl", "live");
    }

    private static void planHeldSplit(Browser browser, Runnable signIn) {
        browser.click("[data-action=plan]");
        signIn.run();
        browser.awaitText("#plan", "moves to node", "stays on node");
        browser.click("#planner [name=hold]");
    }
}
