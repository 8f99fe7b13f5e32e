package io.cleave.core.node.serve;

import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.log.OwnLog;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.ProducerRoom;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicTransactions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where clients' requests are served, held or refused. */
public final class RequestHandler {
    public static final Appended REFUSED_APPEND = Appended.without(Outcome.NOT_OWNER);
    public static final TopicStateResult REFUSED_LOOK = new TopicStateResult(Outcome.NOT_OWNER, null);
    static final TopicStateResult MISSING = new TopicStateResult(Outcome.NO_SUCH_TOPIC, null);

    /** Peers that ask about topics give up and ask again, so their questions would pile up behind a stalled log. */
    private static final long STALLED_NANOS = Duration.ofSeconds(1).toNanos();

    /** Takes over the batches that are sent to carriers. It never answers during the call. */
    public interface Carrying {
        void carry(Topic carrier, Append append, Consumer<Appended> answer);
    }

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final ProducerMemory memory;
    private final TopicStore store;
    private final AppendLatencies latencies;
    private final HeldRequests waiting;
    private final CrowdSearches crowdSearches = new CrowdSearches();
    private final Carrying carrying;
    private final Recoder recoder;
    private final TransactionalAppends transactional;
    private long nowNanos;
    private long nowMillis;

    public RequestHandler(
            OwnerState state,
            NodeEnvironment environment,
            ProducerMemory memory,
            HeldRequests waiting,
            TopicStore store,
            AppendLatencies latencies,
            Grants grants,
            Carrying carrying) {
        transactional = new TransactionalAppends(state, this, store, grants);
        recoder = new Recoder(environment, this, store);
        this.carrying = carrying;
        this.latencies = latencies;
        this.state = state;
        this.environment = environment;
        this.memory = memory;
        this.waiting = waiting;
        this.store = store;
    }

    public void append(long ringVersion, long arrivedAtNanos, List<Append> appends, Consumer<List<Appended>> answer) {
        if (appends.size() > 1) {
            state.topics.prefetch(appends);
        }
        submit(new ClientRequest<>(ringVersion, environment.clock().nanos(), appends, REFUSED_APPEND, answer) {
            /** If it has a carrier's batch. The rest of its wait is for other nodes, and mustn't make this one seem behind. */
            private long queuedNanos = -1;

            @Override
            boolean hasAppends() {
                return true;
            }

            @Override
            long appendBytes() {
                return Append.bytesOf(appends);
            }

            @Override
            long hashOf(Append append) {
                return append.hash();
            }

            @Override
            Appended serve(Append append, LocalPartition local) {
                Topic found = store.find(append.partition());
                if (recoder.wants(append, found)) {
                    recoder.add(append, found, ringVersion, answerLater());
                    return deposed();
                }
                if (found != null && !found.settings().mayBeMember()) {
                    queuedNanos = Math.max(0, nowNanos - arrivedAtNanos);
                }
                return accept(append, found, local, this);
            }

            @Override
            Appended deposed() {
                return Appended.without(Outcome.UNKNOWN);
            }

            @Override
            void waitFor(OwnLog log) {
                long records = 0;
                for (Append append : appends) {
                    records += append.records();
                }
                log.appendsWait((int) Math.min(Integer.MAX_VALUE, records));
            }

            @Override
            void answering(List<Appended> results) {
                // Whichever of the two let the answer go has just read the clock, which costs more than the rest of
                // this.
                long nanos = Math.max(nowNanos, state.log.lastDurableNanos()) - arrivedAtNanos;
                latencies.answered(
                        appends, results, nanos, queuedNanos < 0 ? nanos - state.log.lastWriteNanos() : queuedNanos);
            }
        });
    }

    /** For a batch that needs no other codec. */
    Appended accept(
            Append append, @Nullable Topic found, LocalPartition local, ClientRequest<Append, Appended> request) {
        if (append.transaction() != null) {
            return transactional.serve(append, found, request);
        }
        if (found == null || found.settings().mayBeMember()) {
            return store(append, found, Outcome.OK, null, local);
        }
        if (found.settings().isFeed()) {
            return Appended.without(Outcome.IS_FEED);
        }
        carrying.carry(found, append, request.answerLater());
        return request.deposed();
    }

    public void readState(
            long ringVersion,
            long askedAtNanos,
            List<PartitionRef> partitions,
            Consumer<List<TopicStateResult>> answer) {
        submit(new ClientRequest<>(ringVersion, askedAtNanos, partitions, REFUSED_LOOK, answer) {
            @Override
            long hashOf(PartitionRef partition) {
                return partition.hash();
            }

            @Override
            TopicStateResult serve(PartitionRef partition, LocalPartition local) {
                Topic topic = store.find(partition);
                return topic == null || topic.partitioning().deleting()
                        ? MISSING
                        : new TopicStateResult(Outcome.OK, topic.view());
            }

            @Override
            boolean restsOnPendingAppends(OwnerState owner) {
                return partitions.stream().anyMatch(each -> !owner.log.isDurable(owner.topics.stampOf(each.hash())));
            }

            @Override
            TopicStateResult deposed() {
                return REFUSED_LOOK;
            }
        });
    }

