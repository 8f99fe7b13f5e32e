package io.cleave.lab.report;

import io.cleave.lab.workload.Workload;
import io.cleave.lab.workload.WorkloadException;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The numbers of a report. Each one's key is its name in lower case, and a workload may set limits on any of them. */
public enum Figure {
    // Those that workloads/README.md defines.
    ACKNOWLEDGED,
    READ_BACK,
    REFUSED,
    UNANSWERED,
    WORST_SECOND_P99_MS,
    BEFORE_P99_MS,
    WORST_WAIT_MS,
    BYSTANDER_P99_RATIO,
    TAIL_P99_MS,
    TAIL_WORST_SECOND_P99_MS,
    SPLIT_S,
    /** The longest hand-over of a split, or of a move that relieved a node, as the destination measured it. */
    SPLIT_PAUSE_MS,
    SPLITS_DONE,
    SPLITS_ABORTED,
    REBALANCES,
    LARGEST_CHILD_SHARE,
    LARGEST_CHILD_BYTE_SHARE,
    LARGEST_CHILD_READ_SHARE,
    IMBALANCE,
    EVEN_S,
    TOPICS_COPIED_TWICE,
    TOPICS_READ_TWICE,
    RECOVERY_S,
    RING_VERSIONS_AT_ONCE,
    STALE_WRITES_REJECTED,
    CLIENT_CORES,
    SERVER_CORES,
    APPENDS_PER_CORE_S,
    NODE_RSS_MIB,

    // These help to explain them.
    ACHIEVED_RATE,
    MB_IN_PER_S,
    MB_OUT_PER_S,
    TOPICS_DELETED,
    TRANSACTIONS,
    TRANSACTIONS_FAILED,
    TRANSACTION_P50_MS,
    TRANSACTION_P99_MS,
    WORST_TRANSACTION_MS,
    P50_MS,
    P99_MS,
    P999_MS,
    /** The worst one-second p99 among only those seconds in which a split was open. */
    DURING_SPLIT_P99_MS,
    SPLITS_OPEN,
    /** Of those that are done, aborted or open, the ones that Cleave began by itself. */
    SPLITS_UNASKED,
    /** The workload's commands that started no split. */
    SPLITS_REFUSED,
    /** Moves that the coordinator started by itself, such as giving a restarted node its partitions back. */
    MOVES,
    EVENTS_NOT_FIRED,
    /** Incarnations that ended after the clock started. */
    EVICTIONS,
    /** Evictions of nodes that no fault had touched, from the cluster's start to the end of the read-back. */
    FALSE_EVICTIONS,
    GENERATOR_LATE_P99_MS,
    GENERATOR_LATE_WORST_MS,
    ORPHANED,
    ATTEMPTS_REFUSED,
    ATTEMPTS_UNKNOWN,
    RECORDS_TAILED,
    TAIL_MISSED,
    RECORDS_REPLAYED,
    BACKLOG_RECORDS,
    BACKLOG_GAP_MS,
    BACKLOG_TOPIC_GAP_MS,
    ENDS_CHECKED,
    /** Committed offsets that were fetched, and compared with the commits acknowledged before. */
    COMMITS_CHECKED;

    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }

    boolean isMain() {
        return compareTo(NODE_RSS_MIB) <= 0;
    }

    /** Throws if the workload sets a limit on something that isn't measured: better to learn that before the run. */
    public static void checkLimitsOf(Workload workload) {
        workload.expect().keySet().forEach(Figure::named);
        workload.expectAtLeast().keySet().forEach(Figure::named);
    }

    static Figure named(String key) {
        return Arrays.stream(values())
                .filter(figure -> figure.key().equals(key))
                .findFirst()
                .orElseThrow(() -> new WorkloadException("unknown key %s among the limits; the figures are %s"
                        .formatted(key, Arrays.stream(values()).map(Figure::key).collect(Collectors.joining(", ")))));
    }
}
