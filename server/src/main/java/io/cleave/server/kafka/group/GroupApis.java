package io.cleave.server.kafka.group;

import io.cleave.core.group.GroupBroker;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RepeatedCommits;
import io.cleave.server.listing.GroupShares;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetFetchRequestData;

/** A node's side of the requests about consumer groups, for one connection. Every method is for that connection's thread. */
public final class GroupApis {
    private final Executor thread;
    private final OwnerlessGroups ownerless;
    private final MembershipApi membership;
    private final OffsetsApi offsets;
    private final GroupAdminApi admin;
    private final ConsumerBeats beats;
    private final ConsumerDescriptions descriptions;
    private final CommitPace pace = new CommitPace();

    /** Completes when every request so far has been put to the node. A commit first waits for its topics' owners. */
    private CompletableFuture<?> turn = CompletableFuture.completedFuture(null);

    /** @param thread one thread, so that the connection's commits reach the node in order */
    public GroupApis(
            GroupBroker broker,
            GroupShares shares,
            GroupRelay relay,
            TopicDirectory directory,
            Surveyor surveyor,
            Supplier<Table> tables,
            Executor thread) {
        this.thread = thread;
        ownerless = new OwnerlessGroups(tables, CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, thread));
        GroupCalls calls = new GroupCalls(broker, relay, relay.newLine(), thread);
        membership = new MembershipApi(
                calls,
                new UnreadPartitions(calls, directory),
                new UnlistedSubscriptions(() -> tables.get().unlistedPrefixes()));
        offsets = new OffsetsApi(calls, directory, new RepeatedCommits());
        admin = new GroupAdminApi(calls, shares);
        beats = new ConsumerBeats(calls, surveyor);
        descriptions = new ConsumerDescriptions(calls);
    }

    public void findCoordinator(KafkaRequest request) {
        inOrder(request, () -> ownerless.findCoordinator(request));
    }

    public void join(KafkaRequest request) {
        inTurn(request, membership.prepareJoin(request).thenCompose(step -> afterCatchingUp(request, step)));
    }

    public void sync(KafkaRequest request) {
        inOrder(request, () -> membership.sync(request));
    }

    /** It waits for no earlier request. */
    public void heartbeat(KafkaRequest request) {
        pace.heartbeat();
        membership.heartbeat(request);
    }

    /** One that may give partitions up waits for the commits ahead of it, which would be refused afterwards. */
    public void consumerHeartbeat(KafkaRequest request) {
        pace.heartbeat();
        beats.read(request).ifPresent(beat -> {
            if (beat.needsOrdering() || beat.owned() != null) {
                inTurn(request, afterCatchingUp(request, () -> beats.serve(request, beat)));
            } else {
                beats.serve(request, beat);
            }
        });
    }

    public void describeConsumers(KafkaRequest request) {
        costly(request, () -> descriptions.describe(request));
    }

    public void leave(KafkaRequest request) {
        inTurn(request, afterCatchingUp(request, () -> membership.leave(request)));
    }

    public void commit(KafkaRequest request) {
        pace.admit(request)
                .ifPresent(paid -> inTurn(
                        request,
                        offsets.prepareCommit(request)
                                .thenCombine(paid, (step, now) -> step)
                                .thenCompose(step -> afterCatchingUp(request, step))));
    }

    public void commitInTransaction(KafkaRequest request) {
        inTurn(
                request,
                offsets.prepareCommitInTransaction(request).thenCompose(step -> afterCatchingUp(request, step)));
    }

    /** A consumer names the offsets that it fetches, so none of its requests is costly. */
    public void fetchOffsets(KafkaRequest request) {
        if (request.parse(new OffsetFetchRequestData()).topics() == null) {
            costly(request, () -> offsets.fetch(request));
        } else {
            inOrder(request, () -> offsets.fetch(request));
        }
    }

    /** It is costly, since it reads every member's assignment on the node's thread. */
    public void deleteOffsets(KafkaRequest request) {
        Runnable work = unlessAbandoned(request, () -> offsets.delete(request));
        inTurn(request, request.memory().awaitTurn().thenCompose(begun -> afterCatchingUp(request, work)));
    }

    public void list(KafkaRequest request) {
        costly(request, () -> admin.list(request));
    }

    public void describe(KafkaRequest request) {
        costly(request, () -> admin.describe(request));
    }

    public void delete(KafkaRequest request) {
        inTurn(request, afterCatchingUp(request, () -> admin.delete(request)));
    }

    private void costly(KafkaRequest request, Runnable work) {
        inTurn(request, request.memory().awaitTurn().thenApply(begun -> unlessAbandoned(request, work)));
    }

    private void inOrder(KafkaRequest request, Runnable work) {
        if (turn.isDone()) {
            work.run();
        } else {
            inTurn(request, CompletableFuture.completedFuture(work));
        }
    }

    private static Runnable unlessAbandoned(KafkaRequest request, Runnable work) {
        return () -> {
            if (request.hasLostItsClient()) {
                request.answerNothing();
            } else {
                work.run();
            }
        };
    }

    private static CompletableFuture<Runnable> afterCatchingUp(KafkaRequest request, Runnable step) {
        return request.lateness().catchUpWithClient().thenApply(done -> step);
    }

    private void inTurn(KafkaRequest request, CompletableFuture<Runnable> step) {
        // A failed turn would leave all later requests unanswered, and holding their memory.
        CompletableFuture<Runnable> surely = step.exceptionally(failure -> () -> request.fail(failure));
        turn = turn.thenAcceptBothAsync(surely, (earlier, work) -> request.guarded(work), thread);
    }
}
