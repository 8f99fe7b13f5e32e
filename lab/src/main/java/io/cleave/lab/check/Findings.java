package io.cleave.lab.check;

import io.cleave.core.load.Load;
import io.cleave.core.ring.HashRange;
import io.cleave.lab.history.Entry;
import java.util.List;

/**
 * What the checker made of one load machine's history: small enough to send anywhere, since every append has been
 * checked already. It keeps only what must be compared with other machines' findings, and what the report needs.
 */
public record Findings(
        List<Violations.OfKind> violations,
        List<Total> totals,
        List<Second> seconds,
        List<WaitSamples.Stratum> waitSamples,
        List<AckSpan> ackSpans,
        List<ChildTraffic> childTraffic,
        Load timedTraffic,
        List<double[]> nodeLoads,
        List<Entry.RingTaken> clientRings) {

    /** What is counted. The names, in lower case, are keys of the report. */
    public enum Count {
        ACKNOWLEDGED,
        READ_BACK,
        REFUSED,
        UNANSWERED,
        /** Appends that were under way when their own load machine died, so that nobody was left to answer. */
        ORPHANED,
        ATTEMPTS_REFUSED,
        ATTEMPTS_UNKNOWN,
        RECORDS_TAILED,
        /** Acknowledged appends to followed topics that the live reader never got. */
        TAIL_MISSED,
        RECORDS_REPLAYED,
        ENDS_CHECKED,
        COMMITS_CHECKED,
        REBALANCES,
        TOPICS_DELETED,
        BACKLOG_RECORDS,
        TRANSACTIONS,
        TRANSACTIONS_FAILED
    }

    public record Total(Count of, long value) {}

    /**
     * One second of timed traffic. The waits belong to the appends due in it, as compressed histograms.
     *
     * @param waits one for each {@link Waits.Of}
     * @param acknowledged how many acknowledgements came during it
     */
    public record Second(int index, List<byte[]> waits, long acknowledged) {}

    /**
     * When one owner acknowledged appends to one stretch of hashes: its first answer, and the last attempt sent to it.
     */
    public record AckSpan(HashRange range, long epoch, int node, long firstAnsweredAt, long lastSentAt) {}

    /** What was due to a child's topics after its split. */
    public record ChildTraffic(long split, long child, Load load) {}
}
