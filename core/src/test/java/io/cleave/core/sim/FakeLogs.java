package io.cleave.core.sim;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.DiskUsage;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.Expired;
import io.cleave.core.log.ExpiryWish;
import io.cleave.core.log.KnownStarts;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.Remains;
import io.cleave.core.log.SoundEntries;
import io.cleave.core.node.recovery.RemainsSearch;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.StoredBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Every incarnation's log, as unhelpful as {@link Logs} allows. Entries in flight at a close may survive or not, news
 * of durability can arrive after the close, and a writer learns that it is fenced only by writing, if at all. It also
 * checks the callers' side of the contract.
 */
final class FakeLogs implements LogLayer, KeptTopic.Readers {

    /** These are only what a test has put in. */
    final Map<Host, KnownStarts> knownStarts = new HashMap<>();

    /** Logs whose disks are away, for reads of single records. */
    final Set<Long> unreadable = new HashSet<>();

    final FakeExpiry expiry;

    final FakeLosses losses = new FakeLosses();

    /** Whether nobody can learn how far a live log is durable, which keeps destinations from following one. */
    boolean hidesLiveEnds;

    /** How much longer than a round trip each answer to a reader takes. */
    long readDelay;

    /** The share of reads of records that take longer than a few short rounds of expiry. */
    double stalledReads;

    /** By nodes, which read single records only for their kept topics and feeds. */
    long recordsRead;

    final World world;
    private final List<Consumer<Boolean>> whenFull = new ArrayList<>();
    final SimulatedNetwork wire;
    private final Supplier<Table> committed;
    private final Map<Long, FakeLog> logs = new HashMap<>();
    Consumer<Host> onAppend = writer -> {};
    private boolean historyGivenUp;

    FakeLogs(World world, SimulatedNetwork wire, Supplier<Table> committed) {
        this.world = world;
        this.wire = wire;
        this.committed = committed;
        expiry = new FakeExpiry(world, logId -> log(logId).durable, logId -> log(logId).replayFrom);
    }

    @Override
    public void onAppend(Consumer<Host> observer) {
        onAppend = observer;
    }

    /** From now on, a log may have been closed for an eviction that the table no longer has. */
    void giveUpHistory() {
        historyGivenUp = true;
        logs.values().forEach(log -> log.predatesALoss = true);
    }

    /** By log: how many entries it has now. */
    Map<Long, Integer> lengths() {
        Map<Long, Integer> lengths = new HashMap<>();
        logs.forEach((logId, log) -> lengths.put(logId, log.entries.size()));
        return lengths;
    }

    Map<Long, Long> durableEnds() {
        Map<Long, Long> ends = new TreeMap<>();
        logs.forEach((logId, log) -> ends.put(logId, (long) log.durable));
        return ends;
    }

    /** As when the only ledger of a dead writer's log was on disks that are given up. */
    void loseWhole(Incarnation writer) {
        log(writer.logId()).loseWhole();
        losses.giveUpAtOnce(writer.logId());
    }

    /** An older store lacks the ledgers that began since, so each log may end anywhere from its earlier length on. */
    void loseLedgersSince(Map<Long, Integer> lengths) {
        new TreeMap<>(logs).forEach((logId, log) -> {
            int earlier = lengths.getOrDefault(logId, 0);
            if (earlier < log.durable && world.chance(0.5)) {
                log.durable = world.chance(0.5) ? earlier : world.random.nextInt(earlier, log.durable);
                log.entries.subList(log.durable, log.entries.size()).clear();
                log.replayFrom = log.durable == 0 ? 0 : Math.min(log.replayFrom, replayFromAt(logId, log.durable - 1));
                log.endByRestore();
            }
        });
    }

    /** Frees the names of the logs that began after this table version. */
    void forgetAfter(long version) {
        logs.keySet().removeIf(logId -> Incarnation.ofLog(logId).joinedAt() > version);
    }

    /** As retention would, if all that was written so far were old. */
    long entriesLetGo(Incarnation writer) {
        return log(writer.logId()).replayFrom;
    }

    long entriesWritten(Incarnation writer) {
        return log(writer.logId()).entries.size();
    }

    /** Whole entries, which only replays ask for. */
    long entriesRead(Incarnation writer) {
        return log(writer.logId()).entriesRead;
    }

