package io.cleave.core.node.recovery;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.group.Group;
import io.cleave.core.group.GroupChange;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.node.state.Transfer;
import io.cleave.core.node.state.TransferLog;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.CarrierMarks;
import io.cleave.core.topic.EarlyNodes;
import io.cleave.core.topic.FedOffset;
import io.cleave.core.topic.LostAppends;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAmendments;
import io.cleave.core.topic.TopicTransactions;
import io.cleave.core.transaction.Transactor;
import io.cleave.core.transaction.TransactorChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a log's writer had in memory after the last entry applied, rebuilt from a checkpoint on. It keeps only the ranges
 * that were asked for, so that an heir needs memory for its own share and not for all that the writer had.
 */
public final class Replay {
    private record Adoption(long partition, long epoch) {}

    final ReplayLimit limit;
    final ReadWindow window = new ReadWindow();
    private final long logId;
    private volatile HashRanges wanted;
    private final ItemMap topics = new ItemMap();
    private final Map<Long, ItemMap> stages = new HashMap<>();
    private final Set<Adoption> adoptions = new HashSet<>();
    private final Set<Transfer> transfers = new HashSet<>();
    private final List<HashRange> rewound = new ArrayList<>();
    private final TopicsAhead ahead = new TopicsAhead();
    private ReplayGaps gaps = new ReplayGaps();
    private ReplayBases bases = new ReplayBases();
    private boolean hasAllTransfers;
    private long lastStamp;
    private boolean hasMetFirstLevel;
    private long recordedForNanos = Long.MAX_VALUE;
    private long first;
    private long next;
    private boolean hasCheckpoint;
    private boolean widens;

    /** Written by one thread at a time. The node's thread reads it meanwhile, to report progress. */
    private volatile long bytesApplied;

    public Replay(long logId, HashRanges wanted) {
        this(logId, wanted.toList());
    }

    /** @param ranges each of which its {@link #limit} keeps or gives up as a whole */
    Replay(long logId, List<HashRange> ranges) {
        this.logId = logId;
        wanted = new HashRanges(ranges);
        limit = new ReplayLimit(ranges);
    }

    /** Unlike the other methods, this may be called while another thread applies entries. */
    boolean covers(HashRange range) {
        return wanted.covers(range);
    }

    /** Forgets everything, so that entries may be applied from another checkpoint on. */
    void clear() {
        topics.cutOut(HashRange.ALL);
        limit.clear();
        stages.clear();
        adoptions.clear();
        transfers.clear();
        rewound.clear();
        gaps = new ReplayGaps();
        bases = new ReplayBases();
        hasAllTransfers = false;
        lastStamp = 0;
        next = 0;
    }

    long logId() {
        return logId;
    }

    /** The entry after the last one applied, or 0. */
    public long next() {
        return next;
    }

    /** Whether it has all that the writer had after at least so many entries. One whose reading broke off may lack items. */
    public boolean reaches(long entries) {
        return next >= entries && hasCheckpoint;
    }

    /** As {@link #next}, and past any entries that it has passed over. */
    long end() {
        return Math.max(next, gaps.end());
    }

    long bytes() {
        return bytesApplied;
    }

    public void apply(long entry, byte[] bytes) {
        first = next == 0 ? entry : first;
        next = entry + 1;
        bytesApplied = bytes() + bytes.length;
        ByteReader in = new ByteReader(bytes);
        EntryHeader header = EntryHeader.read(in);
        lastStamp = header.stamp();
        hasCheckpoint = first <= header.replayFrom();
        topics.raiseFormatLevel(header.formatLevel());
        hasMetFirstLevel |= header.formatLevel() < FormatLevel.SECOND;
        while (in.remaining() > 0) {
            for (int left = ahead.prefetch(bytes, in.position(), topics); left > 0; left--) {
                RecordPosition position = new RecordPosition(logId, entry, in.position());
                apply(in.slice(in.int32()), position, header);
            }
            topics.packIdleAbove(limit.unpackedBytes);
        }
        limit.enforce(topics);
    }

