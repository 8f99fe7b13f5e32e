package io.cleave.server.log.builtin.write;

import io.cleave.core.log.Logs;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.AddSender;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.util.Alarm;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.ReferenceCounted;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.apache.bookkeeper.client.BKException.Code;

/** Sends the tail of a log to the bookies of one ledger, on the write connections' thread. */
final class LedgerWriter {
    /** A full bookie that is further behind than this skips ahead, since catching up would use its reserve for nothing. */
    private static final int MAX_BACKLOG_INTO_RESERVE = 32;

    /** A bookie that hasn't got an entry this long after it became durable doesn't count as a copy. */
    private static final long LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final WriteQuorum quorum;
    private final CopyTimes times;
    private final Tail tail;
    private final AddSender bookies;
    private final Envelope envelope;
    private final Logs.Listener listener;
    private final FullDisks fullDisks;
    private final IntConsumer storedLate;
    private final long startedAt;
    private final ThirdCopy thirdCopy;
    private final Alarm thirdCopyDue;

    /** Asked again only after the next tick, so that a dead bookie isn't dialled for every read. */
    private final Set<Integer> failedChecks = new HashSet<>();

    private long durable;
    private long sent;
    private long bytesSent;
    private long probes;
    private long durableEarlier;
    private long durableEarlierAt;
    private boolean usingReserve;
    private boolean stopped;

    /** @param storedLate hears of each node that stores an entry after this ledger was left */
    LedgerWriter(
            WriteQuorum quorum,
            CopyTimes times,
            Table table,
            Tail tail,
            AddSender bookies,
            FullDisks fullDisks,
            IntConsumer storedLate,
            Logs.Listener listener) {
        this.fullDisks = fullDisks;
        this.storedLate = storedLate;
        this.quorum = quorum;
        this.times = times;
        this.tail = tail;
        this.bookies = bookies;
        this.listener = listener;
        this.envelope = Envelope.compactRequests(quorum.ledger().id(), bookies.allocator());
        this.durable = quorum.durable();
        this.startedAt = bookies.loop().nanos();
        durableEarlierAt = startedAt;
        thirdCopy = new ThirdCopy(quorum, table, startedAt);
        thirdCopyDue = new Alarm(bookies.loop(), this::send);
    }

    WriteQuorum quorum() {
        return quorum;
    }

    List<RoundTrip> measureCopies(long now) {
        return times.measure(now);
    }

    long bytes() {
        return bytesSent;
    }

    /** Whether every bookie has every entry, and none has failed a check or is full. */
    boolean isIdle() {
        for (int place = 0; place < quorum.replicas().size(); place++) {
            if (quorum.replicas().get(place).whole() < tail.end() || fullDisks.isFull(quorum.nodeAt(place))) {
                return false;
            }
        }
        return failedChecks.isEmpty();
    }

    long startedAt() {
        return startedAt;
    }

    /** Sends whatever the replicas have room for. Replicas that are level, as they usually are, share one request. */
    void send() {
        long now = bookies.loop().nanos();
        long end = tail.end();
        thirdCopy.update(now);
        for (long entry = firstWanted(now); entry < end && !stopped; entry = firstWanted(now)) {
            ByteBuf payload = Objects.requireNonNull(tail.retain(entry));
            int bytes = payload.readableBytes();
            if (entry >= sent) {
                sent = entry + 1;
                bytesSent += bytes;
                thirdCopy.newEntry(entry, bytes, now);
            }
            ReferenceCounted request = envelope.wrap(entry, quorum.stamp(), payload, usingReserve);
            for (int place = 0; place < quorum.replicas().size(); place++) {
                ReplicaWriter replica = quorum.replicas().get(place);
                if (replica.next() == entry && maySend(replica, now)) {
                    replica.sent(bytes, now);
                    add(place, entry, request, bytes, now);
                }
            }
            request.release();
        }
        thirdCopyDue.set(stopped ? Alarm.NEVER : thirdCopy.dueAtNanos());
    }

    /** From now on every bookie gets each entry at once. */
    void prepareToEnd() {
        thirdCopy.forbid();
        send();
    }

