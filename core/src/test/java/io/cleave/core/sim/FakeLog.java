package io.cleave.core.sim;

import java.util.ArrayList;
import java.util.List;

/** What one of the {@link FakeLogs} holds. */
final class FakeLog {
    final List<byte[]> entries = new ArrayList<>();
    int durable;
    long replayFrom;
    long entriesRead;
    boolean opened;
    boolean cutShort;
    boolean closed;
    boolean endedByRestore;

    /** An heir may then go back beyond the last checkpoint, as far as retention allows. */
    boolean predatesALoss;
}
