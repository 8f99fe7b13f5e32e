package io.cleave.core.relay;

import io.cleave.core.Clock;
import io.cleave.core.metrics.LatencyTotal;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A relay's side: it gathers clients' requests for each owner, and hands the owner's answers back.
 *
 * <p>An owner that falls behind is sent only as much as it answers, and the rest waits here in order. Giving up on it would have
 * every client send it the same appends again.
 */
public final class RelaySender {
    /** The least time between two messages to one owner. A request after a quiet spell doesn't wait. */
    public static final long LINGER_NANOS = Duration.ofMillis(2).toNanos();

    private static final long MAX_GAP_NANOS = Duration.ofMillis(10).toNanos();

    /** For the oldest unanswered message, from when it became the oldest. Clients then try another way. */
    private static final long TIMEOUT_NANOS = Duration.ofMillis(600).toNanos();

    /** An owner that is behind has longer stalls too. It gets this many round trips on top, up to the limit. */
    private static final int ROUND_TRIPS_OF_GRACE = 4;

    private static final long MAX_GRACE_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int FULL_MESSAGE_BYTES = 128 << 10;
    /** So many full ones from each of twelve relays fit into what a {@link RelayReceiver} accepts. */
    private static final int MAX_UNANSWERED_MESSAGES = 16;
    /** What the relay spends on a request besides its batches. */
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private static final long NO_ANSWER = Long.MAX_VALUE;

    private record Pending(Relayed.Request request, Consumer<Relaying.Answer> answer) {}

    /** Requests that travel in one message. */
    private static final class Bundle {
        final List<Pending> pending = new ArrayList<>();
        int bytes;
        long sentAtNanos;

        /** Over its requests. It may wrap round, which the difference from another such sum doesn't mind. */
        long sumOfArrivalNanos;
    }

    /** All that waits for one owner. */
    private static final class Line {
        final Address owner;
        final Deque<Bundle> unsent = new ArrayDeque<>();
        final NavigableMap<Long, Bundle> unansweredBySequence = new TreeMap<>();
        long nextMessageAtNanos;
        long answeredAtNanos;
        long overdueAtNanos;

        /** The owner's clock less this one, by the slowest of the answers that have been read since the last message left. */
        long clockAheadNanos = NO_ANSWER;

        Line(Address owner, long nowNanos) {
            this.owner = owner;
            nextMessageAtNanos = nowNanos;
        }

        boolean hasEcho(long nowNanos) {
            return clockAheadNanos != NO_ANSWER && nowNanos - answeredAtNanos < TIMEOUT_NANOS;
        }

        boolean canSend() {
            return !unsent.isEmpty() && unansweredBySequence.size() < MAX_UNANSWERED_MESSAGES;
        }
    }

    private final Network network;
    private final Clock clock;
    private final long sender;
    private final int maxPendingBytes;
    private final Map<Incarnation, Line> lines = new LinkedHashMap<>();
    private final LatencyTotal waits;
    private long tableVersion;
    private long sequence;
    private int pendingBytes;

    /**
     * @param sender a random number
     * @param maxPendingBytes beyond which requests are refused
     * @param waits is told how long requests stay here before they leave
     */
    public RelaySender(Network network, Clock clock, long sender, int maxPendingBytes, LatencyTotal waits) {
        this.waits = waits;
        this.network = network;
        this.clock = clock;
        this.sender = sender;
        this.maxPendingBytes = maxPendingBytes;
    }

    public void add(Relayed.Request request, Table table, Consumer<Relaying.Answer> answer) {
        if (table.version() != tableVersion) {
            tableVersion = table.version();
            stopWaitingForTheEvicted(table);
        }
        Incarnation owner = Incarnation.ofLog(request.ticket().ownerLog());
        if (!table.isLive(owner) || pendingBytes >= maxPendingBytes || !isSafeToRetry(request)) {
            fail(new Pending(request, answer), Outcome.NOT_OWNER);
            return;
        }
        Address address =
                Objects.requireNonNull(table.member(owner.node())).info().peer();
        Line line = lines.computeIfAbsent(owner, absent -> new Line(address, clock.nanos()));
        if (line.unsent.isEmpty() || line.unsent.getLast().bytes >= FULL_MESSAGE_BYTES) {
            line.unsent.add(new Bundle());
        }
        Bundle bundle = line.unsent.getLast();
        int bytes = REQUEST_OVERHEAD_BYTES + Append.bytesOf(request.appends());
        bundle.pending.add(new Pending(request, answer));
        bundle.bytes += bytes;
        bundle.sumOfArrivalNanos += clock.nanos();
        pendingBytes += bytes;
        if (bundle.bytes >= FULL_MESSAGE_BYTES) {
            sendWhatIsDue(line, clock.nanos());
        }
    }

    /** A request for an heir would wait behind theirs, since a connection's answers go in order. */
    private void stopWaitingForTheEvicted(Table table) {
        lines.forEach((owner, line) -> {
            if (!table.isLive(owner)) {
                line.overdueAtNanos = clock.nanos();
            }
        });
    }

