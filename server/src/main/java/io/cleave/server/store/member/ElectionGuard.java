package io.cleave.server.store.member;

import io.cleave.core.ring.Address;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.Successor;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Decides when a member may vote, and whom it may follow. Until it has caught up once, it votes only after a conclusive
 * {@link StartupPoll}, and leads or follows only if that vouches for the winner. It never follows another store's member.
 * It runs on the member's own thread.
 */
final class ElectionGuard {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionGuard.class);
    private static final Duration ASK_EVERY = Duration.ofMillis(50);
    private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(5);

    /** The others first try to reach it, for up to two seconds. */
    private static final Duration STAND_ASIDE_FOR = Duration.ofSeconds(5);

    /** An election takes at least a fifth of a second. */
    private static final int MAX_REPEATED_ELECTIONS = 10;

    private final VerifyingPeer peer;
    private final StatusExchange roll;
    private final MemberDisk disk;
    private final MemberIdentity identity;
    private final Succession succession;
    private final Refusal refusal;
    private final IntervalLimiter strangerComplaints = new IntervalLimiter(EXPLAIN_EVERY);
    private int repeatedElections;
    private boolean lossAccepted;
    private volatile boolean mayHaveAcknowledged;
    private boolean servedSinceLastElection;
    private String winnersStore = "";
    private Optional<String> olderLeader = Optional.empty();

    ElectionGuard(
            VerifyingPeer peer,
            StatusExchange roll,
            MemberDisk disk,
            MemberIdentity identity,
            Succession succession,
            Refusal refusal) {
        this.succession = succession;
        this.peer = peer;
        this.roll = roll;
        this.disk = disk;
        this.identity = identity;
        this.refusal = refusal;
    }

    Election around(Election stock) {
        return new Election() {
            @Override
            public @Nullable Vote lookForLeader() throws InterruptedException {
                try {
                    // With nothing written it is as good a candidate as any, and would win only to hang.
                    while (peer.isRunning() && peer.diskProblem().isPresent()) {
                        Thread.sleep(ASK_EVERY.toMillis());
                    }
                    peer.reloadIfNeeded();
                    peer.matchHeardPromise();
                    return peer.hasCaughtUp() ? electAgain(stock) : electWarily(stock);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            @Override
            public void shutdown() {
                stock.shutdown();
            }
        };
    }

    void nowSynchronizing() {
        mayHaveAcknowledged = true;
    }

    void nowServing() {
        servedSinceLastElection = true;
        try {
            identity.continuity.servesIn(peer.getCurrentEpoch());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Asks the leader once more, when it is connected and about to overwrite this member's log. Any time may have passed
     * since the election, and another store may have taken the winner's address.
     */
    void confirmLeader(int leader) throws IOException {
        MemberStatus status = succession
                .ask(leader)
                .filter(answer -> answer.identity().storeId().equals(winnersStore))
                .orElseThrow(() ->
                        new IOException("member " + leader + " doesn't confirm that it leads store " + winnersStore));
        List<Successor> heard =
                Successor.merged(identity.successors(), status.identity().successors());
        if (peer.ownStatus().lacksItsIdIn(heard)) {
            throw new IOException("this member has been replaced");
        }
        if (status.lacksItsIdIn(heard) || !peer.isConnectedToAddressOf(leader)) {
            throw new IOException("the process that leads as member " + leader + " has been replaced");
        }
        if (!succession.isSharedBy(status) && status.identity().recorded() && !succession.isSharedBy(leader)) {
            throw new IOException("member " + leader + " hasn't heard that a member has been replaced");
        }
        identity.continuity.follows(status);
        identity.join(winnersStore);
    }

    /** A poll waits for members that are silent, so the first election after losing a leader goes without one. */
    private @Nullable Vote electAgain(Election stock) throws InterruptedException, IOException {
        while (peer.isRunning()) {
            if (succession.replacement().isPresent()) {
                refusal.update(succession.replacement());
            } else if (servedSinceLastElection || !isOutnumbered()) {
                servedSinceLastElection = false;
                Vote vote = stock.lookForLeader();
                if (vote == null) {
                    return null;
                }
                if (declinesToLead(vote)) {
                    continue;
                }
                Optional<MemberStatus> winner = askWinner(vote);
                if (winner.isPresent()) {
                    expect(winner.get());
                    return vote;
                }
                peer.setPeerState(ServerState.LOOKING);
            }
            Thread.sleep(ASK_EVERY.toMillis());
        }
        return null;
    }

    /** It could get no quorum then, and its votes would only disturb the other store's elections. */
    private boolean isOutnumbered() throws IOException {
        MemberStatus own = peer.ownStatus();
        List<MemberStatus> strangers = succession.poll().foreignTo(own);
        boolean outnumbered = strangers.size() > roll.ensemble().size() / 2;
        refusal.update(outnumbered ? Optional.of(describe(strangers, own)) : olderLeader);
        return outnumbered;
    }

    private @Nullable Vote electWarily(Election stock) throws InterruptedException, IOException {
        identity.continuity.end();
        long explainAt = System.nanoTime() + EXPLAIN_EVERY.toNanos() / 2;
        while (peer.isRunning()) {
            StartupPoll all = succession.poll();
            if (all.showsAbandonedFounding(peer.ownStatus())) {
                LOG.info(
                        "the others founded the store again without this member, which holds nothing and starts empty");
                identity.setSuccessors(List.of());
                peer.setCurrentEpoch(0);
                continue;
            }
            MemberStatus own = peer.ownStatus();
            List<MemberStatus> strangers = all.foreignTo(own);
            StartupPoll known = all.without(strangers);
            known.storeId().ifPresent(identity::othersBelongTo);
            Optional<String> twin = findTwin(own, known);
            boolean isStranger = strangers.stream().anyMatch(each -> each.id() == own.id());
            StartupPoll bequeathed = mayHaveAcknowledged ? known.without(known.answers()) : known.bequeathedTo(own);
            if (twin.isEmpty()
                    && !isStranger
                    && (bequeathed.isConclusive() || mayVote(known))
                    && succession.isAcknowledgedBy(known, own)) {
                refusal.update(olderLeader);
                if (!strangers.isEmpty() && strangerComplaints.isDue()) {
                    LOG.error("{}", describe(strangers, own));
                }
                Vote vote = stock.lookForLeader();
                if (vote != null && declinesToLead(vote)) {
                    continue;
                }
                if (vote == null || (!isWorthRepeating(vote, known) && accept(vote, known, bequeathed))) {
                    return vote;
                }
                peer.setPeerState(ServerState.LOOKING);
            } else {
                refusal.update(twin.isPresent() || strangers.isEmpty() ? twin : Optional.of(describe(strangers, own)));
                if (refusal.reason().isEmpty() && System.nanoTime() - explainAt > 0) {
                    explainWait(own, known);
                    explainAt = System.nanoTime() + EXPLAIN_EVERY.toNanos();
                }
            }
            Thread.sleep(ASK_EVERY.toMillis());
        }
        return null;
    }

    /** If it has won with a tree that is wrong, it stays silent while the others elect one of themselves. */
    private boolean declinesToLead(Vote vote) throws InterruptedException, IOException {
        if (vote.getId() != peer.getMyId() || !peer.tree().differs()) {
            return false;
        }
        peer.setPeerState(ServerState.LOOKING);
        refusal.update(Optional.of(
                ("its tree differs from that of the leader whose transactions it logged, so it won't lead. It takes"
                                + " another member's tree as soon as one leads. If none ever can, and you accept this"
                                + " one as it is, create the file %s")
                        .formatted(disk.consentFile())));
        long until = System.nanoTime() + STAND_ASIDE_FOR.toNanos();
        while (peer.isRunning() && System.nanoTime() - until < 0) {
            Thread.sleep(ASK_EVERY.toMillis());
        }
        if (disk.takeConsent(succession.poll())) {
            LOG.error("an operator accepted this member's tree, although it differs from its last leader's");
            peer.tree().acceptAsItIs();
        }
        return true;
    }

    /** Only for a while, since the votes of the founder that should win may never arrive. */
    private boolean isWorthRepeating(Vote vote, StartupPoll known) {
        return known.isPrematureWinner(vote.getId()) && repeatedElections++ < MAX_REPEATED_ELECTIONS;
    }

    private boolean mayVote(StartupPoll known) throws IOException {
        if (!known.isConclusive() && known.foundData() && disk.takeConsent(known)) {
            LOG.error("an operator accepted that commits may be lost; going on with {}", known.answers());
            lossAccepted = true;
        }
        return known.isConclusive() || lossAccepted;
    }

    /** Looks for another process with this member's id, wherever its own record or another member places that id. */
    private Optional<String> findTwin(MemberStatus own, StartupPoll known) {
        Address here = roll.ensemble().member(own.id());
        Stream<Address> successors = Stream.concat(Stream.of(own), known.answers().stream())
                .flatMap(each -> Successor.of(own.id(), each.identity().successors()).stream())
                .map(Successor::address);
        Stream<Address> listed = Stream.concat(
                        identity.recordedMembers().stream(),
                        known.answers().stream().map(each -> each.identity().members()))
                .filter(members -> members.size() >= own.id())
                .map(members -> members.get(own.id() - 1));
        return Stream.concat(listed, successors)
                .distinct()
                .filter(there -> !there.equals(here))
                .filter(there -> roll.ask(own.id(), there)
                        .filter(other ->
                                other.identity().processId() != own.identity().processId())
                        .filter(other -> !other.isReplacedBy(identity.successors())
                                && !other.isReplacedBy(other.identity().successors()))
                        .filter(other -> !other.isForeignTo(own) && known.agreesWith(other))
                        .isPresent())
                .findFirst()
                .map(there ->
                        ("another process is running as store.id %d of this store, at %s, and this one is at %s. Stop the"
                                        + " one that is a copy or has been replaced, and see that it never starts again")
                                .formatted(own.id(), there, here));
    }

    private boolean accept(Vote vote, StartupPoll known, StartupPoll bequeathed) throws IOException {
        Optional<MemberStatus> winner = askWinner(vote)
                .filter(known::agreesWith)
                .filter(it -> known.vouchesFor(it)
                        || bequeathed.vouchesFor(it)
                        || (lossAccepted && known.knowsNoBetterThan(it)));
        if (winner.isEmpty()) {
            LOG.info(
                    "not accepting member {} as the store's leader: it may lack commits of {}",
                    vote.getId(),
                    known.answers());
            return false;
        }
        // A rolled-back disk has also forgotten its promise not to follow an older leader.
        long promised = Math.max(known.highestPromise(), bequeathed.highestPromise());
        if (promised > peer.getAcceptedEpoch()) {
            peer.setAcceptedEpoch(promised);
        }
        expect(winner.get());
        return true;
    }

    /** Empty if the winner is silent, isn't of this store, or has lost a table that this member has. */
    private Optional<MemberStatus> askWinner(Vote vote) throws IOException {
        peer.setCurrentVote(vote);
        MemberStatus own = peer.ownStatus();
        Optional<MemberStatus> winner = vote.getId() == own.id()
                ? Optional.of(own)
                : succession.ask((int) vote.getId()).filter(own::mayFollow);
        olderLeader = winner.filter(own::outranksTableOf).map(leader -> describeOlder(leader, own));
        refusal.update(olderLeader);
        return olderLeader.isPresent() || succession.replacement().isPresent() ? Optional.empty() : winner;
    }

    private String describeOlder(MemberStatus leader, MemberStatus own) {
        return ("the store that member %d leads went back to an older copy, with table version %d, and this member keeps its"
                        + " version %d. Put the other members' newest data back too. If this is the only such copy, stop the"
                        + " others, empty their store folders, start them, and create the file %s on every member")
                .formatted(leader.id(), leader.table().version(), own.table().version(), disk.consentFile());
    }

    private void expect(MemberStatus winner) throws IOException {
        winnersStore = winner.identity().storeId();
        identity.continuity.elected(winner, peer.ownStatus());
        if (winner.id() == peer.getMyId()) {
            identity.join(winnersStore);
        } else if (winner.trust() == MemberStatus.Trust.CAUGHT_UP && winner.promisedEpoch() < peer.getAcceptedEpoch()) {
            // ZooKeeper will refuse this leader, which may have its quorum and so never begin a higher epoch unasked.
            succession.tell(winner.id());
        }
    }

    private String describe(List<MemberStatus> strangers, MemberStatus own) {
        return ("store members %s hold the data of another store, so they count as absent. They have %s. This member has %s."
                        + " Check store.members on each, and give each its own volume back. Empty a member's store folder only"
                        + " if you are sure that it is the wrong one")
                .formatted(
                        strangers.stream().map(MemberStatus::id).toList(),
                        String.join(
                                "; ",
                                strangers.stream()
                                        .map(MemberStatus::holdings)
                                        .distinct()
                                        .toList()),
                        own.holdings());
    }

    private void explainWait(MemberStatus own, StartupPoll known) {
        // A new cluster's machines are started one after another.
        boolean expected = own.trust() == MemberStatus.Trust.FOUNDING
                && !known.foundData()
                && !known.absent().isEmpty();
        LOG.atLevel(expected ? Level.INFO : Level.WARN).log("store member {} is waiting: {}", own.id(), explain(known));
    }

    private String explain(StartupPoll known) {
        if (!known.foundData()) {
            return known.absent().isEmpty()
                    ? "every member's disk is empty. If this is a new cluster, start every member once with --found, or run 'cleave found'."
                            + " Otherwise the store was wiped: put the members' data folders back"
                    : "its disk is empty, and members " + known.absent() + " have not answered";
        }
        return ("it can't rule out that commits are missing from %s. Start or reconnect members %s, or put back the data"
                        + " of empty ones. If one has a new address, restart this member with the new store.members. If that can never be, and you accept that the newest commits may be lost,"
                        + " create the file %s on each waiting member")
                .formatted(known.answers(), known.absent(), disk.consentFile());
    }
}