    /** The table has changed, or a range has been adopted. */
    public void reconsiderHeld() {
        waiting.reconsider();
    }

    /** Returns when to be called again. */
    public long serveHeld() {
        readClocks();
        return waiting.step(nowNanos);
    }

    public void abandonHeld() {
        recoder.abandon();
        waiting.abandon();
    }

    public boolean isStalled() {
        return Math.max(
                        state.log.stalledNanos(),
                        waiting.nanosBehindLog(environment.clock().nanos()))
                > STALLED_NANOS;
    }

    /** Whether work that no request waits for must leave the log alone. */
    public boolean isLogBusy() {
        return state.log.isBehind() || isStalled();
    }

    /** Until when the log's next write is put off, so that an append which comes earlier would only join it. */
    public long gathersUntilNanos() {
        return state.log.gathersUntilNanos();
    }

    /** When the newest durable write began, at which moment the log was unfenced. */
    public long provedOwnerAtNanos() {
        return state.log.hasTakenAWrite() ? state.log.lastDurableNanos() - state.log.lastWriteNanos() : Long.MIN_VALUE;
    }

    /** For appends that are about to come in requests of their own. It changes nothing but the CPU's cache. */
    public void prefetch(List<Append> appends) {
        state.topics.prefetch(appends);
    }

    void prefetch(long[] hashes) {
        state.topics.prefetch(hashes, hashes.length);
    }

    public Crowding crowding() {
        return waiting.crowding(nowNanos);
    }

    void submit(ClientRequest<?, ?> request) {
        readClocks();
        waiting.enter(request, nowNanos);
    }

    private void readClocks() {
        nowNanos = environment.clock().nanos();
        nowMillis = environment.clock().wallMillis();
    }

    /** For a carrier that is served here. The answer may be given only {@link #afterConfirmation}. */
    public Appended storeInCarrier(Append append, Topic carrier, Outcome obstacle) {
        readClocks();
        return store(append, carrier, obstacle, null, Objects.requireNonNull(state.partitionOf(carrier.hash())));
    }

    /**
     * The same for a transactional batch.
     *
     * @param transaction is opened if need be. Without one, a batch that would be stored is answered {@link Outcome#PENDING}.
     */
    Appended storeIn(@Nullable TransactionRef transaction, Append append, @Nullable Topic found) {
        readClocks();
        return store(
                append,
                found,
                transaction == null ? Outcome.PENDING : Outcome.OK,
                transaction,
                Objects.requireNonNull(state.partitionOf(append.hash())));
    }

    /** Runs the first once all that was done so far is durable, and the log was unfenced after that moment. */
    public void afterConfirmation(long askedAtNanos, Runnable confirmed, Runnable deposed) {
        state.log.confirmAfter(askedAtNanos);
        state.log.hurry();
        state.log.afterDurable(confirmed, deposed);
    }

    /** The same, but it shares a write with further appends if the log would wait for those. */
    public void afterAppend(long askedAtNanos, int records, Runnable confirmed, Runnable deposed) {
        state.log.confirmAfter(askedAtNanos);
        state.log.appendsWait(records);
        state.log.afterDurable(confirmed, deposed);
    }

    private int mostMirroredBytes() {
        return state.log.formatLevel() >= FormatLevel.FOURTH ? Append.MAX_MIRRORED_BYTES : Append.MAX_BATCH_BYTES;
    }