    /**
     * Decides where entries go while some disks are full. If enough others work, the full ones get nothing. Otherwise all
     * get everything, and the owner is told to add as little as it can.
     */
    void followDiskSpace() {
        long now = bookies.loop().nanos();
        usingReserve = quorum.needsReserve(fullDisks::isFull, now);
        for (int place = 0; place < quorum.replicas().size(); place++) {
            ReplicaWriter replica = quorum.replicas().get(place);
            boolean full = fullDisks.isFull(quorum.nodeAt(place));
            replica.setPaused(full && !usingReserve, now);
            if (full && durable - replica.confirmed() > MAX_BACKLOG_INTO_RESERVE) {
                replica.skipTo(durable);
            }
        }
        listener.full(usingReserve);
    }

    /** Asks any bookie, in or out of the ensemble, whether its disk has room. */
    void probeForRoom(int node) {
        boolean wasFull = fullDisks.isFull(node);
        probe(node, false, code -> {
            // An outsider may refuse this ledger, but BookKeeper gets that far only if the disk has room.
            boolean hadRoom = code == Code.OK || code == Code.TooManyRequestsException;
            boolean hasFilledSince = !wasFull && fullDisks.isFull(node);
            if (code == Code.WriteOnReadOnlyBookieException || (hadRoom && !hasFilledSince)) {
                noteDiskSpace(node, !hadRoom);
            }
        });
    }

    /** Calls back if as many bookies as would make an entry durable say that the ledger isn't fenced. */
    void checkOpen(Runnable open) {
        AtomicInteger unfenced = new AtomicInteger();
        for (int node : quorum.ledger().countedNodes()) {
            if (!failedChecks.contains(node)) {
                probe(node, true, code -> {
                    if (code != Code.OK) {
                        failedChecks.add(node);
                    } else if (unfenced.incrementAndGet()
                            == Ledger.quorum(quorum.replicas().size())) {
                        open.run();
                    }
                });
            }
        }
    }

    void retryFailedChecks() {
        failedChecks.clear();
    }

    /** Call it now and then. It is empty between two measurements. */
    Optional<List<Integer>> measureLag(long now) {
        if (now - durableEarlierAt < LAG_NANOS) {
            return Optional.empty();
        }
        List<Integer> lagging = quorum.lacking(durableEarlier);
        durableEarlier = durable;
        durableEarlierAt = now;
        return Optional.of(lagging);
    }

    /** Answers that arrive later count for nothing, so the ledger ends where it stands now. */
    Ledger stop() {
        stopped = true;
        return quorum.ended();
    }

    private boolean maySend(ReplicaWriter replica, long now) {
        return replica.maySend(now) && !thirdCopy.holdsBack(replica);
    }

    private long firstWanted(long now) {
        long first = Long.MAX_VALUE;
        for (ReplicaWriter replica : quorum.replicas()) {
            if (maySend(replica, now)) {
                first = Math.min(first, replica.next());
            }
        }
        return first;
    }

    private void add(int place, long entry, ReferenceCounted request, int bytes, long sentAt) {
        int node = quorum.nodeAt(place);
        ReplicaWriter replica = quorum.replicas().get(place);
        request(node, entry, request, code -> {
            long now = bookies.loop().nanos();
            if (code == Code.OK) {
                times.stored(place, now - sentAt, now);
                replica.stored(entry, bytes, now);
                advance();
            } else {
                replica.failed(bytes, now);
                if (code == Code.WriteOnReadOnlyBookieException) {
                    noteDiskSpace(node, true);
                }
            }
        });
    }

    private void probe(int node, boolean urgent, IntConsumer result) {
        long id = EntryIds.probe(probes++);
        ReferenceCounted request = envelope.wrap(id, Envelope.Watermarks.NONE, Unpooled.buffer(0), urgent);
        request(node, id, request, result);
        request.release();
    }

    private void request(int node, long id, ReferenceCounted request, IntConsumer result) {
        bookies.add(node, quorum.ledger().id(), id, request, code -> {
            if (stopped) {
                if (code == Code.OK && !EntryIds.isProbe(id)) {
                    storedLate.accept(node);
                }
                return;
            }
            // Only a closer fences, and only after marking the chain. A restarted bookie refuses in another way.
            if (code == Code.LedgerFencedException) {
                listener.fenced();
            } else {
                result.accept(code);
            }
        });
    }

    private void noteDiskSpace(int node, boolean full) {
        fullDisks.note(node, full, bookies.loop().nanos());
        followDiskSpace();
    }

    private void advance() {
        if (quorum.durable() > durable) {
            durable = quorum.durable();

            listener.durable(durable);
            quorum.forgetBelow(tail.trim(durable));
        }
        send();
    }
}
