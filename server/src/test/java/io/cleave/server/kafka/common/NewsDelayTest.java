package io.cleave.server.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.server.log.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewsDelayTest {
    private static final long LONGEST = NewsDelay.LONGEST.toNanos();

    @Test
    void aHandOverThatTheTableNeverSeesFinishIsKeptBackOnlyForAWhile() {
        Members members = Members.on("a", "b");
        Table serving = passed(members.table(), members.member(0).incarnation());
        Table cutOver = passed(serving, members.member(1).incarnation());
        NewsDelay delay = new NewsDelay();

        assertThat(delay.isDue(cutOver, serving.ringVersion(), 0)).isFalse();
        assertThat(delay.isDue(cutOver, serving.ringVersion(), LONGEST - 1)).isFalse();
        assertThat(delay.isDue(cutOver, serving.ringVersion(), LONGEST)).isTrue();
        assertThat(delay.isDue(cutOver, cutOver.ringVersion(), LONGEST)).isFalse();

        Table next = passed(cutOver, members.member(0).incarnation());
        assertThat(delay.isDue(next, cutOver.ringVersion(), 2 * LONGEST)).isFalse();
    }

    private static Table passed(Table table, Incarnation owner) {
        long ring = table.ringVersion() + 1;
        Partition moved = table.partitions().get(0).settled().passedTo(owner, ring);
        return table.apply(
                new Commit(table.version() + 1, ring, 1, 0, 0, "", "", List.of(new Change.PutPartition(moved))));
    }
}
