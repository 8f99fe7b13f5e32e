package io.cleave.server.kafka.group;

import io.cleave.core.group.GroupBroker;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.order.Ordering;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RepeatedCommits;
import io.cleave.server.listing.GroupShares;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetFetchRequestData;

/** A node's side of the requests about consumer groups, for one connection. */
public final class GroupApis {
    private final Executor thread;
    private final Supplier<Table> tables;
    private final MembershipApi membership;
    private final OffsetsApi offsets;
    private final GroupAdminApi admin;

    /** Completes when every request so far has been put to the node. A commit first waits for its topics' owners. */
    private CompletableFuture<?> turn = CompletableFuture.completedFuture(null);

    /** @param thread one thread, so that the connection's commits reach the node in order */
    public GroupApis(
            GroupBroker broker,
            GroupShares shares,
            HeartbeatRelay relay,
            TopicDirectory directory,
            Supplier<Table> tables,
            Executor thread) {
        this.thread = thread;
        this.tables = tables;
        GroupCalls calls = new GroupCalls(broker, thread);
        membership = new MembershipApi(calls, relay, new UnreadPartitions(calls, directory));
        offsets = new OffsetsApi(calls, directory, new RepeatedCommits(), relay);
        admin = new GroupAdminApi(calls, shares);
    }

    public void handle(KafkaRequest request) {
        request.on(thread, () -> {
            if (request.api() == Api.OFFSET_COMMIT) {
                inTurn(request, offsets.prepareCommit(request).thenCompose(step -> afterCatchingUp(request, step)));
            } else if (request.api() == Api.JOIN_GROUP) {
                inTurn(request, membership.prepareJoin(request).thenCompose(step -> afterCatchingUp(request, step)));
            } else if (request.api() == Api.OFFSET_DELETE) {
                // It reads every member's assignment, on the node's thread.
                inTurn(
                        request,
                        request.awaitTurn()
                                .thenCompose(
                                        begun -> afterCatchingUp(request, () -> dispatchUnlessAbandoned(request))));
            } else if (Ordering.of(request.api()).takesClaim()) {
                inTurn(request, afterCatchingUp(request, () -> dispatch(request)));
            } else if (isCostly(request)) {
                inTurn(request, request.awaitTurn().thenApply(begun -> () -> dispatchUnlessAbandoned(request)));
            } else if (turn.isDone() || request.api() == Api.HEARTBEAT) {
                dispatch(request);
            } else {
                inTurn(request, CompletableFuture.completedFuture(() -> dispatch(request)));
            }
        });
    }

    /** A consumer names the offsets that it fetches, so none of its requests is. */
    private static boolean isCostly(KafkaRequest request) {
        return switch (request.api()) {
            case LIST_GROUPS, DESCRIBE_GROUPS -> true;
            case OFFSET_FETCH -> request.parse(new OffsetFetchRequestData()).topics() == null;
            default -> false;
        };
    }

    private void dispatchUnlessAbandoned(KafkaRequest request) {
        if (request.hasLostItsClient()) {
            request.answerNothing();
        } else {
            dispatch(request);
        }
    }

    private static CompletableFuture<Runnable> afterCatchingUp(KafkaRequest request, Runnable step) {
        return request.catchUpWithClient().thenApply(done -> step);
    }

    private void inTurn(KafkaRequest request, CompletableFuture<Runnable> step) {
        // A failed turn would leave all later requests unanswered, and holding their memory.
        CompletableFuture<Runnable> surely = step.exceptionally(failure -> () -> request.fail(failure));
        turn = turn.thenAcceptBothAsync(surely, (earlier, work) -> request.guarded(work), thread);
    }

    private void dispatch(KafkaRequest request) {
        switch (request.api()) {
            case FIND_COORDINATOR ->
                FindCoordinatorApi.handle(request, group -> FindCoordinatorApi.ownerIn(tables.get(), group));
            case SYNC_GROUP -> membership.sync(request);
            case HEARTBEAT -> membership.heartbeat(request);
            case LEAVE_GROUP -> membership.leave(request);

            case OFFSET_FETCH -> offsets.fetch(request);
            case OFFSET_DELETE -> offsets.delete(request);
            case LIST_GROUPS -> admin.list(request);
            case DESCRIBE_GROUPS -> admin.describe(request);
            case DELETE_GROUPS -> admin.delete(request);
            default -> throw new IllegalArgumentException(request.api() + " isn't about groups");
        }
    }
}
