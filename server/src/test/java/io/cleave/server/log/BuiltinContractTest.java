package io.cleave.server.log;

import io.cleave.core.log.Logs;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.BookieLogs;
import io.cleave.server.loss.NoLosses;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

class BuiltinContractTest extends LogsContract {
    @Override
    Engine start(Path folder) throws Exception {
        LogCluster cluster = new LogCluster(folder, BOOKIES);
        return new Engine() {
            @Override
            public Members members() {
                return cluster.members;
            }

            @Override
            public BookieLogs newLogs(Supplier<Table> tables) {
                return cluster.closedAtEnd(new BookieLogs(
                        cluster.config(Map.of("node.id", "0")), cluster.session, tables, cluster.newAppender()));
            }

            @Override
            public Logs newExpiringLogs() {
                BookieLogs logs = newLogs(cluster.members::table);
                logs.startRetention(cluster.bookie(0), new NoLosses());
                return logs;
            }

            @Override
            public Logs newFollowingLogs() {
                BookieLogs logs = newLogs(cluster.members::table);
                LogCluster.eventually().until(logs.startFollowingChains()::hasCaughtUp);
                return logs;
            }

            @Override
            public Gate storeGate() {
                return cluster.storeGate;
            }

            @Override
            public Gate gateOfABookieOf(WrittenLog log) {
                return cluster.gate(cluster.lastLedger(log).nodes().get(1));
            }

            @Override
            public void close() throws Exception {
                cluster.close();
            }
        };
    }
}
