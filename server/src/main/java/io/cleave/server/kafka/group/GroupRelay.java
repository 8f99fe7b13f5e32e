package io.cleave.server.kafka.group;

import io.cleave.common.SystemClock;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.ChangeAnswer;
import io.cleave.core.protocol.Directory.Described;
import io.cleave.core.protocol.Directory.FetchAnswer;
import io.cleave.core.protocol.Directory.HeartbeatAnswer;
import io.cleave.core.protocol.Directory.PassedChange;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a request from a node that doesn't serve its group to the owner, for clients that mishandle a refusal. The owner answers as it
 * would a client, so no answer is stale. Its futures always succeed, in time. Thread-safe.
 *
 * <ul>
 *   <li>Sarama ends its session if a heartbeat is refused, and all clients send a leave only once. In the classic protocol neither does harm if it is late.
 *   <li>If a fetch of offsets is refused, librdkafka's consumer never asks again, and its admin client crashes.
 *   <li>librdkafka asks for descriptions where it got the list, and one node lists all groups.
 *   <li>Its admin client never looks for a coordinator twice. The owner judges its changes as if they had come over its own connection.
 * </ul>
 */
public final class GroupRelay {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Descriptions share the links with heartbeats, so those that are larger than this go one at a time. */
    private static final int SMALL_DESCRIPTION_BYTES = 16 << 10;

    /**
     * One client's connection, whose changes are passed on one at a time, so that none overtakes another.
     *
     * @param ringAtStart this node's, before the client had any answer
     */
    record Line(long ringAtStart, AtomicBoolean isBusy) {}

    /** Tells this process's clock from any other. */
    private final long run = ThreadLocalRandom.current().nextLong() | 1;

    private final RelayAllowance allowance = new RelayAllowance(SystemClock.INSTANCE);
    private final int self;
    private final GroupBroker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final OwnerCalls<Directory> calls;
    private CompletableFuture<Optional<Directory>> lastLarge = CompletableFuture.completedFuture(Optional.empty());

    public GroupRelay(int self, GroupBroker broker, Network network, Supplier<Table> tables) {
        this.self = self;
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        calls = new OwnerCalls<>(network);
    }

    public void receive(Address from, Directory message) {
        if (message instanceof HeartbeatAnswer answer) {
            calls.answered(answer.id(), answer);
        } else if (message instanceof FetchAnswer answer) {
            calls.answered(answer.id(), answer);
        } else if (message instanceof Described answer) {
            calls.answered(answer.id(), answer);
        } else if (message instanceof ChangeAnswer answer) {
            calls.answered(answer.id(), answer);
        } else if (message instanceof PassedChange passed && GroupIds.isLegal(passed.group())) {
            serveChange(from, passed);
        } else {
            PassedRequests.requestIn(message)
                    .filter(request -> GroupIds.isLegal(request.groupId()))
                    .ifPresent(request -> broker.coordinate(
                            request,
                            result -> network.send(from, PassedRequests.answerTo(message, result, allowance))));
        }
    }

    Line newLine() {
        return new Line(tables.get().ringVersion(), new AtomicBoolean());
    }

    /**
     * The owner's answer to a heartbeat, one member's leave, a fetch of offsets or a description, or else a refusal.
     *
     * @param keep is told a description's bytes
     */
    <R> CompletableFuture<R> pass(GroupRequest<R> request, IntConsumer keep) {
        R refusal = request.failure(GroupError.NOT_COORDINATOR);
        if (!allowance.admits(PassedRequests.bytesOf(request))) {
            return CompletableFuture.completedFuture(refusal);
        }
        LongFunction<Directory> question = id -> PassedRequests.questionOf(id, request, SMALL_DESCRIPTION_BYTES);
        boolean isMembers = request instanceof GroupRequest.Heartbeat || request instanceof GroupRequest.Leave;
        CompletableFuture<Optional<Directory>> asked = isMembers
                ? calls.askUntilServed(
                        () -> ownerOf(request),
                        question,
                        answer -> !PassedRequests.resultIn(request, answer).equals(refusal),
                        TIMEOUT)
                : calls.ask(ownerOf(request), question, TIMEOUT);
        return asked.thenCompose(answer -> answer.orElse(null) instanceof Described group && group.tooLarge()
                        ? askInTurn(request)
                        : CompletableFuture.completedFuture(answer))
                .thenApply(answer -> {
                    if (answer.orElse(null) instanceof Described group) {
                        keep.accept(PassedRequests.bytesOf(group));
                    }
                    return answer.map(each -> PassedRequests.resultIn(request, each))
                            .orElse(refusal);
                });
    }

