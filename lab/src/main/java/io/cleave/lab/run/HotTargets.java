package io.cleave.lab.run;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.fault.RoleAssignment.Hot;
import io.cleave.lab.traffic.Heat;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Target;
import io.cleave.server.admin.api.Json;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.store.StoreSession;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;

/**
 * Finds the nodes that the hot_ targets stand for. Only a part that carries load can tell, so in a run across machines the
 * one that operates leaves its choice in the store, beside the cluster's root, and the others read it there.
 */
final class HotTargets {
    private final StoreSession store;
    private final Supplier<Heat> heat;
    private final PartRole duty;

    HotTargets(StoreSession store, Supplier<Heat> heat, PartRole duty) {
        this.store = store;
        this.heat = heat;
        this.duty = duty;
    }

    /**
     * Without the action's targets if they can't be told just now.
     *
     * @param key the event's, the same in every part
     */
    Hot find(Action action, Table table, String key, long seed) throws InterruptedException {
        List<Target> wanted = action.targets().stream().filter(Target::isHot).toList();
        if (wanted.isEmpty()) {
            return Hot.NONE;
        }
        try {
            if (!duty.operates()) {
                return Json.read(store.current().getData("/" + key, false, null), Hot.class);
            }
            Optional<Partition> busiest = heat.get().busiest(table, HashRange.ALL);
            if (busiest.isEmpty() || busiest.get().owner().equals(Incarnation.NONE)) {
                return Hot.NONE;
            }
            Hot hot = around(busiest.get().owner(), wanted, table, seed);
            if (!duty.alone()) {
                publish("/" + key, Json.write(hot).getBytes(StandardCharsets.UTF_8));
            }
            return hot;
        } catch (KeeperException | ExecutionException | TimeoutException notYet) {
            return Hot.NONE;
        }
    }

    /** If no other machine has the part, as when the owner needs no relays, one that could get it stands in. */
    private Hot around(Incarnation owner, List<Target> wanted, Table table, long seed)
            throws InterruptedException, ExecutionException, TimeoutException {
        String own = Objects.requireNonNull(table.member(owner.node())).info().machine();
        List<Integer> others = table.members().stream()
                .filter(member -> member.live() && !member.info().machine().equals(own))
                .map(Member::id)
                .toList();
        Map<Target, Integer> nodes = new EnumMap<>(Target.class);
        StringBuilder note = new StringBuilder();
        for (Target target : wanted) {
            if (target == Target.HOT_OWNER || target == Target.HOT_MACHINE) {
                nodes.put(target, owner.node());
                continue;
            }
            List<Integer> playing =
                    target == Target.HOT_COPY ? copiesOf(owner) : heat.get().relaysOf(owner.node());
            List<Integer> from = others.stream().filter(playing::contains).toList();
            if (from.isEmpty()) {
                from = others;
                note.append("; a stand-in, since no machine was known to be a ").append(target);
            }
            if (!from.isEmpty()) {
                nodes.put(target, from.get(new SplittableRandom(seed).nextInt(from.size())));
            }
        }
        return new Hot(nodes, note.toString());
    }

    /** None with the BookKeeper engine, whose ensembles the store's chains don't name. */
    private List<Integer> copiesOf(Incarnation owner)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Ledger> ledgers = ChainStore.ofUncheckedStore(store)
                .read(owner.logId())
                .get(1, TimeUnit.SECONDS)
                .ledgers();
        return ledgers.isEmpty() ? List.of() : ledgers.get(ledgers.size() - 1).nodes();
    }

    private void publish(String path, byte[] choice) throws KeeperException, InterruptedException {
        try {
            store.current().create(path, choice, store.acl(), CreateMode.PERSISTENT);
        } catch (KeeperException.NodeExistsException chosenBefore) {
            store.current().setData(path, choice, -1);
        }
    }
}
