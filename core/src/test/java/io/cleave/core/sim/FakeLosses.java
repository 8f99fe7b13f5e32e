package io.cleave.core.sim;

import io.cleave.core.lifecycle.Losses;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.table.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The entries of {@link FakeLogs} whose disks are gone. A host waits for them until its table shows that they are given up. */
final class FakeLosses {
    private record Run(long logId, long from, long to, long lossesBefore) {}

    private final List<Run> runs = new ArrayList<>();

    void lose(long logId, long from, long to, Table beforeAcceptance) {
        runs.add(new Run(logId, from, to, Losses.firstSettingsVersion(beforeAcceptance)));
    }

    void giveUpAtOnce(long logId) {
        runs.add(new Run(logId, 0, Long.MAX_VALUE, -1));
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    long endIn(long logId) {
        return runs.stream()
                .filter(run -> run.logId() == logId)
                .mapToLong(Run::to)
                .max()
                .orElse(0);
    }

    CompletableFuture<byte[]> unlessLost(long logId, long entry, byte[] bytes, Table table) {
        return runs.stream()
                .filter(run -> run.logId() == logId && run.from() <= entry && entry < run.to())
                .findFirst()
                .map(run -> CompletableFuture.<byte[]>failedFuture(
                        Losses.firstSettingsVersion(table) > run.lossesBefore()
                                ? new LostEntryException(logId, entry)
                                : new IOException("no good copy came")))
                .orElseGet(() -> CompletableFuture.completedFuture(bytes));
    }
}
