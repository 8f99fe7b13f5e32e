package io.cleave.server.admin.api;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of a request to split, move or merge. Only {@code partition} is required.
 *
 * @param partition an id, or {@code busiest}
 * @param ways how many children; 2 if absent
 * @param by {@code load}, the default, or {@code topics}
 * @param at hashes that each start a child, in place of {@code ways} and {@code by}
 * @param isolate a topic to give a partition of its own, in place of {@code ways} and {@code by}
 * @param with for a merge, the neighbour
 * @param to destination nodes for the moving children, in hash order. With {@code at}, it may also name the owner for the child that stays.
 * @param topicsPerSecond the pace of the copy; 0 is unlimited
 * @param hold whether to wait before cutover until released
 * @param key makes a repeated request start nothing new
 */
public record SplitOrder(
        @Nullable String partition,
        @Nullable Integer ways,
        @Nullable String by,
        @Nullable List<String> at,
        @Nullable String isolate,
        @Nullable Long with,
        @Nullable List<Integer> to,
        int topicsPerSecond,
        boolean hold,
        @Nullable String key,
        boolean dryRun) {

    /** An ordinary split, with a fresh key so that it can be sent again safely. */
    public static SplitOrder of(String partition, int ways, int topicsPerSecond) {
        String key = UUID.randomUUID().toString();
        return new SplitOrder(partition, ways, null, null, null, null, null, topicsPerSecond, false, key, false);
    }

    /** An ordinary move, or with a neighbour a merge. It has no key. */
    public static SplitOrder whole(String partition, @Nullable Long neighbour) {
        return new SplitOrder(partition, null, null, null, null, neighbour, null, 0, false, null, false);
    }

    public SplitOrder withKey(String newKey) {
        return new SplitOrder(partition, ways, by, at, isolate, with, to, topicsPerSecond, hold, newKey, dryRun);
    }
}
