package io.cleave.lab.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.table.Phase;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The console does what it showed, once, whatever slips of the hand, second tabs and lost answers come between. */
class ConsoleSlipsIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static Browser browser;
    private static LocalCluster cluster;
    private static AdminClient admin;
    private static CleaveClient client;
    private static int topics;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        browser = new Browser();
        cluster = LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3).with(Setting.NODE_TIMEOUT, "10m"));
        admin = cluster.admin();
        client = cluster.endpoints().connect(ClientOptions.DEFAULTS);
        addTopics(300);
    }

    @AfterAll
    static void stop() {
        browser.close();
        client.close();
        cluster.close();
    }

    @BeforeEach
    void open() {
        browser.open("http://" + cluster.adminAddresses().get(0));
    }

    @AfterEach
    void abortWhatIsOpen() {
        admin.splits().stream()
                .filter(split -> split.phase() == Phase.INTENT)
                .forEach(split -> admin.abort(split.id()));
        await().atMost(PATIENCE).until(() -> admin.status().openSplits() == 0);
    }

    @Test
    void aDoubleClickAbortsOneSplit() {
        SplitView first = startHeld(partition(0));
        SplitView second = startHeld(partition(1));
        browser.awaitCount("[data-action=abort]", 2);
        browser.run("window.bases = 0; const real = fetch;"
                + " window.fetch = (url, how) => (window.bases += url.endsWith('basis'), real(url, how))");

        browser.doubleClick(
                "[data-action=abort][data-id='" + first.id() + "']",
                () -> browser.awaitCount("[data-action=abort]", 1));

        assertThat(browser.run("return window.bases")).as("changes begun").isEqualTo("1");
        assertThat(admin.split(second.id()).phase()).isEqualTo(Phase.INTENT);
    }

    @Test
    void aMergeIsRefusedOnceItsPreviewedNeighbourHasBeenSplit() {
        PartitionView neighbour = partition(0);
        plan(partition(1));
        browser.choose("#planner [name=kind]", "merge into previous");
        browser.awaitCount("#plan tbody tr", 1);
        long split = admin.startSplit(SplitOrder.of("" + neighbour.id(), 2, 0)).id();
        await().atMost(PATIENCE).until(() -> admin.split(split).phase() == Phase.DONE);

        browser.click("#planner [name=start]");

        browser.awaitText("#plan .bad", "partition " + neighbour.id());
        assertThat(newest().id()).isEqualTo(split);
    }

    @Test
    void aMergeNamesTheNodeOfItsPreview() {
        int node = partition(0).owner();
        plan(partition(1));
        browser.choose("#planner [name=kind]", "merge into previous");
        browser.awaitCount("#plan tbody tr", 1);
        browser.run("const real = fetch; window.fetch = (url, how) => { if (how.body?.includes('console-')) {"
                + " window.order = how.body; return Promise.reject(); } return real(url, how); }");

        browser.click("#planner [name=start]");

        browser.awaitText("#plan", "doesn't answer");
        assertThat(browser.run("return window.order")).contains("\"to\":[" + node + "]");
    }

    @Test
    void aSplitGetsTheCutAndTheNodesOfItsPreview() {
        plan(partition(1));
        String preview = browser.run("return document.querySelector('#plan').textContent");
        addTopics(300);

        browser.click("#planner [name=hold]");
        browser.click("#planner [name=start]");

        browser.awaitCount("[data-action=abort]", 1);
        assertThat(newest().children())
                .allSatisfy(child -> assertThat(preview)
                        .contains("%.6s–%.6s%s node %d"
                                .formatted(
                                        child.first(),
                                        child.last(),
                                        child.moves() ? "moves to" : "stays on",
                                        child.node())));
    }

    @Test
    void anOldDialogDoesNotTurnThePolicyOnAgain() {
        admin.setPolicy(new PolicyOrder(900_000, 0, null, null, null, null));
        browser.click("[data-action=policy]");
        browser.awaitCount("#rules[open]", 1);
        admin.setPolicy(PolicyOrder.OFF);

        browser.type("#rules [name=above]", "800000\n");

        browser.awaitCount("#rules .bad:not(:empty)", 1);
        assertThat(admin.policy().enabled()).isFalse();
    }

    @Test
    void aSecondStartSaysThatTheFirstHadBegun() {
        plan(partition(1));
        browser.type("#planner [name=pace]", "1");
        browser.awaitText("#plan", "it should take about");
        browser.run("const real = fetch; window.fetch = async (url, how) => { const answer = await real(url, how);"
                + " if (how.body?.includes('console-')) { window.fetch = real; throw new Error(); } return answer; }");
        browser.click("#planner [name=start]");
        browser.awaitText("#plan", "doesn't answer");

        browser.click("#planner [name=hold]");
        browser.click("#planner [name=start]");

        browser.awaitText("#plan", "had begun split " + newest().id());
    }

    @Test
    void aRefusedStartStillShowsThePlanThatAnotherWouldCarryOut() {
        plan(partition(1));
        startHeld(partition(1));

        browser.click("#planner [name=start]");

        browser.awaitCount("#plan .bad", 1);
        assertThat(browser.count("#plan tbody tr")).isEqualTo(2);
    }

    @Test
    void aSlowStartLeavesTheNextDialogOpen() {
        plan(partition(1));
        browser.run("const real = fetch; const released = new Promise(resolve => window.release = resolve);"
                + " window.fetch = async (url, how) => { const answer = await real(url, how);"
                + " if (how.body?.includes('console-')) { await released; } return answer; }");
        browser.click("#planner [name=hold]");
        browser.click("#planner [name=start]");
        browser.awaitCount("[data-action=abort]", 1);
        browser.click("#planner [name=cancel]");
        plan(partition(0));

        browser.run("window.release()");

        browser.awaitText("#toast", "had begun before you cancelled");
        assertThat(browser.count("#planner[open]")).isOne();
    }

    @Test
    void aLongHeldSplitHasACardWhenItEnds() {
        long first = startHeld(partition(0)).id();
        for (int later = 0; later < 8; later++) {
            admin.abort(startHeld(partition(1)).id());
        }

        admin.abort(first);

        browser.awaitText("#splits article[data-id='" + first + "']", "aborted");
    }

    @Test
    void aFoundTopicThatIsDeletedIsSaidToBeGone() {
        client.create("passing").join();
        browser.type("#find input", "passing\n");
        browser.awaitText("#filter", "holding passing");

        client.delete("passing").join();

        browser.awaitText("#toast", "there is no topic passing");
        browser.awaitCount("#filter button", 0);
    }

    @Test
    void aTopicIsFoundInAllItsPlacesOrInNone() {
        client.create("wide", 64).join();
        topics += 64;

        browser.type("#find input", "wid\n");
        browser.awaitText("#toast", "there is no topic wid");
        browser.type("#find input", "wide\n");
        browser.awaitText("#filter", "holding wide");
        browser.awaitCount("#partitions tbody tr", admin.partitions().size());
        browser.type("#find input", "topic-1\n");
        browser.awaitCount("#partitions tbody tr", 1);
    }

    @Test
    void groupsAreNoTopics() {
        all(200, i -> client.commit("group-" + i, Map.of("topic-0", 0L)));
        addTopics(30);

        await().atMost(PATIENCE).until(() -> admin.status().topics() == topics);
        browser.awaitText("#figures", String.valueOf(topics));
    }

    @Test
    void aHeldSplitIsCopyingUntilItHasCopied() {
        admin.startMove(
                new SplitOrder("" + partition(2).id(), null, null, null, null, null, null, 1, true, null, false));

        browser.awaitText("#splits", "copying, then held");
        browser.click("[data-action=hurry]");
        browser.awaitText("#splits", "held before cutover");
    }

    @Test
    void theVerdictAndANodesDialogGrowOldWithTheRest() {
        browser.click("[data-action=node]");
        browser.run("window.fetch = () => new Promise(() => {})");

        browser.awaitCount("#health.stale, #node dl.stale", 2);
    }

    @Test
    void aFieldThatIsWrongIsNamed() {
        plan(partition(0));
        for (String ways : List.of("1", "65")) {
            browser.type("#planner [name=ways]", ways);
            browser.awaitText("#plan .bad", "Ways: ", ways.equals("1") ? "2" : "64");
        }
        browser.type("#planner [name=ways]", "2");
        for (String pace : List.of("0.5", "99999999999")) {
            browser.type("#planner [name=pace]", pace);
            browser.awaitText("#plan .bad", "Topics a second: ");
        }
    }

    private static void plan(PartitionView partition) {
        browser.click("[data-action=plan][data-id='" + partition.id() + "']");
        browser.awaitCount("#plan tbody tr", 2);
    }

    private static SplitView startHeld(PartitionView partition) {
        return admin.startSplit(
                new SplitOrder("" + partition.id(), 2, null, null, null, null, null, 0, true, null, false));
    }

    private static PartitionView partition(int place) {
        return admin.partitions().get(place);
    }

    private static SplitView newest() {
        List<SplitView> splits = admin.splits();
        return splits.get(splits.size() - 1);
    }

    private static void addTopics(int count) {
        int first = topics;
        all(count, i -> client.create("topic-" + (first + i)));
        topics += count;
    }

    private static void all(int count, IntFunction<CompletableFuture<?>> call) {
        IntStream.range(0, count).mapToObj(call).toList().forEach(CompletableFuture::join);
    }
}
