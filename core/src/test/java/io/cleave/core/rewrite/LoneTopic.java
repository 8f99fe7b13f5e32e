package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.archive.Archive;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.Remains;
import io.cleave.core.log.WholeEntries;
import io.cleave.core.node.recovery.RemainsSearch;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One topic and its log, with no node around them. Each batch is one byte, which is its offset, in an entry of its own. */
final class LoneTopic implements RewriteSite, WholeEntries {
    static final long LOG = new Incarnation(1, 2).logId();

    final Topic topic = Topic.created(PartitionRef.named("orders").inLife(77));
    final List<byte[]> entries = new ArrayList<>();

    /** By entry, what a read of it fails with. */
    final Map<Long, RuntimeException> unreadable = new HashMap<>();

    final Set<Long> writtenOff = new TreeSet<>();

    private final BatchFormat format;
    RewritePlan.Scope scope = RewritePlan.Scope.TIDY;
    RewriteLimits limits = new RewriteLimits(2, 1, 1, 4, 2, 1000, 1, 1, 1);
    private Remains remains = Remains.NONE;
    final OwnLog log = ListWriter.log(LOG, entries);
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    LoneTopic() {
        this(BatchFormat.OPAQUE);
    }

    LoneTopic(BatchFormat format) {
        this.format = format;
        log.raiseFormatLevel(FormatLevel.THIRD);
        topic.keepWith(Archive.empty(0));
    }

    void append(int batches) {
        for (int i = 0; i < batches; i++) {
            append(new byte[] {(byte) topic.view().end()}, 1);
        }
    }

    void append(byte[] batch, int records) {
        topic.store(
                new Append(topic.ref(), false, Append.NO_PRODUCER, 0, -1, records, 5, ByteBuffer.wrap(batch)), log, 0);
        log.flushEntry();
    }

    /** As a checkpoint or a publication does. */
    void writeWhole() {
        ItemCodec.write(topic, log.stamp(), log.formatLevel(), log.begin(RecordKind.TOPICS));
        log.end();
        log.flushEntry();
    }

    /** Moves all that has been written so far. */
    void rewrite(long tableEpoch, RewritePlan.@Nullable Pass pass) {
        rewrite(tableEpoch, pass, entries.size());
    }

    void rewrite(long tableEpoch, RewritePlan.@Nullable Pass pass, long cut) {
        RewritePlan plan = new RewritePlan(
                topic.keptView(),
                RewritePlan.Standing.of(topic, tableEpoch, true),
                tableEpoch,
                logId -> cut,
                topic.settings().compacts(),
                pass,
                scope,
                false);
        CompletableFuture<Void> done = new Rewrite(plan, this).run();
        while (!done.isDone()) {
            tasks.remove().run();
        }
        done.join();
    }

    /** Until this is called, a search finds nothing. */
    void search() {
        RemainsSearch search = new RemainsSearch(
                this,
                () -> CompletableFuture.completedFuture(Map.of(LOG, (long) entries.size())),
                () -> Table.UNSEEDED,
                Runnable::run);
        var unused = search.remainsOf(topic.hash(), topic.ref().life());
        remains = search.remainsOf(topic.hash(), topic.ref().life()).join();
    }

    @Override
    public CompletableFuture<Remains> remainsOf(long hash, long life) {
        return CompletableFuture.completedFuture(remains);
    }

    /** The offsets of the records that a reader gets on its way to the end. */
    static List<Integer> read(TopicView view, LogReader logs) {
        List<Integer> found = new ArrayList<>();
        for (long next = view.deletedBefore(); next < view.end(); ) {
            StoredBatch batch = view.read(logs, next, 1).join().get(0);
            for (byte offset : batch.batch()) {
                assertThat(batch.offset()).isEqualTo(offset);
                found.add((int) offset);
            }
            next = batch.end();
        }
        return found;
    }

    @Override
    public CompletableFuture<byte[]> readEntry(long logId, long entry) {
        RuntimeException failure = unreadable.get(entry);
        return failure == null
                ? CompletableFuture.completedFuture(entries.get((int) entry))
                : CompletableFuture.failedFuture(failure);
    }

    @Override
    public CompletableFuture<Long> firstKept(long logId) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public LogReader logs() {
        return this;
    }

    @Override
    public BatchFormat format() {
        return format;
    }

    @Override
    public RewriteLimits limits() {
        return limits;
    }

    @Override
    public boolean allowsGaps() {
        return log.formatLevel() >= FormatLevel.SIXTH;
    }

    @Override
    public Executor worker() {
        return tasks::add;
    }

    @Override
    public CompletableFuture<RecordPosition> write(int tier, RecordKind kind, byte[] body) {
        log.begin(kind).raw(body, 0, body.length);
        RecordPosition position = log.end();
        log.flushEntry();
        return CompletableFuture.completedFuture(position);
    }

    @Override
    public CompletableFuture<Void> publish(Archive archive, long start) {
        topic.deleteBefore(start);
        topic.keepWith(archive);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void writtenOff(long from, long to) {
        LongStream.range(from, to).forEach(writtenOff::add);
    }
}
