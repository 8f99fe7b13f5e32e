package io.cleave.core.log;

/** Where a record is: which incarnation's log, which entry, and how many bytes into it. They sort in log order. */
public record RecordPosition(long logId, long entry, int at) implements Comparable<RecordPosition> {
    @Override
    public int compareTo(RecordPosition other) {
        if (logId != other.logId) {
            return Long.compare(logId, other.logId);
        }
        return entry != other.entry ? Long.compare(entry, other.entry) : Integer.compare(at, other.at);
    }
}
