package io.cleave.server.listing;

import io.cleave.core.group.GroupLag;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.GroupListView;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Gathers every owner's latest measurement of its consumer groups. Thread-safe. */
public final class GroupLister {
    /** A node answers from memory, so one that takes longer is left out. */
    private static final Duration TIMEOUT = Duration.ofMillis(500);

    private final Supplier<Table> tables;
    private final OwnerCalls<Directory.Lags> calls;

    public GroupLister(Network network, Supplier<Table> tables) {
        calls = new OwnerCalls<>(network);
        this.tables = tables;
    }

    /** Blocks for the timeout at most. */
    public GroupListView furthestBehind(int limit) {
        Table table = tables.get();
        Map<Integer, CompletableFuture<Optional<Directory.Lags>>> answers = new TreeMap<>();
        table.partitions()
                .forEach(partition -> answers.computeIfAbsent(
                        partition.owner().node(),
                        node -> calls.ask(table.member(node), id -> new Directory.ListLags(id, limit), TIMEOUT)));
        List<Directory.Lags> measured = new ArrayList<>();
        List<Integer> missing = new ArrayList<>();
        answers.forEach((node, answer) -> answer.join().ifPresentOrElse(measured::add, () -> missing.add(node)));
        return merge(measured, missing, limit);
    }

    public void receive(Address from, Directory.Lags lags) {
        calls.answered(lags.id(), lags);
    }

    /** A group that has just moved may be in two measurements, and the newer one counts. */
    static GroupListView merge(List<Directory.Lags> measured, List<Integer> missing, int limit) {
        Map<String, GroupLag> groups = new HashMap<>();
        measured.stream()
                .sorted(Comparator.comparingLong(Directory.Lags::ageMs))
                .flatMap(lags -> lags.furthestBehind().stream())
                .forEach(group -> groups.putIfAbsent(group.id(), group));
        return new GroupListView(
                groups.values().stream()
                        .sorted(GroupLag.FURTHEST_BEHIND)
                        .limit(limit)
                        .toList(),
                measured.stream().mapToInt(Directory.Lags::total).sum(),
                measured.stream().mapToLong(Directory.Lags::ageMs).max().orElse(0),
                missing);
    }
}
