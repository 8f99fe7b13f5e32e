package io.cleave.server.kafka.group;

import io.cleave.common.SystemClock;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupIds;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupResponse.Fetched;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.FetchAnswer;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Fetches a group's offsets from the node that it has moved to, for librdkafka. When it is refused, its consumer never asks
 * again, and its admin client crashes. Sarama's admin client never looks for a coordinator twice, so this serves it too.
 * The owner answers as it would a client, so no answer is stale. Thread-safe.
 */
final class OffsetsRelay {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Fetched REFUSED = new Fetched(GroupError.NOT_COORDINATOR, Map.of());

    private static final int ENTRY_BYTES = 32;

    private final RelayAllowance allowance = new RelayAllowance(SystemClock.INSTANCE);
    private final GroupBroker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final OwnerCalls<FetchAnswer> calls;

    OffsetsRelay(GroupBroker broker, Network network, Supplier<Table> tables) {
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        calls = new OwnerCalls<>(network);
    }

    void receive(Address from, Directory message) {
        if (message instanceof Directory.PassedFetch passed && GroupIds.isLegal(passed.group())) {
            broker.coordinate(
                    new GroupRequest.FetchOffsets(
                            passed.group(), passed.all() ? null : passed.keys(), passed.requiresStable()),
                    fetched -> network.send(from, answerOf(passed.id(), fetched)));
        } else if (message instanceof FetchAnswer answer) {
            calls.answered(answer.id(), answer);
        }
    }

    /** The owner's answer, or else a refusal. The future always succeeds, in time. */
    CompletableFuture<Fetched> pass(GroupRequest.FetchOffsets question) {
        String group = question.groupId();
        List<OffsetKey> keys = question.keys();
        List<OffsetKey> named = Objects.requireNonNullElse(keys, List.of());
        if (!allowance.admits(named.stream().mapToLong(OffsetsRelay::bytesOf).sum())) {
            return CompletableFuture.completedFuture(REFUSED);
        }
        Member owner = OwnerCalls.liveOwner(tables.get(), GroupIds.hash(group));
        return calls.ask(
                        owner,
                        id -> new Directory.PassedFetch(id, group, keys == null, named, question.requiresStable()),
                        TIMEOUT)
                .thenApply(answer -> answer.filter(FetchAnswer::served)
                        .map(OffsetsRelay::fetched)
                        .orElse(REFUSED));
    }

    private static Fetched fetched(FetchAnswer answer) {
        Map<OffsetKey, CommittedOffset> offsets = new HashMap<>();
        answer.offsets().forEach(each -> offsets.put(each.key(), each.committed()));
        return new Fetched(GroupError.NONE, offsets, Set.copyOf(answer.unstable()));
    }

    private FetchAnswer answerOf(long id, Fetched fetched) {
        List<FetchAnswer.Offset> offsets = new ArrayList<>();
        long bytes =
                fetched.unstable().stream().mapToLong(OffsetsRelay::bytesOf).sum();
        for (var each : fetched.offsets().entrySet()) {
            bytes += bytesOf(each.getKey()) + each.getValue().metadata().length();

            offsets.add(new FetchAnswer.Offset(each.getKey(), each.getValue()));
        }
        return !allowance.admits(bytes)
                ? new FetchAnswer(id, false, List.of(), List.of())
                : new FetchAnswer(id, fetched.error() == GroupError.NONE, offsets, List.copyOf(fetched.unstable()));
    }

    static int bytesOf(OffsetKey key) {
        return ENTRY_BYTES + key.topic().length();
    }
}
