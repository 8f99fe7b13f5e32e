package io.cleave.core.quota;

import io.cleave.core.item.ItemMap;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Counts a node's topics under each token's writable prefixes. It scans them once, a slice at a time, and is then told of each change. */
final class TopicCounter {
    private static final int TOPICS_PER_STEP = 2048;

    private final ItemMap topics;
    private final Map<String, List<String>> tokensByPrefix = new HashMap<>();
    private final int[] prefixLengths;
    private final Deque<HashRange> unscanned;
    private final Map<String, Long> counts = new HashMap<>();
    private int visited;

    /** @param ranges in hash order */
    TopicCounter(ItemMap topics, List<HashRange> ranges, Map<String, List<String>> prefixesByToken) {
        this.topics = topics;
        unscanned = new ArrayDeque<>(ranges);
        prefixesByToken.forEach((token, prefixes) -> prefixes.forEach(prefix -> tokensByPrefix
                .computeIfAbsent(prefix, absent -> new ArrayList<>())
                .add(token)));
        prefixLengths = tokensByPrefix.keySet().stream()
                .mapToInt(String::length)
                .distinct()
                .toArray();
    }

    boolean isComplete() {
        return unscanned.isEmpty();
    }

    long count(String token) {
        return counts.getOrDefault(token, 0L);
    }

    /** The tokens against whose quotas a topic counts. */
    Set<String> tokensOf(String topic) {
        Set<String> found = new TreeSet<>();
        for (int length : prefixLengths) {
            if (length <= topic.length()) {
                found.addAll(tokensByPrefix.getOrDefault(topic.substring(0, length), List.of()));
            }
        }
        return found;
    }

    void scanSlice() {
        HashRange range = unscanned.remove();
        visited = 0;
        long last = topics.skim(range, view -> {
            if (!view.mayBePartitioned()) {
                add(view.name(), 1);
            } else if (view.item() instanceof Topic topic && !topic.isDeleted() && topic.partition() == 0) {
                add(topic.name(), topic.partitioning().target());
            }
            return ++visited < TOPICS_PER_STEP;
        });
        if (last < range.last()) {
            unscanned.addFirst(new HashRange(last + 1, range.last()));
        }
    }

    /** A topic has gained or lost so many partitions. One that the scan has yet to reach is left to the scan. */
    void changed(String topic, long hash, int difference) {
        if (isComplete() || hash < unscanned.element().first()) {
            add(topic, difference);
        }
    }

    private void add(String topic, long difference) {
        tokensOf(topic).forEach(token -> counts.merge(token, difference, Long::sum));
    }
}
