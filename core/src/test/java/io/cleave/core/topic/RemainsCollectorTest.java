package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.Remains;
import io.cleave.core.ring.PartitionRef;
import org.junit.jupiter.api.Test;

class RemainsCollectorTest {
    private static final PartitionRef TOPIC = PartitionRef.named("orders").inLife(7);

    private final RemainsCollector collector = new RemainsCollector(TOPIC.hash(), TOPIC.life());

    @Test
    void aBatchThatARestoreUndidDoesNotDisplaceTheLaterUseOfItsOffset() {
        collector.held(Topic.created(TOPIC), 1);
        collector.logEnds();
        collector.entriesAreMissing();
        show(1, 1, new RecordPosition(2, 80, 0), 5);
        collector.logEnds();
        collector.staged(Topic.created(TOPIC), 1);
        RecordPosition later = new RecordPosition(3, 4, 0);
        show(0, 16, later, 3);
        collector.logEnds();

        assertThat(collector.result().indexed()).containsExactly(new Remains.Piece(0, 16, 0, later));
    }

    @Test
    void batchesAfterAContinuationBelongToTheLifeThatIsWrittenNext() {
        collector.held(Topic.created(TOPIC), 1);
        RecordPosition ofThisLife = new RecordPosition(2, 1, 0);
        show(0, 1, ofThisLife, 2);
        collector.continued();
        show(0, 1, new RecordPosition(2, 9, 0), 20);
        collector.held(Topic.created(TOPIC.inLife(8)), 20);
        collector.logEnds();

        assertThat(collector.result().indexed()).containsExactly(new Remains.Piece(0, 1, 0, ofThisLife));
    }

    private void show(long offset, int records, RecordPosition position, long stamp) {
        collector.batch(
                new AppendRecord(TOPIC.hash(), offset, records, Append.NO_PRODUCER, 0, 0, Append.NO_DIGEST),
                position,
                stamp);
    }
}
