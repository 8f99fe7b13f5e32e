package io.cleave.core.log;

import io.cleave.core.Clock;
import io.cleave.core.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Adds a log's entries to a list, and is a clock that stands still. */
public record ListWriter(List<byte[]> entries) implements Logs.Writer, Clock {
    public static OwnLog log(long logId, List<byte[]> entries) {
        ListWriter writer = new ListWriter(entries);
        return new OwnLog(logId, writer, writer, Duration.ZERO);
    }

    @Override
    public void append(ByteBuffer entry) {
        entries.add(new ByteWriter(0).raw(entry).toBytes());
    }

    @Override
    public void checkpointed(long replayFrom) {}

    @Override
    public void abandon() {}

    @Override
    public long nanos() {
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
