package io.cleave.server.kafka.common;

import io.cleave.common.Tags;
import io.cleave.core.format.Formats;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Brings ring-aware clients up to date. After a split they all ask for the same update, so it is encoded once. */
public final class RingUpdates {
    private static final int MAX_CACHED = 16;

    private final Supplier<Table> tables;
    private final Map<Long, RawTaggedField> bySince = new HashMap<>();
    private final NewsDelay delay = new NewsDelay();
    private long cachedVersion;

    public RingUpdates(Supplier<Table> tables) {
        this.tables = tables;
    }

    /** Returns whether the request named a ring older than this node's, and so got an update. */
    public boolean attach(KafkaRequest request, ApiMessage response) {
        return attach(tables.get(), request, response);
    }

    /** For a client that only asks, and hasn't been refused. */
    public boolean attachIfNews(KafkaRequest request, ApiMessage response) {
        Table table = tables.get();
        return delay.isDue(table, request.tags().ring(), System.nanoTime()) && attach(table, request, response);
    }

    private boolean attach(Table table, KafkaRequest request, ApiMessage response) {
        boolean behind =
                request.tags().ringVersion().isPresent() && request.tags().ring() < table.ringVersion();
        if (behind) {
            response.unknownTaggedFields().add(update(table, request.tags().ring()));
        }
        return behind;
    }

    private synchronized RawTaggedField update(Table table, long since) {
        if (table.ringVersion() != cachedVersion || bySince.size() > MAX_CACHED) {
            bySince.clear();
            cachedVersion = table.ringVersion();
        }
        return bySince.computeIfAbsent(since, absent -> tagOf(table.ringSince(since)));
    }

    public static RawTaggedField tagOf(RingUpdate update) {
        return new RawTaggedField(Tags.RING_UPDATE, Formats.RING_UPDATE.encode(update));
    }
}