    @Override
    public boolean isClosed(Incarnation writer) {
        return log(writer.logId()).closed;
    }

    /** What every node finds on its own disk. */
    DiskUsage disks = DiskUsage.UNKNOWN;

    /** Tells every writer that only the disks' reserves are left. */
    void fillDisks() {
        whenFull.forEach(writer -> writer.accept(true));
    }

    void freeDisks() {
        whenFull.forEach(writer -> writer.accept(false));
    }

    /** From its last checkpoint to its last durable entry. */
    Replay replay(Incarnation writer) {
        FakeLog log = log(writer.logId());
        Replay replay = new Replay(writer.logId(), HashRanges.ALL);
        for (long entry = log.replayFrom; entry < log.durable; entry++) {
            replay.apply(entry, durableEntry(writer.logId(), entry));
        }
        return replay;
    }

    /** Every batch that was ever durable at this hash, in the order of offsets, whatever has become of it. */
    List<StoredBatch> everStored(long hash) {
        List<StoredBatch> batches = new ArrayList<>();
        for (FakeLog log : new TreeMap<>(logs).values()) {
            for (byte[] entry : log.entries.subList(0, log.durable)) {
                ByteReader in = new ByteReader(entry);
                EntryHeader.read(in);
                while (in.remaining() > 0) {
                    ByteReader record = in.slice(in.int32());
                    AppendRecord header =
                            RecordKind.read(record) == RecordKind.APPEND ? AppendRecord.read(record) : null;
                    if (header != null && header.hash() == hash) {
                        batches.add(new StoredBatch(header.offset(), header.records(), record.raw(record.remaining())));
                    }
                }
            }
        }
        batches.sort(Comparator.comparingLong(StoredBatch::offset));
        return batches;
    }

