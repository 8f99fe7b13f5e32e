package io.cleave.server.log.builtin.read;

import io.cleave.core.Bugs;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.objects.Bucket;
import io.cleave.server.log.builtin.objects.ObjectReader;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.UnheardNodes;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import io.cleave.server.log.window.EntryPace;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads entries and records from bookies. Any copy with a good checksum is the right answer, so it asks one bookie and
 * turns to the next as soon as that one lacks the entry or falls silent. When it runs out of bookies it reads the chain
 * again, since the log may have moved on or been repaired. Runs on the read connections' thread.
 */
public final class EntryReader {
    private static final int MAX_QUEUED = 100_000;
    private static final long SWEEP_MILLIS = 10;
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long GIVEN_UP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Whole entries are read by the megabyte, often on a busy machine, and reading them twice would make it busier. */
    private static final int SLACK_FOR_ENTRIES = 5;

    private record Key(long logId, long id) {}

    record Source(long ledgerId, int node) {}

    private static final class Read {
        final Key key;
        final CompletableFuture<byte[]> result = new CompletableFuture<>();
        final Deque<Source> untried = new ArrayDeque<>(Ledger.COPIES);
        final List<Source> awaited = new ArrayList<>(1);
        final List<Source> lacking = new ArrayList<>(0);
        boolean storeAway;
        long deadline;
        long askedAt;
        long nextRoundAt;

        Read(Key key, long now) {
            this.key = key;
            deadline = now + DEADLINE_NANOS;
            nextRoundAt = now;
        }
    }

    /** The reads of one log's whole entries. */
    private static final class Lane {
        final EntryPace pace = new EntryPace();
        final Deque<Read> queued = new ArrayDeque<>();
        final Set<Read> started = new HashSet<>();
        long answeredAt;
        long hedgedAt;

        Lane(long now) {
            answeredAt = now;
            hedgedAt = now;
        }

        /** An entry that most of its bookies lack takes up no room, or a few such would hold up the rest. */
        long room() {
            return pace.readsAtOnce()
                    - started.stream().filter(read -> read.lacking.size() < 2).count();
        }
    }

    private final ChainStore chains;
    private final Bookies bookies;
    private final ObjectReader objects;
    private final ReadFailures failures;
    private final int maxInFlight;
    private final Map<Key, Read> unfinished = new HashMap<>();
    private final Map<Long, Lane> lanes = new LinkedHashMap<>();
    private final Deque<Read> queuedRecords = new ArrayDeque<>();
    private final Set<Read> inFlight = new LinkedHashSet<>();
    private final Map<Long, CompletableFuture<Chain>> refreshing = new HashMap<>();
    private final Map<Integer, Long> heardAt = new HashMap<>();
    private final Map<Integer, Long> slowAt = new HashMap<>();
    private volatile IntPredicate isNear = node -> true;
    private boolean sweeping;

    public EntryReader(ChainStore chains, Bookies bookies, int maxInFlight) {
        this(chains, bookies, new ObjectReader(Bucket.NONE, chains, bookies::table, Scheduler.SYSTEM), maxInFlight);
    }

    public EntryReader(ChainStore chains, Bookies bookies, ObjectReader objects, int maxInFlight) {
        this.objects = objects;
        failures = new ReadFailures(chains, bookies);
        this.chains = chains;
        this.bookies = bookies;
        this.maxInFlight = maxInFlight;
    }

    /** From now on packs are read within that node's zone if they can be. Nobody waits for those, and uploads read all of them. */
    public void readPacksNear(int self) {
        isNear = node -> bookies.table().zoneOf(node).equals(bookies.table().zoneOf(self));
    }

    /** Takes an id as in {@link EntryIds}, on any thread. Those who ask for the same thing at once share one read. */
    public CompletableFuture<byte[]> read(long logId, long id) {
        Read read = new Read(new Key(logId, id), bookies.loop().nanos());
        bookies.loop().execute(() -> enqueue(read));
        return read.result;
    }

    public CompletableFuture<byte[]> read(RecordPosition position) {
        return EntryIds.isPosition(position.at())
                ? read(position.logId(), EntryIds.record(position.entry(), position.at()))
                : CompletableFuture.failedFuture(
                        new IllegalArgumentException("no entry has a position " + position.at()));
    }

    private void enqueue(Read read) {
        Read same = unfinished.get(read.key);
        if (same != null) {
            same.result.thenApply(bytes -> read.result.complete(bytes.clone())).exceptionally(failure -> {
                goOnOrFail(read, same, failure);
                return false;
            });
        } else if (unfinished.size() >= MAX_QUEUED) {
            read.result.completeExceptionally(new IOException("too many reads of the log are waiting"));
        } else {
            unfinished.put(read.key, read);
            (EntryIds.isRecord(read.key.id()) ? queuedRecords : laneOf(read).queued).add(read);
            startQueued();
        }
    }

