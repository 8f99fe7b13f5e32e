package io.cleave.server.kafka.group;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupIds;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Description;
import io.cleave.core.group.GroupResponse.Subscriber;
import io.cleave.core.group.GroupState;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.Described;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Has a group described by its owner. librdkafka asks for the descriptions where it got the list, and one node lists all groups.
 * Thread-safe.
 */
final class DescriptionRelay {
    /** Descriptions share the links with heartbeats, so those that are larger than this go one at a time. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final int MAX_BYTES = 4 << 20;
    private static final int BYTES_PER_MEMBER = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Described REFUSAL = refusal(0, false);

    private final GroupBroker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final OwnerCalls<Described> calls;
    private CompletableFuture<Described> lastLarge = CompletableFuture.completedFuture(REFUSAL);

    DescriptionRelay(GroupBroker broker, Network network, Supplier<Table> tables) {
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        calls = new OwnerCalls<>(network);
    }

    void receive(Address from, Directory message) {
        if (message instanceof Directory.PassedDescribe passed && GroupIds.isLegal(passed.group())) {
            broker.coordinate(new GroupRequest.Describe(passed.group()), found -> {
                Described answer = messageOf(passed.id(), found, true);
                if (bytesOf(answer) > MAX_BYTES) {
                    // The rest of a group always fits.
                    answer = messageOf(passed.id(), found, false);
                }
                network.send(from, bytesOf(answer) <= passed.maxBytes() ? answer : refusal(passed.id(), true));
            });
        } else if (message instanceof Described answer) {
            calls.answered(answer.id(), answer);
        }
    }

    /**
     * The owner's answer, or else a refusal. The future always succeeds.
     *
     * @param keep is told the answer's bytes
     */
    CompletableFuture<Description> pass(String group, IntConsumer keep) {
        return ask(group, SMALL_BYTES)
                .thenCompose(answer -> answer.tooLarge() ? askInTurn(group) : CompletableFuture.completedFuture(answer))
                .thenApply(answer -> {
                    keep.accept(bytesOf(answer));
                    return descriptionIn(answer);
                });
    }

    private synchronized CompletableFuture<Described> askInTurn(String group) {
        lastLarge = lastLarge.thenComposeAsync(earlier -> ask(group, MAX_BYTES));
        return lastLarge;
    }

    private CompletableFuture<Described> ask(String group, int maxBytes) {
        return calls.ask(
                        OwnerCalls.liveOwner(tables.get(), GroupIds.hash(group)),
                        id -> new Directory.PassedDescribe(id, group, maxBytes),
                        TIMEOUT)
                .thenApply(answer -> answer.orElse(REFUSAL));
    }

    private static Described messageOf(long id, Description found, boolean withSubscriptions) {
        boolean exists = found.error() == GroupError.NONE;
        List<Described.Member> members = found.members().stream()
                .map(each -> new Described.Member(
                        each.member().id(),
                        each.member().instanceId(),
                        each.member().client().id(),
                        each.member().client().host(),
                        (withSubscriptions ? GroupAdminApi.shownSubscription(each) : Bytes.EMPTY).array(),
                        each.member().assignment().array()))
                .toList();
        boolean served = exists || found.error() == GroupError.GROUP_ID_NOT_FOUND;
        return new Described(id, served, exists, false, found.state(), found.protocolType(), found.protocol(), members);
    }

    /** Its members have only what a client is shown of them. */
    private static Description descriptionIn(Described answer) {
        GroupError ifServed = answer.exists() ? GroupError.NONE : GroupError.GROUP_ID_NOT_FOUND;
        List<Subscriber> members = answer.members().stream()
                .map(each -> new Subscriber(
                        new GroupMember(
                                each.id(),
                                each.instanceId(),
                                new GroupMember.Client(each.clientId(), each.clientHost(), 0, 0),
                                List.of(),
                                0,
                                Bytes.wrap(each.assignment())),
                        Bytes.wrap(each.subscription())))
                .toList();
        return new Description(
                answer.served() ? ifServed : GroupError.NOT_COORDINATOR,
                answer.state(),
                answer.protocolType(),
                answer.protocol(),
                members);
    }

    private static int bytesOf(Described group) {
        return group.members().stream()
                .mapToInt(member -> BYTES_PER_MEMBER
                        + member.id().length()
                        + member.instanceId().length()
                        + member.clientId().length()
                        + member.subscription().length
                        + member.assignment().length)
                .sum();
    }

    private static Described refusal(long id, boolean tooLarge) {
        return new Described(id, false, false, tooLarge, GroupState.EMPTY, "", "", List.of());
    }
}
