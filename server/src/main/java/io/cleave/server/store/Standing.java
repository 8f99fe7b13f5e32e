package io.cleave.server.store;

/**
 * What a store member says about its copy, when another asks.
 *
 * @param epoch the term of the last leader that it caught up with, 0 on an empty disk
 * @param zxid the last transaction that it has logged
 * @param promisedEpoch the highest term that it has agreed to
 */
record Standing(int id, Trust trust, long epoch, long zxid, long promisedEpoch) {
    enum Trust {
        /** It has caught up with a leader since it started, so it holds everything that it ever acknowledged. */
        CAUGHT_UP,
        /** It has only its disk to go by, and that may have been rolled back. */
        RESTARTED,
        EMPTY,
        /** Empty, and told by an operator that the store is new. */
        FOUNDING
    }

    boolean hasData() {
        return trust == Trust.CAUGHT_UP || trust == Trust.RESTARTED;
    }

    /** The order of the store's own elections: a copy holds all the commits of one that isn't ahead of it. */
    boolean isAheadOf(Standing other) {
        return epoch != other.epoch ? epoch > other.epoch : zxid > other.zxid;
    }

    @Override
    public String toString() {
        return "member %d (%s, epoch %d, zxid 0x%x)".formatted(id, trust, epoch, zxid);
    }
}
