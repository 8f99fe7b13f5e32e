package io.cleave.server.kafka.moves;

import com.google.common.hash.Hashing;
import io.cleave.core.Bugs;
import io.cleave.core.passing.Passing;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.RecentMoves;
import io.cleave.core.table.RecentMoves.Move;
import io.cleave.core.table.Table;
import io.cleave.server.kafka.clients.WithheldLeaders;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.ShownLeaders;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the order of a producer whose batches have no sequence numbers, when a former owner refuses them instead of {@link Passing}
 * them on, because it stops or has been evicted. The order breaks if a later batch is stored before a refused one is sent again. So
 * the producer is told of no leader until the former owner has sent all its batches back. Thread-safe.
 */
public final class NewLeaders {
    /** For so long after a move, a node that is silent or behind keeps the leader from being named. A stalled one is evicted sooner. */
    static final Duration LONGEST_DOUBT = Duration.ofSeconds(3);

    /** The same for an evicted node that still takes connections, and so has left those of its clients open. */
    private static final Duration LONGEST_FREEZE = Duration.ofSeconds(10);

    /** Refusals that come so long after a client was told of no leader are those of others with its host and id. */
    private static final Duration LONGEST_RETURN = Duration.ofSeconds(10);

    /** Longer than a node holds either question. */
    private static final Duration TIMEOUT = Duration.ofMillis(400);

    private static final int NODES_ASKED = 64;

    /** @param isPlain its connection has carried batches without sequence numbers */
    private record Asker(long client, boolean isPlain, long question, WithheldLeaders told) {
        Asker(KafkaRequest request) {
            this(
                    PlainProducers.clientOf(request),
                    request.client().hasBatchesToOvertake(),
                    Hashing.murmur3_128().hashBytes(request.body().buffer()).asLong(),
                    request.client().withheldLeaders());
        }
    }

    private final Network network;
    private final Supplier<Table> tables;
    private final Function<Member, CompletableFuture<Boolean>> connects;
    private final LongSupplier nanos;
    private final Supplier<Duration> timeout;
    private final RecentMoves moves = new RecentMoves();
    private final PlainProducers producers = new PlainProducers();
    private final OwnerCalls<Directory.Refusals> formerOwners;

    public NewLeaders(Network network, Supplier<Table> tables, Function<Member, CompletableFuture<Boolean>> connects) {
        this(network, tables, connects, System::nanoTime, () -> TIMEOUT);
    }

    /** @param timeout for another node's answer, by the system's clock */
    public NewLeaders(
            Network network,
            Supplier<Table> tables,
            Function<Member, CompletableFuture<Boolean>> connects,
            LongSupplier nanos,
            Supplier<Duration> timeout) {
        this.network = network;
        this.tables = tables;
        this.connects = connects;
        this.nanos = nanos;
        this.timeout = timeout;
        formerOwners = new OwnerCalls<>(network);
    }

    public void tableChanged(Table table) {
        moves.note(table, nanos.getAsLong());
    }

    /** For a connection whose client may overtake its batches. Returns what to run when it has ended. */
    public Runnable connected(KafkaRequest any) {
        return producers.connected(any);
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.AskRefusals question) {
            var unused = producers
                    .answer(question)
                    .thenAccept(answer -> network.send(from, answer))
                    .exceptionally(Bugs::report);
        } else if (message instanceof Directory.Refusals answer) {
            formerOwners.answered(answer.id(), answer);
        }
    }

    /** For Metadata. Gives the request its {@link KafkaRequest#leaders}. */
    public CompletableFuture<?> findFor(KafkaRequest request) {
        Table table = tables.get();
        // A node that owns nothing may be stopping, and may begin to refuse before this one hears of its eviction.
        Set<Incarnation> passingOn = Passing.isOn(table)
                ? table.partitions().stream()
                        .map(Partition::owner)
                        .filter(table::isLive)
                        .collect(Collectors.toSet())
                : Set.of();
        Asker asker = new Asker(request);
        return askEach(
                        moves.at(nanos.getAsLong()).stream().filter(move -> !passingOn.contains(move.from())),
                        (node, own) -> node.live()
                                ? stillLeaving(node, own, asker, LONGEST_DOUBT)
                                : stillFrozen(node, own, asker))
                .thenAccept(withheld -> {
                    withheld.forEach(move -> asker.told.note(asker.question, move, nanos.getAsLong()));
                    request.show(new ShownLeaders(
                            request.home(),
                            withheld.stream().map(Move::range).distinct().toList()));
                });
    }

    /** The former owners of the newest moves are asked. */
    private CompletableFuture<List<Move>> askEach(
            Stream<Move> some, BiFunction<Member, List<Move>, CompletableFuture<List<Move>>> ask) {
        List<CompletableFuture<List<Move>>> answers = some
                .collect(Collectors.groupingBy(move -> move.from().node(), LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .flatMap(ofNode -> Stream.ofNullable(tables.get().member(ofNode.getKey()))
                        .map(node -> ask.apply(node, ofNode.getValue())))
                .limit(NODES_ASKED)
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(all ->
                        answers.stream().flatMap(each -> each.join().stream()).toList());
    }

    /** A failover is held up only for a connection that has itself carried such batches. */
    private CompletableFuture<List<Move>> stillFrozen(Member evicted, List<Move> own, Asker asker) {
        CompletableFuture<List<Move>> none = CompletableFuture.completedFuture(List.of());
        if (!asker.isPlain || !isYounger(own.get(0), LONGEST_FREEZE)) {
            return none;
        }
        return connects.apply(evicted)
                .completeOnTimeout(false, timeout.get().toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(isThere -> isThere ? stillLeaving(evicted, own, asker, LONGEST_FREEZE) : none);
    }

    private CompletableFuture<List<Move>> stillLeaving(Member former, List<Move> own, Asker asker, Duration doubt) {
        List<HashRange> ranges = own.stream().map(Move::range).distinct().toList();
        return formerOwners
                .ask(former, id -> new Directory.AskRefusals(id, asker.client, ranges), timeout.get())
                .thenApply(answer -> answer.orElse(new Directory.Refusals(0, List.of(), true)))
                .thenApply(refusals -> own.stream()
                        .filter(move -> (refusals.recent().contains(move.range())
                                        && (refusals.isBehind() || mayAwaitRefusals(asker, move)))
                                || (refusals.isBehind() && isYounger(move, doubt)))
                        .toList());
    }

    private boolean mayAwaitRefusals(Asker asker, Move move) {
        return !asker.told.wasToldBy(asker.question, move, nanos.getAsLong() - LONGEST_RETURN.toNanos());
    }

    private boolean isYounger(Move move, Duration age) {
        return nanos.getAsLong() - move.atNanos() < age.toNanos();
    }
}
