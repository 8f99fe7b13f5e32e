package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CarrierMarksTest {
    @Test
    void aMemberOutlastsAnyNumberOfLivesOfTheWidestCarrier() {
        Topic member = Topic.created("family.1");
        Random random = new Random(1);
        long other = CarrierMarks.newStream(PartitionRef.named("fam"), random);
        CarrierMarks.begin(member, other, 7);
        for (long life = 0; life < 9; life++) {
            List<Long> streams = new ArrayList<>();
            for (int index = 0; index < TopicNames.MAX_PARTITIONS; index++) {
                assertThat(CarrierMarks.areFull(member)).isFalse();
                streams.add(CarrierMarks.newStream(PartitionRef.named("family.", index), random));
                CarrierMarks.begin(member, streams.get(index), life);
            }
            assertThat(streams).map(stream -> CarrierMarks.of(member, stream)).containsOnly(life);
        }
        assertThat(CarrierMarks.of(member, other)).isEqualTo(7);
    }
}
