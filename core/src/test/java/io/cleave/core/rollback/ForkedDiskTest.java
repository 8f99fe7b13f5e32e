package io.cleave.core.rollback;

import static io.cleave.core.rollback.Tables.SEEDED;
import static io.cleave.core.rollback.Tables.withNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Member;
import org.junit.jupiter.api.Test;

class ForkedDiskTest {
    private static final Member NODE = withNodes(SEEDED, 1).members().get(0);
    private static final long JOINED = NODE.incarnation().joinedAt();

    @Test
    void aLiveNodesDiskMustHaveSeenTheStoresTable() {
        assertThat(ForkedDisk.lacking(at(20), at(21), NODE, true)).contains("table version 21");
        assertThat(ForkedDisk.lacking(at(21), at(21), NODE, true)).isEmpty();
        assertThat(ForkedDisk.lacking(at(22), at(21), NODE, true)).isEmpty();
    }

    @Test
    void aNodeThatWasDownNeedsOnlyItsLastLife() {
        assertThat(ForkedDisk.lacking(at(JOINED), at(21), NODE.evicted(), false))
                .isEmpty();
        assertThat(ForkedDisk.lacking(at(JOINED - 1), at(21), NODE.evicted(), false))
                .isPresent();
    }

    private static TableMark at(long version) {
        return new TableMark(0, version, version);
    }
}
