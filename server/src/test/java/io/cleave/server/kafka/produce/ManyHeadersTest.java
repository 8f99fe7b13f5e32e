package io.cleave.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.common.Refusal;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Each header takes a Java reader about 100 bytes, however well it compresses. */
class ManyHeadersTest {
    private static final Compression GZIP = Compression.gzip().build();

    @Test
    void aSmallBatchWithAHugeNumberOfThemIsRefused() {
        assertThat(errorFor(GZIP, 1, 250_000)).isEqualTo(Errors.INVALID_RECORD);
        assertThat(errorFor(GZIP, 1025, 1024)).isEqualTo(Errors.INVALID_RECORD);
    }

    @Test
    void oneAtTheLimitsIsStoredAndSoIsAnyThatIsNotCompressed() {
        assertThat(errorFor(GZIP, 1024, 1024)).isEqualTo(Errors.NONE);
        assertThat(errorFor(Compression.NONE, 1, 524_000)).isEqualTo(Errors.NONE);
    }

    private static Errors errorFor(Compression compression, int records, int headersOfEach) {
        Header[] headers = new Header[headersOfEach];
        Arrays.fill(headers, new RecordHeader("", new byte[0]));
        SimpleRecord[] all = new SimpleRecord[records];
        Arrays.fill(all, new SimpleRecord(0, null, new byte[1], headers));
        Refusal refusal = new BatchChecker(1)
                .check(
                        PartitionRef.named("t"),
                        false,
                        MemoryRecords.withRecords(compression, all).buffer());
        return refusal == null ? Errors.NONE : refusal.error();
    }
}
