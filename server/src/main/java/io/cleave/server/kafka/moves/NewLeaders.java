package io.cleave.server.kafka.moves;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.Partition;
import io.cleave.core.table.RecentMoves;
import io.cleave.core.table.RecentMoves.Move;
import java.util.LinkedHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import io.cleave.core.protocol.Directory;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import io.cleave.server.kafka.wire.ShownLeaders;
import io.cleave.server.peer.OwnerCalls;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.core.table.Member;
import io.cleave.core.table.FormatLevel;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the order of a producer whose batches have no sequence numbers, when a partition moves. Its order breaks if a batch is refused
 * and a later one is stored before that is sent again. So it is told of no leader until the former owner has sent all its batches back,
 * and the new one will refuse none. Thread-safe.
 */
public final class NewLeaders {
    /** For so long after a move, a node that is silent or behind keeps the leader from being named. A stalled one is evicted sooner. */
    static final Duration LONGEST_DOUBT = Duration.ofSeconds(3);

    /** Longer than a node holds either question. */
    private static final Duration TIMEOUT = Duration.ofMillis(400);

    private static final int NODES_ASKED = 64;

    private final Network network;
    private final Supplier<Table> tables;
    private final LongSupplier nanos;
    private final Supplier<Duration> timeout;
    private final RecentMoves moves = new RecentMoves();
    private final PlainProducers producers = new PlainProducers();
    private final OwnerCalls<Directory.Refusals> formerOwners;
    private final OwnerCalls<List<Long>> newOwners;

    public NewLeaders(Network network, Supplier<Table> tables) {
        this(network, tables, System::nanoTime, () -> TIMEOUT);
    }

    /** @param timeout for another node's answer, by the system's clock */
    public NewLeaders(Network network, Supplier<Table> tables, LongSupplier nanos, Supplier<Duration> timeout) {
        this.network = network;
        this.tables = tables;
        this.nanos = nanos;
        this.timeout = timeout;
        formerOwners = new OwnerCalls<>(network);
        newOwners = new OwnerCalls<>(network);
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
            var unused = producers.answer(question).thenAccept(answer -> network.send(from, answer));
        } else if (message instanceof Directory.Refusals answer) {
            formerOwners.answered(answer.id(), answer);
        } else if (message instanceof Directory.Ends answer) {
            newOwners.answered(answer.id(), answer.offsets());
        }
    }

    /** For Metadata. Gives the request its {@link KafkaRequest#leaders}. */
    public CompletableFuture<?> findFor(KafkaRequest request) {
        Table table = tables.get();
        List<Move> recent = moves.at(nanos.getAsLong());
        long client = PlainProducers.clientOf(request);
        Function<Move, Partition> now = move -> table.partitionOf(move.range().first());
        // A former owner begins to refuse only when the new one is about to serve, so it is asked second.
        return askEach(
                        recent.stream().filter(move -> !now.apply(move).isSettled()),
                        now.andThen(partition -> partition.owner().node()),
                        this::stillArriving)
                .thenCompose(arriving -> askEach(recent.stream(), Move::from, (node, own) -> stillLeaving(node, own, client))
                        .thenApply(leaving -> Stream.concat(arriving, leaving).map(Move::range).distinct().toList()))
                .thenAccept(withheld -> request.show(new ShownLeaders(request.home(), withheld)));
    }

    /** The nodes of the newest moves are asked, unless they have been evicted. */
    private CompletableFuture<Stream<Move>> askEach(
            Stream<Move> some,
            Function<Move, Integer> nodeOf,
            BiFunction<Member, List<Move>, CompletableFuture<List<Move>>> ask) {
        List<CompletableFuture<List<Move>>> answers = some.collect(Collectors.groupingBy(nodeOf, LinkedHashMap::new, Collectors.toList())).entrySet().stream()
                .flatMap(ofNode -> Stream.ofNullable(tables.get().member(ofNode.getKey()))
                        .filter(node -> node.live() && node.info().newestFormatLevel() >= FormatLevel.SIXTH)
                        .map(node -> ask.apply(node, ofNode.getValue())))
                .limit(NODES_ASKED)
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(all -> answers.stream().flatMap(each -> each.join().stream()));
    }

    private CompletableFuture<List<Move>> stillLeaving(Member former, List<Move> own, long client) {
        List<HashRange> ranges = own.stream().map(Move::range).distinct().toList();
        return formerOwners
                .ask(former, id -> new Directory.AskRefusals(id, client, ranges), timeout.get())
                .thenApply(answer -> answer.orElse(new Directory.Refusals(0, List.of(), true)))
                .thenApply(refusals -> own.stream()
                        .filter(move -> refusals.recent().contains(move.range()) || (refusals.isBehind() && isYoung(move)))
                        .toList());
    }

    /** A node that serves a range says of any hash in it whether there is such a topic. */
    private CompletableFuture<List<Move>> stillArriving(Member owner, List<Move> own) {
        List<PartitionRef> samples = own.stream()
                .map(move -> PartitionRef.identified(new TopicId(move.range().first(), TopicId.NO_LIFE), 0))
                .toList();
        return newOwners
                .ask(owner, id -> new Directory.ReadEnds(id, samples), timeout.get())
                .thenApply(answer -> IntStream.range(0, own.size())
                        .filter(i -> answer.map(ends -> ends.get(i) == Directory.Ends.NOT_OWNER)
                                .orElse(isYoung(own.get(i))))
                        .mapToObj(own::get)
                        .toList());
    }

    private boolean isYoung(Move move) {
        return nanos.getAsLong() - move.atNanos() < LONGEST_DOUBT.toNanos();
    }
}