    /** The owner can recognise a late copy only by its producer's numbering and its ring version. */
    private static boolean isSafeToRetry(Relayed.Request request) {
        for (Append append : request.appends()) {
            if (append.producer() == Append.NO_PRODUCER) {
                return false;
            }
        }
        return request.ringVersion() > 0;
    }

    /** Sends what is due, gives up on what is overdue, and returns when to be called again. */
    public long step() {
        if (lines.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long now = clock.nanos();
        long wakeAt = Long.MAX_VALUE;
        for (Iterator<Line> each = lines.values().iterator(); each.hasNext(); ) {
            Line line = each.next();
            if (!line.unansweredBySequence.isEmpty() && line.overdueAtNanos <= now) {
                giveUp(line.unansweredBySequence.values(), Outcome.UNKNOWN);
                giveUp(line.unsent, Outcome.NOT_OWNER);
            }
            sendWhatIsDue(line, now);
            if (line.canSend() || line.nextMessageAtNanos > now) {
                wakeAt = Math.min(wakeAt, line.nextMessageAtNanos);
            }
            if (!line.unansweredBySequence.isEmpty()) {
                wakeAt = Math.min(wakeAt, line.overdueAtNanos);
            } else if (line.nextMessageAtNanos <= now && !line.hasEcho(now)) {
                each.remove();
            }
        }
        return wakeAt;
    }

    private void sendWhatIsDue(Line line, long now) {
        while (line.canSend()
                && (line.nextMessageAtNanos <= now || line.unsent.element().bytes >= FULL_MESSAGE_BYTES)) {
            Bundle bundle = line.unsent.remove();
            if (line.unansweredBySequence.isEmpty()) {
                line.overdueAtNanos = now + TIMEOUT_NANOS;
            }
            bundle.sentAtNanos = now;
            int requests = bundle.pending.size();
            waits.record((requests * now - bundle.sumOfArrivalNanos) / requests, requests);
            line.unansweredBySequence.put(++sequence, bundle);
            // An owner that falls behind gets fewer and fuller messages, which is what it needs to catch up.
            line.nextMessageAtNanos = now + Math.min(LINGER_NANOS * line.unansweredBySequence.size(), MAX_GAP_NANOS);
            network.send(
                    line.owner,
                    new Relayed.Requests(
                            sender,
                            sequence,
                            bundle.pending.stream().map(Pending::request).toList(),
                            line.clockAheadNanos == NO_ANSWER ? 0 : now + line.clockAheadNanos));
            line.clockAheadNanos = NO_ANSWER;
        }
    }

    private void giveUp(Collection<Bundle> bundles, Outcome outcome) {
        for (Bundle bundle : bundles) {
            pendingBytes -= bundle.bytes;
            bundle.pending.forEach(pending -> fail(pending, outcome));
        }
        bundles.clear();
    }

    public void receive(Relayed.Answers answers) {
        if (answers.sender() != sender) {
            return;
        }
        for (Line line : lines.values()) {
            Bundle bundle = line.unansweredBySequence.get(answers.sequence());
            if (bundle != null && answers.results().size() == appendsIn(bundle)) {
                long now = clock.nanos();
                if (answers.sentAtNanos() != 0) {
                    line.clockAheadNanos = Math.min(line.clockAheadNanos, answers.sentAtNanos() - now);
                    line.answeredAtNanos = now;
                }
                if (answers.sequence() == line.unansweredBySequence.firstKey()) {
                    long grace = line.unansweredBySequence.size() < MAX_UNANSWERED_MESSAGES
                            ? 0
                            : ROUND_TRIPS_OF_GRACE * (now - bundle.sentAtNanos);
                    line.overdueAtNanos = now + TIMEOUT_NANOS + Math.min(grace, MAX_GRACE_NANOS);
                }
                line.unansweredBySequence.remove(answers.sequence());
                handBack(bundle, answers);
                return;
            }
        }
    }

    private void handBack(Bundle bundle, Relayed.Answers answers) {
        pendingBytes -= bundle.bytes;
        int next = 0;
        for (Pending pending : bundle.pending) {
            Relayed.Request request = pending.request();
            List<Appended> results =
                    answers.results().subList(next, next + request.appends().size());
            next += results.size();
            RingUpdate ring = null;
            for (RingUpdate update : answers.rings()) {
                ring = update.since() == request.ringVersion() ? update : ring;
            }
            pending.answer().accept(new Relaying.Answer(results, ring, answers.advice()));
        }
    }

    private static int appendsIn(Bundle bundle) {
        return bundle.pending.stream()
                .mapToInt(pending -> pending.request().appends().size())
                .sum();
    }

    private static void fail(Pending pending, Outcome outcome) {
        List<Appended> results = Collections.nCopies(pending.request().appends().size(), Appended.without(outcome));
        pending.answer().accept(new Relaying.Answer(results, null, null));
    }
}
