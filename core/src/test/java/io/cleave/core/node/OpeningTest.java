package io.cleave.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 owned the ring's one partition, and has been started again. */
class OpeningTest implements Clock {
    private static final Incarnation EARLIER = new Incarnation(0, 2);
    private static final Incarnation PRESENT = new Incarnation(0, 4);

    private long nanos;
    private final Opening opening = new Opening(this);
    private Table table = Table.UNSEEDED;

    @BeforeEach
    void ownTheRing() {
        commit(new Change.Seed("test", 1));
        commit(admission(EARLIER));
        passTo(EARLIER);
    }

    @Test
    void itStaysShutUntilItServesWhatComesBack() {
        assertThat(opening.isDue(Optional.empty(), false, table)).isFalse();

        commit(admission(PRESENT));
        assertThat(opening.isDue(Optional.of(PRESENT), false, table)).isFalse();

        passTo(PRESENT);
        commit(new Change.Bury(EARLIER));
        assertThat(opening.isDue(Optional.of(PRESENT), false, table)).isFalse();
        assertThat(opening.isDue(Optional.of(PRESENT), true, table)).isTrue();
    }

    @Test
    void itOpensOnceAnotherNodeHasInherited() {
        commit(admission(PRESENT));
        passTo(new Incarnation(1, 1));
        commit(new Change.Bury(EARLIER));

        assertThat(opening.isDue(Optional.of(PRESENT), false, table)).isTrue();
    }

    @Test
    void itPutsOffWhatCanWaitOnlyIfManyOthersRestartToo() {
        commit(admission(PRESENT));
        opening.isDue(Optional.of(PRESENT), false, table);
        assertThat(opening.hush()).isZero();

        for (int node = 1; node < 10; node++) {
            commit(admission(new Incarnation(node, table.version() + 1)));
            commit(admission(new Incarnation(node, table.version() + 1)));
        }
        opening.isDue(Optional.of(PRESENT), false, table);
        assertThat(opening.hush()).isEqualTo(Opening.FOR_A_BACKLOG);
    }

    @Test
    void aNodeThatIsStuckOpensAllTheSame() {
        nanos = Opening.TO_JOIN.toNanos();
        assertThat(opening.isDue(Optional.empty(), false, table)).isTrue();

        commit(admission(PRESENT));
        assertThat(opening.isDue(Optional.of(PRESENT), false, table)).isFalse();
        nanos = Opening.TO_SERVE.toNanos();
        assertThat(opening.isDue(Optional.of(PRESENT), false, table)).isTrue();
    }

    private static Change admission(Incarnation incarnation) {
        Address address = new Address("host", 1);
        return new Change.PutMember(
                new Member(new NodeInfo(0, "m", address, address, address), 0, incarnation, true, false));
    }

    private void passTo(Incarnation owner) {
        commit(new Change.PutPartition(table.partitions().get(0).passedTo(owner, table.version() + 1)));
    }

    private void commit(Change change) {
        long version = table.version() + 1;
        table = table.apply(new Commit(version, version, 1, 0, 0, "test", "", List.of(change)));
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
