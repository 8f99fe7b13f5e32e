package io.cleave.core.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.StoredBatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchesInHandTest {
    private static final PartitionRef MEMBER = PartitionRef.named("family.1").inLife(1);

    private final BatchesInHand inHand = new BatchesInHand();

    @Test
    void itGivesNoRunWithAGap() {
        inHand.add(MEMBER, batch(0));
        inHand.add(MEMBER, batch(2));
        inHand.add(MEMBER, batch(3));

        assertThat(inHand.from(MEMBER, 0)).isEmpty();
        assertThat(inHand.from(MEMBER, 2)).extracting(StoredBatch::offset).containsExactly(2L, 3L);
    }

    @Test
    void norAnotherLifesBatches() {
        inHand.add(MEMBER, batch(0));
        assertThat(inHand.from(MEMBER.inLife(2), 0)).isEmpty();

        inHand.add(MEMBER.inLife(2), batch(1));
        assertThat(inHand.from(MEMBER, 0)).isEmpty();
        assertThat(inHand.from(MEMBER.inLife(2), 0)).isEmpty();
    }

    @Test
    void theOldestMembersMakeRoom() {
        IntStream.range(0, 1000).forEach(member -> inHand.add(PartitionRef.named("family." + member), batch(0)));

        assertThat(inHand.from(PartitionRef.named("family.0"), 0)).isEmpty();
        assertThat(inHand.from(PartitionRef.named("family.999"), 0)).hasSize(1);
    }

    private static StoredBatch batch(long offset) {
        return new StoredBatch(offset, 1, new byte[32 << 10]);
    }
}
