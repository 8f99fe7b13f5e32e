package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ReusedAddressTest {
    /** The two nodes share nothing, and the client names no cluster, as none did before KIP-1242. */
    @Test
    void anOlderClientsAppendIsStoredByTheNextClusterAtItsAddress() {
        assertThat(appendTo(new LoneNode())).isZero();

        short error = appendTo(new LoneNode());

        KnownBug.stillShows(
                "kb14-another-cluster-at-the-address", () -> assertThat(error).isNotZero());
        assertThat(error).isZero();
    }

    private static short appendTo(LoneNode node) {
        return new StockCalls(node)
                .produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, new byte[1])))
                .errorCode();
    }
}
