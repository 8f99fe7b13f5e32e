package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.topic.Abort;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class TransactionalBatchesTest {
    @Test
    void eachAbortBeginsAtABatchOfItsOwnInTheAnswer() {
        TransactionalBatches answer = new TransactionalBatches();
        long offset = 10;
        for (long producer : List.of(3L, 2L, 1L, 2L, 1L, 2L, 2L)) {
            var batch = MemoryRecords.withTransactionalRecords(
                    Compression.NONE, producer, (short) 0, 0, new SimpleRecord(new byte[1]));
            answer.add(offset++, batch.buffer());
        }
        List<Abort> aborts = List.of(
                new Abort(1, 0, 14, 0),
                new Abort(2, 1, 13, 0),
                new Abort(3, 2, 10, 0),
                new Abort(4, 3, 30, 0),
                new Abort(2, 16, 31, 0));

        assertThat(answer.list(aborts))
                .extracting(each -> each.producerId() + " from " + each.firstOffset())
                .containsExactly("3 from 10", "2 from 11", "1 from 12", "2 from 16");
    }
}
