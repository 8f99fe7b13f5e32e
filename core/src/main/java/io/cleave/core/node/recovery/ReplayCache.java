package io.cleave.core.node.recovery;

import io.cleave.core.Bugs;
import io.cleave.core.Futures;
import io.cleave.core.log.Logs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays other incarnations' logs, once for all the partitions that need one. The replay of a log whose writer is only
 * suspected runs ahead as far as the log is durable, and is of no use to anybody until it has reached the closed end.
 */
public final class ReplayCache {
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

    /** The coordinator repeats its warning several times a second, until the suspect is heard or has an heir. */
    private static final long KEEP_NANOS = Duration.ofSeconds(3).toNanos();

    /** In a full restart a log can't be closed until its bookies are back, and hundreds of nodes are asking the store. */
    private static final long PREVIOUS_LOG_RETRY_NANOS = Duration.ofMillis(500).toNanos();

    /** A range that is on its way asks for its replay much more often. */
    private static final long NEEDED_NANOS = Duration.ofMillis(500).toNanos();

    private static final int MAX_LOGS_READ_AHEAD = 4;

    /** How soon a range that is on its way from a live writer may be waited for. */
    public enum Need {
        LATER(Duration.ofMillis(100)),
        SOON(Duration.ofMillis(10)),
        NOW(Duration.ofMillis(10)),
        /** For the read that goes just before the seal. */
        AT_ONCE(Duration.ZERO);

        private final long restNanos;

        Need(Duration rest) {
            restNanos = rest.toNanos();
        }
    }

    /**
     * How far a live log has been read for one range.
     *
     * @param replay null while it is being read
     * @param bytes how much has been replayed
     * @param isQuick whether the last read took only a moment
     * @param lags whether it took so long that the one after a seal would hold writers up
     * @param wakeAtNanos when to ask again, unless a read ends
     */
    public record Followed(
            @Nullable Replay replay, long bytes, boolean isCaughtUp, boolean isQuick, boolean lags, long wakeAtNanos) {}

    private final NodeEnvironment environment;
    private final Supplier<List<HashRange>> incoming;
    private final ToLongFunction<Incarnation> room;
    private final long unpackedBytes;
    private final Replayer replayer;
    private final RangeRewinder rewinder;
    private final Map<Incarnation, Archive> archives = new HashMap<>();

    /** Of live logs, for ranges on their way here that the first replay of the same log lacks. */
    private final List<Archive> further = new ArrayList<>();

    /** The background reads it after a loss. */
    private volatile Table table = Table.UNSEEDED;

    private List<PreviousLog> previousLogs = List.of();
    private String lastFailure = "";

    /**
     * @param incoming the ranges that are on their way in, and may yet need a log
     * @param room how much more memory topics may take, for the sake of a writer's log
     * @param unpackedBytes a replay whose topics count for less leaves them as objects
     */
    public ReplayCache(
            NodeEnvironment environment,
            Supplier<List<HashRange>> incoming,
            ToLongFunction<Incarnation> room,
            long unpackedBytes) {
        this.unpackedBytes = unpackedBytes;
        this.room = room;
        this.environment = environment;
        this.incoming = incoming;
        replayer = new Replayer(environment.logs(), environment.background());
        rewinder = new RangeRewinder(replayer, environment.clock(), environment.mailbox(), environment.events());
    }

    /** Null until the log has been read, which asking sets in motion. The table must have evicted its writer. */
    public @Nullable Replay replayOf(Incarnation writer, HashRange range) {
        fetch(writer, range);
        Archive archive = wanted(writer);
        return archive.whole ? archive.replay : null;
    }

    /**
     * Returns whether a whole replay has the range as that tenure left it, which is always so unless the table has begun
     * a new epoch since. Otherwise asking sets in motion what is needed.
     */
    public boolean rewind(Replay whole, Tenure tenure, HashRange range, long tableEpoch) {
        return rewinder.rewind(whole, tenure, range, tableEpoch);
    }

    /** Closes the log and reads it to the end, unless that is done or under way for this incoming range. */
    public void fetch(Incarnation evicted, HashRange range) {
        Archive archive = wanted(evicted);
        archive.closing = true;
        archive.replay.window.hurry();
        if (!archive.reading && (!archive.replay.covers(range) || archive.isWorthRepeatingFor(range))) {
            archive.restartWith(incoming.get());
        }
        if (!archive.whole && !archive.reading && environment.clock().nanos() >= archive.retryAtNanos) {
            readClosed(evicted, archive, reportOf(evicted, archive));
        }
    }

