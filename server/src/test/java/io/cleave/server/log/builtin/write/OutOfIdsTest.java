package io.cleave.server.log.builtin.write;

import static io.cleave.server.log.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.Logs;
import io.cleave.core.table.Incarnation;
import io.cleave.server.config.Config;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutOfIdsTest {
    @Test
    void aLogThatHasUsedEveryIdOfItsTableVersionEndsSoThatItsNodeJoinsAgain(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            Incarnation writer = cluster.members.member(0).incarnation();
            RollPolicy policy = new RollPolicy(writer, 3, new Random(0));
            for (int serial = 0; serial < Ledger.SERIALS; serial++) {
                assertThat(policy.first(cluster.members.table())).isPresent();
            }
            List<String> heard = new CopyOnWriteArrayList<>();
            Logs.Listener listener = (Logs.Listener) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Logs.Listener.class},
                    (self, method, arguments) -> heard.add(method.getName()));

            new LogWriter(
                            writer.logId(),
                            listener,
                            policy,
                            cluster.members::table,
                            () -> DiskUsage.UNKNOWN,
                            cluster.chains,
                            cluster.newAddLinks(),
                            LogResources.of(new Config(Map.of("small", "true"))),
                            new WriteLatencies())
                    .start();

            eventually().until(() -> heard.contains("fenced"));
            assertThat(cluster.chains.read(writer.logId()).join().state()).isEqualTo(Chain.State.CLOSING);
        }
    }
}
