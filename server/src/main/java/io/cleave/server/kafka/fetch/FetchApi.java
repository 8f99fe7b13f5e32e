package io.cleave.server.kafka.fetch;

import io.cleave.core.log.LogReader;
import io.cleave.core.node.Broker;
import io.cleave.server.kafka.api.RingUpdates;
import io.cleave.server.kafka.wire.Budget;
import io.cleave.server.kafka.wire.Limits;

/** What every connection's fetches share. */
public record FetchApi(
        Broker broker,
        LogReader logs,
        Watches watches,
        RingUpdates ringUpdates,
        Takers takers,
        Budget responses,
        Limits limits) {}