    /** How often reading this log to its end has failed, for as long as that has yet to succeed. */
    public long failedReads(Incarnation writer) {
        Archive archive = archives.get(writer);
        return archive == null || archive.whole ? 0 : archive.failures;
    }

    /** Why the last of those reads failed, in words for an operator, or nothing. */
    public String failureOf(Incarnation writer) {
        Archive archive = archives.get(writer);
        if (archive == null) {
            return "";
        }
        return archive.whole ? rewinder.failure() : archive.failure;
    }

    /** What the range would take if a whole replay had to give it up for lack of memory, and otherwise 0. */
    public long lackingBytes(Replay whole, HashRange range) {
        return whole.limit.lackingBytes(range);
    }

    /** How much of this log has been replayed so far. */
    public long bytesReplayed(Incarnation writer) {
        Archive archive = archives.get(writer);
        return archive == null ? 0 : archive.replay.bytes();
    }

    public void tableChanged(Table newer, int self) {
        table = newer;
        previousLogs = PreviousLog.of(self, newer);
    }

    /** Closes and reads this node's own earlier logs, before any of their partitions is on its way in. */
    public void fetchPreviousLogs() {
        for (PreviousLog log : previousLogs) {
            Archive archive = wanted(log.writer());
            if (!archive.closing && !archive.reading) {
                archive.closing = true;
                archive.restartWith(log.ranges());
            }
            if (!archive.whole
                    && !archive.reading
                    && environment.clock().nanos() - PREVIOUS_LOG_RETRY_NANOS >= archive.retryAtNanos) {
                readClosed(log.writer(), archive, reportOf(log.writer(), archive));
            }
        }
    }

    /** Fences nothing, so the writer may be alive and well. */
    public void readAhead(Incarnation writer, List<HashRange> ranges) {
        Archive archive = idleArchive(writer, ranges);
        Archive idleOrNot = archives.get(writer);
        if (idleOrNot != null) {
            idleOrNot.replay.window.hurry();
        }
        if (archive != null) {
            // Unlike the bookies, the store knows the very end of a log that has just been closed.
            readLive(writer, archive, environment.logs().knownDurable(writer.logId()), reportOf(writer, archive));
        }
    }

    /**
     * As {@link #readAhead}, for a {@link LogFollower}. The replay also keeps what the writer takes on later. Returns whether it began
     * a read, and so will run {@code whenRead}.
     */
    boolean standBy(Incarnation writer, List<HashRange> ranges, Runnable whenRead) {
        Archive archive = idleArchive(writer, ranges);
        if (archive != null) {
            archive.replay.widen();
            archive.replay.window.followerReads();
            readLive(writer, archive, probe(archive), whenRead);
        }
        return archive != null;
    }

    /** Keeps a follower's replay as it is. A read that nobody else needs is broken off. */
    void rest(Incarnation writer) {
        Archive archive = archives.get(writer);
        if (archive != null) {
            archive.wantedAtNanos = environment.clock().nanos();
            if (!isNeeded(archive) && !archive.closing) {
                archive.replay.window.rest();
            }
        }
    }

    /** Whether a replay of that live log has the range, and was up to date a moment ago. */
    public boolean follows(Incarnation writer, HashRange range) {
        Archive archive = archives.get(writer);
        return archive != null
                && archive.suits(range)
                && archive.pursuit.isInTouch(environment.clock().nanos());
    }

    /**
     * Keeps the replay of a live log close behind its writer, for a range that is on its way from there. A follower's replay serves
     * if it has the range.
     *
     * @param entries so many are durable, says the writer
     * @param isSealed whether no more are needed
     */
    public Followed follow(Incarnation writer, HashRange range, Need need, long entries, boolean isSealed) {
        Archive archive = archiveFor(writer, range);
        archive.wantedAtNanos = environment.clock().nanos();
        archive.neededUntilNanos = archive.wantedAtNanos + NEEDED_NANOS;
        long now = environment.clock().nanos();
        archive.saidDurable = Math.max(archive.saidDurable, entries);
        long target = isSealed && !archive.reading && archive.replay.next() < entries ? entries : 0;
        long restNanos = archive.pursuit.hasFailed() ? RETRY_NANOS : target > 0 ? 0 : need.restNanos;
        long dueAt = archive.pursuit.endedAtNanos() + restNanos;
        if (!archive.reading && dueAt <= now && !(isSealed && archive.replay.reaches(entries))) {
            archive.replay.window.destinationReads(need == Need.NOW || need == Need.AT_ONCE);
            readLive(
                    writer, archive, target > 0 ? CompletableFuture.completedFuture(target) : probe(archive), () -> {});
        }
        return new Followed(
                archive.reading ? null : archive.replay,
                archive.replay.bytes(),
                archive.pursuit.isCaughtUp(now),
                archive.pursuit.isQuick(),
                archive.pursuit.lags(),
                archive.reading ? Long.MAX_VALUE : dueAt);
    }

