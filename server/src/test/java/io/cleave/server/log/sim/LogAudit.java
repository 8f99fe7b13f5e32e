package io.cleave.server.log.sim;

import com.google.common.collect.Iterables;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.sim.Host;
import io.cleave.core.sim.World;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Knows what was really appended, acknowledged and synced. Every step that changes any of that, or changes a chain, is
 * checked against the log's promises at once.
 */
final class LogAudit {
    private static final String CHAINS = "/logs/";

    private static final class Log {
        final long id;
        final List<byte[]> entries = new ArrayList<>();
        final List<Long> appendedAt = new ArrayList<>();
        Chain chain = Chain.UNWRITTEN;
        long acknowledged;
        long replayFrom;
        long checksWhileOpen;

        Log(long id) {
            this.id = id;
        }
    }

    /** By entry, every disk that has ever synced it as part of this ledger. */
    private record Syncs(Log log, Map<Long, BitSet> disks) {}

    private final RealLogs layer;
    private final World world;

    private final ChainStore store;
    private final Map<Long, Log> logs = new TreeMap<>();
    private final Map<Long, Syncs> ledgers = new HashMap<>();
    private final SizeRule sizeRule;
    final UploadRule uploadRule;
    private final BitSet givenUp = new BitSet();
    private long acknowledgedEntries;
    int entriesAheadOfTheirLog;

    LogAudit(RealLogs layer, FakeZooKeeper zooKeeper) {
        this.layer = layer;

        world = layer.cluster.world;
        sizeRule = new SizeRule(world);
        uploadRule = new UploadRule(world, layer.bucket, this::chainOf);
        store = new ChainStore(
                zooKeeper.instant(), Scheduler.SYSTEM); // Its answers are there before any timeout is set.
        zooKeeper.onWrite(path -> {
            int at = path.indexOf(CHAINS);
            if (at >= 0) {
                long logId = Long.parseLong(path.substring(at + CHAINS.length()));
                chainChanged(logId, store.read(logId).join());
            }
        });
    }

    /** From now on, what lay only on these may be lost. */
    void giveUp(FakeDisk disk) {
        givenUp.set(disk.number);
    }

    /** Whether a disk that wasn't given up has synced it. What was in flight when its ledger ended doesn't count there. */
    boolean isOwed(long logId, long entry) {
        return givenUp.isEmpty()
                || ledgers.entrySet().stream()
                        .filter(each -> each.getKey()
                                >= chainOf(logId).holding(entry).stream()
                                        .mapToLong(Ledger::id)
                                        .min()
                                        .orElse(chainOf(logId).lastLedgerId()))
                        .map(Map.Entry::getValue)
                        .filter(syncs -> syncs.log().id == logId)
                        .flatMapToInt(syncs -> syncs.disks().getOrDefault(entry, new BitSet()).stream())
                        .anyMatch(disk -> !givenUp.get(disk));
    }

    long acknowledgedEntries() {
        return acknowledgedEntries;
    }

    Set<Long> logIds() {
        return logs.keySet();
    }

    /** By log, the first entry that its chain has now. */
    LongUnaryOperator starts() {
        Map<Long, Long> starts = new HashMap<>();
        logs.forEach((logId, log) -> starts.put(logId, log.chain.firstKept()));
        return logId -> starts.getOrDefault(logId, 0L);
    }

    Chain chainOf(long logId) {
        return log(logId).chain;
    }

    /** The end of what a reader may ask for. */
    long readableEnd(long logId) {
        Log log = log(logId);
        return log.chain.state() == Chain.State.CLOSED
                ? Math.min(log.chain.end(), log.entries.size())
                : log.acknowledged;
    }

    List<Ledger> allLedgers() {
        return logs.values().stream()
                .flatMap(log -> log.chain.ledgers().stream())
                .toList();
    }

