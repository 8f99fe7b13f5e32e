package io.cleave.lab.run;

import io.cleave.core.ring.HashRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts repeated first copies, from the line that a source logs for each chunk that it sends. */
final class FirstCopies {
    static final String MARK = "first-copy ";

    private static final Pattern LINE =
            Pattern.compile(MARK + "partition=(\\d+) range=(\\p{XDigit}{16})-(\\p{XDigit}{16}) topics=(\\d+)");

    private record Chunk(long partition, long first, long last, long topics) {}

    private FirstCopies() {}

    /** Where chunks overlap only in part, their topics are taken to be spread evenly, as hashes are. */
    static long repeated(List<String> lines) {
        List<Chunk> chunks = lines.stream()
                .map(LINE::matcher)
                .filter(Matcher::find)
                .map(line -> new Chunk(
                        Long.parseLong(line.group(1)),
                        HashRange.parse(line.group(2)),
                        HashRange.parse(line.group(3)),
                        Long.parseLong(line.group(4))))
                .sorted(Comparator.comparingLong(Chunk::first))
                .toList();
        Map<Long, Long> reached = new HashMap<>();
        double repeated = 0;
        for (Chunk chunk : chunks) {
            Long end = reached.get(chunk.partition());
            if (end != null && end >= chunk.first()) {
                repeated += chunk.topics()
                        * width(chunk.first(), Math.min(end, chunk.last()))
                        / width(chunk.first(), chunk.last());
            }
            reached.merge(chunk.partition(), chunk.last(), Math::max);
        }
        return Math.round(repeated);
    }

    private static double width(long first, long last) {
        return (double) last - first + 1;
    }
}
