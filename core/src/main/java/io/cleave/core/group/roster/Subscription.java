package io.cleave.core.group.roster;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The topics that a member wants. Members that want the same share one.
 *
 * @param names sorted, and without repeats
 * @param pattern a regular expression, or empty
 * @param readable the prefixes under which the member's token may read, if there is a pattern
 */
public record Subscription(List<String> names, String pattern, List<String> readable) {
    public static final Subscription NONE = new Subscription(List.of(), "", List.of());

    /** The most that a number takes in its encoding. */
    static final int NUMBER_BYTES = 5;

    static Subscription read(ByteReader in) {
        return new Subscription(readStrings(in), in.string(), readStrings(in));
    }

    void writeTo(ByteWriter out) {
        writeStrings(out, names);
        writeStrings(out.string(pattern), readable);
    }

    /** The most that it takes in a roster, without its matches. */
    public int storedBytes() {
        return 8 * NUMBER_BYTES
                + bytesOf(pattern)
                + Stream.concat(names.stream(), readable.stream())
                        .mapToInt(Subscription::bytesOf)
                        .sum();
    }

    boolean names(String topic) {
        return Collections.binarySearch(names, topic) >= 0;
    }

    /** For text of under 16 KiB. */
    public static int bytesOf(String text) {
        return 2 + text.getBytes(StandardCharsets.UTF_8).length;
    }

    static List<String> readStrings(ByteReader in) {
        return Stream.generate(in::string).limit(in.count()).toList();
    }

    static void writeStrings(ByteWriter out, Collection<String> strings) {
        out.varint(strings.size());
        strings.forEach(out::string);
    }
}
