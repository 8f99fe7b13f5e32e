package io.cleave.server.kafka.group;

import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupIds;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Passes a heartbeat on to the node that its group has moved to. Sarama ends its session if a heartbeat is refused, but looks
 * for the new coordinator when a commit is, and then sends its heartbeats there too. Its leave is passed on as well,
 * since it sends that once, to the node that takes its heartbeats. Neither does harm if it is late. Thread-safe.
 */
public final class HeartbeatRelay {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final short NOT_COORDINATOR = Errors.NOT_COORDINATOR.code();

    final OffsetsRelay offsets;
    final DescriptionRelay descriptions;
    final ChangeRelay changes;

    private final GroupBroker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final OwnerCalls<Short> calls;

    public HeartbeatRelay(int self, GroupBroker broker, Network network, Supplier<Table> tables) {
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        calls = new OwnerCalls<>(network);
        descriptions = new DescriptionRelay(broker, network, tables);
        changes = new ChangeRelay(self, broker, network, tables);
        offsets = new OffsetsRelay(broker, network, tables);
    }

    public void receive(Address from, Directory message) {
        offsets.receive(from, message);
        changes.receive(from, message);
        descriptions.receive(from, message);
        if (message instanceof Directory.PassedHeartbeat passed && GroupIds.isLegal(passed.group())) {
            broker.coordinate(
                    new GroupRequest.Heartbeat(
                            passed.group(), GroupCalls.sender(passed.member(), null, passed.generation())),
                    error -> network.send(from, new Directory.HeartbeatAnswer(passed.id(), GroupCalls.codeOf(error))));
        } else if (message instanceof Directory.PassedLeave passed && GroupIds.isLegal(passed.group())) {
            broker.coordinate(
                    new GroupRequest.Leave(passed.group(), List.of(GroupCalls.sender(passed.member(), null, -1))),
                    left -> network.send(from, new Directory.HeartbeatAnswer(passed.id(), codeOfOne(left))));
        } else if (message instanceof Directory.HeartbeatAnswer answer) {
            calls.answered(answer.id(), (short) answer.kafkaError());
        }
    }

    static short codeOfOne(GroupResponse.Left left) {
        return GroupCalls.codeOf(
                left.members().isEmpty() ? left.error() : left.members().get(0));
    }

    CompletableFuture<Short> pass(GroupRequest.Heartbeat heartbeat) {
        GroupRequest.Sender sender = heartbeat.sender();
        return ask(
                heartbeat.groupId(),
                id -> new Directory.PassedHeartbeat(id, heartbeat.groupId(), sender.memberId(), sender.generation()));
    }

    CompletableFuture<Short> passLeave(String group, String member) {
        return ask(group, id -> new Directory.PassedLeave(id, group, member));
    }

    /** The owner's answer, or else a refusal. The future always succeeds, in time. */
    private CompletableFuture<Short> ask(String group, LongFunction<Directory> question) {
        return calls.askUntilServed(
                        () -> OwnerCalls.liveOwner(tables.get(), GroupIds.hash(group)),
                        question,
                        error -> error != NOT_COORDINATOR,
                        TIMEOUT)
                .thenApply(error -> error.orElse(NOT_COORDINATOR));
    }
}