    @Override
    public Logs at(FollowingHost host) {
        Executor life = host.thisLife();
        // By log: the earliest start that any length told to this life, before the close, could have led it to.
        Map<Long, Long> earlyStarts = new HashMap<>();
        return new Logs() {
            private final RemainsSearch search = new RemainsSearch(this, this::durableEnds, host::table, life);

            /** Whether this life has begun to look through all logs, for what a loss has left. */
            private boolean searches;

            @Override
            public Writer open(long logId, Listener listener) {
                FakeLog log = log(logId);
                world.require(!log.opened, () -> "log " + Incarnation.ofLog(logId) + " was opened twice");
                log.opened = true;
                whenFull.add(isFull -> life.execute(() -> listener.full(isFull)));
                return new FakeLogWriter(FakeLogs.this, host, logId, listener);
            }

            @Override
            public DiskUsage diskUsage() {
                return disks;
            }

            @Override
            public KnownStarts knownStarts() {
                return knownStarts.getOrDefault(host, KnownStarts.NONE);
            }

            @Override
            public void learn(KnownStarts starts) {
                if (!starts.equals(KnownStarts.NONE)) {
                    knownStarts.put(host, starts);
                }
            }

            @Override
            public CompletableFuture<Long> close(long logId) {
                return remotely(host, life, () -> closeNow(host, logId));
            }

            @Override
            public CompletableFuture<Long> knownDurableBeyond(long logId, long entries) {
                if (entries > 0) {
                    earlyStarts.merge(logId, replayFromAt(logId, entries - 1), Math::min);
                }
                return knownDurable(logId);
            }

            @Override
            public CompletableFuture<Long> knownDurable(long logId) {
                if (hidesLiveEnds) {
                    return CompletableFuture.failedFuture(new IOException("no bookie answers"));
                }
                return remotely(host, life, () -> {
                    long durable = log(logId).durable;
                    boolean lagging = !wire.background().equals(BackgroundFaults.FAIR) && world.chance(0.3);
                    long told = world.random.nextLong(lagging ? 0 : Math.max(0, durable - 1), durable + 1);
                    if (told > 0) {
                        earlyStarts.merge(logId, replayFromAt(logId, told - 1), Math::min);
                    }
                    return told;
                });
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return CompletableFuture.completedFuture(expiry.firstKeptLately(logId));
            }

            @Override
            public CompletableFuture<LongUnaryOperator> agedEntries(long logId) {
                return remotely(host, life, () -> expiry.agedEntries(logId));
            }

            @Override
            public CompletableFuture<Long> firstKeptAfresh(long logId) {
                return remotely(host, life, () -> expiry.firstKept(logId));
            }

            private CompletableFuture<byte[]> unlessGone(long logId, long entry, byte[] bytes) {
                return unlessExpired(logId, entry, bytes)
                        .thenCompose(kept -> losses.unlessLost(logId, entry, kept, host.table()));
            }

            @Override
            public CompletableFuture<Remains> remainsOf(long hash, long topicsLife) {
                return search.remainsOf(hash, topicsLife);
            }

            @Override
            public CompletableFuture<SoundEntries> soundEntries(long logId) {
                return remotely(
                        host,
                        life,
                        () -> new SoundEntries(
                                Math.max(expiry.firstKept(logId), losses.endIn(logId)), endOfPacks(logId)));
            }

            @Override
            public CompletableFuture<Map<Long, Long>> durableEnds() {
                searches |= !losses.isEmpty()
                        || logs.keySet().stream().anyMatch(logId -> endOfPacks(logId) < Long.MAX_VALUE);
                return remotely(host, life, FakeLogs.this::durableEnds);
            }

            @Override
            public boolean mayBeCutShort(long logId) {
                return log(logId).cutShort;
            }

            @Override
            public CompletableFuture<BackupMark> newestBackup() {
                return CompletableFuture.completedFuture(expiry.newestBackup());
            }

            @Override
            public ExpiryWish expiryWish() {
                return expiry.wish();
            }

            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                byte[] bytes = durableEntry(logId, entry);
                log(logId).entriesRead++;
                if (searches || losses.endIn(logId) > 0) {
                    // A search reads whatever is left, and so does the heir of a damaged log.
                    return remotely(host, life, () -> unlessGone(logId, entry, bytes.clone()))
                            .thenCompose(read -> read);
                }
                if (entry < log(logId).replayFrom && leadsUpToALostTransfer(logId, entry)) {
                    return remotely(host, life, bytes::clone);
                }
                if (entry < log(logId).replayFrom && entry >= earlyStarts.getOrDefault(logId, Long.MAX_VALUE)) {
                    // Only in bad weather does expiry overtake a reader that began at a lagging end.
                    return wire.background().equals(BackgroundFaults.FAIR)
                            ? remotely(host, life, bytes::clone)
                            : remotely(host, life, () -> entry)
                                    .thenCompose(gone -> CompletableFuture.failedFuture(new Expired(logId, gone)));
                }
                world.require(
                        entry >= log(logId).replayFrom,
                        () -> "entry %d of log %s was replayed, but its writer had let it go"
                                .formatted(entry, Incarnation.ofLog(logId)));
                return remotely(host, life, bytes::clone);
            }

            @Override
            public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
                if (entry >= endOfPacks(logId) || (searches && log(logId).lostToRestore(entry))) {
                    return remotely(host, life, () -> entry)
                            .thenCompose(gone -> CompletableFuture.failedFuture(new LostEntryException(logId, gone)));
                }
                byte[] record = record(logId, entry, position);
                recordsRead++;
                if (unreadable.contains(logId)) {
                    var failed = CompletableFuture.<byte[]>failedFuture(new IOException("no copy can be reached"));
                    return stalledReads < 1 ? failed : stall().thenCompose(over -> failed);
                }

                if (world.chance(stalledReads)) {
                    return stall().thenCompose(over -> unlessGone(logId, entry, record));
                }
                return remotely(host, life, () -> unlessGone(logId, entry, record))
                        .thenCompose(read -> read);
            }

