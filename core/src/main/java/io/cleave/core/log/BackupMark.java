package io.cleave.core.log;

/** What the store knows of the newest backup that has been saved. */
public record BackupMark(long tableVersion, long takenAtMs) {
    public static final BackupMark NONE = new BackupMark(0, 0);
}