    /** Nothing expires from this, so the checks on topics can follow any record. */
    LogReader everythingAppended() {
        return new LogReader() {
            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                world.require(entry < readableEnd(logId), () -> name(logId, entry) + " is used, but isn't durable");
                return CompletableFuture.completedFuture(log(logId).entries.get((int) entry));
            }

            @Override
            public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
                return readEntry(logId, entry)
                        .thenApply(bytes ->
                                ByteBufUtil.getBytes(Envelope.recordAt(Unpooled.wrappedBuffer(bytes), position)));
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return CompletableFuture.completedFuture(0L);
            }
        };
    }

    void appended(long logId, ByteBuffer entry) {
        byte[] bytes = new byte[entry.remaining()];
        entry.get(bytes);
        log(logId).entries.add(bytes);
        log(logId).appendedAt.add(world.now());
    }

    void stored(FakeDisk disk, FakeDisk.Frame frame) {
        Syncs syncs = ledgers.get(frame.ledgerId());
        world.require(syncs != null, () -> disk + " stored ledger " + frame.ledgerId() + ", which no chain has had");
        Objects.requireNonNull(syncs)
                .disks()
                .computeIfAbsent(frame.id(), id -> new BitSet())
                .set(disk.number);
        sizeRule.stored(disk, syncs.log().id, frame);
    }

    /** The disk has given up that entry of the ledger, and perhaps earlier ones. */
    void deleted(FakeDisk disk, long ledgerId, long entry) {
        Syncs syncs = ledgers.get(ledgerId);
        world.require(
                syncs == null
                        || syncs.log()
                                .chain
                                .ledger(ledgerId)
                                .filter(kept -> kept.isOpen() || (entry >= kept.first() && !hasMovedOff(disk, kept)))
                                .isEmpty(),
                () -> "deleted too soon: ledger " + ledgerId + " from " + disk + ", while its chain has it");
        if (syncs != null
                && entry == Long.MAX_VALUE
                && syncs.log().chain.ledger(ledgerId).isPresent()) {
            syncs.log().chain.ledger(ledgerId).ifPresent(uploadRule::copyDeleted);
            layer.moments.announce(LogMoment.COPY_SHED, List.of(writerOf(syncs.log().id)));
        }
    }

    /** Whether the chain does without this disk, and names an upload or three others that have each synced every entry. */
    private boolean hasMovedOff(FakeDisk disk, Ledger ledger) {
        Map<Long, BitSet> synced =
                Objects.requireNonNull(ledgers.get(ledger.id())).disks();
        return ledger.isUploaded()
                || (ledger.copies().size() >= Ledger.COPIES
                        && ledger.copies().stream()
                                .allMatch(copy -> copy.disk() != disk.number
                                        && LongStream.range(ledger.first(), ledger.end())
                                                .allMatch(entry -> synced.getOrDefault(entry, new BitSet())
                                                        .get((int) copy.disk()))));
    }

    void acknowledged(long logId, long entries) {
        Log log = log(logId);
        for (; log.acknowledged < entries; log.acknowledged++) {
            long entry = log.acknowledged;
            acknowledgedEntries++;
            sizeRule.acknowledged(logId, entry);
            entriesAheadOfTheirLog += PackTiers.isPack(logId) && isAheadOfItsLog(log, entry) ? 1 : 0;
            requireCovered(logId, entry + 1);
            world.require(
                    entry < log.chain.firstKept()
                            || log.chain.holding(entry).stream().anyMatch(ledger -> reachedTwoDisks(ledger, entry)),
                    () -> "one disk twice: " + name(logId, entry) + " was acknowledged, but two disks never had it");
        }
    }

    /** Whether a backup could know the writer's own open ledger, and not the one with this entry of its pack. */
    private boolean isAheadOfItsLog(Log pack, long entry) {
        Ledger holder = Iterables.getLast(pack.chain.holding(entry), null);
        return holder != null
                && chainOf(Incarnation.ofLog(pack.id).logId()).openLedgers().stream()
                        .noneMatch(own -> own.beganAt().isAfter(holder.beganAt()));
    }

    void checkpointed(long logId, long replayFrom) {
        log(logId).replayFrom = replayFrom;
    }

    void askedIfOpen(long logId) {
        if (chainOf(logId).state() != Chain.State.CLOSED) {
            log(logId).checksWhileOpen++;
        }
    }

    void toldOpen(long logId, long checks) {
        world.require(
                checks <= log(logId).checksWhileOpen,
                () -> "log " + Incarnation.ofLog(logId) + " was told that it is open, after it was closed");
    }

    void toldFull(Host writer) {
        layer.moments.announce(LogMoment.DISKS_FULL, List.of(writer));
    }

    void fenced(long logId) {
        world.require(
                chainOf(logId).state() != Chain.State.WRITING,
                () -> "log " + Incarnation.ofLog(logId) + " was told that it is fenced, though nobody closes it");
    }

    void toldEnd(long logId, long end) {
        Chain chain = chainOf(logId);
        world.require(
                chain.state() == Chain.State.CLOSED && (end == chain.end() || chain.isSpent()),
                () -> "a closer was told " + end + " of " + chain);
    }

    void toldDurable(long logId, long entries) {
        world.require(
                entries <= readableEnd(logId) || chainOf(logId).isSpent(),
                () -> "an heir was told that " + name(logId, entries - 1) + " is durable, and it isn't");
    }

    void toldFreshStart(long logId, long first, long whenAsked) {
        world.require(first >= whenAsked, () -> name(logId, first) + " was called kept after it had gone");
    }

    void closeFailed(Host closer, long logId, Throwable failure) {
        world.trace(() -> closer + " fails to close log " + Incarnation.ofLog(logId) + ": " + failure.getMessage());
        layer.moments.announce(LogMoment.CLOSE_FAILED, List.of(closer));
    }

    void wasRead(long logId, long entry, byte @Nullable [] bytes, @Nullable Throwable failure) {
        if (failure == null) {
            world.require(
                    Arrays.equals(bytes, log(logId).entries.get((int) entry)), () -> "altered: " + name(logId, entry));
        } else if (Expired.caused(failure)) {
            world.require(entry < chainOf(logId).firstKept(), () -> name(logId, entry) + " was called expired");
        } else if (LostEntryException.caused(failure)) {
            world.require(
                    !isOwed(logId, entry) || entry >= readableEnd(logId),
                    () -> name(logId, entry) + " was called lost");
        }
    }

    private void chainChanged(long logId, Chain chain) {
        Log log = log(logId);
        Chain before = log.chain;
        log.chain = chain;
        world.trace(() -> "CHAIN " + PackTiers.nameOf(logId) + " " + chain);
        announce(logId, before, chain);
        sizeRule.chainChanged(before, chain);
        if (chain.equals(Chain.REMOVED)) {
            world.require(before.isSpent(), () -> "removed too soon: " + before);
            return;
        }
        if (before.state() == Chain.State.CLOSED) {
            world.require(
                    chain.state() == Chain.State.CLOSED && chain.end() == before.end(),
                    () -> "a closed log changed its end: " + before + " became " + chain);
        }
        requireCovered(logId, log.acknowledged);
        requireOnlyOldEntriesExpired(logId, before, chain);
        long next = chain.firstKept();
        for (Ledger ledger : chain.ledgers()) {
            ledgers.computeIfAbsent(ledger.id(), id -> new Syncs(log, new HashMap<>()));
            if (!ledger.isOpen()) {
                world.require(ledger.first() == next, () -> "a gap or an overlap in " + chain);
                next = ledger.end();
                if (ledger.isUploaded()
                        && before.ledger(ledger.id()).filter(Ledger::isUploaded).isEmpty()) {
                    uploadRule.recorded(logId, ledger, log.entries);
                }
                if (!before.ledger(ledger.id()).map(Ledger::holes).equals(Optional.of(ledger.holes()))) {
                    checkHoles(logId, ledger);
                }
                if (!before.ledger(ledger.id()).map(Ledger::copies).equals(Optional.of(ledger.copies()))) {
                    checkEnded(logId, ledger);
                }
            }
        }
        layer.health.chainChanged(before, chain);
    }

    private void requireCovered(long logId, long acknowledged) {
        Chain chain = chainOf(logId);
        world.require(
                chain.state() != Chain.State.CLOSED || acknowledged <= chain.end() || !isOwed(logId, chain.end()),
                () -> "lost: log %s was closed at %d, but %d entries were acknowledged"
                        .formatted(Incarnation.ofLog(logId), chain.end(), acknowledged));
    }

    private void requireOnlyOldEntriesExpired(long logId, Chain before, Chain after) {
        if (after.firstKept() > before.firstKept()) {
            long newest = after.firstKept() - 1;
            Table table = layer.cluster.store.table();
            long ageMs = (world.now() - log(logId).appendedAt.get((int) newest)) / World.MS;
            world.require(
                    !table.rounds().gated()
                            || (!table.rounds().suspended()
                                    && newest < table.rounds().released().of(logId)),
                    () -> "expired, though no round had released it: " + name(logId, newest));
            if (PackTiers.isPack(logId)) {
                world.require(table.rounds().gated(), () -> "a pack expired without the gate: " + name(logId, newest));
                layer.packsDropped++;
            } else if (ageMs < table.logRetention().ageMs()) {
                world.require(table.retention().limitsSize(), () -> "expired too soon: " + name(logId, newest));
                sizeRule.dropped(
                        logId,
                        Iterables.getLast(before.holding(newest)).id(),
                        newest,
                        table.retention().maxBytes());
                layer.moments.announce(LogMoment.DROPPED_FOR_SIZE, List.of(writerOf(logId)));
            }
            world.require(
                    newest < log(logId).replayFrom || !PackTiers.mayReplay(logId, table),
                    () -> "expired, though an heir may need it: " + name(logId, newest));
            layer.moments.announce(LogMoment.EXPIRED, List.of(writerOf(logId)));
        }
    }

    private void checkEnded(long logId, Ledger ledger) {
        for (long each = ledger.first(); each < ledger.end(); each++) {
            long entry = each;
            world.require(
                    reachedTwoDisks(ledger, entry),
                    () -> "one copy: " + name(logId, entry) + " is in " + ledger + ", but two disks never had it");
        }
        ledger.copies().forEach(copy -> requireThere(ledger, copy));
    }

    /** No backup is restored here, so only given-up disks can explain a hole. */
    private void checkHoles(long logId, Ledger ledger) {
        ledger.holes().runs().stream()
                .flatMapToLong(run -> LongStream.range(Math.max(run.from(), ledger.first()), run.to()))
                .forEach(entry -> world.require(
                        !isOwed(logId, entry), () -> "lost: " + name(logId, entry) + " is in a hole of " + ledger));
    }

    /** Nothing is claimed about a disk whose bookie has restarted since the copy was last looked at. */
    private void requireThere(Ledger ledger, Copy copy) {
        layer.machines()
                .get(copy.node())
                .livingBookie()
                .filter(bookie -> bookie.hasRunSince(copy.asOf()))
                .ifPresent(bookie -> {
                    int held = bookie.disk
                            .entriesOf(ledger.id())
                            .subMap(ledger.first(), copy.whole())
                            .size();
                    world.require(
                            held
                                    == LongStream.range(ledger.first(), copy.whole())
                                            .filter(entry ->
                                                    ledger.holes().at(entry).isEmpty())
                                            .count(),
                            () -> "not whole: %s has %d of the %d entries that are claimed for node %d in %s"
                                    .formatted(bookie.disk, held, copy.whole() - ledger.first(), copy.node(), ledger));
                });
    }

    private boolean reachedTwoDisks(Ledger ledger, long entry) {
        BitSet disks = Objects.requireNonNull(ledgers.get(ledger.id())).disks().get(entry);
        return disks != null && disks.cardinality() >= 2;
    }

    private void announce(long logId, Chain before, Chain after) {
        List<Host> writer = List.of(writerOf(logId));
        if (after.equals(Chain.REMOVED)) {
            layer.moments.announce(LogMoment.CHAIN_REMOVED, writer);
        } else if (after.state() == Chain.State.CLOSED && before.state() != Chain.State.CLOSED) {
            layer.moments.announce(
                    before.openLedgers().size() > 1 ? LogMoment.CLOSED_IN_MID_ROLL : LogMoment.CLOSED, writer);
        } else if (after.lastLedgerId() > before.lastLedgerId()) {
            layer.moments.announce(LogMoment.ROLLING, writer);
        }
    }

    private Host writerOf(long logId) {
        return layer.cluster.nodes.get(Incarnation.ofLog(logId).node());
    }

    private Log log(long logId) {
        return logs.computeIfAbsent(logId, Log::new);
    }

    private static String name(long logId, long entry) {
        return "entry " + entry + " of log " + PackTiers.nameOf(logId);
    }
}
