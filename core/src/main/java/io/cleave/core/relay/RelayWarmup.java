package io.cleave.core.relay;

import io.cleave.core.Clock;
import io.cleave.core.format.Formats;
import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Relays some make-believe appends in memory. A split's destination gets thousands of relayed appends a second from one
 * moment to the next, and they would all wait while the JVM loaded and interpreted this code.
 */
public final class RelayWarmup implements Clock, RelayReceiver.Owner {
    private static final int MESSAGES = 2000;
    private static final int REQUESTS_PER_MESSAGE = 8;
    private static final int MESSAGES_PER_CUTOVER = 50;
    private static final int NODES = 64;
    private static final int PARTITIONS = 1024;

    private final Incarnation owner = new Incarnation(0, 1);
    private final Address address = new Address("warm-up", 1);
    private final Table table = seededTable();
    private final RelaySender sender = new RelaySender(this::deliver, this, 1, Integer.MAX_VALUE, new LatencyTotal());
    private final RelayReceiver receiver = new RelayReceiver(this::deliver, this, this);
    private final Queue<Message> inFlight = new ArrayDeque<>();
    private RelayAdvisor advisor = new RelayAdvisor(1, 0);
    private long nanos;
    private int answered;

    private RelayWarmup() {}

    /** Returns whether every request was answered. */
    public static boolean run() {
        RelayWarmup warmup = new RelayWarmup();
        for (int message = 0; message < MESSAGES; message++) {
            if (message % MESSAGES_PER_CUTOVER == 0) {
                warmup.cutOver();
            }
            warmup.roundTrip();
        }
        return warmup.answered == MESSAGES * REQUESTS_PER_MESSAGE;
    }

    static Table seededTable() {
        List<Change> changes = new ArrayList<>(List.of(new Change.Seed("warm-up", PARTITIONS)));
        for (int node = 0; node < NODES; node++) {
            Address own = new Address("warm-up", node);
            NodeInfo info = new NodeInfo(node, "machine-" + node, own, own, own);
            changes.add(new Change.PutMember(new Member(info, 0, new Incarnation(node, 1), true, false)));
        }
        return Table.UNSEEDED.apply(new Commit(1, 1, 0, 0, 0, "", "", changes));
    }

    /** What happens once in a split: a destination chooses relays, and every node, the relays too, walks the new ring. */
    private void cutOver() {
        advisor = new RelayAdvisor(1, nanos);
        table.partitionsConcerning(owner.node());
        table.ringSince(table.ringVersion());
    }

    private void roundTrip() {
        nanos += RelaySender.LINGER_NANOS;
        for (int i = 0; i < REQUESTS_PER_MESSAGE; i++) {
            Append append = new Append("topic", i, i, 0, i, 1, nanos, ByteBuffer.allocate(64));
            sender.add(
                    new Relayed.Request(1, new Relayed.Ticket(owner.logId(), nanos), List.of(append)),
                    table,
                    answer -> answered++);
        }
        sender.step();
        while (!inFlight.isEmpty()) {
            Message message = inFlight.remove();
            if (message instanceof Relayed.Requests requests) {
                advisor.relayHeard(address, requests, nanos, table, owner);
                advisor.destinationHeard(owner, nanos, nanos);
                receiver.receive(address, requests);
            } else {
                sender.receive((Relayed.Answers) message);
            }
        }
        advisor.tick(nanos, table, owner);
    }

    private void deliver(Address to, Message message) {
        inFlight.add(Formats.MESSAGE.decode(Formats.MESSAGE.encode(message)));
    }

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        advisor.count(appends);
        answer.accept(new ArrayList<>(List.of(
                answered % 1000 == 0 ? Appended.without(Outcome.NOT_OWNER) : new Appended(Outcome.OK, answered))));
    }

    @Override
    public Optional<Incarnation> incarnation() {
        return Optional.of(owner);
    }

    @Override
    public Table table() {
        return table;
    }

    @Override
    public Relayed.Advice advice() {
        return advisor.advice();
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
