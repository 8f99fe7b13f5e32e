package io.cleave.server.log.builtin.read;

import io.cleave.core.Bugs;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.RecordRequest;
import io.cleave.core.log.RecordSink;
import io.cleave.core.log.SingleReads;
import io.cleave.server.log.builtin.read.CopyChooser.Source;
import io.cleave.server.log.builtin.read.OrderQueue.Trip;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.End;
import io.cleave.server.log.chain.Ledger;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One request for many records. It is served in legs, one after the other: from the writer's tail, from one bookie, or singly by
 * the {@link EntryReader}, which knows what to do about damage, expiry and stale chains.
 */
final class BulkRead {
    /** When no bookie will serve in bulk, so many are read singly before they are tried again. */
    private static final int SINGLY_AT_MOST = 256;

    /** A bookie whose link is full has no memory for more answers. Single reads would only add to what that link carries. */
    private static final long BUSY_PAUSE_MILLIS = 100;

    private static final int MOST_BUSY_PAUSES = 100;

    private final BulkReader reader;
    private final RecordRequest request;
    private final List<RecordPosition> positions;
    private final RecordSink sink;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final AtomicInteger stepsDue = new AtomicInteger();
    private final Set<Source> failedSources = new HashSet<>();
    private final Set<Source> busySources = new HashSet<>();

    private volatile boolean readingSingly;
    private int busyPauses;
    private int next;
    private int lackedAt = -1;
    private boolean stopped;

    BulkRead(BulkReader reader, RecordRequest request, RecordSink sink) {
        this.reader = reader;
        this.request = request;
        this.sink = sink;
        positions = request.positions();
    }

    CompletableFuture<Void> start() {
        if (request.wanted() == 0) {
            onlyReadAhead();
        } else {
            goOn();
        }
        return done;
    }

    /** From any thread. Otherwise it waits for a bookie that is delivering, or that it will soon give up. */
    boolean isReadingSingly() {
        return readingSingly;
    }

    /** Nobody waits for it, so a copy that fails isn't replaced. */
    private void onlyReadAhead() {
        while (next < positions.size()) {
            RecordPosition first = positions.get(next);
            Ledger ledger = reader.isInTail(first) ? null : reader.ledgerOf(first);
            Source source = ledger == null ? null : reader.choose(ledger, first, failedSources);
            if (ledger == null || source == null) {
                next++;
            } else {
                RecordOrder order = orderFor(source, ledger);
                reader.send(source, order, RecordOrder.Delivery.NOBODY);
                next += order.size();
            }
        }
        done.complete(null);
    }

    /** A leg may end before the call that began it returns. */
    private void goOn() {
        if (stepsDue.getAndIncrement() == 0) {
            do {
                try {
                    beginLeg();
                } catch (RuntimeException e) {
                    done.completeExceptionally(e);
                }
            } while (stepsDue.decrementAndGet() > 0);
        }
    }

