package io.cleave.core.protocol;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.util.ArrayList;
import java.util.List;

/** How appends get from a relay to the hot owner that named it, and how the answers come back. */
public sealed interface Relayed extends Message {
    /**
     * Says when an owner last recommended relays to a client. A relay can delay a request for any time, and this lets the
     * owner tell how old it is by its own clock.
     *
     * @param ownerLog the log of the owner's incarnation
     */
    record Ticket(long ownerLog, long issuedAtNanos) {}

    /**
     * The nodes through which clients should send an owner their appends. With none, they should come directly.
     *
     * @param destinations tickets of the nodes that are taking topics over from this owner. With one, a client can follow its
     *     topics through the same relay, instead of sending a cold destination its first appends directly.
     * @param hot the partitions that have most of the owner's load. If they have a queue, a client sends to its others another way.
     */
    record Advice(List<Integer> relays, Ticket ticket, List<Ticket> destinations, List<HashRange> hot) {
        public static final Advice DIRECT = new Advice(List.of(), new Ticket(0, 0));

        public Advice(List<Integer> relays, Ticket ticket) {
            this(relays, ticket, List.of(), List.of());
        }
    }

    /** One client's request. It keeps the versions that the client named, so the owner judges it as if it had come directly. */
    record Request(long ringVersion, long routeVersion, Ticket ticket, List<Append> appends) {
        public Request(long ringVersion, Ticket ticket, List<Append> appends) {
            this(ringVersion, ringVersion, ticket, appends);
        }
    }

    /**
     * @param sender a random number for this run of the relay's process
     * @param sequence rises with each message of that sender
     * @param echoNanos the {@link Answers#sentAtNanos} of an earlier answer plus the time since the relay read that, or 0. The
     *     owner's clock is ahead of it by a round trip.
     */
    record Requests(long sender, long sequence, List<Request> requests, long echoNanos) implements Relayed {
        public Requests(long sender, long sequence, List<Request> requests) {
            this(sender, sequence, requests, 0);
        }

        public List<Append> appends() {
            List<Append> all = new ArrayList<>(requests.size());
            requests.forEach(request -> all.addAll(request.appends()));
            return all;
        }
    }

    /**
     * @param results one for each append of each request, in order
     * @param rings for the clients that were refused and have an older ring than the owner's, one for each such version
     * @param sentAtNanos by the owner's clock, or 0
     */
    record Answers(
            long sender, long sequence, List<Appended> results, List<RingUpdate> rings, Advice advice, long sentAtNanos)
            implements Relayed {}
}
