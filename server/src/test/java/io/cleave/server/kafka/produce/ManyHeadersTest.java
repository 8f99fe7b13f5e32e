package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cleave.core.ring.PartitionRef;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ManyHeadersTest {
    private static final int HEADERS = 250_000;
    private static final long INFLATED_BYTES = 2L * HEADERS;

    /** Cleave's client and the command line both parse records with Kafka's classes, as this does. */
    @Test
    void aBatchOfEmptyHeadersIsStoredThoughItTakesItsReaderFarMoreMemoryThanItInflatesTo() {
        Header[] headers = new Header[HEADERS];
        Arrays.fill(headers, new RecordHeader("", new byte[0]));
        MemoryRecords batch =
                MemoryRecords.withRecords(Compression.gzip().build(), new SimpleRecord(0, null, new byte[1], headers));
        boolean isStored = new BatchChecker(1).check(PartitionRef.named("t"), false, batch.buffer()) == null;

        long allocated = isStored ? bytesAllocatedToRead(batch) : 0;

        assertThat(allocated).isGreaterThan(10 * INFLATED_BYTES);
    }

    private static long bytesAllocatedToRead(MemoryRecords batch) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(batch.records().iterator().next().headers().length).isEqualTo(HEADERS);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
