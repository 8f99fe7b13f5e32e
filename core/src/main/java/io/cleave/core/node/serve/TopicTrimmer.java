package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.BackwardMeasure;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.SizeSearch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicRetention;
import io.cleave.core.topic.TopicStateResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves topics' starts forward, on request or by their own retention. Each change writes the
 * topic's metadata, so checkpoints, hand-overs and failovers carry it like any other.
 */
public final class TopicTrimmer {

    private static final int TOPICS_PER_PAGE = 2048;

    private final OwnerState state;
    private final RequestHandler handler;
    private final TopicStore store;
    private final Clock clock;
    private final TopicOrdering ordering;

    /** For ordinary topics, whose new starts free no space. */
    private final ReserveShare share;

    public TopicTrimmer(
            OwnerState state, RequestHandler handler, TopicStore store, TopicOrdering ordering, Clock clock) {
        this.store = store;
        this.state = state;
        this.handler = handler;
        this.clock = clock;
        this.ordering = ordering;
        share = store.newReserveShare();
    }

    public void deleteRecords(
            long ringVersion, List<RecordDeletion> deletions, Consumer<List<TopicStateResult>> answer) {
        handler.submit(new ClientRequest<>(ringVersion, clock.nanos(), deletions, RequestHandler.REFUSED_LOOK, answer) {
            @Override
            long hashOf(RecordDeletion deletion) {
                return deletion.partition().hash();
            }

            @Override
            TopicStateResult serve(RecordDeletion deletion, LocalPartition local) {
                Topic found = store.find(deletion.partition());
                Topic topic = found == null || found.partitioning().deleting() ? null : found;
                long loggedBefore = store.bytesLogged();
                TopicStateResult result = ordering.trim(deletion, topic, () -> apply(deletion, topic));
                return new TopicStateResult(
                        result.outcome(), result.view(), (int) (store.bytesLogged() - loggedBefore));
            }

            @Override
            TopicStateResult deposed() {
                return new TopicStateResult(Outcome.UNKNOWN, null);
            }
        });
    }

    /** The partitions that are served here, from a hash on. It proves nothing, so it is only for statistics. */
    public PartitionPage partitionsFrom(long firstHash) {
        List<PartitionRef> found = new ArrayList<>();
        int[] visited = {0};
        long through = state.topics.scan(new HashRange(firstHash, Long.MAX_VALUE), 0, (item, stamp) -> {
            if (item instanceof Topic topic && !topic.isDeleted() && state.serves(topic.hash())) {
                found.add(topic.ref());
            }
            return ++visited[0] < TOPICS_PER_PAGE;
        });
        return new PartitionPage(found, through);
    }

    /** For a topic that is served here. On full disks it writes only new starts. */
    public void applyRetention(Topic topic, long nowNanos, long wallMillis) {
        long start = topic.start();
        boolean mayWrite = share.allowsWrite() || mayTrim(topic);
        if (mayWrite) {
            state.unfed.enrol(topic);
        }
        if (mayWrite
                && (!store.keeping.retentionMayHaveChanged() || topic.settings().hasOwnRetention())
                && count(topic, nowNanos, wallMillis)
                && (!state.log.isOutOfSpace() || topic.start() > start)) {
            long loggedBefore = store.bytesLogged();
            store.amend(topic);
            if (!mayTrim(topic)) {
                share.wrote(store.bytesLogged() - loggedBefore, nowNanos);
            }
        }
        state.unfed.letGoIfUnfed(topic);
    }

    private boolean count(Topic topic, long nowNanos, long wallMillis) {
        return topic.mayHaveRecords()
                ? TopicRetention.apply(topic, store.keeping.countedRetentionMsOf(topic), nowNanos, wallMillis)
                : TopicRetention.countEmptiness(topic, store.keeping.emptyLifeMsOf(topic), nowNanos, wallMillis);
    }

    /** For a topic that is served here. */
    public void applySize(Topic topic, SizeSearch search, BackwardMeasure.Result found) {
        if (mayTrim(topic) && !store.awaitsPartitionZero(topic)) {
            state.unfed.enrol(topic);
            if (search.apply(found)) {
                store.amend(topic);
            }
            state.unfed.letGoIfUnfed(topic);
        }
    }

    public boolean mayTrim(Topic topic) {
        return !state.log.isOutOfSpace() || topic.archive() != null;
    }

    private TopicStateResult apply(RecordDeletion deletion, @Nullable Topic topic) {
        if (topic == null) {
            return RequestHandler.MISSING;
        }
        if (!mayTrim(topic)) {
            return new TopicStateResult(Outcome.DISK_FULL, null);
        }
        state.unfed.enrol(topic);
        long offset = deletion.beforeOffset();
        if (offset < RecordDeletion.END
                ? undelete(topic, offset)
                : TopicRetention.delete(topic, deletion, state.log.formatLevel())) {
            state.unfed.letGoIfUnfed(topic);
            store.amend(topic);
        }
        return new TopicStateResult(Outcome.OK, topic.view());
    }

    /** A feed can't take records that lie before those it has, and would lack them without a notice. */
    private boolean undelete(Topic topic, long how) {
        return topic.start() > 0
                && !state.unfed.mayHavePassedOver(topic)
                && (how == RecordDeletion.UNDO ? TopicRetention.undelete(topic) : TopicRetention.undoEmptying(topic));
    }
}
