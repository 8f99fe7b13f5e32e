package io.cleave.core.topic;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** What a stock producer's digests add to an APPEND record and to a topic's metadata. */
class DigestExamplesTest {
    @Test
    void theDigestsAreStoredAsTheyWere() throws IOException {
        AppendRecord record = new AppendRecord(1, 0, 2, 7, 3, 1000, 0x0a0b0c0d);
        ProducerState producer = new ProducerState(7, 3);
        producer.wrote(record, 1);
        ByteWriter state = new ByteWriter(0);
        producer.writeTo(state, FormatLevel.FIRST);

        Examples examples = new Examples("digests.txt");
        examples.add(
                "an append",
                HexFormat.of().formatHex(record.writeTo(new ByteWriter(0)).toBytes()));
        examples.add("its producer", HexFormat.of().formatHex(state.toBytes()));
        AppendRecord resuming = new AppendRecord(1, 0, 2, 7, 3, 1000, 0x0a0b0c0d, 5);
        examples.add(
                "an append that resumes",
                HexFormat.of().formatHex(resuming.writeTo(new ByteWriter(0)).toBytes()));
        examples.check();
    }
}
