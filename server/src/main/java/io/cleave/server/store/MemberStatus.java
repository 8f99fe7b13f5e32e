package io.cleave.server.store;

import io.cleave.core.ring.Address;
import java.util.List;
import java.util.Optional;

/**
 * What a store member says about its copy, when another asks.
 *
 * @param epoch the term of the last leader that it caught up with, 0 on an empty disk
 * @param zxid the last transaction that it has logged
 * @param promisedEpoch the highest term that it has agreed to
 * @param clusterId of the table in its copy, or empty if that has none
 * @param refusal the mistake that keeps it out of the store, for an operator to read, or empty
 */
public record MemberStatus(
        int id,
        Trust trust,
        long epoch,
        long zxid,
        long promisedEpoch,
        String clusterId,
        Progress table,
        Identity identity,
        String refusal,
        String zone) {
    public MemberStatus(
            int id,
            Trust trust,
            long epoch,
            long zxid,
            long promisedEpoch,
            String clusterId,
            Progress table,
            Identity identity,
            String refusal) {
        this(id, trust, epoch, zxid, promisedEpoch, clusterId, table, identity, refusal, "");
    }

    public enum Trust {
        /** It has caught up with a leader since it started, so it holds everything that it ever acknowledged. */
        CAUGHT_UP,
        /** It has only its disk to go by, and that may have been rolled back. */
        RESTARTED,
        EMPTY,
        /** Empty, and told by an operator that the store is new. */
        FOUNDING,
        /** Its configuration doesn't fit its data. It counts as absent, and answers only to say so. */
        MISCONFIGURED
    }

    /**
     * How far the table in a member's copy has come.
     *
     * @param missedVersion the newest that a process has objected to that copy for lacking, or 0
     */
    public record Progress(long epoch, long version, long missedVersion) {
        public static final Progress NONE = new Progress(0, 0, 0);
    }

    /**
     * Which store and which process it is. A member of an earlier version leaves all of it empty.
     *
     * @param recorded whether its data is known to be that store's. If not, the id is the one that it would record as leader
     * @param members its {@code store.members}
     * @param processId random at every start
     * @param successors that it has heard of. It has no connection left to the processes that they replaced
     * @param unbrokenSince the epoch since which it has kept running, and has only ever added to its history; or 0
     * @param bequests that it holds for others. A process that has stopped tells its own in this way
     */
    public record Identity(
            String storeId,
            boolean recorded,
            List<Address> members,
            long processId,
            List<Successor> successors,
            long unbrokenSince,
            List<Bequest> bequests) {
        public static final Identity UNKNOWN = new Identity("", false, List.of(), 0);

        public Identity(String storeId, boolean recorded, List<Address> members, long processId) {
            this(storeId, recorded, members, processId, List.of(), 0);
        }

        public Identity(
                String storeId,
                boolean recorded,
                List<Address> members,
                long processId,
                List<Successor> successors,
                long unbrokenSince) {
            this(storeId, recorded, members, processId, successors, unbrokenSince, List.of());
        }
    }

    public MemberStatus inZone(String name) {
        return new MemberStatus(id, trust, epoch, zxid, promisedEpoch, clusterId, table, identity, refusal, name);
    }

    public MemberStatus with(List<Bequest> bequests) {
        Identity holding = new Identity(
                identity.storeId,
                identity.recorded,
                identity.members,
                identity.processId,
                identity.successors,
                identity.unbrokenSince,
                bequests);
        return new MemberStatus(id, trust, epoch, zxid, promisedEpoch, clusterId, table, holding, refusal, zone);
    }

    public Optional<Bequest> bequestOf(int member) {
        return identity.bequests.stream().filter(each -> each.id() == member).findFirst();
    }

    public boolean hasData() {
        return trust == Trust.CAUGHT_UP || trust == Trust.RESTARTED;
    }

    /** Whether it has joined a leader, but no transaction has ever reached it. */
    public boolean hasOnlyAnEpoch() {
        return trust == Trust.RESTARTED && zxid == 0 && clusterId.isEmpty();
    }

    /**
     * Whether following that leader of the same store would overwrite a table that the leader has lost. That happens when
     * a store has come back from snapshots, and its newest volumes are put back one at a time.
     */
    public boolean outranksTableOf(MemberStatus leader) {
        if (clusterId.isEmpty() || !clusterId.equals(leader.clusterId)) {
            return false;
        }
        Progress theirs = leader.table;
        if (table.epoch != theirs.epoch) {
            return table.epoch > theirs.epoch;
        }
        boolean hasWhatIsMissed =
                theirs.missedVersion > 0 && table.missedVersion == 0 && table.version >= theirs.missedVersion;
        // A copy may end in a commit that no majority took, but a lease holder writes only one at a time.
        return hasWhatIsMissed || table.version > theirs.version + 1;
    }

    /** Whether those name another process for its id. That is also so for a restarted one that has yet to claim it. */
    public boolean lacksItsIdIn(List<Successor> known) {
        return Successor.of(id, known)
                .filter(successor -> successor.processId() != identity.processId)
                .isPresent();
    }

    /** Those, and what it knows of its own id if that is later. */
    public List<Successor> withItsOwnClaim(List<Successor> known) {
        return identity.recorded
                ? Successor.merged(
                        known, Successor.of(id, identity.successors).stream().toList())
                : known;
    }

    /** Whether one of those has taken over its id at another address. */
    public boolean isReplacedBy(List<Successor> known) {
        return id <= identity.members.size()
                && Successor.of(id, known)
                        .filter(successor -> !successor.address().equals(identity.members.get(id - 1)))
                        .isPresent();
    }

    /** Whether it can tell its own store's members from another's. */
    public boolean knowsItsStore() {
        return identity.recorded || !clusterId.isEmpty();
    }

    /**
     * Whether this member belongs to some other store than {@code ours} does. Epochs and transaction ids of two stores can't
     * be compared, and an election between them would overwrite one. Without both records, the tables' clusters decide.
     */
    public boolean isForeignTo(MemberStatus ours) {
        if (countsOtherMembersThan(ours)) {
            return true;
        }
        if (identity.recorded && ours.identity.recorded) {
            return !identity.storeId.equals(ours.identity.storeId);
        }
        return !ours.clusterId.isEmpty()
                && (clusterId.isEmpty() ? hasData() && isAheadOf(ours) : !clusterId.equals(ours.clusterId));
    }

    /** Whether the two differ on how many members there are, and so on what a majority is. */
    public boolean countsOtherMembersThan(MemberStatus ours) {
        return !identity.members.isEmpty()
                && !ours.identity.members.isEmpty()
                && identity.members.size() != ours.identity.members.size();
    }

    /** A leader gives the store its id, so one without a record must be about to record this member's. */
    public boolean mayFollow(MemberStatus leader) {
        String theirs = leader.identity.storeId;
        return !leader.isForeignTo(this) && (!identity.recorded || theirs.isEmpty() || theirs.equals(identity.storeId));
    }

    /** For an operator who has to decide which of two stores is the real one. */
    public String holdings() {
        if (!hasData()) {
            return "an empty disk and a list of %d members".formatted(identity.members.size());
        }
        return "store %s of %d members, with %s"
                .formatted(
                        identity.recorded ? identity.storeId : "unknown",
                        identity.members.size(),
                        clusterId.isEmpty()
                                ? "no table, as after --found on empty disks"
                                : "the table of cluster " + clusterId);
    }

    /** The order of the store's own elections: a copy holds all the commits of one that isn't ahead of it. */
    public boolean isAheadOf(MemberStatus other) {
        return epoch != other.epoch ? epoch > other.epoch : zxid > other.zxid;
    }

    @Override
    public String toString() {
        return "member %d (%s, epoch %d, zxid 0x%x)".formatted(id, trust, epoch, zxid);
    }
}