    /**
     * In place of {@link #apply}, for an entry that is gone for good.
     *
     * @param earlier the items that it may have adopted
     */
    void passOver(long entry, ItemMap earlier) {
        bases.passOver(new RecordPosition(logId, entry, EntryHeader.BYTES), topics, gaps);
        if (gaps.isEmpty()) {
            withEarlier(earlier);
        }
        gaps.add(entry, topics, stages.values());
        countStep();
    }

    /** Adds the items that lost entries may have adopted. */
    Replay withEarlier(ItemMap earlier) {
        lastStamp = Math.max(lastStamp, earlier.newestStamp());
        topics.raiseFormatLevel(earlier.formatLevel());
        ReplayGaps.putNewer(topics, earlier);
        return this;
    }

    long firstLostEntry() {
        return gaps.firstEntry();
    }

    Stream<Transfer> transfers() {
        return transfers.stream();
    }

    /** Shows progress, for work that applies no entry. */
    void countStep() {
        bytesApplied = bytes() + 1;
    }

    public boolean hasGaps() {
        return !gaps.isEmpty();
    }

    String describeGaps() {
        return gaps.toString();
    }

    private void apply(ByteReader record, RecordPosition position, EntryHeader header) {
        RecordKind kind = RecordKind.read(record);
        switch (kind) {
            case APPEND -> {
                AppendRecord append = AppendRecord.read(record);
                Topic topic = topics.get(append.hash());
                if (topic != null) {
                    if (gaps.isOutdated(topic)) {
                        topic = gaps.skipTo(topic, append.offset(), logId);
                    }
                    topic.applyAppend(append, record.remaining(), position, header.wallMillis());
                    topics.put(topic, header.stamp());
                }
            }
            case INDEX, EARLY_INDEX -> {
                Topic topic = topics.get(record.int64());
                if (topic != null && gaps.isOutdated(topic)) {
                    LostAppends.applyIndexNode(topic, record, position);
                } else if (topic != null && kind == RecordKind.EARLY_INDEX) {
                    EarlyNodes.apply(topic, record, position);
                } else if (topic != null) {
                    topic.applyIndexNode(position);
                }
            }
            case MARK -> {
                Topic topic = topics.get(record.int64());
                if (topic != null) {
                    CarrierMarks.set(topic, record.int64(), record.varint());
                }
            }
            case BEGIN ->
                withTopic(
                        unlessOutdated(record.int64()),
                        topic -> TopicTransactions.applyBegin(topic, TransactionRef.read(record)));
            case COMMIT ->
                withTopic(
                        unlessOutdated(record.int64()), topic -> TopicTransactions.applyCommit(topic, record.int64()));
            case ABORT ->
                withTopic(
                        unlessOutdated(record.int64()),
                        topic -> TopicTransactions.applyAbort(topic, record.int64(), position));
            case FED ->
                withTopic(record.int64(), topic -> {
                    FedOffset.read(topic, record);
                    if (gaps.isOutdated(topic)) {
                        FedOffset.limitToEnd(topic);
                    }
                });
            case TOPICS -> topics.putAll(record, wanted);
            case NOTES -> withTopic(record.int64(), topic -> TopicAmendments.applyNotes(topic, record));
            case AMENDED -> {
                Topic earlier = topics.get(record.int64());
                if (earlier != null) {
                    topics.put(TopicAmendments.readWithProducersOf(earlier, record), header.stamp());
                }
            }
            case BLOCK, PACKED_BLOCK, EXTENTS, STAGE_CURSOR -> {}
            case GROUP -> {
                Group group = topics.group(record.int64());
                if (group != null) {
                    while (record.remaining() > 0) {
                        GroupChange.read(record).applyTo(group);
                    }
                    topics.put(group, header.stamp());
                }
            }
            case TRANSACTOR -> {
                if (topics.item(unlessOutdated(record.int64())) instanceof Transactor transactor
                        && !transactor.isDeleted()) {
                    while (record.remaining() > 0) {
                        TransactorChange.read(record).applyTo(transactor);
                    }
                    topics.put(transactor, header.stamp());
                }
            }
            case STAGE_RESET -> {
                long partition = record.varint();
                removeStage(partition);
                gaps.stageBegins(partition);
            }
            case STAGED ->
                stages.computeIfAbsent(record.varint(), partition -> new ItemMap())
                        .putAll(record, wanted);
            case ADOPT -> {
                Adoption adoption = new Adoption(record.varint(), record.varint());
                if (gaps.isWholeStage(adoption.partition())) {
                    topics.paste(new HashRange(record.int64(), record.int64()), removeStage(adoption.partition()));
                    adoptions.add(adoption);
                } else {
                    ReplayGaps.putNewer(topics, removeStage(adoption.partition()));
                }
            }
            case ADOPTED_EARLIER -> remindOf(new Adoption(record.varint(), record.varint()));
            case CONTINUE -> meet(Continuation.read(record), position.entry());
            case UNRECORDED -> recordedForNanos = record.varint();
            case TRANSFERS -> {
                while (record.remaining() > 0) {
                    apply(Transfer.read(record));
                }
            }
        }
    }

