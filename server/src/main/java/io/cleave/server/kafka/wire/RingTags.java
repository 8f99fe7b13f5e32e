package io.cleave.server.kafka.wire;

import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.node.state.Broker;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** What Cleave's own client or a gateway says about itself in a request's tagged fields. Known once the request is parsed. */
public final class RingTags {
    private OptionalLong ringVersion = OptionalLong.empty();
    private long routeVersion = Broker.NO_RING;
    private boolean forStockProducers;
    private boolean mustNotWaitForCarriers;

    RingTags() {}

    public void note(List<RawTaggedField> fields) {
        for (int i = 0; i < fields.size(); i++) {
            RawTaggedField field = fields.get(i);
            forStockProducers |= field.tag() == Tags.FOR_STOCK_PRODUCERS;
            mustNotWaitForCarriers |=
                    field.tag() == Tags.NO_CARRIERS || (field.tag() == Tags.FOR_STOCK_PRODUCERS && field.size() > 0);
            if (field.tag() == Tags.RING_VERSION) {
                ringVersion = OptionalLong.of(versionIn(field));
            } else if (field.tag() == Tags.ROUTE_VERSION) {
                routeVersion = versionIn(field);
            }
        }
    }

    private static long versionIn(RawTaggedField field) {
        long named = field.size() == Long.BYTES ? ByteBuffer.wrap(field.data()).getLong() : -1;
        if (named < 0) {
            throw new MalformedException("a ring version must be 8 bytes, and not negative");
        }
        return named;
    }

    /** Stock clients name none. */
    public OptionalLong ringVersion() {
        return ringVersion;
    }

    /** Whether the answer will be read by a stock client, directly or through a gateway. */
    public boolean isForStockClient() {
        return ringVersion.isEmpty() || forStockProducers;
    }

    /** Whether it holds appends that a gateway passes on. */
    public boolean isFromGateway() {
        return forStockProducers;
    }

    /** The client's ring version, or {@link Broker#NO_RING}. */
    public long ring() {
        return ringVersion.orElse(Broker.NO_RING);
    }

    /** The version by which the client was sent to the owner, as a {@link Broker} takes it. */
    public long route() {
        return routeVersion == Broker.NO_RING ? ring() : routeVersion;
    }

    public boolean mustNotWaitForCarriers() {
        return mustNotWaitForCarriers;
    }
}
