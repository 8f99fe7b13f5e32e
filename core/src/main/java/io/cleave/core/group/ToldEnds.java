package io.cleave.core.group;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The ends that members were told of a partition without an offset, while nobody knows whether they began there. It is stored as the
 * offset -1, which every build and client takes for none.
 *
 * @param first where the group has begun, if it begins at ends
 * @param latest where the member of that {@code generation} has then begun
 */
record ToldEnds(long first, long latest, long generation) {
    private static final String PREFIX = "cleave:ends ";
    private static final Pattern METADATA = Pattern.compile(PREFIX + "(\\d{1,18}) (\\d{1,18}) (\\d{1,18})");

    static Optional<ToldEnds> in(CommittedOffset offset) {
        if (offset.offset() != -1) {
            return Optional.empty();
        }
        return Optional.of(METADATA.matcher(offset.metadata()))
                .filter(Matcher::matches)
                .map(numbers -> new ToldEnds(
                        Long.parseLong(numbers.group(1)),
                        Long.parseLong(numbers.group(2)),
                        Long.parseLong(numbers.group(3))));
    }

    CommittedOffset asOffset() {
        return new CommittedOffset(-1, -1, PREFIX + first + " " + latest + " " + generation);
    }

    /** Whether a member with that offset may have passed over records that came after the group had begun. */
    boolean mayBeSkippedBy(CommittedOffset offset, int ofGeneration) {
        return offset.isStartingPoint()
                ? offset.offset() > first
                : ofGeneration == generation && latest > first && offset.offset() >= latest;
    }
}
