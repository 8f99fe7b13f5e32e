package io.cleave.server.admin.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The cluster as the lease holder sees it.
 *
 * @param serving whether every partition is settled with a live owner, or is being handed over between live nodes,
 *     and every owner can write its log and has disk space
 * @param healthy whether it is serving, and there are no problems
 * @param problems in plain words, what is wrong and what is being waited for
 * @param mayBeOld whether the store has failed to confirm that this is still the lease holder
 */
public record StatusView(
        String clusterId,
        boolean serving,
        boolean healthy,
        List<String> problems,
        String leaseHolder,
        String leaseHolderAdmin,
        long fence,
        long tableVersion,
        long ringVersion,
        int partitions,
        long topics,
        double appendsPerSecond,
        ClusterLoadView load,
        int openSplits,
        FormatView format,
        List<NodeView> nodes,
        boolean mayBeOld) {
    private static final String UNCONFIRMED =
            "this table may be old: the store hasn't confirmed that this coordinator still holds the lease";

    public StatusView {
        load = Objects.requireNonNullElse(load, ClusterLoadView.NONE);
    }

    public StatusView withProblems(List<String> more) {
        return with(Stream.concat(problems.stream(), more.stream()).toList(), mayBeOld);
    }

    public StatusView unconfirmed() {
        return with(Stream.concat(Stream.of(UNCONFIRMED), problems.stream()).toList(), true);
    }

    private StatusView with(List<String> all, boolean old) {
        return new StatusView(
                clusterId,
                serving,
                all.isEmpty(),
                all,
                leaseHolder,
                leaseHolderAdmin,
                fence,
                tableVersion,
                ringVersion,
                partitions,
                topics,
                appendsPerSecond,
                load,
                openSplits,
                format,
                nodes,
                old);
    }
}
