package io.cleave.core.model;

/**
 * A log entry of the {@link HandOverModel}, with a single record.
 *
 * @param history for {@code ITEM}, every change that the item has had, a character for each. For {@code APPEND}, the new one
 * @param source for {@code CONTINUE} and {@code ADOPT}, whose log the range came from
 * @param sourceEnd how much of that log had been read
 */
record ModelEntry(Kind kind, int item, String history, int source, int sourceEnd, int tableEpoch, int replayFrom) {
    enum Kind {
        ITEM,
        APPEND,
        CONTINUE,
        ADOPT,
        /** The writer has forgotten the range. */
        GIVEN,
        /** It only moves the start of replays. */
        START
    }

    long fingerprint() {
        long fields = kind.ordinal();
        for (int field : new int[] {item, source + 1, sourceEnd, tableEpoch, replayFrom}) {
            fields = fields * 32 + field;
        }
        return ModelState.mix(fields, history.hashCode());
    }
}