    /** A replay that lacks the range isn't begun again, since another range may be about to need it. */
    private Archive archiveFor(Incarnation writer, HashRange range) {
        List<Archive> ofWriter = Stream.concat(Stream.ofNullable(archives.get(writer)), further.stream())
                .filter(each -> each.replay.logId() == writer.logId())
                .toList();
        return ofWriter.stream().filter(each -> each.suits(range)).findFirst().orElseGet(() -> {
            Archive archive = new Archive(writer);
            archive.restartWith(incoming.get().stream()
                    .filter(each -> ofWriter.stream().noneMatch(other -> other.suits(each)))
                    .toList());
            archive.isForIncoming = true;
            if (archives.putIfAbsent(writer, archive) != null) {
                further.add(archive);
            }
            return archive;
        });
    }

    private boolean isNeeded(Archive archive) {
        return environment.clock().nanos() < archive.neededUntilNanos;
    }

    /**
     * Has a live log's replay drop these ranges. Says whether it could do so now.
     */
    boolean drop(Incarnation writer, List<HashRange> givenAway) {
        Archive archive = archives.get(writer);
        if (archive != null && !archive.reading && !archive.closing) {
            archive.replay.drop(givenAway);
        }
        return archive == null || !archive.reading;
    }

    void discardIfCluttered(Incarnation writer) {
        Archive archive = archives.get(writer);
        if (archive != null
                && !archive.closing
                && !archive.reading
                && !isNeeded(archive)
                && archive.replay.isCluttered()) {
            archives.remove(writer);
        }
    }

    /** Null if it is being read or closed, or if there is no room for it. */
    private @Nullable Archive idleArchive(Incarnation writer, List<HashRange> ranges) {
        if (!archives.containsKey(writer) && archives.size() >= MAX_LOGS_READ_AHEAD) {
            return null;
        }
        Archive archive = wanted(writer);
        archive.isShared = true;
        if (archive.closing || archive.reading) {
            return null;
        }
        if (!ranges.stream().allMatch(archive.replay::covers)) {
            if (isNeeded(archive)) {
                return null;
            }
            archive.restartWith(ranges);
        }
        return archive;
    }

    /** A whole replay is kept while any partition is on its way in, since that may yet need it. */
    public void release(boolean taking) {
        if (!further.isEmpty()) {
            further.removeIf(this::abandonIfNeedless);
        }
        if (!archives.isEmpty()) {
            long now = environment.clock().nanos();
            archives.values().removeIf(this::abandonIfNeedless);
            archives.values()
                    .removeIf(archive -> archive.whole
                            ? !taking && previousLogs.isEmpty()
                            : !archive.reading && now - archive.wantedAtNanos > KEEP_NANOS);
            archives.forEach(this::allotRoom);
        }
    }

    /** A range may have come in another way meanwhile, and a large log would go on being read for seconds. */
    private boolean abandonIfNeedless(Archive archive) {
        boolean isNeedless = archive.isForIncoming && !archive.isShared && !archive.closing && !isNeeded(archive);
        if (isNeedless) {
            archive.replay.window.close();
        }
        return isNeedless;
    }

    /** Logs of one lineage don't count against each other, or the one that matters could find no room for good. */
    private void allotRoom(Incarnation writer, Archive archive) {
        long bytes = room.applyAsLong(writer);
        for (Archive other : archives.values()) {
            if (!other.equals(archive) && other.replay.limit.ranges().stream().noneMatch(archive.replay::covers)) {
                bytes -= other.replay.limit.heldBytes();
            }
        }
        archive.replay.limit.setRoom(bytes);
        archive.replay.limit.unpackedBytes = unpackedBytes;
    }

    private Archive wanted(Incarnation writer) {
        Archive archive = archives.computeIfAbsent(writer, Archive::new);
        archive.wantedAtNanos = environment.clock().nanos();
        return archive;
    }

