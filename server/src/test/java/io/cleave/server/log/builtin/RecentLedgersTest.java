package io.cleave.server.log.builtin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.disk.FileId;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecentLedgersTest {
    private final Map<FileId, Set<Long>> finished = new LinkedHashMap<>();
    private final Set<Long> all = new HashSet<>();
    private final Entries disk = (Entries) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Entries.class},
            (self, method, arguments) -> method.getName().equals("ledgers") ? all : finished);

    @Test
    void whatRepairBringsLaterHidesNoWritersNewestLedger() throws IOException {
        long lastToBegin = write(5, 0, 1);
        for (int writer = 1; writer <= 1000; writer++) {
            write(5, writer, 0);
        }

        assertThat(RecentLedgers.on(disk)).hasSize(1001).contains(lastToBegin);
    }

    @Test
    void ofAFewWritersEachOnesNewestIsChecked() throws IOException {
        write(5, 1, 0);

        assertThat(Set.of(write(5, 1, 1), write(4, 2, 0))).containsExactlyInAnyOrderElementsOf(RecentLedgers.on(disk));
    }

    private long write(long tableVersion, int writer, int serial) {
        long id = Ledger.id(tableVersion, writer, serial);
        finished.put(new FileId(finished.size(), 0), Set.of(id));
        all.add(id);
        return id;
    }
}
