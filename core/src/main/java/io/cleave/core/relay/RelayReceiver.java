package io.cleave.core.relay;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An owner's side: it submits each relayed request as if its client had sent it, and answers a message as a whole.
 *
 * <p>A relay that was paused may deliver a request long after its client has given up and sent it another way. The
 * producer's numbering makes such a late copy harmless, unless the topic has lost that numbering in the meantime. So
 * this turns away what is old enough for the producer to be forgotten, and a first batch that a deletion has overtaken.
 */
public final class RelayReceiver {
    /** What it needs of the node. */
    public interface Owner {
        Optional<Incarnation> incarnation();

        Table table();

        Relayed.Advice advice();

        void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer);
    }

    private static final long TICKET_LIFE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int MAX_UNANSWERED_BYTES = 32 << 20;
    private static final int BEHIND_BYTES = 1 << 20;

    private record Heard(long sequence, long atNanos) {}

    private final Network network;
    private final Clock clock;
    private final Owner owner;
    // Both are oldest first, and need to last no longer than a ticket does.
    private final Map<Long, Heard> newestBySender = new LinkedHashMap<>();
    private final Map<Long, Long> deletedAtByHash = new LinkedHashMap<>();
    private long unansweredBytes;
    private @Nullable RingUpdate lastUpdate;

    public RelayReceiver(Network network, Clock clock, Owner owner) {
        this.network = network;
        this.clock = clock;
        this.owner = owner;
    }

    /** Call before the topic is deleted, or might be. */
    public void deleting(long hash) {
        putLast(deletedAtByHash, hash, clock.nanos(), Long::longValue);
    }

    public boolean isBehind() {
        return unansweredBytes >= BEHIND_BYTES;
    }

    public void receive(Address relay, Relayed.Requests message) {
        Heard newest = newestBySender.get(message.sender());
        if (newest != null && message.sequence() <= newest.sequence()) {
            // A repeat could be refused although the first was stored, and the client would believe the refusal.
            return;
        }
        putLast(newestBySender, message.sender(), new Heard(message.sequence(), clock.nanos()), Heard::atNanos);
        Reply reply = new Reply(relay, message);
        for (int place = 0; place < message.requests().size(); place++) {
            submit(message.requests().get(place), reply.answerAt(place));
        }
    }

    private void submit(Relayed.Request request, Consumer<List<Appended>> answer) {
        List<Append> appends = request.appends();
        if (!isCurrent(request.ticket())) {
            // An earlier run of this process may have had the same message.
            answer.accept(Collections.nCopies(appends.size(), Appended.without(Outcome.UNKNOWN)));
        } else if (unansweredBytes >= MAX_UNANSWERED_BYTES || isOvertakenByDeletion(request)) {
            answer.accept(Collections.nCopies(appends.size(), Appended.without(Outcome.NOT_OWNER)));
        } else {
            int bytes = Append.bytesOf(appends);
            unansweredBytes += bytes;
            owner.append(request.routeVersion(), appends, results -> {
                unansweredBytes -= bytes;
                answer.accept(results);
            });
        }
    }

    private boolean isCurrent(Relayed.Ticket ticket) {
        long age = clock.nanos() - ticket.issuedAtNanos();
        return age >= 0
                && age < TICKET_LIFE_NANOS
                && owner.incarnation()
                        .filter(self -> self.logId() == ticket.ownerLog())
                        .isPresent();
    }

    private boolean isOvertakenByDeletion(Relayed.Request request) {
        for (Append append : request.appends()) {
            Long deletedAt = append.isFirst() ? deletedAtByHash.get(append.hash()) : null;
            if (deletedAt != null && deletedAt - request.ticket().issuedAtNanos() >= 0) {
                return true;
            }
        }
        return false;
    }

    /** At a cutover every relay's clients need the same update, and making it walks the whole ring. */
    private RingUpdate ringSince(long version, Table table) {
        if (lastUpdate == null || lastUpdate.since() != version || lastUpdate.version() != table.ringVersion()) {
            lastUpdate = table.ringSince(version);
        }
        return lastUpdate;
    }

    private <V> void putLast(Map<Long, V> map, long key, V value, ToLongFunction<V> timeOf) {
        map.remove(key);
        map.put(key, value);
        Iterator<V> oldest = map.values().iterator();
        while (timeOf.applyAsLong(value) - timeOf.applyAsLong(oldest.next()) > TICKET_LIFE_NANOS) {
            oldest.remove();
        }
    }

    /** Collects the results of one message's requests, which may come in any order. */
    private final class Reply {
        private final Address relay;
        private final Relayed.Requests message;
        private final List<List<Appended>> results;
        private int missing;

        Reply(Address relay, Relayed.Requests message) {
            this.relay = relay;
            this.message = message;
            missing = message.requests().size();
            results = new ArrayList<>(Collections.nCopies(missing, List.of()));
        }

        Consumer<List<Appended>> answerAt(int place) {
            return answered -> {
                results.set(place, answered);
                if (--missing == 0) {
                    send();
                }
            };
        }

        private void send() {
            List<Appended> all = new ArrayList<>();
            Set<Long> refusedRings = new TreeSet<>();
            for (int place = 0; place < results.size(); place++) {
                for (Appended result : results.get(place)) {
                    all.add(result);
                    if (result.outcome() != Outcome.OK) {
                        refusedRings.add(message.requests().get(place).ringVersion());
                    }
                }
            }
            Table table = owner.table();
            List<RingUpdate> rings = refusedRings.stream()
                    .filter(version -> version < table.ringVersion())
                    .map(version -> ringSince(version, table))
                    .toList();
            network.send(
                    relay,
                    new Relayed.Answers(
                            message.sender(), message.sequence(), all, rings, owner.advice(), clock.nanos()));
        }
    }
}