            private CompletableFuture<Boolean> stall() {
                CompletableFuture<Boolean> over = new CompletableFuture<>();
                world.after(8 * World.SECOND, () -> life.execute(() -> over.complete(true)));
                return over;
            }
        };
    }

    @Override
    public LogReader instant() {
        return readerFrom(logId -> 0);
    }

    /** As {@link #instant}, but without what has expired by now. */
    LogReader unexpired() {
        return readerWithout(LogCut.NONE);
    }

    /** The same, and without all that has been released by now. */
    @Override
    public LogReader unreleased() {
        return readerWithout(committed.get().rounds().released());
    }

    private LogReader readerWithout(LogCut released) {
        Map<Long, Long> starts = new HashMap<>();
        logs.keySet().forEach(logId -> starts.put(logId, Math.max(expiry.firstKept(logId), released.of(logId))));
        return readerFrom(logId -> starts.getOrDefault(logId, 0L));
    }

    @Override
    public LogReader readerFrom(LongUnaryOperator starts) {
        return new InstantReads(this, starts);
    }

    private CompletableFuture<byte[]> unlessExpired(long logId, long entry, byte[] bytes) {
        return entry < expiry.firstKept(logId)
                ? CompletableFuture.failedFuture(new Expired(logId, entry))
                : CompletableFuture.completedFuture(bytes);
    }

    /** Only a restore closes a log of packs. It may then end before an entry to which its writer's own log leads. */
    long endOfPacks(long logId) {
        return PackTiers.of(logId) != PackTiers.NONE && log(logId).closed ? log(logId).durable : Long.MAX_VALUE;
    }

    FakeLog log(long logId) {
        return logs.computeIfAbsent(logId, id -> new FakeLog());
    }

    byte[] durableEntry(long logId, long entry) {
        FakeLog log = log(logId);
        world.require(
                entry >= 0 && entry < (log.cutShort ? log.entries.size() : log.durable),
                () -> "entry %d of log %s was read, but isn't durable".formatted(entry, Incarnation.ofLog(logId)));
        return log.entries.get((int) entry);
    }

    /** Whether a replay up to a transfer of an earlier epoch needs this entry. */
    private boolean leadsUpToALostTransfer(long logId, long entry) {
        FakeLog log = log(logId);
        for (long later = entry + 1;
                log.predatesALoss && later < log.durable && replayFromAt(logId, later - 1) <= entry;
                later++) {
            ByteReader in = new ByteReader(durableEntry(logId, later));
            EntryHeader.read(in);
            while (in.remaining() > 0) {
                ByteReader record = in.slice(in.int32());
                if (RecordKind.read(record) == RecordKind.TRANSFERS) {
                    while (record.remaining() > 0) {
                        Transfer transfer = Transfer.read(record);
                        if (transfer.entriesBefore() == later
                                && transfer.tableEpoch() < committed.get().tableEpoch()) {
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }

    long replayFromAt(long logId, long entry) {
        return EntryHeader.read(new ByteReader(durableEntry(logId, entry))).replayFrom();
    }

    byte[] record(long logId, long entry, int position) {
        byte[] bytes = durableEntry(logId, entry);
        int start = position + Integer.BYTES;
        return Arrays.copyOfRange(bytes, start, start + ByteBuffer.wrap(bytes).getInt(position));
    }

    private long closeNow(Host closer, long logId) {
        Incarnation writer = Incarnation.ofLog(logId);
        world.require(
                historyGivenUp
                        || (writer.joinedAt() <= committed.get().version()
                                && !committed.get().isLive(writer)),
                () -> closer + " closed the log of " + writer + ", which isn't evicted");
        FakeLog log = log(logId);
        if (!log.closed) {
            log.closed = true;
            log.durable = world.random.nextInt(log.durable, log.entries.size() + 1);
            world.trace(() -> "%s closes log %s, keeping %d of %d entries"
                    .formatted(closer, writer, log.durable, log.entries.size()));
        }
        return log.durable;
    }

    /** A failure may come before or after the work is done. */
    private <T> CompletableFuture<T> remotely(Host host, Executor life, Supplier<T> work) {
        CompletableFuture<T> future = new CompletableFuture<>();
        world.after(readDelay + wire.latency(), () -> {
            T result = wire.reaches(host.address(), SimulatedNetwork.LOGS) && !fails() ? work.get() : null;
            if (result != null && wire.reaches(SimulatedNetwork.LOGS, host.address()) && !fails()) {
                world.after(wire.latency(), () -> life.execute(() -> future.complete(result)));
            } else {
                world.after(
                        world.between(World.MS, 300 * World.MS),
                        () -> life.execute(() -> future.completeExceptionally(new IOException("too few bookies"))));
            }
        });
        return future;
    }

    private boolean fails() {
        return world.chance(wire.background().failing() / 8);
    }
}
