package io.cleave.server.log.builtin.read;

import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Records;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads records by the hundred: those that are wanted from one bookie at about the same time share a request. It handles
 * only what goes well. A record that is missing, damaged or expired, or whose bookies are all silent, is left to the
 * {@link EntryReader}, on whose thread it runs.
 */
public final class BulkReader {
    private static final int MAX_UNFINISHED = 100_000;
    private static final int RECORDS_PER_TRIP = 256;
    private static final int TRIPS_PER_BOOKIE = 4;
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long SWEEP_MILLIS = 10;

    private static final class Read {
        final long logId;
        final long id;
        final CompletableFuture<byte[]> result = new CompletableFuture<>();
        long ledgerId;
        int tries;

        Read(long logId, long id) {
            this.logId = logId;
            this.id = id;
        }
    }

    private record Trip(Line line, List<Read> reads, long sentAt) {}

    /** The reads for one bookie. */
    private static final class Line {
        final Address peer;
        final Deque<Read> queued = new ArrayDeque<>();
        int trips;

        long timeout = MIN_TIMEOUT_NANOS;
        boolean silent;
        long silentAt;

        Line(Address peer) {
            this.peer = peer;
        }
    }

    private final ChainStore chains;
    private final Supplier<Table> tables;
    private final Network network;
    private final EntryReader singly;
    private final Loop loop;

    private final Semaphore room = new Semaphore(MAX_UNFINISHED);
    private final Queue<Read> arrived = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stepDue = new AtomicBoolean();

    private final Map<Address, Line> lines = new HashMap<>();
    private final Map<Long, Trip> awaited = new HashMap<>();
    /** Their reads have gone elsewhere, but an answer still shows that the bookie is only slow. */
    private final Map<Long, Trip> overdue = new HashMap<>();

    private boolean sweeping;

    public BulkReader(ChainStore chains, Supplier<Table> tables, Network network, EntryReader singly, Loop loop) {
        this.chains = chains;
        this.tables = tables;
        this.network = network;
        this.singly = singly;
        this.loop = loop;
    }

    /** Takes a record's id as in {@link EntryIds}, on any thread. */
    public CompletableFuture<byte[]> read(long logId, long id) {
        if (!room.tryAcquire()) {
            return CompletableFuture.failedFuture(new IOException("too many reads of the log are waiting"));
        }
        Read read = new Read(logId, id);
        arrived.add(read);
        if (!stepDue.get() && stepDue.compareAndSet(false, true)) {
            loop.execute(this::step);
        }
        return read.result;
    }

    /** Reads the log's chain and asks its newest bookies for nothing, so that a first real read finds all connected. */
    public void prepare(long logId) {
        chains.read(logId)
                .thenAccept(chain -> chain.openLedgers().stream()
                        .flatMap(ledger -> ledger.nodes().stream())
                        .map(tables.get()::member)
                        .filter(Objects::nonNull)
                        .forEach(member ->
                                network.send(member.info().peer(), new Records.Wanted(0, List.of(), List.of()))));
    }

    /** On any thread. */
    public void receive(Records.Found found) {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> answered(found));
        }
    }

    private void step() {
        stepDue.set(false);
        long now = loop.nanos();
        for (Read read = arrived.poll(); read != null; read = arrived.poll()) {
            route(read, now);
        }
        for (Line line : lines.values()) {
            while (!line.queued.isEmpty() && line.trips < TRIPS_PER_BOOKIE) {
                send(line, now);
            }
        }
        if (!sweeping && !(awaited.isEmpty() && overdue.isEmpty())) {
            sweeping = true;
            loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void route(Read read, long now) {
        long entry = EntryIds.entryOf(read.id);
        List<Ledger> ledgers = chains.borrowed().newest(read.logId).holding(entry);
        Line line = ledgers.isEmpty() || read.tries++ == Ledger.COPIES ? null : lineFor(ledgers.get(0), entry, now);
        if (line == null) {
            readSingly(read);
        } else {
            read.ledgerId = ledgers.get(0).id();
            line.queued.add(read);
        }
    }

    private @Nullable Line lineFor(Ledger ledger, long entry, long now) {
        for (int choice = 0; choice < ledger.copies().size(); choice++) {
            Copy copy = ledger.copyToRead(entry, choice);
            Member member = tables.get().member(copy.node());
            if (member != null && member.live() && (ledger.isOpen() || entry < copy.whole())) {
                Line line = lines.computeIfAbsent(member.info().peer(), Line::new);
                if (!line.silent || now - line.silentAt > SHUN_NANOS) {
                    return line;
                }
            }
        }
        return null;
    }

    private void readSingly(Read read) {
        room.release();
        singly.read(read.logId, read.id)
                .thenApply(read.result::complete)
                .exceptionally(read.result::completeExceptionally);
    }

    private void send(Line line, long now) {
        List<Read> reads = new ArrayList<>();
        List<Long> ledgers = new ArrayList<>();
        List<Long> ids = new ArrayList<>();
        while (!line.queued.isEmpty() && reads.size() < RECORDS_PER_TRIP) {
            Read read = line.queued.remove();
            reads.add(read);
            ledgers.add(read.ledgerId);
            ids.add(read.id);
        }
        long id = ThreadLocalRandom.current().nextLong();
        awaited.put(id, new Trip(line, reads, now));
        line.trips++;
        network.send(line.peer, new Records.Wanted(id, ledgers, ids));
    }

    private void answered(Records.Found found) {
        Trip late = overdue.remove(found.id());
        if (late != null) {
            heardFrom(late);
        }
        Trip trip = awaited.remove(found.id());
        if (trip != null) {
            heardFrom(trip);
            trip.line().trips--;
            finish(trip, found);
            step();
        }
    }

    /** A bookie that has been slow is given longer, or load would breed more load. */
    private void heardFrom(Trip trip) {
        Line line = trip.line();
        line.silent = false;
        long fitting = Math.max(4 * (loop.nanos() - trip.sentAt()), line.timeout - line.timeout / 16);
        line.timeout = Math.max(MIN_TIMEOUT_NANOS, Math.min(MAX_TIMEOUT_NANOS, fitting));
    }

    private void finish(Trip trip, Records.Found found) {
        List<byte[]> records = found.records();
        if (records.isEmpty() || !found.isIntact()) {
            trip.reads().forEach(this::readSingly);
            return;
        }
        for (int i = 0; i < trip.reads().size(); i++) {
            Read read = trip.reads().get(i);
            if (i >= records.size()) {
                trip.line().queued.add(read);
            } else if (records.get(i).length == 0) {
                readSingly(read);
            } else {
                room.release();
                read.result.complete(records.get(i));
            }
        }
    }

    private void sweep() {
        sweeping = false;
        long now = loop.nanos();
        overdue.values().removeIf(trip -> now - trip.sentAt() > SHUN_NANOS);
        for (Map.Entry<Long, Trip> each : Map.copyOf(awaited).entrySet()) {
            Trip trip = each.getValue();
            Line line = trip.line();
            if (now - trip.sentAt() > line.timeout) {
                awaited.remove(each.getKey());
                overdue.put(each.getKey(), new Trip(line, List.of(), trip.sentAt()));
                line.trips--;
                line.silent = true;
                line.silentAt = now;
                arrived.addAll(trip.reads());
                arrived.addAll(line.queued);
                line.queued.clear();
            }
        }
        step();
    }
}