    /** All that the log will have of the range follows, so a replay can begin to keep it here. */
    private void meet(Continuation continuation, long entry) {
        HashRange range = continuation.range();
        if (widens && continuation.entry() == entry && !wanted.covers(range)) {
            wanted = new HashRanges(
                    Stream.concat(wanted.toList().stream(), Stream.of(range)).toList());
            limit.add(range);
        }
        bases.meet(continuation, entry, topics, gaps);
    }

    /** From now on it also keeps the ranges that its writer continues. */
    void widen() {
        widens = true;
    }

    /** A transaction's step makes no sense without the earlier ones, so an item that may have missed some is given up. */
    private long unlessOutdated(long hash) {
        if (gaps.isOutdated(topics.item(hash))) {
            topics.remove(hash);
        }
        return hash;
    }

    /** After a gap, what was adopted may be missing here. The log that it came from is then the better one. */
    private void remindOf(Adoption adoption) {
        if (gaps.isEmpty()) {
            adoptions.add(adoption);
        }
    }

    private void withTopic(long hash, Consumer<Topic> change) {
        Topic topic = topics.get(hash);
        if (topic != null) {
            change.accept(topic);
            topics.put(topic, lastStamp);
        }
    }

    private void apply(Transfer transfer) {
        transfers.add(transfer);
        if (transfer.adoption() != null) {
            // The table may have recorded this adoption, and then lost that commit.
            remindOf(new Adoption(transfer.adoption().partition(), transfer.ringVersion()));
        }
    }

    private ItemMap removeStage(long partition) {
        return Objects.requireNonNullElseGet(stages.remove(partition), ItemMap::new);
    }

    /** Whether a fresh replay might be much smaller or surer. A writer drops tombstones, transfers and doubts without a record. */
    boolean isCluttered() {
        return 4 * topics.tombstoneBytes() > topics.heapBytes()
                || transfers.size() > 2 * TransferLog.MAX_KEPT
                || recordedForNanos() != Long.MAX_VALUE;
    }

    long topicCount() {
        return topics.count(HashRange.ALL);
    }

    /** For how long its items' records of changes had been whole, or {@code Long.MAX_VALUE} for always. Level 1 stores none. */
    public long recordedForNanos() {
        return hasMetFirstLevel ? 0 : recordedForNanos;
    }

    public long lastStamp() {
        return lastStamp;
    }

    /** The epoch matters: the same log may hold the range from an earlier tenure, long out of date. */
    public boolean hasAdopted(long partition, long epoch) {
        return adoptions.contains(new Adoption(partition, epoch));
    }

    /** For a hash that it covers, and whose item still exists. False only if the writer never had that. */
    boolean mayHaveHeld(long hash) {
        return topics.item(hash) != null
                || bases.met().anyMatch(continuation -> continuation.range().contains(hash))
                || transfers.size() >= TransferLog.MAX_KEPT
                || transfers.stream().anyMatch(transfer -> transfer.range().contains(hash));
    }

    /** Empty unless that adoption was made before the table began the epoch {@code tableEpoch}. */
    public Optional<Transfer.Adoption> adoptionBefore(long tableEpoch, long partition, long epoch) {
        return transfers.stream()
                .filter(transfer -> transfer.tableEpoch() < tableEpoch && transfer.ringVersion() == epoch)
                .flatMap(transfer -> Stream.ofNullable(transfer.adoption()))
                .filter(adoption -> adoption.partition() == partition)
                .findFirst();
    }

