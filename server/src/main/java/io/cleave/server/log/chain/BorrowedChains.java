package io.cleave.server.log.chain;

import io.cleave.core.Bugs;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Records;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets a chain from its {@link Followers} and its writer while the store doesn't answer, and lends this node's. Only
 * readers see what is borrowed: nothing is ever written, repaired or deleted on a peer's word. Safe for any thread.
 */
public final class BorrowedChains {
    private static final long STORES_TURN_MILLIS = 200;
    private static final long PEERS_TURN_MILLIS = 250;

    /** @param currentAt as in {@link Records.ChainFound} */
    private record Loan(ChainStore.Stored stored, long currentAt) {
        Loan with(Loan other) {
            return new Loan(
                    other.stored.version() > stored.version() ? other.stored : stored,
                    Math.max(currentAt, other.currentAt));
        }
    }

    private record Peers(Network network, Supplier<Table> tables) {}

    /** A table with no log left to bury, and the doubts that this node had raised by then. */
    private record Calm(int self, Table table, long doubtsRaised) {
        /** Whether the node has taken nothing over since. */
        boolean covers(Table now, long raised) {
            return raised == doubtsRaised
                    && now.partitions().stream()
                            .filter(partition -> partition.owner().node() == self)
                            .allMatch(partition -> table.partition(partition.id())
                                    .filter(then -> then.epoch() == partition.epoch())
                                    .isPresent());
        }
    }

    private final ChainStore chains;
    private final Scheduler scheduler;
    private final Map<Long, Loan> loans = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Void>> questions = new ConcurrentHashMap<>();
    private volatile @Nullable Peers peers;
    private volatile @Nullable Calm calm;

    BorrowedChains(ChainStore chains, Scheduler scheduler) {
        this.chains = chains;
        this.scheduler = scheduler;
    }

    /** Nothing is borrowed or lent before this. */
    public void connect(Network network, Supplier<Table> tables) {
        peers = new Peers(network, tables);
    }

    /** The remembered chain, or a borrowed one that is newer. */
    public Chain newest(long logId) {
        Loan loan = loans.isEmpty() ? null : loans.get(logId);
        return loan != null && isNews(logId, loan) ? loan.stored().chain() : chains.remembered(logId);
    }

    /** Reads from the store, and asks peers too if that is slow. If they have news, it fails without waiting longer. */
    public CompletableFuture<Chain> readOrBorrow(long logId) {
        if (peers == null) {
            return chains.read(logId);
        }
        Chain before = newest(logId);
        CompletableFuture<Chain> read = chains.read(logId);
        read.thenRun(() -> loans.remove(logId)).exceptionally(Bugs::report);
        CompletableFuture<Chain> result = read.copy();
        scheduler.withTimeout(read.copy(), STORES_TURN_MILLIS).exceptionally(slow -> {
            ask(logId)
                    .thenRun(() -> {
                        if (!newest(logId).equals(before)) {
                            result.completeExceptionally(new IOException("the store doesn't answer"));
                        }
                    })
                    .exceptionally(Bugs::report);
            return before;
        });
        return result;
    }

    /** @param currentAt what this node's {@link ChainFollower} says of that log */
    public void lend(Address borrower, long logId, long currentAt) {
        Peers known = peers;
        if (known != null) {
            chains.stored(logId)
                    .ifPresent(stored -> known.network()
                            .send(
                                    borrower,
                                    new Records.ChainFound(
                                            logId,
                                            ChainFormats.CHAIN.encode(stored.chain()),
                                            stored.version(),
                                            currentAt)));
        }
    }

    public void receive(Records.ChainFound found) {
        CompletableFuture<Void> question = questions.get(found.logId());
        ChainStore.Stored stored = new ChainStore.Stored(ChainFormats.CHAIN.decode(found.chain()), found.version());
        loans.merge(found.logId(), new Loan(stored, found.currentAt()), Loan::with);
        if (question != null && isCurrent(found.logId())) {
            question.complete(null);
        }
    }

    /** Completes normally, when a current chain has come or the peers have had their time. */
    CompletableFuture<Void> ask(long logId) {
        Peers known = peers;
        if (known == null) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> question = new CompletableFuture<>();
        CompletableFuture<Void> open = questions.putIfAbsent(logId, question);
        if (open != null) {
            return open;
        }
        scheduler.withTimeout(new CompletableFuture<>(), PEERS_TURN_MILLIS).exceptionally(over -> {
            questions.remove(logId);
            return question.complete(null);
        });
        Table table = known.tables().get();
        Stream<Member> writer =
                Stream.ofNullable(table.member(Incarnation.ofLog(logId).node())).filter(Member::live);
        Stream.concat(writer, Followers.of(logId, table).stream())
                .map(member -> member.info().peer())
                .distinct()
                .forEach(lender -> known.network().send(lender, new Records.ChainWanted(logId)));
        return question;
    }

    /** @param doubtsRaised as it was before the table was looked up */
    void notice(int self, Table table, long doubtsRaised) {
        Calm last = calm;
        if (table.evicted().isEmpty() && (last == null || !last.covers(table, doubtsRaised))) {
            calm = new Calm(self, table, doubtsRaised);
        }
    }

    /**
     * Whether a peer has lent the chain as it was after every failed owner of this node's topics had been fenced. A log
     * that the table hasn't buried yet may have been closed later than the peer read, which doesn't matter to a node
     * that has got nothing since the last burial.
     */
    boolean isCurrent(long logId) {
        Peers known = peers;
        Loan loan = loans.get(logId);
        if (known == null || loan == null) {
            return false;
        }
        Table table = known.tables().get();
        Calm last = calm;
        return (table.evicted().isEmpty() && loan.currentAt() >= table.version())
                || (last != null
                        && loan.currentAt() >= last.table().version()
                        && last.covers(table, chains.doubts().raised()));
    }

    private boolean isNews(long logId, Loan loan) {
        return !chains.removed().hasLog(logId)
                && chains.stored(logId)
                        .filter(own -> own.version() >= loan.stored().version())
                        .isEmpty();
    }
}
