package io.cleave.server.store;

/**
 * How far a store member had come when it stopped for good. It bounds all that its process ever acknowledged, so it answers for
 * the next process with that id, whatever disk that has.
 *
 * @param heir the process that has claimed the id since, or {@link #UNCLAIMED}
 */
public record Bequest(int id, long epoch, long zxid, long promisedEpoch, long heir) {
    public static final long UNCLAIMED = 0;

    public static Bequest of(MemberStatus last) {
        return new Bequest(last.id(), last.epoch(), last.zxid(), last.promisedEpoch(), UNCLAIMED);
    }

    public Bequest claimedBy(long processId) {
        return new Bequest(id, epoch, zxid, promisedEpoch, processId);
    }

    public boolean isOpenTo(MemberStatus process) {
        return id == process.id()
                && (heir == UNCLAIMED || heir == process.identity().processId());
    }

    /** What the stopped process would answer. */
    public MemberStatus asAnswer() {
        return new MemberStatus(
                id,
                MemberStatus.Trust.CAUGHT_UP,
                epoch,
                zxid,
                promisedEpoch,
                "",
                MemberStatus.Progress.NONE,
                MemberStatus.Identity.UNKNOWN,
                "");
    }
}