    /** The read that was shared may have run out of time just after this one was asked for. */
    private void goOnOrFail(Read read, Read shared, Throwable failure) {
        long now = bookies.loop().nanos();
        if (now - shared.deadline > 0 && now - read.deadline < 0) {
            bookies.loop().execute(() -> enqueue(read));
        } else {
            read.result.completeExceptionally(failure);
        }
    }

    /** Whole entries go first: it is heirs who read them, and appends wait for heirs. */
    private void startQueued() {
        List.copyOf(lanes.values()).forEach(this::startQueued);
        while (inFlight.size() < maxInFlight && !queuedRecords.isEmpty()) {
            Read read = queuedRecords.remove();
            inFlight.add(read);
            beginRound(read);
        }
        if (!sweeping && !inFlight.isEmpty()) {
            sweeping = true;
            bookies.loop().schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Waiting for its turn doesn't count against a read, as long as entries are arriving. */
    private void startQueued(Lane lane) {
        long room = lane.queued.isEmpty() ? 0 : lane.room();
        while (room > 0 && inFlight.size() < maxInFlight && !lane.queued.isEmpty()) {
            Read read = lane.queued.remove();
            read.deadline += Math.max(0, lane.answeredAt + DEADLINE_NANOS - read.deadline);
            if (bookies.loop().nanos() - read.deadline > 0) {
                finish(read)
                        .completeExceptionally(failures.unreachable(read.key.logId(), EntryIds.entryOf(read.key.id())));
            } else {
                inFlight.add(read);
                lane.started.add(read);
                beginRound(read);
                room -= inFlight.contains(read) ? 1 : 0;
            }
        }
    }

    /** Only the chain can say that an entry has expired. That no bookie has it proves nothing. */
    private void beginRound(Read read) {
        long entry = EntryIds.entryOf(read.key.id());
        Chain chain = chains.borrowed().newest(read.key.logId());
        if (entry < chain.firstKept()) {
            finish(read).completeExceptionally(new Expired(read.key.logId(), entry));
        } else if (chain.state() == Chain.State.CLOSED && entry >= chain.end() && mayHaveLostItsEnd(read.key.logId())) {
            finish(read).completeExceptionally(new LostEntryException(read.key.logId(), entry));
        } else if (chain.holeAt(entry).isPresent()) {
            finish(read)
                    .completeExceptionally(
                            chain.holeAt(entry).get().isReclaimed()
                                    ? failures.reclaimed(
                                            read.key.logId(),
                                            entry,
                                            chain.holding(entry).get(0).id())
                                    : new LostEntryException(read.key.logId(), entry));
        } else if (chain.uploaded(entry).isPresent()) {
            answerWith(objects.read(read.key.logId(), chain.uploaded(entry).get(), read.key.id()), finish(read));
        } else {
            findSources(read);
            askNext(read);
        }
    }

    /** A topic that had moved on before the loss may then lead to entries beyond the end, which no chain will ever list. */
    private boolean mayHaveLostItsEnd(long logId) {
        Incarnation writer = Incarnation.ofLog(logId);
        return chains.isOfEarlierEpoch(writer.joinedAt()) || Losses.acceptedDuring(writer, bookies.table()) > 0;
    }

    private void findSources(Read read) {
        long entry = EntryIds.entryOf(read.key.id());
        List<Source> doubtful = new ArrayList<>();
        List<Source> slow = new ArrayList<>();
        for (Ledger ledger : chains.borrowed().newest(read.key.logId()).holding(entry)) {
            for (int i = 0; i < ledger.copies().size(); i++) {
                Copy copy = ledger.copyToRead(entry, i);
                Source source = new Source(ledger.id(), copy.node());
                if (!read.awaited.contains(source)) {
                    // Whole entries are read by heirs, for whom the writer has probably failed.
                    boolean likelySlow = slowAt.containsKey(copy.node())
                            || (!EntryIds.isRecord(read.key.id()) && ledger.mayBeDownToo(copy, bookies.table()));
                    (likelySlow ? slow : entry < copy.whole() ? read.untried : doubtful).add(source);
                }
            }
            elsewhere(read, ledger)
                    .filter(source -> !read.awaited.contains(source))
                    .forEach(read.untried::add);
        }
        if (PackTiers.isPack(read.key.logId())) {
            List<Source> far = read.untried.stream()
                    .filter(source -> !isNear.test(source.node()))
                    .toList();
            read.untried.removeAll(far);
            read.untried.addAll(far);
        }
        read.untried.addAll(doubtful);
        read.untried.addAll(slow);
    }

    /** After a restore or an accepted loss, or without the store, the chain may not know where repair has moved or left a ledger. */
    private Stream<Source> elsewhere(Read read, Ledger ledger) {
        Table table = bookies.table();
        if ((table.tableEpoch() == 0 && !read.storeAway && !ledger.isWrittenOff(table)) || ledger.isOpen()) {
            return Stream.of();
        }
        boolean noneLeft = table.members().stream()
                .filter(member -> member.live() && ledger.copyOn(member.id()).isPresent())
                .allMatch(member -> read.lacking.contains(new Source(ledger.id(), member.id())));
        return noneLeft
                ? ledger.otherLiveNodes(table).stream().map(node -> new Source(ledger.id(), node))
                : Stream.of();
    }

    private void askNext(Read read) {
        Source source = read.untried.poll();
        if (source == null) {
            startAnotherRound(read);
            return;
        }
        read.awaited.add(source);
        long askedAt = bookies.loop().nanos();
        read.askedAt = askedAt;
        bookies.read(source.node(), source.ledgerId(), read.key.id())
                .thenAcceptAsync(answer -> answered(read, source, askedAt, answer), bookies.loop())
                .exceptionally(Bugs::report);
    }

    private void startAnotherRound(Read read) {
        long now = bookies.loop().nanos();
        if (now - read.nextRoundAt < 0) {
            return;
        }
        read.nextRoundAt = read.deadline;
        long logId = read.key.logId();
        CompletableFuture<Chain> refresh = refreshing.computeIfAbsent(logId, chains.borrowed()::readOrBorrow);
        refresh.whenCompleteAsync(
                Bugs.guarded((chain, failure) -> {
                    refreshing.remove(logId, refresh);
                    read.storeAway = failure != null;
                    read.nextRoundAt = bookies.loop().nanos() + ROUND_NANOS;
                    if (inFlight.contains(read)) {
                        beginRound(read);
                    }
                }),
                bookies.loop());
    }

    private void answered(Read read, Source source, long askedAt, BookieAnswer answer) {
        read.awaited.remove(source);
        long waited = bookies.loop().nanos() - askedAt;
        boolean whole = !EntryIds.isRecord(read.key.id());
        if (whole && answer.has()) {
            laneOf(read).pace.arrived(answer.payload().length, waited);
            laneOf(read).answeredAt = askedAt + waited;
        }
        (answer.kind() == BookieAnswer.Kind.SILENT ? slowAt : heardAt)
                .put(source.node(), bookies.loop().nanos());
        if (answer.kind() == BookieAnswer.Kind.MAY_HAVE_LOST) {
            failures.reportIfUnexpected(read.key.logId(), EntryIds.entryOf(read.key.id()), source);
        }
        if (!inFlight.contains(read)) {
            return;
        }
        if (answer.has()) {
            finish(read).complete(answer.payload());
            startQueued();
        } else if ((answer.kind() != BookieAnswer.Kind.SILENT || mayStaySilent(read, source)) && isLost(read, source)) {
            giveUp(read, source, new LostEntryException(read.key.logId(), EntryIds.entryOf(read.key.id())));
        } else if (answer.kind() != BookieAnswer.Kind.SILENT && seemsReclaimed(read, source)) {
            giveUp(
                    read,
                    source,
                    failures.reclaimed(read.key.logId(), EntryIds.entryOf(read.key.id()), source.ledgerId()));
        } else if (whole && answer.kind() == BookieAnswer.Kind.SILENT && waited > GIVEN_UP_NANOS) {
            timedOut(read);
        } else {
            askNext(read);
        }
    }

    /** The answer may be on its way all the same, so asking for every such entry again at once would fill the link for good. */
    private void timedOut(Read read) {
        Lane lane = laneOf(read);
        lane.pace.timedOut();
        if (lane.room() >= 0) {
            askNext(read);
        } else if (read.awaited.isEmpty()) {
            inFlight.remove(read);
            lane.started.remove(read);
            read.untried.clear();
            lane.queued.addFirst(read);
        }
    }

    private boolean mayStaySilent(Read read, Source source) {
        return chains.remembered(read.key.logId())
                        .ledger(source.ledgerId())
                        .filter(ledger -> ledger.doesWithout(source.node(), bookies.table()))
                        .isPresent()
                && Objects.requireNonNull(bookies.table().member(source.node())).isRetired();
    }

    /** Notes that one more bookie lacks the entry. That all do is final only once an operator has said why. */
    private boolean isLost(Read read, Source source) {
        if (!read.lacking.contains(source)) {
            read.lacking.add(source);
        }
        return ledgerThatAllLack(read, source)
                .filter(ledger -> ledger.isWrittenOff(bookies.table())
                        && ledger.awaitedDisks(bookies.table()).isEmpty())
                .isPresent();
    }

    /** Replaced disks may still come back, but a single one held nothing that no other had. */
    private boolean seemsReclaimed(Read read, Source source) {
        return chains.isRestored(source.ledgerId())
                && ledgerThatAllLack(read, source)
                        .filter(ledger -> !ledger.hasLostItsDisks(bookies.table()))
                        .isPresent();
    }

    private Optional<Ledger> ledgerThatAllLack(Read read, Source source) {
        return chains.remembered(read.key.logId())
                .ledger(source.ledgerId())
                .filter(ledger -> !ledger.isOpen())
                .filter(ledger ->
                        ledger.nodes().stream().allMatch(node -> read.lacking.contains(new Source(ledger.id(), node))))
                .filter(ledger -> elsewhere(read, ledger).allMatch(read.lacking::contains));
    }

    /** The last copy may be on a node that is away, or that a restored table doesn't even list. */
    private void giveUp(Read read, Source source, RuntimeException forGood) {
        long ledgerId = source.ledgerId();
        List<Integer> answered = read.lacking.stream()
                .filter(each -> each.ledgerId() == ledgerId)
                .map(Source::node)
                .toList();
        CompletableFuture<byte[]> result = finish(read);
        // One that has expired meanwhile has no copies.
        Ledger ledger = chains.remembered(read.key.logId()).ledger(ledgerId).orElse(Ledger.on(ledgerId, List.of()));
        Supplier<CompletableFuture<byte[]>> verdict = () -> UnheardNodes.objection(
                        answered, ledger, EntryIds.entryOf(read.key.id()), chains.isRestored(ledgerId), bookies)
                .thenCompose(why -> CompletableFuture.failedFuture(why.isPresent() ? why.get() : forGood));
        answerWith(
                objects.lookFor(read.key.logId(), ledgerId, read.key.id())
                        .thenComposeAsync(
                                found -> found.map(CompletableFuture::completedFuture)
                                        .orElseGet(verdict),
                                bookies.loop()),
                result);
        startQueued();
    }

    private void answerWith(CompletableFuture<byte[]> answer, CompletableFuture<byte[]> result) {
        var unused = answer.handleAsync(
                (bytes, failure) -> failure == null
                        ? result.complete(bytes)
                        : result.completeExceptionally(
                                failure instanceof CompletionException ? failure.getCause() : failure),
                bookies.loop());
    }

    private void sweep() {
        sweeping = false;
        long now = bookies.loop().nanos();
        slowAt.values().removeIf(then -> now - then > SHUN_NANOS);
        lanes.values()
                .removeIf(lane ->
                        lane.started.isEmpty() && lane.queued.isEmpty() && now - lane.answeredAt > DEADLINE_NANOS);
        for (Read read : List.copyOf(inFlight)) {
            if (now - read.deadline > 0) {
                finish(read)
                        .completeExceptionally(failures.unreachable(read.key.logId(), EntryIds.entryOf(read.key.id())));
            } else if (read.awaited.isEmpty()) {
                askNext(read);
            } else {
                hedgeIfSlow(read, now);
            }
        }
        startQueued();
    }

    /** A bookie that is busy answering our other reads is given longer, or load would breed more load. */
    private void hedgeIfSlow(Read read, long now) {
        int node = read.awaited.get(read.awaited.size() - 1).node();
        long waited = now - read.askedAt;
        int slack = EntryIds.isRecord(read.key.id()) ? 1 : SLACK_FOR_ENTRIES;
        boolean silent = now - heardAt.getOrDefault(node, read.askedAt) >= slack * SILENCE_NANOS;
        if (waited >= slack * (silent ? SILENCE_NANOS : TIMEOUT_NANOS)
                && (EntryIds.isRecord(read.key.id()) || mayAskTwice(read, now))) {
            slowAt.put(node, now);
            askNext(read);
        }
    }

    /** While nothing at all arrives, the link may be what is slow. One entry at a time is enough to find out. */
    private boolean mayAskTwice(Read read, long now) {
        Lane lane = laneOf(read);
        if (now - read.askedAt < lane.pace.patienceNanos()
                || (lane.answeredAt - read.askedAt <= 0 && now - lane.hedgedAt < SLACK_FOR_ENTRIES * SILENCE_NANOS)) {
            return false;
        }
        lane.hedgedAt = now;
        return true;
    }

    private Lane laneOf(Read read) {
        return lanes.computeIfAbsent(
                read.key.logId(), logId -> new Lane(bookies.loop().nanos()));
    }

    private CompletableFuture<byte[]> finish(Read read) {
        inFlight.remove(read);
        unfinished.remove(read.key);
        if (!EntryIds.isRecord(read.key.id())) {
            laneOf(read).started.remove(read);
        }
        return read.result;
    }
}
