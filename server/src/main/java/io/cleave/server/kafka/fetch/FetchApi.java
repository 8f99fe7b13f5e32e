package io.cleave.server.kafka.fetch;

import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.server.kafka.common.DestinationHints;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.topic.TopicAuthorizer;
import java.util.concurrent.Executor;

/**
 * What every connection's fetches share.
 *
 * @param aheadThreads for the {@link ReadAhead}, so that other requests don't wait behind it
 */
public record FetchApi(
        Broker broker,
        TopicAuthorizer authorizer,
        LogReader logs,
        LowWatermarks lowWatermarks,
        Watches watches,
        RingUpdates ringUpdates,
        DestinationHints destinations,
        MemoryPool responses,
        Limits limits,
        Executor aheadThreads) {}
