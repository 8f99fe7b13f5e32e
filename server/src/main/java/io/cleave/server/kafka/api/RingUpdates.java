package io.cleave.server.kafka.api;

import io.cleave.client.wire.Tags;
import io.cleave.core.bytes.Codec;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.Request;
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
    private long cachedVersion;

    public RingUpdates(Supplier<Table> tables) {
        this.tables = tables;
    }

    /** Returns whether the request named a ring older than this node's, and so got an update. */
    public boolean attach(Request request, ApiMessage response) {
        return attach(tables.get(), request, response);
    }

    /** For a client that only asks, and hasn't been refused. */
    boolean attachIfNews(Request request, ApiMessage response) {
        Table table = tables.get();
        return table.hasNewsSince(request.ring()) && attach(table, request, response);
    }

    private boolean attach(Table table, Request request, ApiMessage response) {
        boolean behind = request.ringVersion().isPresent() && request.ring() < table.ringVersion();
        if (behind) {
            response.unknownTaggedFields().add(update(table, request.ring()));
        }
        return behind;
    }

    private synchronized RawTaggedField update(Table table, long since) {
        if (table.ringVersion() != cachedVersion || bySince.size() > MAX_CACHED) {
            bySince.clear();
            cachedVersion = table.ringVersion();
        }
        return bySince.computeIfAbsent(
                since,
                absent -> new RawTaggedField(Tags.RING_UPDATE, Codec.encode(RingUpdate.class, table.ringSince(since))));
    }
}
