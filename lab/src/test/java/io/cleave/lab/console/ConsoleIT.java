package io.cleave.lab.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.client.Scribe;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Right;
import java.nio.file.Path;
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
                        ClusterSpec.ofNodes(3)
                                .withStoreMembers(1)
                                .withPartitions(4)
                                // No fault is coming, so a node that a busy machine holds up keeps its partitions.
                                .with(Setting.NODE_TIMEOUT, "10m")
                                .securedBy(keys.path()));
                CleaveClient client = cluster.doors().connect(ClientOptions.DEFAULTS);
                Scribe scribe = new Scribe(
                        client,
                        IntStream.range(0, 1000).mapToObj(i -> HOSTILE + i).toList())) {
            browser.open("https://" + cluster.adminAddresses().get(0));
            browser.type("#sign-in input", "wrong\n");
            browser.awaitText("#denial", "token");
            browser.type("#sign-in input", keys.credentials(Right.VIEWER).token() + "\n");
            browser.awaitText("#figures", "3 of 3");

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
            browser.screenshot("split");

            assertThat(browser.run("return document.title")).isEqualTo("Cleave");
            assertThat(browser.count("main img, dialog img, body script")).isZero();
            assertThat(browser.errors()).isEmpty();
            scribe.finishAndCheck();
        }
    }

    private static void planHeldSplit(Browser browser, Runnable signIn) {
        browser.click("[data-action=plan]");
        signIn.run();
        browser.awaitText("#plan", "moves to node", "stays on node");
        browser.click("#planner [name=hold]");
    }
}
