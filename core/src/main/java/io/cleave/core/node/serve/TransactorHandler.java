package io.cleave.core.node.serve;

import io.cleave.core.Clock;
import io.cleave.core.item.ItemKind;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.courier.Courier;
import io.cleave.core.node.state.LocalPartition;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.protocol.Transacted.Reply;
import io.cleave.core.protocol.Transacted.Verdict;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.topic.KnownProducers;
import io.cleave.core.topic.TopicMemory;
import io.cleave.core.transaction.Transaction;
import io.cleave.core.transaction.TransactionBroker;
import io.cleave.core.transaction.TransactionCoordinator;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import io.cleave.core.transaction.TransactionRequest.Answer;
import io.cleave.core.transaction.Transactor;
import io.cleave.core.transaction.TransactorChange;
import io.cleave.core.transaction.TransactorView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** Serves the transactional ids whose hashes this incarnation serves: it runs their coordinators, and delivers their decisions. */
public final class TransactorHandler implements TransactionBroker {
    private static final int IDS_PER_STEP = 256;
    private static final Reply ASK_AGAIN = Reply.of(Verdict.ASK_AGAIN);

    private final OwnerState state;
    private final NodeEnvironment environment;
    private final NodeSettings settings;
    private final HeldRequests waiting;
    private final Courier<Transacted.End, Reply> ends;
    private final ItemRuntime<Transactor, TransactionCoordinator> runtime;
    private final ItemSweep<TransactionCoordinator> sweep;
    private final Rules rules = new Rules();

    public TransactorHandler(
            OwnerState state,
            NodeEnvironment environment,
            NodeSettings settings,
            HeldRequests waiting,
            Courier<Transacted.End, Reply> ends,
            Runnable cutEntry) {
        this.state = state;
        this.environment = environment;
        this.settings = settings;
        this.waiting = waiting;
        this.ends = ends;
        runtime = new ItemRuntime<>(Transactor.class, rules, state, environment.clock(), waiting, cutEntry);
        // Half of what groups get, so that floods of both leave room for new topics.
        TopicMemory share = new TopicMemory(settings.memory().capacityBytes() / 2);
        sweep = new ItemSweep<>(ItemKind.TRANSACTOR, state, share, runtime.machines(), (coordinator, memory) -> {});
    }

    @Override
    public void transact(
            long ringVersion,
            TransactionRequest request,
            Attempt attempt,
            IntConsumer written,
            Consumer<Answer> answer) {
        String id = request.transactionalId();
        long hash = TransactionalIds.hash(id);
        runtime.serve(ringVersion, hash, Answer.failed(TransactionError.NOT_COORDINATOR), answer, inTurn -> {
            if (state.log.formatLevel() < FormatLevel.FOURTH) {
                inTurn.accept(Answer.failed(TransactionError.CLUSTER_AUTHORIZATION_FAILED));
            } else if (runtime.collides(hash, id) || !TransactionalIds.isLegal(id)) {
                inTurn.accept(Answer.failed(TransactionError.INVALID_REQUEST));
            } else {
                TransactionCoordinator coordinator = Objects.requireNonNullElseGet(
                        runtime.machineOf(hash), () -> rules.start(Transactor.created(id)));
                written.accept(run(coordinator, () -> coordinator.serve(request, attempt, inTurn)));
            }
        });
    }

    public void receive(Address from, Transacted.Enlists enlists) {
        answerEach(
                enlists.errands(),
                Transacted.Enlist::hash,
                TransactionCoordinator::enlist,
                (enlist, isServed) -> isServed ? Reply.of(Verdict.UNKNOWN_PRODUCER) : ASK_AGAIN,
                replies -> reply(from, enlists.id(), replies));
    }

    public void receive(Address from, Transacted.Inquiries inquiries) {
        answerEach(
                inquiries.errands(),
                Transacted.Inquiry::hash,
                TransactionCoordinator::answer,
                (inquiry, isServed) -> isServed ? Reply.of(Verdict.UNLISTED) : ASK_AGAIN,
                replies -> reply(from, inquiries.id(), replies));
    }

    @Override
    public void describeTransactions(List<String> ids, Consumer<List<TransactorView>> answer) {
        answerEach(
                ids,
                TransactionalIds::hash,
                (coordinator, id) ->
                        coordinator.transactor().name().equals(id) ? coordinator.describe() : notFound(id, true),
                TransactorHandler::notFound,
                answer);
    }

    @Override
    public void describeProducers(List<PartitionRef> partitions, Consumer<List<KnownProducers>> answer) {
        long now = environment.clock().nanos();
        waiting.enter(new ProducersRequest(state.topics, now, partitions, answer), now);
    }

    @Override
    public void listTransactions(Consumer<Optional<TransactionBroker.Listing>> answer) {
        runtime.list(
                ItemKind.TRANSACTOR,
                (transactors, served) -> new TransactionBroker.Listing(
                        transactors.stream().map(each -> each.view(false)).toList(), served),
                answer);
    }

    /** A range has been adopted. Readers wait for any decisions that have come with it. */
    public void lookForArrivals() {
        sweep.beginRound();
    }

    /** Runs the timers, a share at a time, and returns when to be called again. */
    public long step() {
        long now = environment.clock().nanos();
        if (runtime.step(IDS_PER_STEP)) {
            sweep.beginRound();
        }
        sweep.step(IDS_PER_STEP, runtime::tickIfIdle);
        return sweep.hasWork() ? now : runtime.dueAtNanos(now);
    }

    /** After the log was abandoned, so nothing may wait for it any more. */
    public void abandon() {
        runtime.abandon();
    }