    /** @param durable how many entries to read */
    private void readLive(Incarnation writer, Archive archive, CompletableFuture<Long> durable, Runnable whenRead) {
        Replay sofar = archive.replay;
        // What couldn't be read may be gone for good, and then only a later checkpoint helps.
        boolean hasFailed = archive.pursuit.hasFailed();
        archive.wasReadAhead = true;
        archive.pursuit.began(environment.clock().nanos());
        allotRoom(writer, archive);
        afterRead(
                archive,
                durable.thenCompose(end -> (hasFailed ? replayer.advance(sofar, end) : replayer.keepUp(sofar, end))
                        .thenApply(replay -> end)),
                (end, failure) -> {
                    // A follower doesn't ask while it reads, and a large log takes longer than an unwanted replay is
                    // kept.
                    archive.wantedAtNanos = environment.clock().nanos();
                    archive.pursuit.ended(
                            end != null && end > 0, environment.clock().nanos());
                    whenRead.run();
                });
    }

    /** Bookies don't know that a log's last entry is durable, and know nothing at all of one whose ledger is still empty. */
    private CompletableFuture<Long> probe(Archive archive) {
        Replay sofar = archive.replay;
        long saidDurable = archive.saidDurable;
        long known = Math.max(saidDurable, sofar.next());
        return environment.logs().knownDurableBeyond(sofar.logId(), known).thenApply(end -> Math.max(end, saidDurable));
    }

    private void readClosed(Incarnation writer, Archive archive, Runnable whenRead) {
        Replay sofar = archive.replay;
        allotRoom(writer, archive);
        afterRead(
                archive,
                environment.logs().close(writer.logId()).thenCompose(end -> replayToTheEnd(sofar, end)),
                (replay, failure) -> {
                    if (replay != null) {
                        archive.whole = true;
                        reportGaps(writer, replay);
                    } else {
                        failed(writer, archive, failure);
                    }
                    whenRead.run();
                });
    }

    private <T> void afterRead(Archive archive, CompletableFuture<T> read, BiConsumer<@Nullable T, Throwable> ended) {
        archive.reading = true;
        read.whenCompleteAsync(
                Bugs.guarded((value, failure) -> {
                    archive.reading = false;
                    ended.accept(value, failure);
                }),
                environment.mailbox());
    }

    private CompletableFuture<Replay> replayToTheEnd(Replay sofar, long end) {
        Logs logs = environment.logs();
        return replayer.finish(sofar, end)
                .thenCompose(whole -> logs.mayBeCutShort(whole.logId())
                        ? withEarlierHolders(whole, end)
                        : CompletableFuture.completedFuture(whole))
                .exceptionallyCompose(failure -> LostEntryException.caused(failure)
                        ? new Salvage(replayer, sofar, end).runWithEarlierHolders(logs, table)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The changes to a continued range have to be applied again, to what its earlier holder had. */
    private CompletableFuture<Replay> withEarlierHolders(Replay cutShort, long end) {
        return !cutShort.hasOpenContinuation() || end < cutShort.next()
                ? new EarlierHolders(environment.logs(), table, replayer, cutShort)
                        .find()
                        .thenApply(cutShort::withEarlier)
                : new Salvage(replayer, cutShort, end).runWithEarlierHolders(environment.logs(), table);
    }

    private void reportGaps(Incarnation writer, Replay replay) {
        if (replay.hasGaps()) {
            environment
                    .events()
                    .accept(
                            replay.topicCount() == 0
                                    ? "goes on without the topics in the log of " + writer + ", which lacks "
                                            + replay.describeGaps()
                                    : "goes on with what is left of the log of " + writer + ", without "
                                            + replay.describeGaps());
        }
    }

    /** Says, when it is run, what has been read since now. */
    private Runnable reportOf(Incarnation writer, Archive archive) {
        long startNanos = environment.clock().nanos();
        long bytesBefore = archive.replay.bytes();
        return () -> report(writer, archive, archive.replay.bytes() - bytesBefore, startNanos);
    }

    private void report(Incarnation writer, Archive archive, long bytes, long startNanos) {
        if (archive.whole || (bytes > 0 && archive.replay.next() > 0)) {
            environment
                    .events()
                    .accept((archive.whole ? "replayed" : "read ahead in") + " the log of " + writer + ": " + bytes
                            + " bytes in " + (environment.clock().nanos() - startNanos) / 1_000_000 + " ms, keeping "
                            + archive.replay.topicCount() + " topics");
        }
    }

    private void failed(Incarnation writer, Archive archive, @Nullable Throwable failure) {
        archive.failures++;
        archive.failure = failure == null ? "" : Futures.messageOf(failure);
        archive.retryAtNanos = environment.clock().nanos() + RETRY_NANOS;
        String reason = "waiting to read the log of " + writer + ": " + failure;
        if (!reason.equals(lastFailure)) {
            lastFailure = reason;
            environment.events().accept(reason);
        }
    }
}
