package io.cleave.server.kafka.order;

import com.google.common.collect.Lists;
import io.cleave.core.Bugs;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Exchanges news of clients' changes with nodes of commit 5ad369d, for as long as the format level lets such a node run. Thread-safe.
 *
 * <p>Such a node makes a change to a topic only once all have answered its news, and agree on who is live. News of an edit or of a
 * topic's deletion isn't answered, which has that node keep the {@link UpgradeHold} too.
 *
 * <p>It gets no record of changes with a partition. So it refuses a late change from a gateway's client only if it has been told
 * that the client has gone on over a younger connection. Every node is told that, and the eldest tells those that start later.
 */
public final class FirstLevelNews {
    /** Long enough for a silent node to be evicted. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Executor AFTER_A_GAP = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    /** As many as an old node remembers of each kind. */
    private static final int MAX_KEPT = 65_536;

    private static final int MAX_IN_A_MESSAGE = 4096;
    private static final CompletableFuture<Boolean> HEARD = CompletableFuture.completedFuture(true);

    /** The youngest connection to a gateway that has changed a subject. */
    private static final class Guest {
        final Directory.Guests.Change change;
        final long beganByNanos;

        /** Whether this node has told the old ones. */
        CompletableFuture<Boolean> told = CompletableFuture.completedFuture(false);

        Guest(Directory.Guests.Change change, long asOfNanos) {
            this.change = change;
            beganByNanos = asOfNanos - change.ageNanos();
        }

        Directory.Guests.Change asOf(long nanos) {
            return new Directory.Guests.Change(
                    change.kind(), change.subject(), change.asker(), change.connection(), nanos - beganByNanos);
        }
    }

    private final int self;
    private final Network network;
    private final Supplier<Table> tables;
    private final Map<Long, Telling> open = new ConcurrentHashMap<>();

    /** By subject, with the least recent first. */
    private final Map<Long, Guest> guests = new LinkedHashMap<>();

    private long lastJoin = -1;

    public FirstLevelNews(int self, Network network, Supplier<Table> tables) {
        this.self = self;
        this.network = network;
        this.tables = tables;
    }

    public void receive(Address from, Directory message) {
        if (message instanceof Directory.Told told && !told.editsOrDeletes()) {
            answer(from, told.id(), 0);
        } else if (message instanceof Directory.Guests news) {
            // A delay makes a connection look younger. So news is sent twice, and the prompter copy dates it.
            long lead = (System.nanoTime() - news.sentAtNanos()) | 1;
            if (news.echo() != 0 && isNeeded()) {
                long asOf = news.asOfNanos() + Math.min(lead, news.echo());
                news.changes().forEach(change -> keepIfYoungest(new Guest(change, asOf)));
            }
            answer(from, news.id(), news.echo() == 0 ? lead : 0);
        } else if (message instanceof Directory.Heard heard) {
            Telling telling = open.get(heard.id());
            if (telling != null) {
                telling.answered(heard.echo());
            }
        }
    }

    public synchronized void tableChanged() {
        if (!isNeeded()) {
            guests.clear();
            return;
        }
        long joinedBefore = lastJoin;
        List<Member> others = otherNodes();
        others.forEach(node -> lastJoin = Math.max(lastJoin, joinedAt(node)));
        if (isEldestOfThisBuild()) {
            others.stream().filter(node -> joinedAt(node) > joinedBefore).forEach(this::welcome);
        }
    }

    boolean isNeeded() {
        return tables.get().formatLevel() <= FormatLevel.FIRST;
    }

