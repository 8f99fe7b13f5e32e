package io.cleave.lab.history;

import io.cleave.core.table.Commit;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What happened in a run, apart from its traffic. Every time is by the {@link LabClock}.
 *
 * @param clockStart when the warm-up ended
 * @param trafficEnd the clock's start plus the workload's duration
 * @param events one for each of the workload's events, in order, fired or not
 * @param commits the table's history from version 1, as it was followed during the run
 * @param commitsAtEnd the same history read afresh after the run, to show that none of it was rewritten; empty if the
 *     store couldn't be read
 * @param nodeRings in order of time, a few a second for each node that is up
 * @param staleWritesRejected table writes that the store rejected for a lower fence
 */
public record RunRecord(
        long clockStart,
        long trafficEnd,
        List<Happening> events,
        List<SplitCommand> splits,
        List<SeenCommit> commits,
        List<Commit> commitsAtEnd,
        List<NodeRing> nodeRings,
        List<ProcessUse> processes,
        long topicsCopiedTwice,
        long staleWritesRejected,
        Observations observations) {

    /** Stands for a time that never came. */
    public static final long NEVER = -1;

    /**
     * @param action the event's {@code do}, such as {@code pause} or {@code restart_all}
     * @param detail for people: whom it hit, the answer that it got, or why it never fired
     * @param fault false for {@code split}, {@code abort} and {@code add_node}
     * @param firedAt or {@link #NEVER}
     * @param endedAt when a fault was over, with every process started and every cut healed; or {@link #NEVER}
     */
    public record Happening(String action, String detail, boolean fault, long firedAt, long endedAt) {
        /** A fault may cause an eviction for this long after it has ended: a grace, and a timeout or two. */
        private static final long AFTERMATH = 15 * LabClock.SECOND;

        /** Between the machine that strikes and the coordinator's. */
        private static final long CLOCK_SKEW = 100 * LabClock.MILLISECOND;

        private static final String APART = "; one part struck only ";

        /** It fails the run, which still has its figures. */
        public Happening withOnePartLate(long by) {
            return new Happening(action, detail + APART + "%.1f s later".formatted(by / 1e6), fault, firedAt, endedAt);
        }

        public boolean struckApart() {
            return detail.contains(APART);
        }

        public boolean fired() {
            return firedAt != NEVER;
        }

        /**
         * Whether it explains that a node's incarnation ended then. A fault names its victims, unless there are many. One
         * that hit only other processes is no excuse.
         */
        public boolean mayHaveEnded(int node, long at) {
            return fault
                    && fired()
                    && firedAt <= at + CLOCK_SKEW
                    && (endedAt == NEVER || at <= endedAt + AFTERMATH)
                    && Pattern.compile("\\bnode-" + node + "\\b|\\d processes|every process")
                            .matcher(detail)
                            .find();
        }
    }

    /**
     * @param id the split's id in the table, or -1 if the command was refused
     * @param endedAt when the operator saw it DONE or ABORTED, or {@link #NEVER}
     */
    public record SplitCommand(long id, long askedAt, long endedAt) {}

    /** @param seenAt when the lab first read it, so a time by which it had certainly been committed */
    public record SeenCommit(Commit commit, long seenAt) {}

    /** @param life any number that changes when the node's process is restarted */
    public record NodeRing(long at, int node, long life, long ringVersion) {}

    /**
     * @param cpuSeconds from the clock's start to the end of traffic, over all the process's lives
     * @param rssMib at the end of traffic; 0 if it wasn't running
     */
    public record ProcessUse(String name, boolean node, double cpuSeconds, double rssMib) {
        /** The name of the one that is no server, and stands for the clients' threads in the lab's own process. */
        public static final String CLIENTS = "(clients)";

        public boolean isServer() {
            return !name.equals(CLIENTS);
        }
    }
}
