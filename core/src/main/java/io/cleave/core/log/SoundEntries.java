package io.cleave.core.log;

/** The run of a log's entries that no restore or accepted loss has touched. Some of those before it may be left too. */
public record SoundEntries(long from, long to) {
    public static final SoundEntries ALL = new SoundEntries(0, Long.MAX_VALUE);
}
