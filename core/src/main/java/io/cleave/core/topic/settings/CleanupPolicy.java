package io.cleave.core.topic.settings;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;

/** How {@code cleanup.policy} is stored. An edit's value may also say which of the present policy's bits it leaves alone. */
final class CleanupPolicy {
    private static final int COMPACTS = 1;
    private static final int NEVER_DELETES = 2;
    private static final int BITS = 2;
    private static final int ALL = COMPACTS | NEVER_DELETES;

    private CleanupPolicy() {}

    static boolean compacts(long policy) {
        return (policy & COMPACTS) != 0;
    }

    static boolean deletes(long policy) {
        return (policy & NEVER_DELETES) == 0;
    }

    /** Empty unless the text is a list of {@code compact} and {@code delete}. */
    static OptionalLong parse(String text) {
        List<String> words = text.isEmpty()
                ? List.of()
                : Arrays.stream(text.toLowerCase(Locale.ROOT).split(",", 8))
                        .map(String::strip)
                        .toList();
        return Set.of("compact", "delete").containsAll(words)
                ? OptionalLong.of(
                        (words.contains("compact") ? COMPACTS : 0) | (words.contains("delete") ? 0 : NEVER_DELETES))
                : OptionalLong.empty();
    }

    static String describe(long policy) {
        return compacts(policy) ? (deletes(policy) ? "compact,delete" : "compact") : (deletes(policy) ? "delete" : "");
    }

    /** The edit that adds the listed words to a policy, or takes them from it. */
    static long editOf(long listed, boolean adds) {
        long touched = listed ^ NEVER_DELETES;
        return (touched & (adds ? COMPACTS : NEVER_DELETES)) | (ALL & ~touched) << BITS;
    }

    static long edited(long policy, long edit) {
        return (policy & (edit >> BITS)) | (edit & ALL);
    }
}
