package io.cleave.server.coordinator;

import io.cleave.core.Bugs;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.table.Zones;
import io.cleave.server.peer.MachineProbes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the lease holder's whole machine has gone silent, so that the lease needn't be waited for. What is sent to
 * a frozen process is still acknowledged by its kernel, so a holder that only stalls keeps its whole lease.
 *
 * <p>Two signs are needed: a connection that was open has timed out, and a new one gets no answer while another machine's
 * does. A candidate that never reached the holder has no first sign, so two that are cut off from each other don't take the
 * lease back and forth. A mistake is safe, since the new fence stops the old holder.
 *
 * <p>A few machines of each zone are asked, and a zone in which none answers is taken to have gone with the holder.
 * In that case the first sign is enough before the connection has timed out.
 */
final class LostHolderDetector {
    private static final Logger LOG = LoggerFactory.getLogger(LostHolderDetector.class);
    private static final int WITNESSES_IN_A_ZONE = 3;

    /** If one whole zone is silent by then and everybody else has answered, the connections' timeouts aren't waited for. */
    private static final long ZONE_PATIENCE_MS = 100;

    /** With that patience, the second after which nodes are evicted. The connection's own timeout comes half a second later. */
    private static final Duration ZONE_SILENCE = Duration.ofMillis(900);

    private record Loss(long fence, List<Address> silentPeers) {}

    private final MachineProbes peers;
    private final Supplier<Table> tables;
    private final LongConsumer ifLost;
    private volatile Loss last = new Loss(0, List.of());

    /** @param ifLost takes the lost holder's fence */
    LostHolderDetector(MachineProbes peers, Supplier<Table> tables, LongConsumer ifLost) {
        this.peers = peers;
        this.tables = tables;
        this.ifLost = ifLost;
    }

    /** To be called several times a second, by a process that also keeps sending to the holder. */
    void watch() {
        Table table = tables.get();
        Leader holder = table.leader();
        if (holder.fence() > 0) {
            peers.watch(holder.peer(), () -> askAround(holder.peer(), false));
            if (Zones.canSpareOne(table)) {
                peers.ifSilentFor(holder.peer(), ZONE_SILENCE, () -> askAround(holder.peer(), true));
            }
        }
    }

    /** The nodes that fell silent along with the holder of this fence. */
    List<Address> lostWith(long fence) {
        Loss loss = last;
        return loss.fence() == fence ? loss.silentPeers() : List.of();
    }

    private void askAround(Address peer, boolean onlyWithItsZone) {
        Table table = tables.get();
        Leader holder = table.leader();
        if (!holder.peer().equals(peer)) {
            return;
        }
        Set<String> machines = table.members().stream()
                .map(Member::info)
                .filter(node -> node.peer().host().equals(peer.host()))
                .map(NodeInfo::machine)
                .collect(Collectors.toSet());
        List<Address> beside = new ArrayList<>(List.of(peer));
        List<NodeInfo> elsewhere = new ArrayList<>();
        for (Member member : table.members()) {
            Address node = member.info().peer();
            if (member.live()
                    && !node.equals(peer)
                    && !node.host().equals(peers.self().host())) {
                if (machines.contains(member.info().machine())) {
                    beside.add(node);
                } else {
                    elsewhere.add(member.info());
                }
            }
        }
        List<NodeInfo> witnesses = witnessesAmong(elsewhere);
        Map<Address, CompletableFuture<Boolean>> answers = new HashMap<>();
        Stream.concat(beside.stream(), witnesses.stream().map(NodeInfo::peer))
                .forEach(address -> answers.put(address, peers.machineAnswers(address)));
        SilentParty party = new SilentParty(
                beside,
                witnesses,
                elsewhere,
                address -> Objects.requireNonNull(answers.get(address)).getNow(false));
        CompletableFuture<Void> settled =
                CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new));
        CompletableFuture.delayedExecutor(ZONE_PATIENCE_MS, TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (party.isJustOneZone()) {
                        settled.complete(null);
                    }
                });
        var unused = settled.thenRun(() -> {
                    List<Address> silent = party.peers();
                    if (silent.contains(peer)
                            && (onlyWithItsZone ? party.isJustOneZone() : party.anyWitnessAnswers())
                            && !isEvicted()) {
                        LOG.info("the machine that held the lease with fence {} doesn't answer", holder.fence());
                        last = new Loss(holder.fence(), silent);
                        ifLost.accept(holder.fence());
                    }
                })
                .exceptionally(Bugs::report);
    }

    private static List<NodeInfo> witnessesAmong(List<NodeInfo> nodes) {
        List<NodeInfo> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled);
        Set<String> machines = new HashSet<>();
        Map<String, Integer> byZone = new HashMap<>();
        shuffled.removeIf(node ->
                !machines.add(node.machine()) || byZone.merge(node.zone(), 1, Integer::sum) > WITNESSES_IN_A_ZONE);
        return shuffled;
    }

    /** If the holder has evicted this process's node meanwhile, the holder is at work and it is this one that is cut off. */
    private boolean isEvicted() {
        return tables.get().members().stream()
                .anyMatch(member -> !member.live() && member.info().peer().equals(peers.self()));
    }
}
