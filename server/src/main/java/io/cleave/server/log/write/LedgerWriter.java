package io.cleave.server.log.write;

import io.cleave.core.log.Logs;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Bookies;
import io.cleave.server.log.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCounted;
import java.util.Objects;
import org.apache.bookkeeper.client.BKException.Code;

/** Sends the tail of a log to the bookies of one ledger, on the write connections' thread. */
final class LedgerWriter {
    private final WriteQuorum quorum;
    private final Tail tail;
    private final Bookies bookies;
    private final Envelope envelope;
    private final Logs.Listener listener;
    private final long startedAt = System.nanoTime();
    private long durable;
    private long sent;
    private long bytesSent;
    private boolean stopped;

    LedgerWriter(WriteQuorum quorum, Tail tail, Bookies bookies, Logs.Listener listener) {
        this.quorum = quorum;
        this.tail = tail;
        this.bookies = bookies;
        this.listener = listener;
        this.envelope = Envelope.compactRequests(quorum.ledger().id(), bookies.allocator());
        this.durable = quorum.durable();
    }

    WriteQuorum quorum() {
        return quorum;
    }

    long bytes() {
        return bytesSent;
    }

    long startedAt() {
        return startedAt;
    }

    /** Sends whatever the lanes have room for. Lanes that are level, as they usually are, share one request. */
    void send() {
        long now = System.nanoTime();
        long end = tail.end();
        for (long entry = firstWanted(now); entry < end && !stopped; entry = firstWanted(now)) {
            ByteBuf payload = Objects.requireNonNull(tail.retain(entry));
            int bytes = payload.readableBytes();
            ReferenceCounted request = envelope.wrap(entry, quorum.stamp(), payload);
            for (int place = 0; place < quorum.lanes().size(); place++) {
                Lane lane = quorum.lanes().get(place);
                if (lane.next() == entry && lane.maySend(now)) {
                    lane.sent(bytes, now);
                    add(quorum.ledger().copies().get(place).node(), lane, entry, request, bytes);
                }
            }
            request.release();
            if (entry >= sent) {
                sent = entry + 1;
                bytesSent += bytes;
            }
        }
    }

    /** Answers that arrive later count for nothing, so the ledger ends where it stands now. */
    Ledger stop() {
        stopped = true;
        return quorum.ended();
    }

    private long firstWanted(long now) {
        long first = Long.MAX_VALUE;
        for (Lane lane : quorum.lanes()) {
            if (lane.maySend(now)) {
                first = Math.min(first, lane.next());
            }
        }
        return first;
    }

    private void add(int node, Lane lane, long entry, ReferenceCounted request, int bytes) {
        bookies.add(node, quorum.ledger().id(), entry, request, code -> {
            if (stopped) {
                return;
            }
            switch (code) {
                case Code.OK -> stored(lane, entry, bytes);
                // Only a closer fences, and only after marking the chain. A restarted bookie refuses in another way.
                case Code.LedgerFencedException -> listener.fenced();
                default -> lane.failed(bytes, System.nanoTime());
            }
        });
    }

    private void stored(Lane lane, long entry, int bytes) {
        lane.stored(entry, bytes, System.nanoTime());
        if (quorum.durable() > durable) {
            durable = quorum.durable();

            listener.durable(durable);
            quorum.forgetBelow(tail.trim(durable));
        }
        send();
    }
}
