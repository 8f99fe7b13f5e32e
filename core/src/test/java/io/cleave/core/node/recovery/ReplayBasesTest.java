package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.item.ItemMap;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import org.junit.jupiter.api.Test;

class ReplayBasesTest {
    @Test
    void aContinuationLeavesTheSalvagedItemsOfLaterTenures() {
        Topic before = Topic.created("before");
        Topic later = Topic.created("later");
        long beforesHash = before.hash();
        long latersHash = later.hash();
        ItemMap salvaged = new ItemMap();
        salvaged.put(before, 10);
        salvaged.put(later, 11);
        ReplayBases bases = new ReplayBases();
        bases.giveSalvaged(salvaged, new RecordPosition(1, 5, EntryHeader.BYTES));
        ItemMap held = new ItemMap();

        bases.meet(new Continuation(0, 2, HashRange.ALL, 0, 1, 10, 0), 0, held, new ReplayGaps());

        assertThat(held.count(HashRange.ALL)).isOne();
        assertThat(held.stampOf(beforesHash)).isEqualTo(10);
        assertThat(salvaged.stampOf(latersHash)).isEqualTo(11);
    }
}
