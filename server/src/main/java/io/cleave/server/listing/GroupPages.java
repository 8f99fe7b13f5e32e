package io.cleave.server.listing;

import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** An owner's answers to questions about its groups. A list's later pages come from the same look at them as its first, or a newer one. For one thread. */
final class GroupPages {
    private static final int BYTES_BESIDE_NAMES = 16;

    /** The questions that are expected next. */
    private final Set<List<HashRange>> continuations = new HashSet<>();

    private final TreeMap<Long, Summary> byHash = new TreeMap<>();
    private List<HashRange> served = List.of();

    void take(GroupList own) {
        byHash.clear();
        own.groups().forEach(group -> byHash.put(GroupIds.hash(group.id()), group));
        served = own.served();
    }

    /** Whether the question goes on with a list, and so may be answered without a new look. */
    boolean isContinuedBy(Directory.ListGroups question) {
        return continuations.contains(question.ranges());
    }

    void forget() {
        continuations.clear();
        take(new GroupList(List.of(), List.of()));
    }

    static Directory.GroupsListed refusal(Directory.ListGroups question) {
        return new Directory.GroupsListed(question.id(), List.of(), question.ranges());
    }

    Directory.GroupsListed answer(Directory.ListGroups question) {
        List<HashRange> unserved = question.ranges();
        for (HashRange own : served) {
            unserved = without(unserved, own);
        }
        if (!unserved.isEmpty()) {
            return refusal(question);
        }
        List<Summary> page = new ArrayList<>();
        long bytes = 0;
        for (HashRange range : question.ranges()) {
            for (Map.Entry<Long, Summary> each :
                    byHash.subMap(range.first(), true, range.last(), true).entrySet()) {
                Summary group = each.getValue();
                page.add(group);
                bytes += group.id().length() + group.protocolType().length() + BYTES_BESIDE_NAMES;
                if (bytes >= Directory.Listed.MAX_BYTES) {
                    HashRange done = new HashRange(Long.MIN_VALUE, each.getKey());
                    List<HashRange> rest = without(question.ranges(), done);
                    continuations.add(rest);
                    return new Directory.GroupsListed(question.id(), page, rest);
                }
            }
        }
        return new Directory.GroupsListed(question.id(), page, List.of());
    }

    private static List<HashRange> without(List<HashRange> ranges, HashRange part) {
        return ranges.stream().flatMap(range -> range.without(part).stream()).toList();
    }
}
