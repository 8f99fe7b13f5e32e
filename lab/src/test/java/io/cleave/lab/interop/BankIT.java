package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of interop/accept's banks. */
class BankIT {
    @Test
    void everyBalanceIsRightAfterASplitAndKills(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {

        Needs.interop();
        ClusterSpec spec = ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.RETENTION, "4s");
        try (LocalCluster cluster = LocalCluster.start(folder, spec);
                Bank streams = new Bank(Bank.Kind.STREAMS, folder, cluster.bootstrapServers());
                Bank confluent = new Bank(
                        Bank.Kind.CONFLUENT,
                        folder,
                        cluster.startGateway().address().toString())) {
            List<Bank> banks = List.of(streams, confluent);
            banks.forEach(bank -> bank.feed(0));
            banks.forEach(BankIT::awaitPostings);
            Service.await("a split begins")
                    .untilAsserted(() -> cluster.admin().startSplit(SplitOrder.of("busiest", 2, 0)));
            banks.forEach(BankIT::awaitPostings);
            cluster.node(1).kill();
            cluster.node(1).start();
            banks.forEach(BankIT::awaitPostings);
            banks.forEach(Bank::disturb);

            streams.check();
            confluent.check();
        }
    }

    private static void awaitPostings(Bank bank) {
        long before = bank.posted();
        Service.await("a bank posts transfers").until(() -> bank.posted() > before + 100);
    }
}
