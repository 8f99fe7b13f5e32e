package io.cleave.server.kafka.group;

import io.cleave.common.SystemClock;
import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupIds;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.OffsetsDeleted;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Change;
import io.cleave.core.ordering.OwnerClock;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.ChangeAnswer;
import io.cleave.core.protocol.Directory.FetchAnswer;
import io.cleave.core.protocol.Directory.PassedChange;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Carries an admin's change to a group's offsets from the node that the group has left to its owner. The owner judges it as one
 * that came over the client's own connection, so it does no harm if it is held up between the two. Thread-safe.
 */
final class ChangeRelay {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Tells this process's clock from any other. */
    private final long run = ThreadLocalRandom.current().nextLong() | 1;

    private final RelayAllowance allowance = new RelayAllowance(SystemClock.INSTANCE);
    private final int self;
    private final GroupBroker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final OwnerCalls<ChangeAnswer> calls;

    ChangeRelay(int self, GroupBroker broker, Network network, Supplier<Table> tables) {
        this.self = self;
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        calls = new OwnerCalls<>(network);
    }

    /** A member finds its new coordinator by itself. */
    static boolean carries(GroupRequest<?> request) {
        return request instanceof GroupRequest.Delete
                || (bytesOf(request) > 0
                        && !(request instanceof GroupRequest.CommitOffsets commit
                                && !commit.sender().equals(GroupRequest.Sender.NO_MEMBER)));
    }

    boolean hasRoomFor(GroupRequest<?> request) {
        return allowance.admits(bytesOf(request));
    }

    private static long bytesOf(GroupRequest<?> request) {
        return committedBy(request).stream()
                        .mapToLong(each -> OffsetsRelay.bytesOf(each.key())
                                + each.committed().metadata().length())
                        .sum()
                + deletedBy(request).stream().mapToLong(OffsetsRelay::bytesOf).sum();
    }

    /** Whether the group has changed its owner since that ring, so that a request from then may have been given up. */
    boolean hasMovedSince(long ring, String group) {
        return tables.get().routeOf(GroupIds.hash(group)).epoch() > ring;
    }

    /**
     * One of the two steps. It is empty if nobody has answered.
     *
     * @param clock from the first step's answer, or none for the first
     */
    CompletableFuture<Optional<ChangeAnswer>> pass(ClientsChange<?> change, long ring, OwnerClock clock) {
        Table table = tables.get();
        GroupRequest<?> request = change.request();
        Member sender = table.member(self);
        Member owner = OwnerCalls.liveOwner(table, GroupIds.hash(request.groupId()));
        // Here it could fall behind its connection's later changes.
        if (sender == null || !sender.live() || sender.equals(owner) || table.formatLevel() < FormatLevel.SECOND) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        var purpose = request instanceof GroupRequest.Delete ? Change.Kind.DELETION : Change.Kind.OFFSETS;
        long now = System.nanoTime();
        List<PassedChange.EndedTopic> ended = change.topicsEndedBy().entrySet().stream()
                .map(each -> new PassedChange.EndedTopic(each.getKey(), now - each.getValue()))
                .toList();
        return calls.ask(
                owner,
                id -> new PassedChange(
                        id,
                        request.groupId(),
                        new Asker(purpose, change.attempt(), clock),
                        ring,
                        sender.incarnation().logId(),
                        committedBy(request),
                        deletedBy(request),
                        ended),
                TIMEOUT);
    }

    /** What the owner has answered, for one of the requests that this {@link #carries}. */
    @SuppressWarnings("unchecked") // Those are the answers' types.
    static <R> R resultOf(GroupRequest<R> request, ChangeAnswer answer) {
        GroupError error =
                GroupError.valueOf(Errors.forCode((short) answer.kafkaError()).name());
        return (R)
                (request instanceof GroupRequest.DeleteOffsets
                        ? new OffsetsDeleted(error, Set.copyOf(answer.inUse()))
                        : error);
    }

    void receive(Address from, Directory message) {
        if (message instanceof ChangeAnswer answer) {
            calls.answered(answer.id(), answer);
        } else if (message instanceof PassedChange passed && GroupIds.isLegal(passed.group())) {
            if (passed.asker().knowsClockOf(run) && !tables.get().hasEvicted(passed.senderLog())) {
                serve(from, passed, requestIn(passed));
            } else {
                network.send(from, answerTo(passed, Optional.of(GroupError.NOT_COORDINATOR), 0));
            }
        }
    }

    private <R> void serve(Address from, PassedChange passed, GroupRequest<R> request) {
        long now = System.nanoTime();
        Map<String, Long> endedBy = new HashMap<>();
        passed.ended().forEach(each -> endedBy.put(each.topic(), now - each.agoNanos()));
        int[] written = {0};
        broker.change(
                passed.ring(),
                new ClientsChange<>(request, passed.asker().atOwner(run, now), endedBy),
                (bytes, changesGroup) -> written[0] = bytes,
                result -> network.send(from, answerTo(passed, result, written[0])));
    }

    private ChangeAnswer answerTo(PassedChange passed, Optional<?> result, int writtenBytes) {
        Object found = result.isPresent() ? result.get() : GroupError.NONE;
        OffsetsDeleted asDeletion =
                found instanceof OffsetsDeleted deleted ? deleted : new OffsetsDeleted((GroupError) found, Set.of());
        return new ChangeAnswer(
                passed.id(),
                new OwnerClock(run, System.nanoTime(), Tenure.NEVER),
                result.isEmpty(),
                GroupCalls.codeOf(asDeletion.error()),
                List.copyOf(asDeletion.inUse()),
                writtenBytes);
    }

    private static GroupRequest<?> requestIn(PassedChange passed) {
        if (passed.asker().purpose() == Change.Kind.DELETION) {
            return new GroupRequest.Delete(passed.group());
        }
        Map<OffsetKey, CommittedOffset> offsets = new LinkedHashMap<>();
        passed.committed().forEach(each -> offsets.put(each.key(), each.committed()));
        return offsets.isEmpty()
                ? new GroupRequest.DeleteOffsets(passed.group(), passed.deleted())
                : new GroupRequest.CommitOffsets(passed.group(), GroupRequest.Sender.NO_MEMBER, offsets);
    }

    private static List<FetchAnswer.Offset> committedBy(GroupRequest<?> request) {
        return request instanceof GroupRequest.CommitOffsets commit
                ? commit.offsets().entrySet().stream()
                        .map(each -> new FetchAnswer.Offset(each.getKey(), each.getValue()))
                        .toList()
                : List.of();
    }

    private static List<OffsetKey> deletedBy(GroupRequest<?> request) {
        return request instanceof GroupRequest.DeleteOffsets deletion ? deletion.keys() : List.of();
    }
}
