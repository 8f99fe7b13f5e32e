package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.topic.StoredBatch;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.wire.OffHeapRecords;
import io.cleave.server.kafka.wire.Responses;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FetchedBytesTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final Random random = new Random(1);

    @AfterEach
    void allMemoryIsGivenBack() {
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void aResponseOutlivesItsFetchWithEveryBatchAtItsOffset() {
        for (int count : new int[] {1, 7, 50, 5000}) {
            List<StoredBatch> batches = batches(count);
            ByteBuffer expected = ByteBuffer.allocate(8 << 20);
            for (StoredBatch stored : batches) {
                int at = expected.position();
                expected.put(stored.batch()).putLong(at, stored.offset()).putInt(at + Batches.LEADER_EPOCH, -1);
            }

            assertThat(ServedBatches.of(batches, allocator).buffer()).isEqualTo(expected.flip());
        }
    }

    @Test
    void interleavedPartitionsKeepTheirOwnBytesHoweverWrongTheGuessesAre() {
        List<OffHeapRecords> partitions =
                Stream.generate(OffHeapRecords::new).limit(30).toList();
        List<ByteBuffer> expected =
                Stream.generate(() -> ByteBuffer.allocate(2 << 20)).limit(30).toList();
        try (FetchedBytes memory = new FetchedBytes(allocator)) {
            for (StoredBatch stored : batches(5000)) {
                int to = random.nextInt(partitions.size());
                memory.add(stored.offset(), ByteBuffer.wrap(stored.batch()), partitions.get(to), 6000L * to);
                int at = expected.get(to).position();
                expected.get(to)
                        .put(stored.batch())
                        .putLong(at, stored.offset())
                        .putInt(at + Batches.LEADER_EPOCH, -1);
            }

            assertThat(partitions.stream()
                            .map(records -> ServedBatches.parse(
                                            ServedBatches.encode(ServedBatches.response(records), allocator))
                                    .buffer()))
                    .containsExactlyElementsOf(
                            expected.stream().map(ByteBuffer::flip).toList());
        }
    }

    @Test
    void aFetchWhoseResponseIsRefusedKeepsNothingAndTakesNoLateBatch() {
        FetchedBytes memory = new FetchedBytes(allocator);
        FetchResponseData response = ServedBatches.response(batches(500), memory);

        assertThatThrownBy(() -> Responses.encode(
                        bytes -> {
                            throw new IllegalStateException("no room");
                        },
                        1,
                        response,
                        (short) 11))
                .hasMessage("no room");
        memory.close();
        assertThatThrownBy(() -> ServedBatches.response(batches(1), memory)).hasMessage("the fetch has ended");
    }

    private List<StoredBatch> batches(int count) {
        return IntStream.range(0, count)
                .mapToObj(offset -> {
                    byte[] batch = new byte[Batches.RECORDS + random.nextInt(offset == 40 ? 1 << 20 : 1000)];
                    random.nextBytes(batch);
                    return new StoredBatch(offset, 1, batch);
                })
                .toList();
    }
}
