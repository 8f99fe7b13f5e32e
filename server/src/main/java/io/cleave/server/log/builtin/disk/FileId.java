package io.cleave.server.log.builtin.disk;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one file of entries.
 *
 * @param number its upper bits are the tier whose ledgers it holds, and the others rise with each new file
 * @param salt random, and in the name so that no damage inside the file can take it away
 */
public record FileId(long number, long salt) {
    private static final Pattern NAME = Pattern.compile("([0-7][0-9a-f]{15})-([0-9a-f]{16})\\.log");

    private static final int TIER_SHIFT = 48;

    /** In the order in which they were begun. */
    static final Comparator<FileId> BY_AGE = Comparator.comparingLong(FileId::sequence);

    public static FileId of(int tier, long sequence, long salt) {
        return new FileId((long) tier << TIER_SHIFT | sequence, salt);
    }

    public int tier() {
        return (int) (number >>> TIER_SHIFT);
    }

    public long sequence() {
        return number & ((1L << TIER_SHIFT) - 1);
    }

    static Optional<FileId> parse(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(
                        new FileId(Long.parseLong(parts.group(1), 16), Long.parseUnsignedLong(parts.group(2), 16)))
                : Optional.empty();
    }

    Path in(Path folder) {
        return folder.resolve(
                HexFormat.of().toHexDigits(number) + "-" + HexFormat.of().toHexDigits(salt) + ".log");
    }
}