    /**
     * Like the next. Its connection is older than the move, so the member's own record decides whether it is late. The ring keeps it
     * from an owner that the group has left and come back to.
     */
    <R> CompletableFuture<Optional<R>> passLeave(KafkaRequest request, ClientsChange<R> leave, Line line) {
        Table table = tables.get();
        return table.formatLevel() < FormatLevel.EIGHTH
                ? CompletableFuture.completedFuture(Optional.of(leave.request().failure(GroupError.NOT_COORDINATOR)))
                : passChange(request, leave, new Line(table.ringVersion(), line.isBusy()));
    }

    /** For a change that this node has refused, since it doesn't serve the group. The answer is empty if the change is late. */
    <R> CompletableFuture<Optional<R>> passChange(KafkaRequest request, ClientsChange<R> change, Line line) {
        Optional<R> refusal = Optional.of(change.request().failure(GroupError.NOT_COORDINATOR));
        if (tables.get().routeOf(GroupIds.hash(change.request().groupId())).epoch() > line.ringAtStart()) {
            // It may have been given up during the move. The client's next call comes over a new connection.
            request.closeAfterAnswer();
            return CompletableFuture.completedFuture(refusal);
        }
        if (!allowance.admits(PassedRequests.bytesOf(change.request()))
                || !line.isBusy().compareAndSet(false, true)) {
            return CompletableFuture.completedFuture(refusal);
        }
        return askToChange(change, line, OwnerClock.NONE)
                .thenCompose(first -> first.isEmpty()
                        ? CompletableFuture.completedFuture(refusal)
                        : changeIfStillWanted(request, change, line, first.get()))
                .whenComplete((result, failure) -> line.isBusy().set(false));
    }

    private synchronized CompletableFuture<Optional<Directory>> askInTurn(GroupRequest<?> describe) {
        lastLarge = lastLarge.thenComposeAsync(earlier -> calls.ask(
                ownerOf(describe),
                id -> PassedRequests.questionOf(id, describe, PassedRequests.MAX_DESCRIPTION_BYTES),
                TIMEOUT));
        return lastLarge;
    }

    /** @param first only tells the owner's clock */
    private <R> CompletableFuture<Optional<R>> changeIfStillWanted(
            KafkaRequest request, ClientsChange<R> change, Line line, ChangeAnswer first) {
        OwnerClock clock = first.clock().receivedAt(System.nanoTime());
        return request.lateness()
                .isStillWanted()
                .thenCompose(wanted ->
                        wanted ? askToChange(change, line, clock) : CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(last -> {
                    if (last.isEmpty()) {
                        request.lateness().dropConnection("the group's owner didn't answer its change");
                        return Optional.of(change.request().failure(GroupError.NOT_COORDINATOR));
                    }
                    GroupCalls.chargeFor(request).accept(last.get().writtenBytes());
                    return last.filter(answer -> !answer.late())
                            .map(answer -> PassedRequests.resultIn(change.request(), answer));
                });
    }

    private CompletableFuture<Optional<ChangeAnswer>> askToChange(
            ClientsChange<?> change, Line line, OwnerClock clock) {
        Table table = tables.get();
        Member sender = table.member(self);
        Member owner = ownerOf(change.request());
        // Here it could fall behind its connection's later changes.
        if (sender == null || !sender.live() || sender.equals(owner) || table.formatLevel() < FormatLevel.SECOND) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long senderLog = sender.incarnation().logId();
        return calls.ask(
                        owner,
                        id -> PassedRequests.questionOf(id, change, clock, line.ringAtStart(), senderLog),
                        TIMEOUT)
                .thenApply(answer -> answer.map(ChangeAnswer.class::cast));
    }

    private void serveChange(Address from, PassedChange passed) {
        if (!passed.asker().knowsClockOf(run) || tables.get().hasEvicted(passed.senderLog())) {
            answerChange(from, passed, Optional.of(GroupError.NOT_COORDINATOR), 0);
            return;
        }
        int[] written = {0};
        broker.change(
                passed.ring(),
                PassedRequests.changeIn(passed, run),
                (bytes, changesGroup) -> written[0] = bytes,
                result -> answerChange(from, passed, result, written[0]));
    }

    private void answerChange(Address to, PassedChange passed, Optional<?> result, int writtenBytes) {
        OwnerClock clock = new OwnerClock(run, System.nanoTime(), Tenure.NEVER);
        network.send(to, PassedRequests.answerTo(passed, result, clock, writtenBytes));
    }

    private @Nullable Member ownerOf(GroupRequest<?> request) {
        return OwnerCalls.liveOwner(tables.get(), GroupIds.hash(request.groupId()));
    }
}
