package io.cleave.core.quota;

import io.cleave.core.Clock;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/** A table with some nodes and one token, a quota server, and a network that loses, delays and repeats messages. */
final class QuotaCluster implements Clock {
    static final String TOKEN = "tenant";
    private static final Address LEADER = new Address("leader", 0);

    private record Delivery(long atNanos, Runnable action) {}

    final Random random;
    Table table;
    final Map<Address, Consumer<Quotas>> nodes = new HashMap<>();
    double loss;
    boolean tokenHasEnded;
    private QuotaServer server;
    private final List<Delivery> inFlight = new ArrayList<>();
    private long nanos = 1;

    QuotaCluster(int size, Quota quota, long seed) {
        random = new Random(seed);
        List<Change> changes = new ArrayList<>();
        changes.add(new Change.Seed("quotas", 1));
        changes.add(new Change.Lead(new Leader(1, "", LEADER, LEADER)));
        changes.add(new Change.PutToken(
                new Token(TOKEN, Right.CLIENT, "0".repeat(64), Scope.under("t."), quota, false, false)));
        for (int id = 0; id < size; id++) {
            NodeInfo info = new NodeInfo(id, "", addressOf(id), addressOf(id), addressOf(id));
            changes.add(new Change.PutMember(new Member(info, 0, new Incarnation(id, 1), true, false)));
        }
        table = Table.UNSEEDED.apply(new Commit(1, 1, 1, 1, 0, "", "", changes));
        replaceServer();
    }

    static Address addressOf(int node) {
        return new Address("node", node);
    }

    void put(List<Partition> partitions) {
        List<Change> changes =
                partitions.stream().<Change>map(Change.PutPartition::new).toList();
        table = table.apply(new Commit(table.version() + 1, table.ringVersion() + 1, 1, 1, 0, "", "", changes));
    }

    void replaceServer() {
        server = new QuotaServer(
                (to, message) -> carry(() -> nodes.getOrDefault(to, lost -> {}).accept((Quotas) message)),
                this,
                token -> tokenHasEnded);
    }

    Network networkOf(int node) {
        return (to, message) -> carry(() -> server.receive(addressOf(node), (Quotas) message, table));
    }

    void advanceMillis(int millis) {
        nanos += millis * 1_000_000L;
        List<Delivery> due =
                inFlight.stream().filter(each -> each.atNanos() <= nanos).toList();
        inFlight.removeAll(due);
        due.forEach(each -> each.action().run());
    }

    private void carry(Runnable action) {
        for (int copies = random.nextDouble() < loss / 2 ? 2 : 1; copies > 0; copies--) {
            if (random.nextDouble() >= loss) {
                inFlight.add(new Delivery(nanos + random.nextInt(loss > 0 ? 700_000_000 : 5_000_000), action));
            }
        }
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return nanos / 1_000_000;
    }
}