    /** Says whether every live old node has heard in time that this connection has asked for these changes. */
    synchronized CompletableFuture<Boolean> tell(FirstLevelSubjects subjects, long connection, long beganByNanos) {
        List<Guest> untold = new ArrayList<>();
        List<CompletableFuture<Boolean>> awaited = new ArrayList<>();
        for (long key : subjects.keys) {
            var change = new Directory.Guests.Change(subjects.kind, key, subjects.asker, connection, 0);
            Guest youngest = keepIfYoungest(new Guest(change, beganByNanos));
            if (!youngest.told.isDone()) {
                awaited.add(youngest.told);
            } else if (!youngest.told.join()) {
                untold.add(youngest);
            }
        }
        for (Member node : untold.isEmpty() ? List.<Member>of() : otherNodes()) {
            CompletableFuture<Boolean> heard = tell(node, untold);
            if (UpgradeHold.isOld(node)) {
                awaited.add(heard);
            }
        }
        CompletableFuture<Boolean> all =
                awaited.stream().distinct().reduce(HEARD, (one, other) -> one.thenCombine(other, Boolean::logicalAnd));
        untold.forEach(guest -> guest.told = all);
        return all;
    }

    private CompletableFuture<Boolean> tell(Member node, List<Guest> news) {
        CompletableFuture<Boolean> heard = HEARD;
        for (List<Guest> part : Lists.partition(news, MAX_IN_A_MESSAGE)) {
            heard = heard.thenCompose(
                    soFar -> soFar ? new Telling(node, part).begin() : CompletableFuture.completedFuture(false));
        }
        return heard;
    }

    private synchronized void welcome(Member node) {
        var unused = tell(node, List.copyOf(guests.values()))
                .thenAccept(heard -> {
                    if (!heard) {
                        welcome(node);
                    }
                })
                .exceptionally(Bugs::report);
    }

    private synchronized Guest keepIfYoungest(Guest guest) {
        Guest known = guests.remove(guest.change.subject());
        boolean stays = known != null
                && (known.change.connection() == guest.change.connection() || known.beganByNanos > guest.beganByNanos);
        Guest youngest = known != null && stays ? known : guest;
        guests.put(guest.change.subject(), youngest);
        if (guests.size() > MAX_KEPT) {
            guests.remove(guests.keySet().iterator().next());
        }
        return youngest;
    }

    private boolean isEldestOfThisBuild() {
        return tables.get().members().stream()
                .filter(member -> member.live() && member.info().newestFormatLevel() >= FormatLevel.SIXTH)
                .min(Comparator.comparingLong(FirstLevelNews::joinedAt))
                .filter(eldest -> eldest.id() == self)
                .isPresent();
    }

    private static long joinedAt(Member node) {
        return node.incarnation().joinedAt();
    }

    private List<Member> otherNodes() {
        return tables.get().members().stream()
                .filter(member -> member.live() && member.id() != self)
                .toList();
    }

    private void answer(Address to, long id, long echo) {
        long liveNodes = tables.get().members().stream()
                .filter(Member::live)
                .mapToLong(member -> Sender.hash(member.incarnation().logId()))
                .sum();
        network.send(to, new Directory.Heard(id, self, liveNodes, echo));
    }

    /** One message to one node, which is sent again until that has taken it or has been evicted. */
    private final class Telling {
        private final long id = ThreadLocalRandom.current().nextLong();
        private final long asOfNanos = System.nanoTime();
        private final CompletableFuture<Boolean> heard = new CompletableFuture<>();
        private final Member node;
        private final List<Directory.Guests.Change> changes;
        private volatile long echo;

        Telling(Member node, List<Guest> news) {
            this.node = node;
            changes = news.stream().map(guest -> guest.asOf(asOfNanos)).toList();
        }

        CompletableFuture<Boolean> begin() {
            open.put(id, this);
            sendUntilOver();
            return heard.whenComplete((result, failure) -> open.remove(id));
        }

        void answered(long wantedEcho) {
            if (wantedEcho == 0) {
                heard.complete(true);
            } else if (wantedEcho != echo) {
                echo = wantedEcho;
                send();
            }
        }

        private void sendUntilOver() {
            if (!tables.get().isLive(node.incarnation())) {
                heard.complete(true);
            } else if (System.nanoTime() - asOfNanos > PATIENCE.toNanos()) {
                heard.complete(false);
            } else if (!heard.isDone()) {
                send();
                AFTER_A_GAP.execute(this::sendUntilOver);
            }
        }

        private void send() {
            network.send(node.info().peer(), new Directory.Guests(id, changes, asOfNanos, System.nanoTime(), echo));
        }
    }
}
