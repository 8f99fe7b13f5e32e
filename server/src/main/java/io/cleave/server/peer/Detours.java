package io.cleave.server.peer;

import io.cleave.core.Clock;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Takes questions about topics and groups round a cut between two nodes, which evicts neither. Once a node has left a question
 * unanswered, a copy of each later one goes by way of a third node, until a direct answer comes. Only questions that change nothing
 * are copied, so a second arrival does no harm. Thread-safe.
 */
public final class Detours implements Network {
    static final Duration SILENCE = Duration.ofMillis(500);

    /** Longer than an answer takes. */
    private static final Duration ANSWERS_FOLLOW = Duration.ofSeconds(3);

    private final int self;
    private final Network direct;
    private final Clock clock;
    private final Supplier<Table> tables;
    private final List<BiConsumer<Address, Directory>> handlers = new CopyOnWriteArrayList<>();
    private final Map<Address, Long> unansweredSinceNanos = new ConcurrentHashMap<>();
    private final Map<Address, Long> askedByDetourAtNanos = new ConcurrentHashMap<>();

    public Detours(int self, Network direct, Clock clock, Supplier<Table> tables) {
        this.self = self;
        this.direct = direct;
        this.clock = clock;
        this.tables = tables;
    }

    /** The handler gets the direct messages too. */
    public void on(BiConsumer<Address, Directory> handler) {
        handlers.add(handler);
    }

    @Override
    public void send(Address to, Message message) {
        long now = clock.nanos();
        boolean isCopied = isQuestion(message)
                ? now - unansweredSinceNanos.computeIfAbsent(to, absent -> now) >= SILENCE.toNanos()
                : isAnswer(message) && hasAskedByDetour(to, now);
        direct.send(to, message);
        if (isCopied) {
            sendCopy(to, message);
        }
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.Detour detour) {
            take(detour);
            return;
        }
        if (isAnswer(message)) {
            unansweredSinceNanos.remove(from);
        }
        handlers.forEach(handler -> handler.accept(from, message));
    }

    private boolean hasAskedByDetour(Address node, long nowNanos) {
        return askedByDetourAtNanos.computeIfPresent(
                        node, (same, then) -> nowNanos - then < ANSWERS_FOLLOW.toNanos() ? then : null)
                != null;
    }

    private void sendCopy(Address to, Message message) {
        List<Member> others = tables.get().members().stream()
                .filter(member -> member.live() && member.id() != self)
                .toList();
        List<Address> ways = others.stream()
                .map(member -> member.info().peer())
                .filter(way -> !way.equals(to) && !isSilent(way))
                .toList();
        others.stream()
                .filter(member -> member.info().peer().equals(to) && !ways.isEmpty())
                .forEach(destination -> direct.send(
                        ways.get(ThreadLocalRandom.current().nextInt(ways.size())),
                        new Directory.Detour(self, destination.id(), Formats.MESSAGE.encode(message))));
    }

    private boolean isSilent(Address node) {
        Long since = unansweredSinceNanos.get(node);
        return since != null && clock.nanos() - since >= SILENCE.toNanos();
    }

    private void take(Directory.Detour detour) {
        Table table = tables.get();
        Member origin = table.member(detour.origin());
        Member destination = table.member(detour.destination());
        if (origin == null || destination == null) {
            return;
        }
        if (destination.id() != self) {
            direct.send(destination.info().peer(), detour);
            return;
        }
        Message message;
        try {
            message = Formats.MESSAGE.decode(detour.message());
        } catch (MalformedException ofALaterRelease) {
            // Its direct copy would be dropped too.
            return;
        }
        if (isQuestion(message)) {
            askedByDetourAtNanos.put(origin.info().peer(), clock.nanos());
        }
        if (isQuestion(message) || isAnswer(message)) {
            handlers.forEach(handler -> handler.accept(origin.info().peer(), (Directory) message));
        }
    }

    private static boolean isQuestion(Message message) {
        return (message instanceof Directory.Manage manage
                        && manage.orders().stream().allMatch(Detours::onlyLooks))
                || message instanceof Directory.ListGroups
                || message instanceof Directory.WillYouList
                || message instanceof Directory.PassedDescribe;
    }

    /** One that names its asker is a step of a change. */
    private static boolean onlyLooks(TopicOrder order) {
        return order.asker() == null
                && (order.action() == TopicAction.CHECK
                        || (order.action() == TopicAction.CREATE && order.token() == TopicOrder.WANTS_TICKET));
    }

    private static boolean isAnswer(Message message) {
        return message instanceof Directory.Managed
                || message instanceof Directory.GroupsListed
                || message instanceof Directory.ListPromised
                || message instanceof Directory.Described;
    }
}
