package io.cleave.core.table;

import io.cleave.core.access.Token;
import java.util.List;

/**
 * Everything in a {@link Table}, as plain data.
 *
 * @param evicted incarnations that have ended, but whose logs may not be fenced yet
 * @param partitions in hash order
 * @param splits the open ones and the last few that ended, in the order in which the former began and the latter ended
 * @param nextId above every partition and split id ever used
 * @param seededPartitions how many the ring began with
 * @param formatLevel the {@link FormatLevel} that the cluster writes
 * @param families in the order of their prefixes
 * @param tokens those added, limited or revoked through the admin API, the last changed at the end
 * @param tableEpoch rises when an operator gives up a part of the table's history
 * @param commitId of the commit that made this version, which tells it from the same version of another history
 */
public record Snapshot(
        String clusterId,
        EngineKind logEngine,
        long version,
        long ringVersion,
        Leader leader,
        List<Member> members,
        List<Incarnation> evicted,
        List<Partition> partitions,
        List<Split> splits,
        long nextId,
        int seededPartitions,
        Policy policy,
        int formatLevel,
        Retention retention,
        List<Family> families,
        List<Token> tokens,
        long tableEpoch,
        long commitId,
        PastOrders pastOrders,
        FormerRanges formerRanges,
        Rounds rounds) {
    public Snapshot withTokens(List<Token> others) {
        return with(members, others);
    }

    public Snapshot withMembers(List<Member> others) {
        return with(others, tokens);
    }

    private Snapshot with(List<Member> otherMembers, List<Token> otherTokens) {
        return new Snapshot(
                clusterId,
                logEngine,
                version,
                ringVersion,
                leader,
                otherMembers,
                evicted,
                partitions,
                splits,
                nextId,
                seededPartitions,
                policy,
                formatLevel,
                retention,
                families,
                otherTokens,
                tableEpoch,
                commitId,
                pastOrders,
                formerRanges,
                rounds);
    }
}
