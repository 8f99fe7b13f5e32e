package io.cleave.server.kafka.moves;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.hash.Hashing;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.wire.Backlog;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The former owner's side of {@link NewLeaders}: it knows the connections that may carry batches without sequence numbers. Thread-safe. */
final class PlainProducers {
    /** For a refusal to reach its client, and for what that sent before it heard to arrive here. */
    private static final Duration ROUND_TRIP = Duration.ofMillis(200);

    private static final Duration PATIENCE = Duration.ofMillis(200);

    private final Multimap<Long, Backlog> connections = HashMultimap.create();

    /** Clients that can't be told apart only wait for each other. */
    static long clientOf(KafkaRequest request) {
        return Hashing.murmur3_128()
                .hashUnencodedChars(
                        request.access().principalName() + " " + request.clientHost() + " " + request.clientId())
                .asLong();
    }

    /** Returns what to run when the connection has ended. */
    synchronized Runnable connected(KafkaRequest any) {
        long client = clientOf(any);
        Backlog backlog = new Backlog(any);
        connections.put(client, backlog);
        return () -> remove(client, backlog);
    }

    CompletableFuture<Directory.Refusals> answer(Directory.AskRefusals question) {
        Set<HashRange> recent = ConcurrentHashMap.newKeySet();
        AtomicBoolean isBehind = new AtomicBoolean();
        return CompletableFuture.allOf(connectionsOf(question.client()).stream()
                        .map(backlog -> backlog.isWorkedOffWithin(PATIENCE).thenAccept(isDone -> {
                            isBehind.compareAndSet(false, !isDone && backlog.hasCarriedPlainBatches());
                            recent.addAll(recentAmong(question.ranges(), backlog, isDone));
                        }))
                        .toArray(CompletableFuture[]::new))
                .thenApply(all -> new Directory.Refusals(question.id(), List.copyOf(recent), isBehind.get()));
    }

    /** In a backlog, one range's batches may lie far apart. */
    private static List<HashRange> recentAmong(List<HashRange> ranges, Backlog backlog, boolean isWorkedOff) {
        Duration lately = isWorkedOff ? ROUND_TRIP : NewLeaders.LONGEST_DOUBT;
        return ranges.stream()
                .filter(range -> backlog.hasHadARefusal(range, lately))
                .toList();
    }

    private synchronized List<Backlog> connectionsOf(long client) {
        return List.copyOf(connections.get(client));
    }

    private synchronized void remove(long client, Backlog backlog) {
        connections.remove(client, backlog);
    }
}