    /**
     * The earliest transfer of any part of the range that is unknown to a table of {@code tableEpoch}, in which the
     * writer has had the range since the ring version {@code heldSince}. It is narrowed to that part.
     */
    Optional<Transfer> firstForgottenTransfer(HashRange range, long heldSince, long tableEpoch) {
        return transfers.stream()
                .filter(transfer -> transfer.tableEpoch() < tableEpoch
                        && transfer.ringVersion() > heldSince
                        && transfer.range().overlaps(range))
                .flatMap(transfer -> new HashRanges(List.of(transfer.range().intersection(range)))
                        .without(rewound).toList().stream().map(transfer::narrowedTo))
                .min(Comparator.comparingLong(Transfer::entriesBefore));
    }

    /**
     * A checkpoint repeats only the latest transfers. If older ones may be unknown to the table too, this says how many
     * entries to replay for them.
     */
    OptionalLong entriesWithOlderTransfers(long heldSince, long tableEpoch) {
        boolean enough = hasAllTransfers
                || transfers.size() < TransferLog.MAX_KEPT
                || transfers.stream()
                        .anyMatch(each -> each.tableEpoch() >= tableEpoch
                                || (each.adoption() == null && each.ringVersion() <= heldSince));
        // A transfer is written into the entry that was open, or into the next.
        return enough
                ? OptionalLong.empty()
                : transfers.stream()
                        .mapToLong(each -> Math.min(next, each.entriesBefore() + 2))
                        .min();
    }

    /** @param earlier a replay of that many entries, or an empty one if they are gone */
    void addTransfersOf(Replay earlier) {
        hasAllTransfers = !transfers.addAll(earlier.transfers) || earlier.transfers.size() < TransferLog.MAX_KEPT;
    }

    /** Puts other topics in the range, and disregards its transfers from now on. */
    void replace(HashRange range, ItemMap others) {
        topics.paste(range, others);
        rewound.add(range);
    }

    public ItemMap takeTopics(HashRange range) {
        Invariant.check(limit.lackingBytes(range) == 0, "a range that was given up was inherited");
        ItemMap taken = topics.cutOut(range);
        limit.recount(topics);
        return taken;
    }

    /** Takes the range out, as the writer's tenure of that epoch left it. */
    public Estate takeEstate(HashRange range, long epoch) {
        return new Estate(
                takeTopics(range), epoch, lastStamp, recordedForNanos(), lostAt(), gaps.lostAt(logId) != null);
    }

    /** As {@link #takeEstate}, from a replay that may go on without the range. */
    public Estate cutOff(HashRange range, long epoch) {
        Estate estate = takeEstate(range, epoch);
        drop(List.of(range));
        return estate;
    }

    /** It drops the ranges' items, and no longer covers them. */
    void drop(List<HashRange> ranges) {
        ranges.forEach(topics::cutOut);
        wanted = wanted.without(ranges);
        limit.recount(topics);
    }

    boolean hasOpenContinuation() {
        return !openContinuations().isEmpty();
    }

    /** Those whose rewrite didn't end, or has lost entries. */
    List<Continuation> openContinuations() {
        return bases.met()
                .filter(each -> !hasAdopted(each.partition(), each.epoch()))
                .toList();
    }

    /** Where any changes lay that it lacks: an entry that is lost, or else the one after the last. */
    public RecordPosition lostAt() {
        return Objects.requireNonNullElse(gaps.lostAt(logId), new RecordPosition(logId, next, EntryHeader.BYTES));
    }

    void applyOrPassOver(long entry, Optional<byte[]> bytes, ItemMap earlier) {
        bytes.ifPresentOrElse(left -> apply(entry, left), () -> passOver(entry, earlier));
    }

    ReplayBases bases() {
        return bases;
    }

    /** Whether the writer began to serve that tenure before it had written the items. It may have done so since. */
    public Optional<Continuation> continuationOf(long partition, long epoch) {
        return bases.find(partition, epoch);
    }

    public long topicCount(HashRange range) {
        return topics.topicCount(range);
    }
}