    /** @param obstacle unless it is OK, the answer to a batch that would otherwise be stored */
    private Appended store(
            Append append,
            @Nullable Topic found,
            Outcome obstacle,
            @Nullable TransactionRef transaction,
            LocalPartition local) {
        if (found != null && (found.partitioning().deleting() || store.awaitsPartitionZero(found))) {
            return REFUSED_APPEND;
        }
        Appended missing = found == null ? answerForMissing(append) : null;
        if (missing != null) {
            return missing;
        }
        Topic topic = found != null ? found : store.newLife(append.partition());
        if (topic.isOldButNext(append, nowMillis)
                && !append.resumes()
                && state.log.formatLevel() >= FormatLevel.SIXTH) {
            return store(append.resuming(), found, obstacle, transaction, local);
        }
        Appended instead = topic.answerWithoutStoring(append);
        if (state.log.isOutOfSpace() && !isRepeat(instead)) {
            return Appended.without(Outcome.DISK_FULL);
        }
        long mostBytes =
                append.isMirrored() ? mostMirroredBytes() : topic.settings().maxMessageBytes();
        if (!isRepeat(instead) && append.batch().remaining() > mostBytes) {
            return Appended.without(Outcome.TOO_LARGE);
        }
        if (!isRepeat(instead) && !append.hasKeys() && topic.settings().compacts()) {
            return Appended.without(Outcome.KEY_MISSING);
        }
        if (!isRepeat(instead)
                && topic.settings().refusesTimestamp(append.maxTimestamp(), nowMillis)
                && !append.isMirrored()
                && state.log.formatLevel() >= FormatLevel.SIXTH) {
            return Appended.without(Outcome.TOO_FAR_AHEAD);
        }
        Appended doubt = topic.doubtAfterACrowd(append, nowMillis);
        if (doubt != null) {
            return doubt;
        }
        if (instead != null) {
            return instead;
        }
        boolean isNewcomer = ProducerRoom.wouldGainOne(topic, append);
        boolean grows = isNewcomer || ProducerRoom.wouldGrowOne(topic, append);
        if (ProducerRoom.isLacking(topic, append, state.log.formatLevel())) {
            memory.trouble.topicIsFull(topic, nowNanos);
            return refuseProducer(topic);
        }
        if (grows && !memory.admits(topic, isNewcomer)) {
            memory.trouble.memoryIsFull(nowNanos);
            return refuseProducer(topic);
        }
        if (obstacle != Outcome.OK) {
            return Appended.without(obstacle);
        }
        if (state.unfed.holdsBack(topic.name())) {
            return Appended.without(Outcome.FEED_LAGS);
        }
        if (found == null) {
            Outcome admitted = store.admit(append.partition(), 1);
            if (admitted != Outcome.OK) {
                return Appended.without(admitted);
            }
            store.writeWhole(topic);
        }
        if (transaction != null && topic.openTransactionOf(transaction.producer()) == null) {
            TopicTransactions.begin(topic, transaction, state.log);
        }
        int crowdBefore = ProducerRoom.crowdHeapBytes(topic);
        int bytesBefore = grows ? topic.heapBytes() : 0;
        Appended appended = add(append, topic, local);
        memory.changed(topic, crowdBefore);
        if (grows) {
            memory.admitted(topic, topic.heapBytes() - bytesBefore);
        }
        return appended;
    }

    private Appended refuseProducer(Topic topic) {
        if (crowdSearches.searchIfDue(topic.hash(), nowNanos, () -> topic.forgetIdleProducers(nowMillis, nowNanos))) {
            store.replaceWith(topic);
        }
        return Appended.without(Outcome.TOO_MANY_PRODUCERS);
    }

    /** For a batch that the topic has been found to take. */
    public Appended add(Append append, Topic topic, LocalPartition local) {
        boolean isFed = state.unfed.appending(topic, append.batch().remaining(), nowNanos);
        long appendTime = topic.settings().stampsAppends() ? nowMillis : Appended.NO_TIME;
        Append stored = appendTime == Appended.NO_TIME ? append : append.stamped(appendTime, environment.batches());
        long offset = topic.store(stored, state.log, nowMillis);
        environment.watcher().appended(topic, offset, stored);
        store.keeping.appended(topic.settings(), append.batch().remaining());

        local.meter.appended(append);
        store.appended(topic);
        return new Appended(
                Outcome.OK, offset, "", appendTime, isFed ? FeedBatch.bytesAdded(topic.name(), append.records()) : 0);
    }

    /** Null if the append is to create its topic. One that may not is still told why the topic couldn't be created. */
    private @Nullable Appended answerForMissing(Append append) {
        PartitionRef partition = append.partition();
        String twin = store.twinOf(partition);
        if (twin != null) {
            return Appended.collidingWith(twin);
        }
        if (partition.index() == 0 && !store.hasRoomForTopic() && store.isVacant(partition.hash())) {
            return Appended.without(Outcome.TOO_MANY_TOPICS);
        }
        if (append.createsTopic() && !ReservedNames.include(partition.topic(), state.table())) {
            return null;
        }
        if (store.isRefusedByQuota(partition.hash())) {
            return Appended.without(Outcome.TOPIC_QUOTA_EXCEEDED);
        }
        // A producer that numbers on from a deleted topic must start afresh before it retries. See
        // UnknownProducerErrors.
        boolean continues = partition.hasName()
                && append.producer() != Append.NO_PRODUCER
                && !append.isFirst()
                && !append.resumes();
        Outcome outcome = continues ? Outcome.FIRST_BATCH_MISSING : Outcome.NO_SUCH_TOPIC;
        return Appended.without(state.log.isOutOfSpace() ? Outcome.DISK_FULL : outcome);
    }

    /** A batch that is stored already must be told so, even while no other can be. */
    public static boolean isRepeat(@Nullable Appended answer) {
        return answer != null && (answer.outcome() == Outcome.OK || answer.outcome() == Outcome.OLD_DUPLICATE);
    }
}
