package io.cleave.core.table;

/**
 * Where a split stands.
 *
 * <pre>
 * INTENT ──copy──▶ CUTOVER ──seal, adopt──▶ DONE
 *    └──▶ ABORTED
 * </pre>
 */
public enum Phase {
    INTENT,
    CUTOVER,
    DONE,
    ABORTED;

    public boolean isOpen() {
        return this == INTENT || this == CUTOVER;
    }

    public boolean canBecome(Phase next) {
        return switch (this) {
            case INTENT -> next != DONE;
            case CUTOVER -> next == CUTOVER || next == DONE;
            case DONE, ABORTED -> false;
        };
    }
}
