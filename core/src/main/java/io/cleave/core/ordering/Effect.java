package io.cleave.core.ordering;

/** What a change would do to the item as it stands, from the least to the most harmful if it is late. */
public enum Effect {
    NONE,

    /** It is right for the life of the item that it was meant for: a creation, growth, or deletion up to an offset. */
    FOR_ONE_LIFE,

    /** It replaces a value, and can undo only a later change of that: an edit, or a commit that raises offsets. */
    OVERWRITES,

    /** It takes something away that may be younger than the request: the newest records, progress, or a member's place. */
    DESTROYS
}
