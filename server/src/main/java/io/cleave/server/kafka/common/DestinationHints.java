package io.cleave.server.kafka.common;

import io.cleave.common.Tags;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Route;
import io.cleave.core.table.Child;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients that hold the ring where this node's topics are about to go, so that they connect before they are sent there.
 * Stock clients are told where they have gone.
 */
public final class DestinationHints {
    /** What a refusal names under KIP-951, which spares a stock client the wait for a round of metadata. */
    public record Leader(
            int node, Address address, int epoch, @Nullable String rack) {}

    private record Notice(long tableVersion, List<RawTaggedField> fields) {}

    private final int self;
    private final Supplier<Table> tables;
    private volatile Notice latest = new Notice(-1, List.of());

    public DestinationHints(int self, Supplier<Table> tables) {
        this.self = self;
        this.tables = tables;
    }

    public void attach(ApiMessage response) {
        Table table = tables.get();
        Notice notice = latest;
        if (notice.tableVersion() != table.version()) {
            notice = new Notice(table.version(), fieldsFor(table));
            latest = notice;
        }
        if (!notice.fields().isEmpty()) {
            response.unknownTaggedFields().addAll(notice.fields());
        }
    }

    /** Empty if it is this node's, or nobody's. */
    public Optional<Leader> leaderElsewhere(long hash) {
        Table table = tables.get();
        Route route = table.routeOf(hash);
        return Optional.ofNullable(table.member(route.node()))
                .filter(owner -> owner.id() != self)
                .map(owner -> new Leader(
                        owner.id(), owner.info().kafka(), (int) route.epoch(), ReplicaSet.rackOf(owner.info())));
    }

    private List<RawTaggedField> fieldsFor(Table table) {
        ByteWriter nodes = new ByteWriter(0);
        for (Split split : table.openSplits()) {
            if (split.source().node() == self) {
                // Every thread of the port would stop to link a lambda, just as the first split begins.
                for (Child child : split.moving()) {
                    nodes.int32(child.destination().node());
                }
            }
        }
        return nodes.size() == 0 ? List.of() : List.of(new RawTaggedField(Tags.DESTINATIONS, nodes.toBytes()));
    }
}
