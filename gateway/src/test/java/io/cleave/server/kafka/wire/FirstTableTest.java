package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.admin.FirstTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** It is in this module for the sake of {@link ClientEnd}. */
@Timeout(60)
class FirstTableTest {
    private static final short VERSION = 5;

    private final BlockingQueue<Runnable> thread = new LinkedBlockingQueue<>();
    private final List<Long> versionsSeen = new ArrayList<>();
    private Table table = Table.UNSEEDED;

    @Test
    void settingsAreNotJudgedBeforeTheNodeHasATable() throws InterruptedException {
        create(Duration.ofHours(1));
        thread.take().run();
        assertThat(versionsSeen).isEmpty();

        Address leader = new Address("leader", 1);
        table = table.apply(new Commit(
                1,
                1,
                1,
                1,
                0,
                "",
                "",
                List.of(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", leader, leader)))));
        thread.take().run();
        assertThat(versionsSeen).containsExactly(1L);
    }

    @Test
    void aClientThatHasWaitedInVainIsDisconnected() {
        ClientEnd client = create(Duration.ZERO);
        client.runTasks();

        assertThat(client.isOpen()).isFalse();
        assertThat(versionsSeen).isEmpty();
    }

    private ClientEnd create(Duration patience) {
        FirstTable first = new FirstTable(() -> table, patience);
        ClientEnd client =
                new ClientEnd(request -> first.before(() -> versionsSeen.add(table.version()), request, thread::add)
                        .run());
        client.send(new CreateTopicsRequestData(), VERSION);
        return client;
    }
}
