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
    private boolean endedByRestore;

    /** An heir may then go back beyond the last checkpoint, as far as retention allows. */
    boolean predatesALoss;

    void loseWhole() {
        durable = 0;
        replayFrom = 0;
        closed = true;
        cutShort = true;
    }

    void endByRestore() {
        closed = true;
        endedByRestore = true;
    }

    /** A search may find a directory of blocks that lay in such an entry. The real log then says that they are lost. */
    boolean lostToRestore(long entry) {
        return endedByRestore && entry >= durable;
    }
}
