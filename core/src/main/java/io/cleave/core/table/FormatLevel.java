package io.cleave.core.table;

/**
 * Numbers the changes to stored and sent formats that an earlier version can't safely skip.
 *
 * <p>A version of Cleave reads every level up to its {@link #newest}, and writes only what {@link Table#formatLevel}
 * allows. So versions can be mixed, and an upgrade can be undone, until an operator raises the table's level. {@code
 * docs/internals/formats.md} says when a change needs a level.
 */
public final class FormatLevel {
    /** The formats of commit 5ad369d. */
    public static final int FIRST = 1;

    /** Log entries name their level, and items of the ring may have the long header, with more kinds and flags. */
    public static final int SECOND = 2;

    /** Records that outlive the cluster's retention, and the other features that {@code formats.md} marks with 3. */
    public static final int THIRD = 3;

    /** The features that {@code formats.md} marks with 4. */
    public static final int FOURTH = 4;

    /** The features that {@code formats.md} marks with 5. Commit 3aceeb6 has the levels below it. */
    public static final int FIFTH = 5;

    /** The features that {@code formats.md} marks with 6. Commit af9bb1b has the levels below it. */
    public static final int SIXTH = 6;

    /** The features that {@code formats.md} marks with 7. Commit dd0c27e has the levels below it. */
    public static final int SEVENTH = 7;

    /** The features that {@code formats.md} marks with 8. Commit f905b61 has the levels below it. */
    public static final int EIGHTH = 8;

    /** The features that {@code formats.md} marks with 9. Commit 3585f3f has the levels below it. */
    public static final int NINTH = 9;

    private FormatLevel() {}

    /** The highest level that this version can read. */
    public static int newest() {
        return NINTH;
    }
}
