package io.cleave.core.group;

import java.util.Comparator;

/** @param lag the records beyond the group's committed offsets, or {@link #UNKNOWN} if it has none or some topic's end couldn't be read */
public record GroupLag(String id, GroupState state, int members, long lag) {
    public static final long UNKNOWN = -1;
    public static final Comparator<GroupLag> FURTHEST_BEHIND =
            Comparator.comparingLong(GroupLag::lag).reversed().thenComparing(GroupLag::id);
}
