package io.cleave.core.listing;

import io.cleave.core.Invariant;
import io.cleave.core.access.Scope;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Reader;
import io.cleave.core.ring.TopicNames;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of topics' names, in the order of their hashes.
 *
 * @param prefixes each name starts with one of these; the empty prefix matches all
 * @param excluded only a carrier's or a feed's name may start with one of these
 * @param from the lowest hash. A hash means the same after any split or merge, so it serves as the cursor.
 * @param maxBytes the most for all the names together
 * @param timeout after this long, the page ends wherever the listing has got to
 * @param reader see {@link Directory.ListTopics}
 */
public record ListQuery(
        List<String> prefixes,
        List<String> excluded,
        long from,
        int maxNames,
        int maxBytes,
        Duration timeout,
        @Nullable Reader reader) {
    public static final long START = Long.MIN_VALUE;
    public static final int MAX_PAGE_NAMES = 10_000;
    public static final int MAX_PAGE_BYTES = 1 << 20;

    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(2);

    public ListQuery {
        Invariant.check(maxNames > 0 && maxBytes >= Directory.Listed.MAX_BYTES, "a page must have room for a slice");
    }

    public ListQuery(String prefix, long from, int maxNames, int maxBytes, Duration timeout) {
        this(List.of(prefix), List.of(), from, maxNames, maxBytes, timeout, null);
    }

    /** The same query, for only those of its topics that a token may see. */
    public ListQuery within(Scope scope) {
        List<String> visible = prefixes.stream()
                .flatMap(prefix -> scope.visibleUnder(prefix).stream())
                .toList();
        return new ListQuery(visible, excluded, from, maxNames, maxBytes, timeout, reader);
    }

    public ListQuery without(List<String> unlisted) {
        return new ListQuery(prefixes, unlisted, from, maxNames, maxBytes, timeout, reader);
    }

    /** For the names that this query leaves out, and to which that client subscribes. One may come twice, or be no topic's. */
    public ListQuery excludedButReadBy(Reader client) {
        return new ListQuery(List.of(), excluded, from, maxNames, maxBytes, timeout, client);
    }

    /** For a caller that pages through the topics. */
    public static ListQuery page(String prefix, long from, long maxNames) {
        return new ListQuery(prefix, from, (int) Math.min(maxNames, MAX_PAGE_NAMES), MAX_PAGE_BYTES, PAGE_TIMEOUT);
    }

    public static boolean isLegalPrefix(String prefix) {
        return prefix.isEmpty() || TopicNames.isLegal(prefix);
    }
}
