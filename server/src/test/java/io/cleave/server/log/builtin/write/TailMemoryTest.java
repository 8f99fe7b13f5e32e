package io.cleave.server.log.builtin.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.config.Config;
import io.cleave.server.log.builtin.wire.LogResources;
import io.cleave.server.log.builtin.wire.ReservedMemory;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailMemoryTest {
    @ParameterizedTest
    @ValueSource(ints = {8_000, 12_000, 30_000, 90_000})
    void aFullTailTakesNoFreshMemory(int usualEntryBytes) {
        LogResources budget = LogResources.of(new Config(Map.of()));
        PooledByteBufAllocator pool = (PooledByteBufAllocator) budget.newAllocator();
        ReservedMemory reserved = new ReservedMemory(pool, budget.tailPoolBytes());
        long atFirst = pool.metric().usedDirectMemory();
        long most = 0;
        Tail tail = new Tail(budget.tailBytes());
        Random random = new Random(1);
        for (int entry = 0; entry < 40_000; entry++) {
            int bytes = (int) Math.min(300_000, usualEntryBytes * Math.exp(random.nextGaussian() / 2));
            tail.add(pool.directBuffer(bytes, bytes).writerIndex(bytes));
            most = Math.max(most, pool.metric().usedDirectMemory());
            tail.trim(entry);
        }
        tail.free();
        reserved.close();

        assertThat(most).isEqualTo(atFirst);
    }
}
