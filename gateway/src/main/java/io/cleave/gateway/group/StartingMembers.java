package io.cleave.gateway.group;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.cleave.core.Clock;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/** The connections of one token whose {@link StartingPoints} are waiting for a fetch. For the query thread. */
public final class StartingMembers {
    final MemoryPool memory;
    final Clock clock;
    final SetMultimap<Long, StartingPoints> byClient = HashMultimap.create();

    public StartingMembers(MemoryPool memory, Clock clock) {
        this.memory = memory;
        this.clock = clock;
    }

    /** @param own null if the connection has asked about neither groups nor offsets. kafkajs fetches over such a second one. */
    public void fetched(long client, @Nullable StartingPoints own, KafkaRequest request) {
        if (own == null ? !byClient.containsKey(client) : !byClient.containsEntry(client, own)) {
            return;
        }
        FetchRequestData fetch = request.parse(new FetchRequestData());
        for (StartingPoints each : own == null ? List.copyOf(byClient.get(client)) : List.of(own)) {
            each.fetched(fetch, own != null);
        }
    }
}
