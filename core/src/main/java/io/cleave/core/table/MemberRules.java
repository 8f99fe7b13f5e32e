package io.cleave.core.table;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What applies to a topic that has no {@code retention.ms} of its own, and is neither a carrier nor a feed. That is its family's
 * retention, or else the cluster's, but at least what any of its carriers has had.
 */
public record MemberRules(List<Family> entries, long clusterMs) {
    public static MemberRules of(Table table) {
        return new MemberRules(table.familyEntries(), table.retention().ageMs());
    }

    public MemberRules with(Family changed) {
        return new MemberRules(
                Stream.concat(
                                entries.stream().filter(each -> !each.prefix().equals(changed.prefix())),
                                Stream.of(changed))
                        .toList(),
                clusterMs);
    }

    public Family.Members settingsOf(String member) {
        for (Family entry : entries) {
            if (entry.members().hasRetention() && member.startsWith(entry.prefix())) {
                return entry.members();
            }
        }
        return Family.Members.NONE;
    }

    public long retentionMsOf(String member) {
        long givenMs = clusterMs;
        long carriedMs = 0;
        for (Family entry : entries) {
            if (member.startsWith(entry.prefix())) {
                givenMs = entry.members().hasRetention() ? entry.members().retentionMs() : givenMs;
                carriedMs = Math.max(carriedMs, entry.notes().carrierRetentionMs());
            }
        }
        return Math.max(givenMs, carriedMs);
    }

    /** The longest retention that doesn't follow the cluster's, or 0. */
    public long longestMs() {
        return entries.stream()
                .flatMapToLong(entry -> LongStream.of(
                        entry.members().retentionMs(), entry.notes().carrierRetentionMs()))
                .max()
                .orElse(0);
    }

    /** Whether some topic may have to count its records' ages, or to outlive logs that are reclaimed at that age. */
    public boolean needUpkeep(long reclaimAgeMs) {
        // A node asks in every turn.
        return !entries.isEmpty()
                && (longestMs() > reclaimAgeMs
                        || entries.stream().anyMatch(entry -> entry.members().hasRetention()));
    }

    /** Whether these could delete a record that the others would keep. */
    public boolean keepLessThan(MemberRules others) {
        return namesToCompareWith(others).anyMatch(name -> retentionMsOf(name) < others.retentionMsOf(name));
    }

    /** Whether some topic must outlive logs of that age under these rules, and didn't have to under the earlier ones. */
    public boolean beginToKeep(MemberRules earlier, long reclaimAgeMs) {
        return namesToCompareWith(earlier)
                .anyMatch(name -> earlier.retentionMsOf(name) <= reclaimAgeMs && retentionMsOf(name) > reclaimAgeMs);
    }

    /** Any other name is treated as the longest of these with which it starts. */
    private Stream<String> namesToCompareWith(MemberRules others) {
        return Stream.concat(entries.stream(), others.entries.stream())
                .map(Family::prefix)
                .distinct();
    }
}