    private static TransactorView notFound(String id, boolean isServed) {
        return TransactorView.failed(
                id, isServed ? TransactionError.TRANSACTIONAL_ID_NOT_FOUND : TransactionError.NOT_COORDINATOR);
    }

    private void reply(Address to, long id, List<Reply> replies) {
        environment.network().send(to, new Transacted.Replies(id, state.table().ringVersion(), replies));
    }

    /**
     * A question about an id that is still arriving isn't held, since that would hold up the others.
     *
     * @param ifAbsent is told whether the hash is served here
     */
    private <Q, R> void answerEach(
            List<Q> questions,
            ToLongFunction<Q> hashOf,
            BiFunction<TransactionCoordinator, Q, R> decision,
            BiFunction<Q, Boolean, R> ifAbsent,
            Consumer<List<R>> answer) {
        long askedAtNanos = environment.clock().nanos();
        List<R> results = new ArrayList<>(questions.size());
        boolean servesAny = false;
        for (Q question : questions) {
            long hash = hashOf.applyAsLong(question);
            LocalPartition local = state.partitionOf(hash);
            TransactionCoordinator coordinator = runtime.machineOf(hash);
            servesAny |= state.serves(hash);
            if (local == null || coordinator == null) {
                results.add(ifAbsent.apply(question, state.serves(hash)));
            } else {
                local.meter.groupAsked(hash);
                run(coordinator, () -> results.add(decision.apply(coordinator, question)));
            }
        }
        if (!servesAny) {
            answer.accept(results);
            return;
        }
        runtime.answerWhenSafe(
                askedAtNanos,
                true,
                false,
                isSafe -> answer.accept(
                        isSafe
                                ? results
                                : questions.stream()
                                        .map(each -> ifAbsent.apply(each, false))
                                        .toList()));
        state.log.hurry();
    }

    /** Returns the bytes that it logged. */
    private int run(TransactionCoordinator coordinator, Runnable decision) {
        Transactor transactor = coordinator.transactor();
        boolean isNew = !runtime.machines().containsKey(transactor.hash());
        int heapBefore = transactor.heapBytes();
        decision.run();
        List<TransactorChange> changes = coordinator.takeChanges();
        int bytes = 0;
        if (coordinator.hasExpired()) {
            bytes = runtime.delete(coordinator, transactor.tombstone());
            sweep.changed(transactor, -heapBefore, 0);
        } else if (!changes.isEmpty()) {
            bytes = isNew
                    ? runtime.create(coordinator)
                    : runtime.change(
                            coordinator, RecordKind.TRANSACTOR, out -> changes.forEach(each -> each.writeTo(out)));
            sweep.changed(transactor, transactor.heapBytes() - (isNew ? 0 : heapBefore), 0);
        }
        Transactor.Decision decided = coordinator.takeDecision();
        if (decided != null) {
            state.log.hurry();
            state.log.afterDurable(() -> deliver(coordinator, decided));
        }
        runtime.settle(coordinator);
        return bytes;
    }

    /** A durable decision is final, so it doesn't matter whether this node is still the owner. */
    private void deliver(TransactionCoordinator coordinator, Transactor.Decision decision) {
        Transaction transaction = decision.transaction();
        for (Participant participant : transaction.participants()) {
            ends.add(new Delivery(
                    coordinator,
                    new Transacted.End(
                            participant.hash(), transaction.producer(), transaction.serial(), decision.commits())));
        }
    }

    private final class Delivery implements Courier.Trip<Transacted.End, Reply> {
        private final TransactionCoordinator coordinator;
        private final Transacted.End end;

        Delivery(TransactionCoordinator coordinator, Transacted.End end) {
            this.coordinator = coordinator;
            this.end = end;
        }

        @Override
        public Transacted.End errand() {
            return end;
        }

        @Override
        public boolean isWanted() {
            return coordinator.equals(runtime.machineOf(coordinator.transactor().hash()));
        }

        @Override
        public boolean accepts(Reply reply) {
            if (reply.verdict() == Verdict.OK && isWanted() && run(coordinator, coordinator::confirmed) > 0) {
                state.log.hurry();
            }
            return reply.verdict() == Verdict.OK;
        }
    }

    private final class Rules
            implements ItemRuntime.Rules<Transactor, TransactionCoordinator>, TransactionCoordinator.Site {
        @Override
        public TransactionCoordinator start(Transactor transactor) {
            return new TransactionCoordinator(transactor, this, state.tenures.adoptedAtNanos(transactor.hash()));
        }

        @Override
        public Transactor itemOf(TransactionCoordinator coordinator) {
            return coordinator.transactor();
        }

        @Override
        public void tick(TransactionCoordinator coordinator, boolean afterStall) {
            run(coordinator, coordinator::tick);
        }

        @Override
        public boolean isIdle(TransactionCoordinator coordinator) {
            return coordinator.isIdle();
        }

        @Override
        public void stop(TransactionCoordinator coordinator) {
            coordinator.resign();
        }

        @Override
        public Clock clock() {
            return environment.clock();
        }

        @Override
        public RandomGenerator random() {
            return environment.random();
        }

        @Override
        public int lastEpoch() {
            return settings.lastEpoch();
        }

        @Override
        public long lossVersion() {
            return state.firstSettingsVersion();
        }

        @Override
        public boolean hasRoomOnDisk() {
            return !state.log.isOutOfSpace();
        }

        @Override
        public boolean hasMemoryFor(String id, boolean isNew) {
            return sweep.hasMemoryFor(id, isNew, settings.memory());
        }
    }
}
