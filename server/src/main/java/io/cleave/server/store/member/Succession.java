package io.cleave.server.store.member;

import io.cleave.core.ring.Address;
import io.cleave.server.store.MemberStatus;
import io.cleave.server.store.Successor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps two processes with one id from counting in two quorums. Neither an address nor a disk tells them apart, so
 * after any start a process votes only
 * once every member of a conclusive poll has recorded it as its id's {@link Successor}. Each of those first cuts off the
 * process that it replaces, and has its leader do so too, so that process can be in no quorum again. Safe for any thread.
 */
final class Succession {
    private static final int ASKS_AFTER_TELLING = 3;

    private final VerifyingPeer peer;
    private final StatusExchange roll;
    private final MemberIdentity identity;
    private final int self;
    private final Address here;
    private final Bequests bequests = new Bequests();

    Succession(VerifyingPeer peer, StatusExchange roll, MemberIdentity identity) {
        this.peer = peer;
        this.roll = roll;
        this.identity = identity;
        self = roll.ensemble().self();
        here = roll.ensemble().member(self);
    }

    /** Says so, for an operator, if another process has taken over this member's id. */
    Optional<String> replacement() {
        return Successor.of(self, identity.successors())
                .filter(successor -> !isThisProcess(successor))
                .map(successor ->
                        ("another process is running as store.id %d of this store, or was, at %s, and has replaced"
                                        + " this one at %s. Stop this one, and see that it never starts again")
                                .formatted(self, successor.address(), here));
    }

    StartupPoll poll() {
        List<MemberStatus> answers = roll.call(this::ask).answers();
        return new StartupPoll(
                roll.ensemble().size(), answers.stream().filter(this::counts).toList());
    }

    /** Asks at the configured address, and then where a successor has said that it is. */
    Optional<MemberStatus> ask(int id) {
        Address listed = roll.ensemble().member(id);
        return ask(id, listed)
                .or(() -> Successor.of(id, identity.successors())
                        .map(Successor::address)
                        .filter(there -> id != self && !there.equals(listed))
                        .flatMap(there -> ask(id, there)));
    }

    private Optional<MemberStatus> ask(int id, Address there) {
        Optional<MemberStatus> answer = roll.ask(id, there);
        answer.filter(this::isOfThisStore)
                .ifPresent(other -> learn(other.identity().successors()));
        Optional<MemberStatus> counted = answer.filter(this::counts);
        if (counted.isPresent() && id != self) {
            peer.findAt(id, there);
        }
        return counted;
    }

    /**
     * Whether it isn't a process that has been replaced. One that only spells its address another way isn't, and nor is
     * one that has started at its id's address and has yet to claim the id.
     */
    private boolean counts(MemberStatus answer) {
        boolean isStranger = identity.recordedMembers().isPresent() && !isOfThisStore(answer);
        // A member without a record learns only from answers that count, so what it knows may be older than their
        // claims.
        List<Successor> known = isStranger ? identity.successors() : answer.withItsOwnClaim(identity.successors());
        if (!isStranger && answer.trust() == MemberStatus.Trust.CAUGHT_UP && answer.lacksItsIdIn(known)) {
            return false;
        }
        return answer.id() == self
                || !answer.isReplacedBy(known)
                || Ensemble.isSameAddress(
                        Successor.of(answer.id(), known).orElseThrow().address(),
                        answer.identity().members().get(answer.id() - 1));
    }

    /** For what another member sends unasked. */
    void hear(MemberStatus other) throws IOException {
        MemberStatus own = peer.ownStatus();
        if (own.identity().recorded() && !own.isForeignTo(other)) {
            learn(other.identity().successors());
            synchronized (this) {
                if (own.trust() == MemberStatus.Trust.CAUGHT_UP) {
                    bequests.take(other, identity.successors());
                }
            }
        }
    }

    /** Whether this process may vote under its id. If not yet, it tells the members that have still to hear of it. */
    boolean isAcknowledgedBy(StartupPoll known, MemberStatus own) throws IOException {
        List<MemberStatus> others = known.answers().stream()
                .filter(each -> each.id() != self && each.identity().recorded())
                .toList();
        List<Successor> heard = others.stream()
                .map(each -> each.identity().successors())
                .reduce(identity.successors(), Successor::merged);
        Optional<Successor> last = Successor.of(self, heard);
        boolean isFirst = others.isEmpty() && !own.identity().recorded();
        if (last.isEmpty() && (isFirst || roll.ensemble().size() == 1)) {
            return true;
        }
        Successor mine = last.filter(this::isThisProcess).orElseGet(() -> claimAfter(last));
        learn(Successor.merged(heard, List.of(mine)));
        List<MemberStatus> unaware = others.stream()
                .filter(each -> !each.identity().successors().contains(mine))
                .toList();
        unaware.forEach(each -> tell(each.id()));
        return unaware.isEmpty();
    }

    /** Whether a leader knows all that this member does. It is told otherwise, and asked again. */
    boolean isSharedBy(int leader) {
        for (int asks = 0; asks < ASKS_AFTER_TELLING; asks++) {
            tell(leader);
            Optional<MemberStatus> answer = roll.ask(leader, peer.addressOf(leader));
            // It is silent while it saves what it has been told.
            if (answer.isPresent() && isSharedBy(answer.get())) {
                return true;
            }
        }
        return false;
    }

    boolean isSharedBy(MemberStatus leader) {
        List<Successor> theirs = leader.identity().successors();
        return Successor.merged(theirs, identity.successors()).equals(theirs);
    }

    /** Waits while connections are being cut, since an answer that names a successor says that they have been. */
    synchronized Optional<MemberStatus> standing() {
        return peer.standingNow().map(own -> own.with(bequests.held()));
    }

    /**
     * The clock plays no part in safety. It keeps a dead process's claim, on a disk that the poll didn't see, from
     * outranking this one when that disk comes back.
     */
    private Successor claimAfter(Optional<Successor> last) {
        long next = last.map(Successor::generation).orElse(0L) + 1;
        return new Successor(self, here, Math.max(next, System.currentTimeMillis()), identity.processId());
    }

    private boolean isThisProcess(Successor successor) {
        return successor.processId() == identity.processId();
    }

    private boolean isOfThisStore(MemberStatus other) {
        return other.identity().recorded()
                && identity.belongsTo(other.identity().storeId());
    }

    private void learn(List<Successor> heard) {
        if (!Successor.merged(identity.successors(), heard).equals(identity.successors())) {
            try {
                adopt(heard);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private synchronized void adopt(List<Successor> heard) throws IOException {
        List<Successor> before = identity.successors();
        List<Successor> after = Successor.merged(before, heard);
        List<Integer> changed = after.stream()
                .filter(each -> !before.contains(each))
                .map(Successor::id)
                .toList();
        if (changed.isEmpty()) {
            return;
        }
        after.stream().filter(each -> changed.contains(each.id())).forEach(bequests::succeededBy);
        try {
            identity.setSuccessors(after);
        } finally {
            cutOff(changed);
        }
    }

    private void cutOff(List<Integer> changed) throws IOException {
        boolean isReplaced = replacement().isPresent();
        peer.dropFollowers(
                isReplaced
                        ? IntStream.rangeClosed(1, roll.ensemble().size())
                                .boxed()
                                .toList()
                        : changed);
        peer.dropLeaderIf(leader -> isReplaced || changed.contains(leader) || !isSharedBy(leader));
    }

    void tell(int id) {
        try {
            roll.tell(peer.addressOf(id), peer.ownStatus());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