    private void beginLeg() {
        readingSingly = false;
        readTail();
        if (isOver() || (next > 0 && !sink.hasTimeFor(next))) {
            done.complete(null);
            return;
        }
        RecordPosition first = positions.get(next);
        Ledger ledger = reader.ledgerOf(first);
        Source source = ledger == null ? null : reader.choose(ledger, first, failedSources);
        if (next == lackedAt) {
            // That is how repair hears of damage, and how a stale chain is read again.
            readSingly(1);
        } else if (source == null && !busySources.isEmpty() && busyPauses++ < MOST_BUSY_PAUSES) {
            failedSources.removeAll(busySources);
            busySources.clear();
            reader.loop().schedule(this::goOn, BUSY_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
        } else if (ledger == null || source == null) {
            readSingly(SINGLY_AT_MOST);
        } else {
            RecordOrder order = orderFor(source, ledger);
            Leg leg = new Leg(this, source, next + order.wanted());
            leg.watch(next);
            leg.trip = reader.send(source, order, leg);
        }
    }

    private boolean isOver() {
        return stopped || next == request.wanted();
    }

    private void readTail() {
        for (int before = -1; before < next && !isOver(); ) {
            before = next;
            RecordPosition first = positions.get(next);
            ByteBuf entry = reader.retainFromTail(first);
            if (entry != null) {
                try {
                    readFrom(entry.nioBuffer().slice(), first);
                } finally {
                    entry.release();
                }
            }
        }
    }

    private void readFrom(ByteBuffer entry, RecordPosition first) {
        while (!isOver() && shareEntry(first, positions.get(next))) {
            ByteBuffer record = Envelope.recordAt(entry, positions.get(next).at());
            if (record == null) {
                return;
            }
            give(record);
        }
    }

    /** As many of the next positions as one source should serve. */
    private RecordOrder orderFor(Source source, Ledger firstLedger) {
        int most = Math.min(RecordOrder.MAX_RECORDS, positions.size() - next);
        long[] ledgers = new long[most];
        long[] ids = new long[most];
        Ledger ledger = firstLedger;
        int count = 0;
        for (RecordPosition last = positions.get(next); count < most; count++) {
            RecordPosition position = positions.get(next + count);
            if (!shareEntry(position, last) || !EntryIds.isPosition(position.at())) {
                Ledger other = reader.ledgerOf(position, position.logId() == last.logId() ? ledger : null);
                if (other == null
                        || reader.isInTail(position)
                        || (other.id() != ledger.id()
                                && !source.equals(reader.choose(other, position, failedSources)))) {
                    break;
                }
                ledger = other;
                last = position;
            }
            ledgers[count] = ledger.id();
            ids[count] = EntryIds.record(position.entry(), position.at());
        }
        long fitting = Math.max(1, reader.orderBytes(source) / request.expectedRecordBytes());
        return new RecordOrder(
                Arrays.copyOf(ledgers, count),
                Arrays.copyOf(ids, count),
                (int) Math.max(0, Math.min(Math.min(count, fitting), request.wanted() - next)),
                request.expectedRecordBytes());
    }

    private void readSingly(int most) {
        readingSingly = true;
        int from = next;
        int until = Math.min(request.wanted(), from + most);
        RecordSink onward = new RecordSink() {
            @Override
            public boolean accept(int index, ByteBuffer record) {
                stopped = !sink.accept(from + index, record);
                return !stopped;
            }

            @Override
            public boolean failed(int index, Throwable cause) {
                stopped = !sink.failed(from + index, cause);
                return !stopped;
            }

            @Override
            public boolean stillWants(int index) {
                return sink.stillWants(from + index);
            }
        };
        var unused = SingleReads.deliver(reader::readSingly, positions.subList(from, until), onward)
                .whenComplete(Bugs.guarded((nothing, failure) -> {
                    next = until;
                    if (failure == null) {
                        goOn();
                    } else {
                        done.completeExceptionally(failure);
                    }
                }));
    }

    private boolean give(ByteBuffer record) {
        try {
            stopped = !sink.accept(next++, record);
        } catch (RuntimeException e) {
            stopped = true;
            done.completeExceptionally(e);
        }
        return !stopped;
    }

    private static boolean shareEntry(RecordPosition one, RecordPosition other) {
        return one.entry() == other.entry() && one.logId() == other.logId();
    }

    /** One order to one bookie. Once it has ended or been given up, it neither reaches the read nor keeps it in memory. */
    private static final class Leg implements RecordOrder.Delivery {
        private final BulkReader reader;
        private final Source source;
        private final int from;
        private final int until;
        private final long sentAt;
        private @Nullable BulkRead read;
        private volatile @Nullable Trip trip;

        Leg(BulkRead read, Source source, int until) {
            this.read = read;
            this.source = source;
            this.until = until;
            from = read.next;
            reader = read.reader;
            sentAt = reader.loop().nanos();
        }

        @Override
        public synchronized boolean record(ByteBuffer record) {
            return read != null && read.next < until && !read.stopped && read.give(record);
        }

        @Override
        public void ended(End end) {
            BulkRead left = leave();
            if (end == End.UNAVAILABLE) {
                source.fellSilent(reader.loop().nanos());
            } else if (end == End.ENOUGH && left != null && left.next == from) {
                left.busySources.add(source);
            } else {
                source.answeredAfter(reader.loop().nanos() - sentAt);
            }
            if (left != null) {
                if (end == End.LACKING) {
                    left.lackedAt = left.next;
                }
                if (end != End.ENOUGH || left.next == from) {
                    left.failedSources.add(source);
                }
                left.goOn();
            }
        }

        void watch(int reached) {
            reader.loop().schedule(() -> giveUpIfStillAt(reached), source.patienceNanos(), TimeUnit.NANOSECONDS);
        }

        private void giveUpIfStillAt(int reached) {
            Trip ordered = trip;
            boolean isOnlyWaiting = ordered != null && ordered.isOnlyWaiting(source.patienceNanos());
            BulkRead left;
            synchronized (this) {
                if (read != null && (read.next > reached || isOnlyWaiting)) {
                    watch(read.next);
                    return;
                }
                left = leave();
            }
            if (ordered != null) {
                ordered.callOff();
            }
            if (left != null) {
                source.fellSilent(reader.loop().nanos());
                left.failedSources.add(source);
                left.goOn();
            }
        }

        private synchronized @Nullable BulkRead leave() {
            BulkRead left = read;
            read = null;
            return left;
        }
    }
}
