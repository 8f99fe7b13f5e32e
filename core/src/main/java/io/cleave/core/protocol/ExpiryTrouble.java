package io.cleave.core.protocol;

/**
 * What keeps a node from deleting old records.
 *
 * @param fails whether its passes over them keep failing
 * @param awaitsBackup whether it exceeds the size limit for the newest backup's sake
 */
public record ExpiryTrouble(boolean fails, boolean awaitsBackup) {
    public static final ExpiryTrouble NONE = new ExpiryTrouble(false, false);
}
