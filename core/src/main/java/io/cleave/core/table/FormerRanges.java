package io.cleave.core.table;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The ranges that have ever passed from each node to another. A client with old routes may still send it their changes, and
 * a node that has restarted has no other way to know that.
 *
 * @param nodes in order of id
 * @param isComplete false for good once a part of the history has been lost, or was made by a build that kept no such list
 */
public record FormerRanges(List<OfNode> nodes, boolean isComplete) {
    public static final FormerRanges NONE = new FormerRanges(List.of(), true);

    /** For each node. Beyond that the narrowest gaps are filled, so a range is never forgotten. */
    public static final int RANGES_KEPT = 1024;

    /** @param ranges in hash order */
    public record OfNode(int node, List<HashRange> ranges) {}

    public List<HashRange> of(int node) {
        return nodes.stream()
                .filter(each -> each.node() == node)
                .findFirst()
                .map(OfNode::ranges)
                .orElse(List.of());
    }

    /** All that the node can have had. */
    public List<HashRange> possiblyOf(int node) {
        return isComplete ? of(node) : List.of(HashRange.ALL);
    }

    public FormerRanges incomplete() {
        return new FormerRanges(nodes, false);
    }

    FormerRanges with(Map<Integer, List<HashRange>> lostByNode) {
        if (lostByNode.isEmpty()) {
            return this;
        }
        Map<Integer, OfNode> edited = new TreeMap<>();
        nodes.forEach(each -> edited.put(each.node(), each));
        lostByNode.forEach((node, lost) -> {
            List<HashRange> all = new ArrayList<>(of(node));
            all.addAll(lost);
            edited.put(node, new OfNode(node, bounded(new HashRanges(all).toList())));
        });
        return new FormerRanges(List.copyOf(edited.values()), isComplete);
    }

    private static List<HashRange> bounded(List<HashRange> ranges) {
        if (ranges.size() <= RANGES_KEPT) {
            return ranges;
        }
        Comparator<Integer> byGapBefore = Comparator.comparing(
                index -> ranges.get(index).first() - ranges.get(index - 1).last(), Long::compareUnsigned);
        List<HashRange> filled = new ArrayList<>(ranges);
        IntStream.range(1, ranges.size())
                .boxed()
                .sorted(byGapBefore)
                .limit(ranges.size() - RANGES_KEPT)
                .forEach(index -> filled.add(new HashRange(
                        ranges.get(index - 1).last(), ranges.get(index).first())));
        return new HashRanges(filled).toList();
    }
}
