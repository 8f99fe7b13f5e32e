package io.cleave.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.load.Heaviest;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.metrics.Timings;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.topic.TopicMemory;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.retention.ExpiryForecast;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From real chains and the nodes' heartbeats to the words that an operator reads. */
class SizeDryRunTest {
    private static final long MIB = 1 << 20;

    @TempDir
    Path folder;

    @Test
    void theEarlierLedgersOfALogCountThoughTheirDisksAreUnderTheLimit() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 6)) {
            Ledger earlier = Ledger.on(1, List.of(0, 1, 2)).startingAt(0).endingAt(10, place -> 10);
            Ledger later = Ledger.on(2, List.of(3, 4, 5)).startingAt(10).endingAt(20, place -> 20);
            Chain chain = new Chain(Chain.State.CLOSED, List.of(earlier, later), 20, later.id(), 0);
            cluster.chains
                    .update(cluster.members.member(0).incarnation().logId(), unwritten -> chain)
                    .join();

            // 100 MiB go from each of the fuller disks, and with them all that the others hold.
            assertThat(dryRun(cluster, 900, 900, 900, 1050, 1050, 1050)).contains("about 3.2 GiB would go");
        }
    }

    @Test
    void aNodeThatHasNotReportedIsNotTakenForEmpty() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            cluster.write(0).save(10);

            assertThat(dryRun(cluster, 500, 500))
                    .contains("Nodes [2]", "nobody can say")
                    .doesNotContain("about 0");
        }
    }

    @Test
    void anAbsentNodeIsNamedThoughItsCopiesWereMadeElsewhere() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 4)) {
            assertThat(dryRun(cluster, 500, 500, 500)).contains("nodes [3] comes back with a full disk");
            assertThat(dryRun(cluster, 500, 500, 500, 500)).doesNotContain("comes back");
        }
    }

    @Test
    void aDiskThatRepairHasYetToFillIsNotTakenAsItIs() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            cluster.write(0).save(10);
            assertThat(dryRun(cluster, 500, 500, 500)).contains("about 0");

            cluster.members.replaceDisk(2, 77);

            assertThat(dryRun(cluster, 500, 500, 1))
                    .contains("replaced disk", "nobody can say")
                    .doesNotContain("about 0");
        }
    }

    @Test
    void copiesThatADrainHasYetToMoveAreNotTakenAsTheyAre() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 4)) {
            giveChain(cluster, Ledger.on(1, List.of(0, 1, 2)).startingAt(0).endingAt(10, place -> 10));
            assertThat(dryRun(cluster, 900, 900, 900, 900)).contains("about 0");

            cluster.members.drain(2);

            assertThat(dryRun(cluster, 900, 900, 900, 900))
                    .contains("nobody can say")
                    .doesNotContain("about 0");
        }
    }

    @Test
    void aCopyThatANewMachineHasYetToGetIsAllowedFor() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            giveChain(cluster, Ledger.on(1, List.of(0, 1)).startingAt(0).endingAt(10, place -> 10));

            assertThat(dryRun(cluster, 900, 900, 1)).contains("nobody can say").doesNotContain("about 0");
        }
    }

    @Test
    void aCopyThatLacksEntriesIsNotTakenAsItIs() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            giveChain(cluster, Ledger.on(1, List.of(0, 1, 2)).startingAt(0).endingAt(10, place -> place == 2 ? 1 : 10));

            assertThat(dryRun(cluster, 900, 900, 90)).contains("nobody can say").doesNotContain("about 0");
        }
    }

    @Test
    void aShorterAgeDoesNotTakeAShareOfTheEntriesForThatShareOfTheBytes() throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            giveChain(
                    cluster,
                    Ledger.on(1, List.of(0, 1, 2))
                            .startingAt(0)
                            .endingAt(10, place -> 10)
                            .agedAtLeast(Duration.ofDays(3).toMillis()),
                    Ledger.on(2, List.of(0, 1, 2)).startingAt(10).endingAt(1000, place -> 1000));

            assertThat(dryRun(cluster, "\"age_ms\": " + Duration.ofDays(1).toMillis(), 200, 200, 200))
                    .contains("about 1% of all entries", "nearly all of the 600 MiB");
        }
    }

    private static void giveChain(LogCluster cluster, Ledger... ended) {
        List<Ledger> ledgers = Stream.of(ended)
                .map(ledger -> ledger.onDisksOf(cluster.members.table()))
                .toList();
        Ledger last = ended[ended.length - 1];
        Chain chain = new Chain(Chain.State.CLOSED, ledgers, last.end(), last.id(), 0);
        cluster.chains
                .update(cluster.members.member(0).incarnation().logId(), unwritten -> chain)
                .join();
    }

    /** Of a limit of 1,000 MiB, after the first nodes have reported so many MiB each. */
    private static String dryRun(LogCluster cluster, int... reported) {
        return dryRun(cluster, "\"max_bytes\": " + 1000 * MIB, reported);
    }

    private static String dryRun(LogCluster cluster, String change, int... reported) {
        BookieLogs logs = cluster.newLogs();
        Duration hour = Duration.ofHours(1);
        Coordinator coordinator = new Coordinator(
                new CoordinatorSettings(hour, hour, hour, 3),
                cluster.members.table(),
                SystemClock.INSTANCE,
                new Random(1),
                (to, message) -> {},
                logs,
                Runnable::run);
        for (int node = 0; node < reported.length; node++) {
            Member member = cluster.members.member(node);
            coordinator.receive(member.info().peer(), heartbeat(member, reported[node] * MIB));
        }
        Candidate holder = new AdminServerTest.Standby() {
            @Override
            public boolean whileLeading(Consumer<Coordinator> task) {
                task.accept(coordinator);
                return true;
            }

            @Override
            public boolean afterCheckingFence(BiConsumer<Coordinator, Standing> task) {
                return whileLeading(own -> task.accept(own, Standing.HOLDS_THE_LEASE));
            }

            @Override
            public CompletableFuture<List<LedgerExtent>> extents() {
                return logs.extents();
            }

            @Override
            public CompletableFuture<ExpiryForecast> forecastExpiry(Duration age) {
                return logs.forecastExpiry(age);
            }
        };
        byte[] order = "{%s, \"dry_run\": true}".formatted(change).getBytes(UTF_8);
        return String.join(
                " ",
                new RetentionApi(new LeaseHolder(holder, Optional.empty()))
                        .set(new HttpCall("POST", "/v1/retention", order, "operator", "", ""))
                        .deletes());
    }

    private static Control.Heartbeat heartbeat(Member member, long recordBytes) {
        DiskUsage disk = new DiskUsage(10 * recordBytes, 9 * recordBytes, recordBytes, DiskUsage.Level.OK);
        return new Control.Heartbeat(
                member.incarnation(),
                1,
                1,
                true,
                0,
                List.of(),
                Heaviest.NOBODY,
                List.of(),
                List.of(),
                List.of(),
                TopicMemory.ofHeap(1L << 30),
                new Control.Storage(disk, false, List.of()),
                Incarnation.NONE,
                0,
                Timings.UNKNOWN);
    }
}
